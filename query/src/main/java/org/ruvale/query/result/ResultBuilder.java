package org.ruvale.query.result;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.query.result.Estimates.JSON;
import static org.ruvale.query.result.Estimates.formatNumber;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.measure.Dimension;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.CostModel;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;
import org.ruvale.query.privacy.LaplaceTail;
import org.ruvale.query.privacy.Mechanism;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds the JSON that researchers receive, from the query and its released values alone. */
public final class ResultBuilder {
  private ResultBuilder() {}

  /**
   * Returns the result as UTF-8 JSON.
   *
   * @param output the reconstructed output, in the layout that {@link Plan} describes
   */
  public static byte[] buildResult(CompiledQuery query, String queryId, long epoch, long[] output) {
    Plan plan = query.plan();
    checkArgument(
        output.length == plan.getOutputLength(),
        "output has %s values, expected %s",
        output.length,
        plan.getOutputLength());
    ObjectNode result = JSON.objectNode();
    result.put("query_id", queryId).put("status", "released").put("epoch", epoch);
    writeScope(query, result);
    BiConsumer<List<Released>, ObjectNode> estimator = createEstimator(query);
    List<double[]> variances = plan.releases().stream().map(Released::computeVariances).toList();
    int unitLimit = Optional.ofNullable(plan.index()).map(Plan.Index::limit).orElse(1);
    ArrayNode cells = result.putArray("cells");
    int offset = 0;
    for (int group = 0; group < plan.tabulation().getGroupCount(); group++) {
      var releases = new ArrayList<Released>();
      for (Release release : plan.releases()) {
        double[] variance = variances.get(releases.size());
        long flag = output[offset++];
        checkArgument(flag == 0 || flag == 1, "output has a gate flag that is not 0 or 1");
        long[] values = Arrays.copyOfRange(output, offset, offset + variance.length);
        releases.add(new Released(release, flag == 1, values, variance, unitLimit));
        offset += variance.length;
      }
      boolean released = releases.stream().anyMatch(Released::passed);
      ObjectNode cell = cells.addObject();
      cell.set("group", formatGroup(query.dimensions(), group));
      cell.put("suppressed", !released);
      if (released) {
        estimator.accept(releases, cell);
      } else if (query.measure() instanceof Measure.LinearRegression regression) {
        cell.put(
            "warning", describeSuppression(regression, query.mechanism().likelyReleasedCount()));
      }
    }
    return result.toString().getBytes(UTF_8);
  }

  /** Returns the cost, noise and thresholds of a query as UTF-8 JSON. They depend on no data. */
  public static byte[] buildDryRun(CompiledQuery query) {
    ObjectNode summary = JSON.objectNode().put("status", "valid");
    writeScope(query, summary);
    summary.put("group_count", query.plan().tabulation().getGroupCount());
    summary.put("smallest_likely_cell", query.mechanism().likelyReleasedCount());
    summary.put("gated_counts", describeGatedCounts(query.measure()));
    ArrayNode noise = summary.putArray("noise");
    for (Mechanism.Allocation allocation : query.mechanism().allocations()) {
      double deviation = Math.sqrt(LaplaceTail.getVariance(allocation.noiseScale()));
      ObjectNode entry = noise.addObject().put("statistic", allocation.name());
      entry.set("epsilon", formatNumber(allocation.epsilon()));
      entry.set("standard_deviation", formatNumber(deviation / allocation.unitSensitivity()));
    }
    writeCapacity(query, summary);
    summary.put("shared_bits_per_record", CostModel.countSharedPlanes(query.plan()));
    summary.put("estimated_gates_per_record", query.estimatedGatesPerRecord());
    return summary.toString().getBytes(UTF_8);
  }

  /** Names the counts of a group that must each reach {@code smallest_likely_cell}. */
  private static String describeGatedCounts(Measure measure) {
    return switch (measure) {
      case Measure.Mean mean when mean.value().range() == 1 -> "the persons with each value";
      case Measure.Count _, Measure.Mean _, Measure.Quantiles _ -> "the persons";
      case Measure.Rate _, Measure.Incidence _ -> "the events and the non-events";
      case Measure.Survival _ -> "the events and the censorings of each interval, separately";
      case Measure.LinearRegression _ ->
          "the persons at every level, and every pair of levels, of the discrete terms";
      case Measure.LogisticRegression _ ->
          "the events and the non-events of each covariate pattern, separately";
    };
  }

