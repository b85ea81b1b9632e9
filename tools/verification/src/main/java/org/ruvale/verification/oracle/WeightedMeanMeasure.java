package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A rate or a mean with {@code weight}. The keys say whether the value is above min, and below max.
 */
record WeightedMeanMeasure(
    String field, String value, BigDecimal min, BigDecimal max, String weight) implements Measure {
  /** Three cells, each in three parts. */
  private static final int TERM_COUNT = 9;

  static WeightedMeanMeasure create(JsonNode definition, ExpressionTranslator expressions) {
    String weight = Scores.translateWeight(definition, expressions);
    return definition.has("event")
        ? new WeightedMeanMeasure(
            "rate",
            Measure.translateEvent(definition, expressions) + "::INTEGER",
            BigDecimal.ZERO,
            BigDecimal.ONE,
            weight)
        : new WeightedMeanMeasure(
            "mean",
            expressions.translateClampedValue(definition) + "::DOUBLE",
            Documents.readNumber(definition.path("min")),
            Documents.readNumber(definition.path("max")),
            weight);
  }

  @Override
  public List<String> listKeys() {
    return List.of(value + " > " + min.toPlainString(), value + " < " + max.toPlainString());
  }

  @Override
  public List<String> listSums() {
    return Stream.of(
            "%2$s",
            "%1$s", "%1$s * %2$s", "%1$s * %1$s", "%1$s * %1$s * %2$s", "%1$s * %1$s * %2$s * %2$s")
        .map(format -> format.formatted(weight, value))
        .toList();
  }

  @Override
  public List<String> listRequiredValues() {
    return List.of(value, weight);
  }

  @Override
  public List<ImpliedCount> listImpliedCounts(String isComplete) {
    return listKeys().stream()
        .map(key ->
            new ImpliedCount(isComplete + " AND " + key, (cell, _) -> cell.hasNonNull(field)))
        .toList();
  }

  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    double range = max.subtract(min).doubleValue();
    double distance = (strata.getSum(0) - strata.countUnits() * min.doubleValue()) / range;
    long personCount =
        Math.min(
            strata.selectKey(0, true).countPersons(), strata.selectKey(1, true).countPersons());
    if (!cell.checkSuppression(
        TERM_COUNT, personCount, Math.min(distance, strata.countUnits() - distance) - 1)) {
      return;
    }
    cell.getField("count").expectCount(strata.countUnits(), TERM_COUNT);
    if (cell.node().path(field).isNull() && cell.node().has("warning")) {
      return;
    }
    double total = strata.getSum(1);
    double mean = strata.getSum(2) / total;
    double error =
        Math.sqrt(strata.getSum(5) - 2 * mean * strata.getSum(4) + mean * mean * strata.getSum(3))
            / total;
    JsonNode bounds = cell.node().path("confidence_interval");
    double width = bounds.path(1).asDouble(0) - bounds.path(0).asDouble(0);
    cell.expectIntervalAround(field);
    // The estimate is rounded to a twentieth of the width. The mean absolute residual bounds what
    // the rounded weights change.
    double weightError = Scores.MAX_WEIGHT_ERROR * error * Math.sqrt((double) strata.countUnits());
    cell.getField(field)
        .expectEstimate(
            mean, weightError + width * (cell.noise().isExact(1) ? 0.03 : Fits.MAX_DEVIATIONS / 4));
    if (cell.noise().isExact(1) && width < 0.9 * 2 * 1.96 * error) {
      cell.reportMismatch(
          "has an interval of width %s, but a sandwich standard error of %s"
              .formatted(width, error));
    }
  }
}
