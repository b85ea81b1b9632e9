package org.ruvale.query.result;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.plan.Noise;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The arithmetic of 95% intervals and the JSON form of estimates. */
final class Estimates {
  static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  static final double NORMAL_QUANTILE = 1.959963984540054;

  /** The 97.5% quantile of the Laplace distribution in standard deviations: ln(20) / sqrt(2). */
  private static final double LAPLACE_QUANTILE = 2.1183;

  static final String COARSE_BINS =
      "the bins are too wide for the follow-up: many events are in a bin in which few persons are"
          + " followed for long; use an earlier last edge, or narrower bins";

  static final String UNORDERED_CENSORINGS =
      "the bins are too wide for the censoring: most persons of a level are censored in a bin whose"
          + " events may all precede or follow that; add edges where they are censored";

  private static final MathContext PRECISION = new MathContext(10);

  private Estimates() {}

  /** Returns the 97.5% quantile of the noise of {@code released}, in standard deviations. */
  static double getNoiseQuantile(Released released) {
    return getNoiseQuantile(released.getNoise(0));
  }

  static double getNoiseQuantile(Noise noise) {
    return noise.isGaussian() ? NORMAL_QUANTILE : LAPLACE_QUANTILE;
  }

  /** Returns the half-width of a 95% interval for a normal error plus noise of {@code released}. */
  static double computeHalfWidth(Released released, double samplingVariance, double noiseVariance) {
    double noiseQuantile = getNoiseQuantile(released);
    return Math.sqrt(
        NORMAL_QUANTILE * NORMAL_QUANTILE * samplingVariance
            + noiseQuantile * noiseQuantile * noiseVariance);
  }

  /**
   * Returns a variance whose 95% interval covers with any bias up to {@code maxBias}. The mean
   * squared error suffices, and so does an interval that is wider by {@code maxBias}.
   */
  static double addBiasBound(double variance, double maxBias) {
    double error = Math.sqrt(Math.max(0, variance)) + maxBias / NORMAL_QUANTILE;
    return maxBias == 0 ? variance : Math.min(variance + maxBias * maxBias, error * error);
  }

  /** Adds {@code text} to the cell's {@code note}. */
  static void appendNote(ObjectNode cell, String text) {
    appendText(cell, "note", text);
  }

  static void appendText(ObjectNode cell, String field, String text) {
    cell.put(field, cell.has(field) ? cell.get(field).asString() + "; " + text : text);
  }

  /** Rounds to two significant digits, since more would give the counts; NaN becomes null. */
  static JsonNode formatShare(double share, RoundingMode mode) {
    return Double.isNaN(share)
        ? JSON.nullNode()
        : formatExact(BigDecimal.valueOf(share).round(new MathContext(2, mode)));
  }

  /**
   * Writes an estimate rounded to a power of ten of at most a twentieth of its interval, and the
   * interval rounded outwards. Ten digits would have one solution for the counts behind them.
   */
  static void writeRounded(
      ObjectNode cell,
      String field,
      String intervalField,
      double value,
      double lower,
      double upper) {
    double inverseStep = StrictMath.pow(10, Math.ceil(-StrictMath.log10((upper - lower) / 20)));
    cell.set(field, formatNumber(Math.rint(value * inverseStep) / inverseStep));
    cell.set(
        intervalField,
        formatNumbers(
            Math.floor(lower * inverseStep) / inverseStep,
            Math.ceil(upper * inverseStep) / inverseStep));
  }

  static String formatPercent(JsonNode share) {
    return share.decimalValue().movePointRight(2).toPlainString() + "%";
  }

  /** Rounds to ten significant digits; a value that is not finite becomes null. */
  static JsonNode formatNumber(double value) {
    return Double.isFinite(value) ? formatExact(new BigDecimal(value, PRECISION)) : JSON.nullNode();
  }

  static JsonNode formatExact(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    return JSON.numberNode(stripped.setScale(Math.max(0, stripped.scale())));
  }

  static ArrayNode formatNumbers(double... values) {
    ArrayNode array = JSON.arrayNode();
    for (double value : values) {
      array.add(formatNumber(value));
    }
    return array;
  }
}