  /** Depends on the query alone: which gate failed never leaves the circuit. */
  private static String describeSuppression(Measure.LinearRegression regression, long likelyCount) {
    List<String> names =
        Stream.concat(regression.covariates().stream(), Stream.of(regression.outcome()))
            .filter(RegressionTerm::isDiscrete)
            .map(RegressionTerm::name)
            .toList();
    return names.isEmpty()
        ? "a regression needs about " + likelyCount + " persons; use a larger cohort or epsilon"
        : "each level, and each pair of levels, of the discrete terms "
            + names
            + " needs about "
            + likelyCount
            + " persons, and which has fewer is not disclosed; drop or merge rare levels, or use a larger cohort or epsilon";
  }

  /** Describes what the aggregators see of the cohort's size, if anything. */
  private static void writeCapacity(CompiledQuery query, ObjectNode summary) {
    Plan.Selection selection = query.plan().selection();
    if (selection != null) {
      ObjectNode capacity = summary.putObject("capacity");
      capacity.put("seen_by_aggregators", "a noisy upper bound of the cohort in each chunk");
      capacity.set("epsilon", formatNumber(query.capacityBudget().epsilon()));
      capacity.set("delta", formatNumber(query.capacityBudget().delta()));
      capacity.put("mean_padding", selection.capacityNoise().offset());
    }
  }

  private static void writeScope(CompiledQuery query, ObjectNode document) {
    query.plan().sites().forEach(document.putArray("sites")::add);
    document.put("epsilon", query.epsilon().setScale(Math.max(1, query.epsilon().scale())));
    document.put("delta", query.delta().stripTrailingZeros());
    if (query.measure() instanceof Measure.LinearRegression regression) {
      document.set("terms", RegressionFit.formatTerms(regression.covariates()));
    } else if (query.measure() instanceof Measure.LogisticRegression regression) {
      document.set("terms", RegressionFit.formatTerms(regression.covariates()));
    }
  }

  private static BiConsumer<List<Released>, ObjectNode> createEstimator(CompiledQuery query) {
    long maxSuppressedCount = query.mechanism().maxSuppressedCount();
    return switch (query.measure()) {
      case Measure.Count _ ->
          (releases, cell) -> cell.put("count", releases.getFirst().values()[0]);
      case Measure.Rate _ ->
          (releases, cell) -> SummaryEstimators.writeRate(releases.getFirst(), cell);
      case Measure.Mean mean ->
          (releases, cell) -> SummaryEstimators.writeMean(mean.value(), releases.getFirst(), cell);
      case Measure.Quantiles quantiles ->
          (releases, cell) ->
              SummaryEstimators.writeQuantiles(quantiles, releases.getFirst(), cell);
      case Measure.Incidence incidence ->
          (releases, cell) ->
              SummaryEstimators.writeIncidence(incidence.days(), releases.getFirst(), cell);
      case Measure.Survival survival ->
          new SurvivalEstimator(survival, maxSuppressedCount)::writeCell;
      case Measure.LinearRegression regression -> {
        var estimator = new LinearEstimator(regression);
        yield (releases, cell) -> estimator.writeCell(releases.getFirst(), cell);
      }
      case Measure.LogisticRegression regression ->
          new LogisticEstimator(regression, maxSuppressedCount)::writeCell;
    };
  }

  private static ObjectNode formatGroup(List<Dimension> dimensions, int group) {
    int stride =
        dimensions.stream().mapToInt(x -> x.labels().size()).reduce(1, Math::multiplyExact);
    ObjectNode labels = JSON.objectNode();
    for (Dimension dimension : dimensions) {
      stride /= dimension.labels().size();
      labels.set(
          dimension.name(), dimension.labels().get(group / stride % dimension.labels().size()));
    }
    return labels;
  }
}
