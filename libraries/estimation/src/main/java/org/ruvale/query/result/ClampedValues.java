package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.formatExact;
import static org.ruvale.query.result.Estimates.formatPercent;
import static org.ruvale.query.result.Estimates.formatShare;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.query.disclosure.MeasuredExcess;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Excess;
import org.ruvale.query.measure.RegressionTerm;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes that a cell's estimates are of clamped values, and the share that was clamped. Where the
 * measured excess is large, it withholds the estimates that would be taken for the unclamped ones.
 * Its methods take a measure's values in the order of their statistics: any outcome comes last.
 */
final class ClampedValues {
  private final Released released;
  private final ObjectNode cell;
  private int nextRow;

  /** {@code cell} has the estimates of the clamped values, and their {@code count}. */
  ClampedValues(Released released, ObjectNode cell) {
    this.released = released;
    this.cell = cell;
    nextRow = released.part().firstExcessRow();
  }

  /** Returns the measurement of a mean's value, whose {@code excesses} are not empty. */
  MeasuredExcess writeMean(BoundedValue value, List<Excess> excesses, double deviation) {
    MeasuredExcess measured = readNextValue(excesses);
    cell.set("clamped_share", describeValue("the value", value, measured));
    List<Excess> largeExcesses = measured.listLargeExcesses(deviation);
    if (!largeExcesses.isEmpty()) {
      cell.set("clamped_mean", cell.get("mean")).putNull("mean").putNull("confidence_interval");
      cell.put(
          "warning",
          "mean is null, because clamped_mean is biased by values " + describeCause(largeExcesses));
    }
    return measured;
  }

  /**
   * A covariate with a large excess loses its own coefficient and the intercept. The others stay
   * adjusted for its clamped values.
   */
  ClampedValues writeCovariates(List<RegressionTerm> covariates) {
    if (covariates.stream().allMatch(term -> term.excesses().isEmpty())) {
      return this;
    }
    int interceptCount =
        cell.get("terms").size()
            - covariates.stream().mapToInt(x -> x.listCoefficientNames().size()).sum();
    ArrayNode shares = cell.putArray("clamped_shares");
    IntStream.range(0, interceptCount).forEach(_ -> shares.add(0));
    for (RegressionTerm term : covariates) {
      if (term.excesses().isEmpty()) {
        term.listCoefficientNames().forEach(_ -> shares.add(0));
        continue;
      }
      MeasuredExcess measured = readNextValue(term.excesses());
      int index = shares.size();
      shares.add(describeValue("'" + term.name() + "'", term.value(), measured));
      // Most fits release no variance of a covariate. Half of its range is the largest deviation.
      double maxDeviation = term.value().range() * term.value().getStepSize() / 2;
      withholdCoefficients(
          IntStream.concat(IntStream.range(0, interceptCount), IntStream.of(index)),
          term.name(),
          measured.listLargeExcesses(maxDeviation));
    }
    return this;
  }

  /** {@code deviation} is the standard deviation of a linear model's clamped {@code outcome}. */
  void writeOutcome(RegressionTerm outcome, double deviation) {
    if (!outcome.excesses().isEmpty()) {
      MeasuredExcess measured = readNextValue(outcome.excesses());
      cell.set("outcome_clamped_share", describeValue("the outcome", outcome.value(), measured));
      withholdCoefficients(
          IntStream.range(0, cell.get("terms").size()),
          outcome.name(),
          measured.listLargeExcesses(deviation));
    }
  }

  private MeasuredExcess readNextValue(List<Excess> excesses) {
    var measured = new MeasuredExcess(released, nextRow, excesses, cell.get("count").asDouble());
    nextRow = measured.getEndRow();
    return measured;
  }

  /** Appends a sentence to {@code estimand}, and returns the clamped share. */
  private JsonNode describeValue(String subject, BoundedValue value, MeasuredExcess measured) {
    OptionalDouble share = measured.findShare();
    JsonNode shownShare = formatShare(share.orElse(Double.NaN), RoundingMode.HALF_UP);
    double limit = measured.getDetectionLimit();
    String amount;
    if (share.isPresent()) {
      amount = "about " + formatPercent(shownShare) + " were outside";
    } else if (limit < 1) {
      amount = "under " + formatPercent(formatShare(limit, RoundingMode.CEILING)) + " were outside";
    } else {
      amount = "this epsilon cannot count those outside";
    }
    Estimates.appendText(
        cell,
        "estimand",
        "%s is clamped to [%s, %s] (%s)"
            .formatted(subject, formatBound(value, 0), formatBound(value, value.range()), amount));
    return shownShare;
  }

  private static String formatBound(BoundedValue value, long steps) {
    return formatExact(BigDecimal.valueOf(value.offset() + steps, value.scale()))
        .decimalValue()
        .toPlainString();
  }

  private void withholdCoefficients(IntStream indexes, String name, List<Excess> largeExcesses) {
    if (largeExcesses.isEmpty()) {
      return;
    }
    var termNames = new ArrayList<String>();
    indexes
        .filter(index -> cell.path("coefficients").path(index).isNumber())
        .forEach(index -> {
          RegressionFit.withholdCoefficient(cell, index);
          termNames.add(cell.get("terms").get(index).asString());
        });
    if (!termNames.isEmpty()) {
      Estimates.appendText(
          cell,
          "warning",
          NullCoefficients.describeNulls(
              termNames,
              "clamping removes much from the values of '%s' %s"
                  .formatted(name, describeCause(largeExcesses))));
    }
  }

  private static String describeCause(List<Excess> excesses) {
    return excesses.stream()
            .map(x -> x.sign() > 0 ? "above max" : "below min")
            .collect(Collectors.joining(" and "))
        + excesses.stream()
            .map(x -> x.sign() > 0 ? "raise max" : "lower min")
            .collect(Collectors.joining(" and ", "; ", ", or winsorize the value explicitly"));
  }
}
