package org.ruvale.verification.oracle;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** {@code {type: mean}}, with the sample standard deviation. Each group is one stratum. */
record MeanMeasure(Term value, String unclampedValue, double min, double max) implements Measure {
  private static final double EPSILON_DIVISOR = 5;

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
    String excess = "(%2$s::DOUBLE - %1$s)";
    return Stream.of(
            "sum(%s)",
            "sum(%1$s * %1$s)",
            "min(%s)",
            "max(%s)",
            "count(DISTINCT %s)",
            "least(count_if(%1$s > " + min + "), count_if(%1$s < " + max + "))",
            "count_if(%2$s::DOUBLE NOT BETWEEN " + min + " AND " + max + ")",
            "sum(sign(" + excess + ") * least(abs" + excess + ", " + (max - min) / 2 + "))",
            "sum(least(abs" + excess + ", " + (max - min) / 2 + "))",
            "count_if(abs" + excess + " > " + (max - min) / 2 + ")")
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
    boolean isBiased = cell.node().has("clamped_mean");
    cell.getField(isBiased ? "clamped_mean" : "mean").expectEstimate(mean, meanNoise);
    CellCheck deviation = cell.getField("standard_deviation");
    String note = cell.node().path("note").asString("");
    boolean mayBeNull =
        note.contains("standard_deviation is null: the noise")
            ? canNoiseHideVariance(cell.noise(), count, variance)
            : note.contains("standard_deviation is null: it is biased")
                && (variance <= 2 * varianceNoise || canClampingBiasVariance(strata, variance));
    if (!deviation.node().isNull() || !(isBiased || mayBeNull)) {
      deviation.expectEstimate(
          Math.sqrt(variance),
          Math.sqrt(variance)
              - Math.sqrt(Math.max(0, variance - varianceNoise))
              + (variance < varianceNoise ? Math.sqrt(varianceNoise) : 0));
    }
    if (isBiased) {
      checkNullMean(cell, (long) strata.getSum(6));
      return;
    }
    cell.expectIntervalAround("mean");
    // The interval must reach the mean of the values within twice the range, once noise cannot hide
    // them.
    double excess = strata.getSum(7);
    if (Math.abs(excess) / (max - min) >= cell.noise().getCertainCount(2)) {
      double widerMean = mean + excess / count;
      CellCheck interval = cell.getField("confidence_interval");
      interval.getElement(0).expectRange(Double.NEGATIVE_INFINITY, widerMean + meanNoise);
      interval.getElement(1).expectRange(widerMean - meanNoise, Double.POSITIVE_INFINITY);
    }
  }

  /** Returns whether {@code variance} can be under 8 standard deviations of its noise. */
  private boolean canNoiseHideVariance(NoiseBound noise, long count, double variance) {
    double deviation = noise.getDeviation() * Math.sqrt(MAX_COUNTED_VALUES);
    double limit = (8 * deviation + noise.getTolerance(MAX_COUNTED_VALUES)) / (count / 2.0);
    return variance
        <= limit * (max - min) * (max - min) + 1e-13 * value.magnitude() * value.magnitude();
  }

  /**
   * Returns whether the allowance for clamping can reach half of {@code variance}. Unless 10 values
   * are past the cap, it is under 5 times the excess, which is rounded up to 1/16 of the range.
   */
  private boolean canClampingBiasVariance(Strata strata, double variance) {
    double range = max - min;
    double maxAllowance =
        5 * (2 * strata.getSum(8) + strata.getSum(6) * range / 16) / strata.countUnits();
    return strata.getSum(6) >= CellCheck.MIN_CELL_SIZE
        && (strata.getSum(9) >= CellCheck.MIN_CELL_SIZE || maxAllowance * 3 * range > variance / 2);
  }

  /** Noise may withhold a mean without any clamped value. */
  private static void checkNullMean(CellCheck cell, long clampedCount) {
    if (!cell.node().path("mean").isNull() || !cell.node().has("warning")) {
      cell.reportMismatch("has a clamped_mean, but no null mean with a warning");
    }
    if (cell.noise().isExact(1) && clampedCount < CellCheck.MIN_CELL_SIZE) {
      cell.reportMismatch("has a null mean, but only " + clampedCount + " values are clamped");
    }
  }
}
