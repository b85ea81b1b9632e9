package org.ruvale.verification.oracle;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * {@code {type: survival}} with competing events, entry or weights: Kaplan-Meier and Aalen-Johansen
 * on the exact times. The keys are the time, the kind of exit and the entry.
 */
record RiskCurveMeasure(
    RiskPeriod period, String kind, String weight, Bins bins, boolean hasCompetingEvent)
    implements Measure {
  private static final List<String> COUNT_FIELDS =
      List.of("censored", "events", "competing_events");

  /** An interval has at most this many statistics. */
  private static final int TERMS_PER_INTERVAL = 3 * (4 * 30 + 1);

  /** The entries have a third of epsilon. */
  private static final double EPSILON_DIVISOR = 3;

  static RiskCurveMeasure create(JsonNode definition, ExpressionTranslator expressions) {
    boolean hasCompetingEvent = definition.has("competing_event");
    String kind =
        "CASE WHEN %s THEN 1 WHEN %s THEN 2 ELSE 0 END"
            .formatted(
                Measure.translateEvent(definition, expressions),
                hasCompetingEvent
                    ? expressions.translatePersonExpression(definition.get("competing_event"))
                    : "false");
    return new RiskCurveMeasure(
        RiskPeriod.create(definition, expressions),
        kind,
        Scores.translateWeight(definition, expressions),
        new Bins(ExpressionTranslator.readEdges(definition)),
        hasCompetingEvent);
  }

  @Override
  public List<String> listKeys() {
    return List.of(
        "least(%s, %s + 1)".formatted(period.time(), bins.edges().getLast().toPlainString()),
        kind,
        period.entry());
  }

  @Override
  public List<String> listSums() {
    return List.of(weight);
  }

  @Override
  public List<String> listRequiredValues() {
    return List.of(period.requiredValue(), weight);
  }

  @Override
  public void checkCell(CellCheck wholeCell, Strata strata) {
    CellCheck cell = wholeCell.splitEpsilon(EPSILON_DIVISOR);
    int termCount = TERMS_PER_INTERVAL * bins.getCount();
    if (!cell.checkSuppression(termCount, strata.countPersons(), (double) strata.countUnits())) {
      return;
    }
    double certainCount = cell.noise().getCertainCount(termCount) + 1;
    boolean isFollowed = weight.equals("1");
    for (int bin = 0; bin < bins.getCount(); bin++) {
      CellCheck interval = cell.getField("intervals").getElement(bin);
      double start = bin == 0 ? Double.NEGATIVE_INFINITY : bins.getEdge(bin);
      double end = bins.getEdge(bin + 1);
      // The first time at risk is after the entry, and an entry at the first edge is an earlier
      // one.
      double firstEntry = bin == 0 ? Math.nextUp(bins.getEdge(0)) : start;
      Strata later = strata.selectStrata(x -> x.readNumber(0) > start);
      Strata exits = later.selectStrata(x -> x.readNumber(0) <= end);
      Strata atRisk = later.selectStrata(x -> x.readNumber(2) < firstEntry);
      checkCount(interval.getField("at_risk"), atRisk, termCount);
      checkCount(
          interval.getField("entered"),
          strata.selectStrata(x -> x.readNumber(2) >= firstEntry && x.readNumber(2) < end),
          termCount);
      for (int index = 0; index < COUNT_FIELDS.size(); index++) {
        checkCount(
            interval.getField(COUNT_FIELDS.get(index)), exits.selectKey(1, index), termCount);
      }
      long survivorCount = atRisk.selectStrata(x -> x.readNumber(0) > end).countUnits();
      isFollowed &= (double) survivorCount >= 4 * certainCount;
      if (interval.node().path("survival").isNumber()
          || (isFollowed && (double) exits.selectKey(1, 1).countUnits() >= certainCount)) {
        if (strata.selectKey(1, 1).selectStrata(x -> x.readNumber(0) <= end).countPersons()
            < CellCheck.MIN_CELL_SIZE) {
          interval.reportMismatch("has an estimate, but too few persons have the event");
        }
        checkEstimate(
            interval, "survival", "confidence_interval", 1 - computeRisk(strata, end, false));
        if (hasCompetingEvent) {
          checkEstimate(
              interval,
              "cumulative_incidence",
              "cumulative_incidence_interval",
              computeRisk(strata, end, true));
        }
      }
    }
  }

  private static double computeRisk(Strata strata, double end, boolean competes) {
    // At each time: the weights of the censorings, the events, the competing events and the
    // entries.
    NavigableMap<Double, double[]> changes = new TreeMap<>();
    for (Stratum stratum : strata.elements()) {
      changes
              .computeIfAbsent(stratum.readNumber(0), _ -> new double[4])[
              (int) stratum.readNumber(1)] +=
          stratum.sums()[0];
      changes.computeIfAbsent(stratum.readNumber(2), _ -> new double[4])[3] += stratum.sums()[0];
    }
    double atRisk = 0;
    double survival = 1;
    double risk = 0;
    for (double[] change : changes.headMap(end, true).values()) {
      if (change[1] + change[2] > 0) {
        risk += survival * change[1] / atRisk;
        survival *= 1 - (change[1] + (competes ? change[2] : 0)) / atRisk;
      }
      atRisk += change[3] - change[0] - change[1] - change[2];
    }
    return risk;
  }

  private static void checkCount(CellCheck count, Strata strata, int termCount) {
    if (count.node().isNumber()) {
      SurvivalMeasure.checkCount(count, strata, termCount, true);
    }
  }

  /** Without noise the interval holds the sample's own curve; noise may stretch it. */
  private static void checkEstimate(
      CellCheck interval, String field, String intervalField, double expected) {
    double lower = interval.node().path(intervalField).path(0).asDouble(Double.NaN);
    double upper = interval.node().path(intervalField).path(1).asDouble(Double.NaN);
    interval.getField(field).expectRange(lower, upper);
    double estimate = interval.readNumber(field);
    double distance = expected < estimate ? estimate - lower : upper - estimate;
    interval
        .getField(field)
        .expectEstimate(
            expected,
            interval.noise().isExact(1) ? distance : Fits.MAX_DEVIATIONS * (upper - lower) / 2);
  }
}
