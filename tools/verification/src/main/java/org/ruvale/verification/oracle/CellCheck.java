package org.ruvale.verification.oracle;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Assertions on one part of a released result; each failure adds a line to {@code mismatches}.
 *
 * @param withheldFields the fields that {@link DifferenceCheck} checks instead
 */
record CellCheck(
    JsonNode node,
    String path,
    NoiseBound noise,
    List<String> withheldFields,
    List<String> mismatches) {
  static final int MIN_CELL_SIZE = 10;

  private static final double RELATIVE_ROUNDING_ERROR = 1e-9;

  CellCheck getField(String name) {
    return new CellCheck(
        node.path(name),
        path + "." + name,
        noise,
        withheldFields,
        withheldFields.contains(name) && node.path(name).isNull() ? new ArrayList<>() : mismatches);
  }

  CellCheck getElement(int index) {
    return new CellCheck(
        node.path(index), path + "[" + index + "]", noise, withheldFields, mismatches);
  }

  CellCheck splitEpsilon(double divisor) {
    return new CellCheck(node, path, noise.splitEpsilon(divisor), withheldFields, mismatches);
  }

  void reportMismatch(String message) {
    mismatches.add(path + ": " + message);
  }

  /**
   * Checks {@code suppressed} as {@link #checkThreshold} does, and returns whether there are
   * values.
   */
  boolean checkSuppression(int termCount, long personCount, double thresholdedSum) {
    boolean released = !node.path("suppressed").asBoolean(false);
    checkThreshold(released, termCount, personCount, thresholdedSum);
    if (!released && node.path("count").isNumber()) {
      reportMismatch("is suppressed, but has a count");
    }
    return released;
  }

  /**
   * Checks that a release describes enough persons, and that it happened if its thresholds surely
   * pass.
   *
   * @param personCount the smallest count that the release would show
   * @param thresholdedSum a lower bound of each thresholded sum of {@code termCount} statistics, in
   *     units
   */
  void checkThreshold(boolean released, int termCount, long personCount, double thresholdedSum) {
    if (released
        ? personCount < MIN_CELL_SIZE
        : thresholdedSum >= noise.getCertainCount(termCount)) {
      reportMismatch(
          (released ? "is released" : "is suppressed")
              + ", but its smallest thresholded count is "
              + personCount);
    }
  }

  /** Expects a sum of {@code termCount} noisy counts. */
  void expectCount(long expected, int termCount) {
    double tolerance = noise.getTolerance(termCount);
    double missingCount = noise.includesMissing() ? noise.getCertainCount(1) : 0;
    expectRange(expected - tolerance, expected + tolerance + missingCount);
  }

  void expectNumber(double expected, double tolerance) {
    double error = tolerance + RELATIVE_ROUNDING_ERROR * Math.max(1, Math.abs(expected));
    expectRange(expected - error, expected + error);
  }

  /** Expects a derived estimate, which results round to ten significant digits. */
  void expectEstimate(double expected, double tolerance) {
    expectNumber(expected, tolerance + 1e-8 * Math.abs(expected));
  }

  void expectRange(double low, double high) {
    if (!node.isNumber() || !(node.asDouble() >= low && node.asDouble() <= high)) {
      reportMismatch(
          "expected %s to %s, but is %s"
              .formatted(low, high, node.isMissingNode() ? "missing" : node));
    }
  }

  /** Expects an interval that contains the released estimate in the field {@code name}. */
  void expectIntervalAround(String name) {
    double estimate = node.path(name).asDouble(Double.NaN);
    CellCheck interval = getField("confidence_interval");
    interval.getElement(0).expectRange(Double.NEGATIVE_INFINITY, estimate + 1e-9);
    interval.getElement(1).expectRange(estimate - 1e-9, Double.POSITIVE_INFINITY);
  }

  double readNumber(String name) {
    return node.path(name).asDouble(Double.NaN);
  }
}
