package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** {@code {type: incidence}}: only the events from 0 to {@code maxDays} count. */
record IncidenceMeasure(RiskPeriod period, String event, BigDecimal maxDays) implements Measure {
  private static final double EPSILON_DIVISOR = 4;
  private static final double DAYS_PER_YEAR = 365.25;

  IncidenceMeasure(JsonNode definition, ExpressionTranslator expressions) {
    this(
        RiskPeriod.create(definition, expressions),
        Measure.translateEvent(definition, expressions),
        Documents.readNumber(definition.path("max")));
  }

  @Override
  public List<String> listKeys() {
    return List.of(event + " AND " + period.time() + " BETWEEN 0 AND " + maxDays.toPlainString());
  }

  @Override
  public List<String> listSums() {
    return List.of(period.formatDuration(maxDays));
  }

  @Override
  public List<String> listRequiredValues() {
    return List.of(period.requiredValue());
  }

  @Override
  public Map<String, String> listCounts(String isComplete) {
    return Map.of("/events", isComplete + " AND " + listKeys().getFirst());
  }

  @Override
  public List<ImpliedCount> listImpliedCounts(String isComplete) {
    return List.of(
        ImpliedCount.ofNonEvents("%s AND NOT (%s)".formatted(isComplete, listKeys().getFirst())));
  }

  @Override
  public void checkCell(CellCheck wholeCell, Strata strata) {
    CellCheck cell = wholeCell.splitEpsilon(EPSILON_DIVISOR);
    Strata events = strata.selectKey(0, true);
    long personCount = Math.min(events.countPersons(), strata.selectKey(0, false).countPersons());
    if (!cell.checkSuppression(1, personCount, (double) personCount)) {
      return;
    }
    cell.getField("count").expectCount(strata.countUnits(), 2);
    cell.getField("events").expectCount(events.countUnits(), 1);
    double fullTimeCount = strata.getSum(0) / maxDays.doubleValue();
    if (!cell.node().path("person_years").isNull()
        || Math.min(fullTimeCount, strata.countUnits() - fullTimeCount)
            >= cell.noise().getCertainCount(3)) {
      cell.getField("person_years")
          .expectEstimate(
              strata.getSum(0) / DAYS_PER_YEAR,
              cell.noise().getTolerance(3) * maxDays.doubleValue() / DAYS_PER_YEAR);
      double rate = cell.readNumber("events") / cell.readNumber("person_years");
      cell.getField("rate").expectEstimate(rate, 0);
      cell.expectIntervalAround("rate");
    }
  }
}
