package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.JSON;
import static org.ruvale.query.result.Estimates.formatShare;

import com.google.common.math.Quantiles;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.disclosure.AssumedStatistics;
import org.ruvale.query.disclosure.Mechanism;
import org.ruvale.query.disclosure.NoisyThresholds;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Assumptions;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Release;
import org.ruvale.query.simulation.PlaintextRelease;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Predicts a measure's release from assumed counts, and reads no record. It adds seeded noise to
 * the assumed statistics many times, and applies the plan's own thresholds and estimator.
 */
public final class ReleasePredictions {
  /** With this many runs, a probability has a standard error of at most 0.025. */
  private static final int MAX_RUN_COUNT = 400;

  /** The work of all runs of a query, in units of {@link #estimateWork}: about a second. */
  private static final double MAX_WORK = 2e6;

  private final CompiledQuery query;
  private final Measure measure;
  private final Mechanism.Part part;
  private final int releaseIndex;
  private final Release release;
  private final NoisyThresholds thresholds;

  private ReleasePredictions(CompiledQuery query, int index, NoisyThresholds thresholds) {
    this.query = query;
    this.thresholds = thresholds;

    measure = query.study().entries().get(index).measure();
    part = query.mechanism().parts().get(index);
    releaseIndex = query.mechanism().getReleaseIndex(index);
    release = query.plan().releases().get(releaseIndex);
  }

  /** Returns one object for each measure. It depends on its arguments alone. */
  public static ArrayNode predictReleases(CompiledQuery query, Assumptions assumptions) {
    var thresholds = new NoisyThresholds(query.mechanism().parameters());
    ArrayNode predictions = JSON.arrayNode();
    for (int index = 0; index < query.study().entries().size(); index++) {
      ObjectNode prediction = predictions.addObject();
      if (query.study().usesNames()) {
        prediction.put("measure", query.study().entries().get(index).name());
      }
      new ReleasePredictions(query, index, thresholds).writePrediction(assumptions, prediction);
    }
    return predictions;
  }

  private void writePrediction(Assumptions assumptions, ObjectNode prediction) {
    prediction.put("estimate", describeEstimate());
    if (!AssumedStatistics.isDetermined(measure)) {
      prediction.put(
          "note",
          "the assumptions do not describe weight, strata, split_at, entry or competing_event; predict the measure without them");
      return;
    }
    if (assumptions.eventCount() == null && AssumedStatistics.needsEvents(measure)) {
      prediction.put("note", "assume events for this measure");
      return;
    }
    if (assumptions.personCount() > query.mechanism().maxPersonCount()) {
      prediction.put("note", "the query's sums overflow for this many persons; narrow min and max");
      return;
    }
    long[] exactValues = AssumedStatistics.computeValues(measure, part, release, assumptions);
    AssumedFit fit = createFit(assumptions);
    BiConsumer<Released, ObjectNode> estimator = ResultBuilder.createEstimator(measure);
    int runCount =
        Math.clamp(
            (long) (MAX_WORK / query.study().entries().size() / estimateWork()), 1, MAX_RUN_COUNT);
    var random = new SplittableRandom(0);
    var widths = new ArrayList<Double>();
    int completeCount = 0;
    for (int run = 0; run < runCount; run++) {
      Released released = releaseValues(exactValues, fit, random);
      ObjectNode cell = JSON.objectNode();
      if (released.passed()) {
        estimator.accept(released, cell);
      }
      List<Double> cellWidths = listWidths(cell);
      if (!cellWidths.isEmpty() && !cellWidths.getFirst().isNaN()) {
        widths.add(cellWidths.getFirst());
        completeCount += cellWidths.stream().anyMatch(x -> x.isNaN()) ? 0 : 1;
      }
    }
    prediction.set("release_probability", formatProbability(widths.size(), runCount));
    prediction.set("complete_probability", formatProbability(completeCount, runCount));
    double width = widths.isEmpty() ? Double.NaN : Quantiles.median().compute(widths);
    prediction.set(
        "interval_width",
        formatShare(Double.isFinite(width) ? width : Double.NaN, RoundingMode.HALF_UP));
    prediction.put("simulated_runs", runCount);
  }

  private @Nullable AssumedFit createFit(Assumptions assumptions) {
    if (!(measure instanceof Measure.NewtonRegression regression)) {
      return null;
    }
    return query.plan().tabulation().fits().stream()
        .filter(fit -> fit.releaseIndex() == releaseIndex)
        .map(fit -> new AssumedFit(query.plan(), fit, regression.covariates(), assumptions))
        .findFirst()
        .orElseThrow();
  }

