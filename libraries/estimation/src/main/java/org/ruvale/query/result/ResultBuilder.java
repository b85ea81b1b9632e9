package org.ruvale.query.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.result.Estimates.JSON;
import static org.ruvale.query.result.Estimates.formatNumber;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.accounting.QueryCost;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.disclosure.LikelyLevels;
import org.ruvale.query.disclosure.MeasureStatistics;
import org.ruvale.query.disclosure.Mechanism;
import org.ruvale.query.disclosure.NoisyThresholds;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.measure.Dimension;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import org.ruvale.query.plan.CostModel;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;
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
    Study study = query.study();
    OutputReader.Output released = OutputReader.readOutput(query, output);
    List<List<Released>> parts = reconcileParts(query, released.parts());
    ObjectNode result = JSON.objectNode();
    result.put("query_id", queryId).put("status", "released").put("epoch", epoch);
    writeScope(query, result);
    if (study.truncation() != null) {
      TruncatedShare.writeShare(study.truncation(), parts.getLast().getFirst(), result);
    }
    if (!study.attrition().isEmpty()) {
      CohortTables.writeAttrition(
          study.attrition(),
          !query.dimensions().isEmpty(),
          query.dimensions().isEmpty()
              ? OptionalLong.empty()
              : countShownUnits(parts.subList(0, study.entries().size())),
          parts.get(study.entries().size()).getFirst(),
          result.putArray("attrition"));
    }
    List<CountSeparation> separations =
        released.separationFlags().stream()
            .map(flags -> new CountSeparation(query.mechanism().separation(), flags))
            .toList();
    for (int index = 0; index < study.entries().size(); index++) {
      Study.Entry entry = study.entries().get(index);
      ArrayNode cells =
          study.usesNames()
              ? result.withObjectProperty("measures").putArray(entry.name())
              : result.putArray("cells");
      writeCells(entry, query.dimensions(), parts.get(index), cells);
      for (int group = 0; group < cells.size(); group++) {
        ObjectNode cell = cells.get(group).asObject();
        withholdMoments(study, cell);
        RegressionFit.roundStandardErrors(cell);
        separations.get(group).protectCell(entry, released.parts().get(index).get(group), cell);
      }
    }
    return result.toString().getBytes(UTF_8);
  }

  /** Returns the units of the groups that some measure releases, or nothing if those are all. */
  private static OptionalLong countShownUnits(List<List<Released>> measures) {
    int groupCount = measures.getFirst().size();
    long[] counts =
        IntStream.range(0, groupCount)
            .mapToObj(group ->
                measures.stream().map(x -> x.get(group)).filter(Released::passed).findFirst())
            .flatMap(Optional::stream)
            .mapToLong(x -> Math.round(x.countUnits(x.part().groupRows())))
            .toArray();
    return counts.length == groupCount
        ? OptionalLong.empty()
        : OptionalLong.of(LongStream.of(counts).sum());
  }

  /** Returns copies of {@code parts} with {@link ConsistentCounts}. */
  private static List<List<Released>> reconcileParts(
      CompiledQuery query, List<List<Released>> parts) {
    int measureCount = query.study().entries().size();
    boolean usesAttrition = !query.study().attrition().isEmpty() && query.dimensions().isEmpty();
    if (measureCount == 1 && !usesAttrition) {
      return parts;
    }
    List<List<Released>> copies =
        parts.stream().map(groups -> groups.stream().map(Released::copyValues).toList()).toList();
    var groupRows = new ArrayList<BitSet>();
    query.mechanism().parts().subList(0, measureCount).forEach(x -> groupRows.add(x.groupRows()));
    if (usesAttrition) {
      groupRows.add(new BitSet());
      groupRows.getLast().set(query.study().attrition().size());
    }
    IntStream.range(0, copies.getFirst().size())
        .mapToObj(group -> copies.stream().limit(groupRows.size()).map(x -> x.get(group)).toList())
        .forEach(group -> ConsistentCounts.reconcileCounts(group, groupRows));
    return copies;
  }

  /** The moments of a linear regression hold counts that no flag separates from other counts. */
  private static void withholdMoments(Study study, ObjectNode cell) {
    boolean hasMoments =
        cell.has("xtx") && (cell.hasNonNull("xtx") || cell.hasNonNull("covariance"));
    if (hasMoments && (study.entries().size() > 1 || cell.path("missing").isNull())) {
      cell.putNull("xtx").putNull("xty").putNull("yty").putNull("covariance");
      Estimates.appendNote(
          cell,
          "xtx, xty, yty and covariance are null: only a query without other counts shows them");
    }
  }

  /** Returns the cost, noise and thresholds of a query as UTF-8 JSON. They depend on no data. */
  public static byte[] buildDryRun(CompiledQuery query) {
    Study study = query.study();
    ObjectNode summary = JSON.objectNode().put("status", "valid");
    writeScope(query, summary);
    summary.put("group_count", query.plan().tabulation().getGroupCount());
    summary.put(
        "smallest_likely_cell",
        query.mechanism().parts().stream()
            .limit(study.entries().size())
            .mapToLong(Mechanism.Part::likelyReleasedCount)
            .max()
            .orElseThrow());
    IntStream.range(0, study.entries().size())
        .mapToObj(index -> findLikelyLevelCount(query, index))
        .flatMapToLong(OptionalLong::stream)
        .max()
        .ifPresent(count -> summary.put("smallest_likely_level", count));
    summary.put(
        "gated_counts",
        study.entries().stream()
            .map(x ->
                (study.usesNames() ? x.name() + ": " : "") + describeThresholdedCounts(x.measure()))
            .collect(Collectors.joining("; ")));
    ArrayNode noise = summary.putArray("noise");
    for (Mechanism.Allocation allocation : query.mechanism().allocations()) {
      double deviation = Math.sqrt(allocation.noise().computeVariance());
      ObjectNode entry = noise.addObject().put("statistic", allocation.name());
      entry.put("distribution", allocation.noise().distribution().name().toLowerCase(Locale.ROOT));
      entry.set("epsilon", formatNumber(allocation.epsilon()));
      if (allocation.noise().isGaussian()) {
        entry.set("rho", formatNumber(allocation.rho()));
      }
      entry.set("standard_deviation", formatNumber(deviation / allocation.unitSensitivity()));
    }
    for (ModelFit fit : query.mechanism().fits()) {
      ObjectNode entry = noise.addObject().put("statistic", "score of a Newton fit");
      entry.put("distribution", "gaussian").set("rho", formatNumber(fit.rho()));
      entry.set("standard_deviation", formatNumber(PlanFits.estimateScoreDeviation(fit)));
    }
    writeSeparation(query, noise);
    writeCapacity(query, summary);
    summary.put("shared_bits_per_record", CostModel.countSharedPlanes(query.plan()));
    summary.put("estimated_gates_per_record", query.estimatedGatesPerRecord());
    return summary.toString().getBytes(UTF_8);
  }

  private static OptionalLong findLikelyLevelCount(CompiledQuery query, int index) {
    Mechanism mechanism = query.mechanism();
    for (ModelFit fit : mechanism.fits()) {
      if (fit.releaseIndex() == mechanism.getReleaseIndex(index)) {
        return OptionalLong.of(PlanFits.getLikelyLevelCount(fit));
      }
    }
    Release release = mechanism.releases().get(mechanism.getReleaseIndex(index));
    return LikelyLevels.findLikelyCount(
        query.study().entries().get(index).measure(),
        new Released(
            release,
            mechanism.parts().get(index),
            new NoisyThresholds(mechanism.parameters()),
            false,
            new long[release.statistics().size()],
            List.of(),
            new double[0]));
  }

  private static void writeCells(
      Study.Entry entry, List<Dimension> dimensions, List<Released> groups, ArrayNode cells) {
    BiConsumer<Released, ObjectNode> estimator = createEstimator(entry.measure());
    for (Released released : groups) {
      ObjectNode labels = formatGroup(dimensions, cells.size());
      ObjectNode cell =
          cells.addObject().set("group", labels).put("suppressed", !released.passed());
      if (released.passed()) {
        estimator.accept(released, cell);
        if (entry.measure() instanceof Measure.EventRegression model) {
          new ClampedValues(released, cell).writeCovariates(model.covariates());
        }
      }
      if (!cell.get("suppressed").asBoolean() && !entry.complete().equals(TRUE)) {
        CohortTables.writeMissing(entry, released, cell);
      }
      if (!cell.get("suppressed").asBoolean()) {
        NullTimeSelection.adjustCell(entry, released, cell);
      }
    }
    // The text depends on the query alone: which threshold failed never leaves the circuit.
    boolean isSelfExplanatory =
        entry.measure() instanceof Measure.Count || entry.measure() instanceof Measure.Rate;
    if (!isSelfExplanatory && cells.valueStream().allMatch(x -> x.get("suppressed").asBoolean())) {
      ((ObjectNode) cells.get(0))
          .put(
              "warning",
              "a cell is released from about %d of these: %s; use larger groups or a larger epsilon"
                  .formatted(
                      groups.getFirst().part().likelyReleasedCount(),
                      describeThresholdedCounts(entry.measure())));
    }
  }

  /** Names the counts of a group that must each reach {@code smallest_likely_cell}. */
  private static String describeThresholdedCounts(Measure measure) {
    return switch (measure) {
      case Measure.Mean mean ->
          switch (MeasureStatistics.listCountedValues(mean.value()).size()) {
            case 0 ->
                "the persons above min, and the sum of the distances from max in multiples of max - min";
            case 2, 3 -> "the persons with each value";
            default -> "the persons without each value";
          };
      case Measure.Quantiles _ -> "the persons on each side of some bin edge";
      case Measure.WeightedMean mean ->
          mean.isRate()
              ? "the events and the non-events"
              : "the sums of the distances from min and from max, in multiples of max - min";
      case Measure.Count _, Measure.Survival _, Measure.RiskCurve _, Measure.LinearRegression _ ->
          "the persons";
      case Measure.EventRegression model when model.model() != Measure.Model.LOGISTIC ->
          "the events";
      case Measure.Rate _,
          Measure.StandardizedRate _,
          Measure.Incidence _,
          Measure.EventRegression _ ->
          "the events and the non-events";
    };
  }

  private static void writeSeparation(CompiledQuery query, ArrayNode noise) {
    Mechanism.Separation separation = query.mechanism().separation();
    int dimension = separation.flaggedSets().size();
    if (dimension > 0) {
      double deviation =
          Math.sqrt((dimension + 1) * (dimension + 2) / 3.0)
              * query.mechanism().parameters().unitLimit()
              * query.mechanism().parameters().getPeriodFactor()
              / separation.epsilon();
      ObjectNode entry = noise.addObject().put("statistic", "differences between measures");
      entry.set("epsilon", formatNumber(separation.epsilon()));
      entry.set("standard_deviation", formatNumber(deviation));
    }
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

  /** Writes {@code epsilon} and {@code delta}, and {@code rho} if the query costs that. */
  public static void writeCost(QueryCost cost, ObjectNode document) {
    document.put("epsilon", cost.epsilon().setScale(Math.max(1, cost.epsilon().scale())));
    document.put("delta", cost.delta().stripTrailingZeros());
    if (cost.usesRho()) {
      document.put("rho", cost.rho());
    }
  }

  private static void writeScope(CompiledQuery query, ObjectNode document) {
    query.plan().sites().forEach(document.putArray("sites")::add);
    writeCost(query.cost(), document);
    ArrayNode terms = RegressionFit.formatTerms(query.study().entries().getFirst().measure());
    if (!query.study().usesNames() && !terms.isEmpty()) {
      document.set("terms", terms);
    }
  }

  static BiConsumer<Released, ObjectNode> createEstimator(Measure measure) {
    return switch (measure) {
      case Measure.Count _ -> (released, cell) -> cell.put("count", released.values()[0]);
      case Measure.Rate _ -> SummaryEstimators::writeRate;
      case Measure.StandardizedRate rate ->
          (released, cell) ->
              SummaryEstimators.writeStandardizedRate(rate.weights(), released, cell);
      case Measure.Mean mean -> new MeanEstimator(mean)::writeCell;
      case Measure.Quantiles quantiles -> new QuantileEstimator(quantiles)::writeCell;
      case Measure.Incidence incidence ->
          (released, cell) -> SummaryEstimators.writeIncidence(incidence.days(), released, cell);
      case Measure.Survival survival ->
          (released, cell) -> new SurvivalEstimator(survival, released).writeCell(cell);
      case Measure.RiskCurve curve ->
          (released, cell) -> new RiskCurveEstimator(curve, released).writeCell(cell);
      case Measure.WeightedMean mean ->
          (released, cell) -> new WeightedMeanEstimator(mean, released).writeCell(cell);
      case Measure.SegmentRegression regression ->
          (released, cell) -> new SegmentEstimator(regression, released).writeCell(cell);
      case Measure.LinearRegression regression -> new LinearEstimator(regression)::writeCell;
      case Measure.NewtonRegression regression ->
          (released, cell) -> NewtonEstimator.writeFit(regression, released, cell);
      case Measure.PatternRegression regression ->
          (released, cell) -> new PatternEstimator(regression, released).writeCell(cell);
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
