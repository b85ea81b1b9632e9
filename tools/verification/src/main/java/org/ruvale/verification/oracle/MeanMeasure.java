package org.ruvale.verification.oracle;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** {@code {type: mean}}, with the sample standard deviation. Each group is one stratum. */
record MeanMeasure(Term value, String unclampedValue, double min, double max) implements Measure {
  private static final double EPSILON_DIVISOR = 5;
  private static final int EXCESS_TERM_COUNT = 3;

  /** Up to this many values, a mean may threshold the persons with or without each of them. */
  private static final int MAX_COUNTED_VALUES = 8;

  MeanMeasure(JsonNode definition, ExpressionTranslator expressions) {
    this(
        Term.createNumeric("value", definition, expressions),
        expressions.translatePersonExpression(definition.path("value")),
        definition.path("min").asDouble(),
        definition.path("max").asDouble());
  }

  @Override
  public List<String> listAggregates() {
    String excess = "least(abs(%2$s::DOUBLE - %1$s), " + (max - min) + ")";
    return Stream.of(
            "sum(%s)",
            "sum(%1$s * %1$s)",
            "min(%s)",
            "max(%s)",
            "count(DISTINCT %s)",
            "least(count_if(%1$s > " + min + "), count_if(%1$s < " + max + "))",
            "count_if(%2$s::DOUBLE NOT BETWEEN " + min + " AND " + max + ")",
            "sum(" + excess + ")")
        .map(format -> format.formatted(value.sql(), unclampedValue))
        .toList();
  }

  @Override
  public List<String> listRequiredValues() {
    return List.of(value.sql());
  }

  @Override
  public List<ImpliedCount> listImpliedCounts(String isComplete) {
    BiPredicate<JsonNode, Strata> hasFewValues =
        (cell, strata) ->
            (cell.hasNonNull("mean") || cell.hasNonNull("clamped_mean")) && strata.getSum(4) <= 3;
    return Stream.of(" = " + min, " = " + max, " NOT IN (" + min + ", " + max + ")")
        .map(test -> new ImpliedCount(isComplete + " AND " + value.sql() + test, hasFewValues))
        .toList();
  }

  @Override
  public void checkCell(CellCheck wholeCell, Strata strata) {
    CellCheck cell = wholeCell.splitEpsilon(EPSILON_DIVISOR);
    long count = strata.countUnits();
    double sum = strata.getSum(0);
    double distance = Math.min(sum - count * strata.getSum(2), count * strata.getSum(3) - sum);
    boolean isRate = strata.getSum(4) == 2 && min == 0 && max == 1;
    if (!cell.checkSuppression(
        MAX_COUNTED_VALUES,
        Math.min(strata.countPersons(), (long) strata.getSum(5)),
        isRate || strata.getSum(4) > MAX_COUNTED_VALUES ? distance / (max - min) : 0)) {
      return;
    }
    double mean = sum / count;
    double variance = Math.max(0, strata.getSum(1) - count * mean * mean) / (count - 1);
    double relativeNoise =
        2
            * cell.noise().getTolerance(MAX_COUNTED_VALUES)
            / Math.max(1, cell.node().path("count").asDouble((double) count));
    double varianceNoise = (3 * relativeNoise + 1e-13) * value.magnitude() * value.magnitude();
    cell.getField("count").expectCount(count, MAX_COUNTED_VALUES);
    double meanNoise = relativeNoise * value.magnitude();
    checkClampedShare(cell, count, (long) strata.getSum(6));
    if (cell.node().path("mean").isNull()
        && cell.node().path("warning").asString("").contains("nearly all persons have one value")
        && canHaveFewExceptions(cell.noise(), strata, variance, 0)) {
      return;
    }
    boolean isBiased = cell.node().has("clamped_mean");
    cell.getField(isBiased ? "clamped_mean" : "mean").expectEstimate(mean, meanNoise);
    CellCheck deviation = cell.getField("standard_deviation");
    String note = cell.node().path("note").asString("");
    boolean mayBeNull =
        note.contains("standard_deviation is null: the noise")
            ? canNoiseHideVariance(cell.noise(), count, variance)
            : note.contains("standard_deviation is null: nearly all")
                && canHaveFewExceptions(cell.noise(), strata, variance, 0.25);
    if (!deviation.node().isNull() || !mayBeNull) {
      deviation.expectEstimate(
          Math.sqrt(variance),
          Math.sqrt(variance)
              - Math.sqrt(Math.max(0, variance - varianceNoise))
              + (variance < varianceNoise ? Math.sqrt(varianceNoise) : 0));
    }
    if (isBiased) {
      checkNullMean(cell, strata, Math.sqrt(variance));
    } else {
      cell.expectIntervalAround("mean");
    }
  }

  /**
   * Returns whether the values can be so concentrated that their moments count a few exceptions.
   * Their mean spacing bounds the step of their grid.
   *
   * @param usualVariance that of the usual values, in squared steps
   */
  private static boolean canHaveFewExceptions(
      NoiseBound noise, Strata strata, double variance, double usualVariance) {
    double distinctCount = strata.getSum(4);
    if (distinctCount < 2) {
      return !noise.isExact(1);
    }
    double step = (strata.getSum(3) - strata.getSum(2)) / (distinctCount - 1);
    // The rule applies under a noise of 10, which with its margin stays under 24 times that.
    double maxExceptionCount =
        CellCheck.MIN_CELL_SIZE * (noise.unitLimit() + (noise.isExact(1) ? 0 : 24.0));
    long count = strata.countUnits();
    return variance * (count - 1) <= step * step * (usualVariance * count + 2 * maxExceptionCount);
  }

  /** Both counts of the share are rounded to 20 persons, and the share to two digits. */
  private static void checkClampedShare(CellCheck cell, long count, long clampedCount) {
    CellCheck share = cell.getField("clamped_share");
    boolean isShown = share.node().isNumber();
    share.checkThreshold(isShown, EXCESS_TERM_COUNT, clampedCount, (double) clampedCount);
    if (isShown) {
      double error =
          cell.noise().getTolerance(MAX_COUNTED_VALUES)
              + (double) CellCheck.MIN_CELL_SIZE * cell.noise().unitLimit();
      share.expectRange(
          0.95 * (clampedCount - error) / (count + error),
          1.05 * (clampedCount + error) / Math.max(1, count - error));
    }
  }

  /** Returns whether {@code variance} can be under 8 standard deviations of its noise. */
  private boolean canNoiseHideVariance(NoiseBound noise, long count, double variance) {
    double deviation = noise.getDeviation() * Math.sqrt(MAX_COUNTED_VALUES);
    double limit = (8 * deviation + noise.getTolerance(MAX_COUNTED_VALUES)) / (count / 2.0);
    return variance
        <= limit * (max - min) * (max - min) + 1e-13 * value.magnitude() * value.magnitude();
  }

  /** Noise may withhold a mean without any clamped value. */
  private static void checkNullMean(CellCheck cell, Strata strata, double deviation) {
    long clampedCount = (long) strata.getSum(6);
    if (cell.noise().isExact(1) && strata.getSum(7) < 0.045 * deviation * strata.countUnits()) {
      cell.reportMismatch("has a null mean, but clamping removes under 0.05 deviations");
    }
    if (!cell.node().path("mean").isNull() || !cell.node().has("warning")) {
      cell.reportMismatch("has a clamped_mean, but no null mean with a warning");
    }
    if (cell.noise().isExact(1) && clampedCount < CellCheck.MIN_CELL_SIZE) {
      cell.reportMismatch("has a null mean, but only " + clampedCount + " values are clamped");
    }
  }
}