  /** Returns about the microseconds of one run, divided by 2. */
  private double estimateWork() {
    double termCount = RegressionFit.formatTerms(measure).size();
    double statisticCount = release.statistics().size();
    return switch (measure) {
      case Measure.NewtonRegression _ -> AssumedFit.countPatterns((int) termCount) * termCount * 10;
      case Measure.PatternRegression model ->
          statisticCount * termCount * (model.model() == Measure.Model.COX ? termCount : 1);
      case Measure.LinearRegression _ -> statisticCount * termCount;
      default -> 10 + statisticCount;
    };
  }

  private Released releaseValues(
      long[] exactValues, @Nullable AssumedFit fit, RandomGenerator random) {
    long[] values = new long[exactValues.length];
    Arrays.setAll(
        values,
        x ->
            exactValues[x]
                + PlaintextRelease.sampleNoise(release.statistics().get(x).noise(), random));
    List<Boolean> flags =
        query.plan().releases().subList(releaseIndex, releaseIndex + 1 + part.flagCount()).stream()
            .map(flag ->
                flag.thresholds().stream()
                    .allMatch(x ->
                        x.sumStatistics(exactValues, 0) >= x.exactThreshold()
                            && x.sumStatistics(values, 0) >= x.noisyThreshold()))
            .toList();
    boolean passed = flags.getFirst();
    double[] fitOutput = passed && fit != null ? fit.fitModel(values, random) : new double[0];
    return new Released(
        release, part, thresholds, passed, values, flags.subList(1, flags.size()), fitOutput);
  }

  /** Names the first of {@link #listWidths}. */
  private String describeEstimate() {
    return switch (measure) {
      case Measure.Count _ -> "count";
      case Measure.Rate _, Measure.StandardizedRate _, Measure.Incidence _ -> "rate";
      case Measure.Mean _ -> "mean";
      case Measure.WeightedMean x -> x.isRate() ? "rate" : "mean";
      case Measure.RiskCurve x -> "survival at " + x.table().edges().getLast().toPlainString();
      case Measure.Quantiles x -> "quantile " + x.probabilities().getFirst().toPlainString();
      case Measure.Survival x -> "survival at " + x.edges().getLast().toPlainString();
      case Measure.LinearRegression _, Measure.EventRegression _ ->
          "coefficient of " + RegressionFit.formatTerms(measure).get(countIntercepts()).asString();
    };
  }

  private int countIntercepts() {
    return measure instanceof Measure.EventRegression x && x.model() == Measure.Model.COX ? 0 : 1;
  }

  /** Returns the width of each estimate's interval, or NaN for a null; none without a cell. */
  private List<Double> listWidths(ObjectNode cell) {
    if (cell.has("intervals")) {
      return cell.get("intervals")
          .valueStream()
          .map(x -> measureWidth(x.get("survival"), x.get("confidence_interval")))
          .toList()
          .reversed();
    }
    if (cell.has("confidence_intervals")) {
      boolean isRegression = cell.has("coefficients");
      JsonNode estimates = cell.get(isRegression ? "coefficients" : "quantiles");
      return IntStream.range(isRegression ? countIntercepts() : 0, estimates.size())
          .mapToObj(x -> measureWidth(estimates.get(x), cell.get("confidence_intervals").get(x)))
          .toList();
    }
    if (cell.has("confidence_interval")) {
      return List.of(
          measureWidth(
              cell.get(cell.has("mean") ? "mean" : "rate"), cell.get("confidence_interval")));
    }
    // A count has no interval. This is the range of 95% of its noise.
    Noise noise = release.statistics().getFirst().noise();
    return cell.has("count")
        ? List.of(2 * Estimates.getNoiseQuantile(noise) * Math.sqrt(noise.computeVariance()))
        : List.of();
  }

  /** A quantile's interval can be open. */
  private static double measureWidth(JsonNode estimate, JsonNode interval) {
    if (!estimate.isNumber()) {
      return Double.NaN;
    }
    return interval.get(0).isNumber() && interval.get(1).isNumber()
        ? interval.get(1).asDouble() - interval.get(0).asDouble()
        : Double.POSITIVE_INFINITY;
  }

  private static JsonNode formatProbability(int count, int runCount) {
    return Estimates.formatNumber(Math.round(100.0 * count / runCount) / 100.0);
  }
}
