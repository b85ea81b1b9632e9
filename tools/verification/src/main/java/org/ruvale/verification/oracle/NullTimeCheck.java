package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The units of a measure whose {@code time} is null, which can justify a null estimate.
 *
 * @param strataByGroup with the keys: whether the time is null, the event, and whether the time
 *     precedes the first edge
 */
record NullTimeCheck(Map<List<String>, List<Stratum>> strataByGroup) {
  private static final String REASON = "because time is null far more often";

  /** The least ratio of the odds of a null time that is "far more often", after noise. */
  private static final double MIN_ODDS_RATIO = 2;

  private static final List<String> ESTIMATE_FIELDS =
      List.of("rate", "survival", "confidence_interval", "coefficients", "standard_errors");

  /** {@code evaluator} returns the strata of a measure on the cohort after attrition. */
  static NullTimeCheck create(
      JsonNode definition,
      ExpressionTranslator expressions,
      Function<Measure, List<Stratum>> evaluator) {
    if (!definition.has("time")) {
      return new NullTimeCheck(Map.of());
    }
    String time = expressions.translatePersonExpression(definition.path("time"));
    String precedesFirstEdge =
        definition.has("bins")
            ? "coalesce((%s) < %s, false)".formatted(time, definition.at("/bins/0").asString())
            : "false";
    var measure =
        new CountMeasure(
            List.of(
                "(" + time + ") IS NULL",
                Measure.translateEvent(definition, expressions),
                precedesFirstEdge));
    return new NullTimeCheck(evaluator.apply(measure).stream().collect(groupingBy(Stratum::group)));
  }

  /** Returns {@code cell}, without the check of an estimate that its null times withhold. */
  CellCheck checkReason(CellCheck cell, List<String> labels) {
    String warning = cell.node().path("warning").asString("");
    if (!warning.contains(REASON)) {
      return cell;
    }
    var strata = new Strata(strataByGroup.getOrDefault(labels, List.of())).selectKey(2, false);
    long personCount = strata.selectKey(0, true).countPersons();
    Strata events = strata.selectKey(1, true);
    if (personCount < CellCheck.MIN_CELL_SIZE || events.countUnits() == 0) {
      cell.reportMismatch(
          "withholds its estimate, but has %d persons with a null time and %d events"
              .formatted(personCount, events.countUnits()));
    }
    boolean claimedEvent = warning.contains(REASON + " with the event");
    Strata claimed = strata.selectKey(1, claimedEvent);
    Strata others = strata.selectKey(1, !claimedEvent);
    double oddsRatio = computeNullOdds(claimed) / computeNullOdds(others);
    if (Double.isNaN(oddsRatio) || oddsRatio < MIN_ODDS_RATIO) {
      cell.reportMismatch(
          "withholds its estimate, but the odds ratio of a null time for event = %s is %s"
              .formatted(claimedEvent, oddsRatio));
    }
    return new CellCheck(
        cell.node(),
        cell.path(),
        cell.noise(),
        Stream.concat(cell.withheldFields().stream(), ESTIMATE_FIELDS.stream()).toList(),
        cell.mismatches());
  }

  private static double computeNullOdds(Strata strata) {
    return (double) strata.selectKey(0, true).countUnits()
        / strata.selectKey(0, false).countUnits();
  }
}
