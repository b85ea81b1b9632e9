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
 * @param strataByGroup with the keys: whether the time is null, and the event
 */
record NullTimeCheck(Map<List<String>, List<Stratum>> strataByGroup) {
  private static final String REASON = "because time is null far more often";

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
    var measure =
        new CountMeasure(
            List.of("(" + time + ") IS NULL", Measure.translateEvent(definition, expressions)));
    return new NullTimeCheck(evaluator.apply(measure).stream().collect(groupingBy(Stratum::group)));
  }

  /** Returns {@code cell}, without the check of an estimate that its null times withhold. */
  CellCheck checkReason(CellCheck cell, List<String> labels) {
    if (!cell.node().path("warning").asString("").contains(REASON)) {
      return cell;
    }
    var strata = new Strata(strataByGroup.getOrDefault(labels, List.of()));
    long personCount = strata.selectKey(0, true).countPersons();
    Strata events = strata.selectKey(1, true);
    if (personCount < CellCheck.MIN_CELL_SIZE || events.countUnits() == 0) {
      cell.reportMismatch(
          "withholds its estimate, but has %d persons with a null time and %d events"
              .formatted(personCount, events.countUnits()));
    }
    return new CellCheck(
        cell.node(),
        cell.path(),
        cell.noise(),
        Stream.concat(cell.withheldFields().stream(), ESTIMATE_FIELDS.stream()).toList(),
        cell.mismatches());
  }
}
