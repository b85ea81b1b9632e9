package org.ruvale.verification.oracle;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** {@code {type: survival}}: the true life table, and Kaplan-Meier on the exact times. */
record SurvivalMeasure(String time, String event, Bins bins) implements Measure {
  /** An interval's counts are sums of at most this many statistics. */
  private static final int TERMS_PER_INTERVAL = 13;

  SurvivalMeasure(JsonNode definition, ExpressionTranslator expressions) {
    this(
        expressions.translatePersonExpression(definition.path("time")),
        Measure.translateEvent(definition, expressions),
        new Bins(ExpressionTranslator.readEdges(definition)));
  }

  @Override
  public List<String> listKeys() {
    return List.of(
        "least(%s, %s + 1)".formatted(time, bins.edges().getLast().toPlainString()), event);
  }

  @Override
  public List<String> listRequiredValues() {
    return List.of(bins.formatEntry(time));
  }

  @Override
  public Map<String, String> listCounts(String isComplete) {
    Map<String, String> counts = new LinkedHashMap<>();
    for (int bin = 0; bin < bins.getCount(); bin++) {
      String prefix = "/intervals/" + bin;
      String exitBin = isComplete + " AND " + bins.formatTimeIndex(time);
      counts.put(prefix + "/events", "%s = %d AND %s".formatted(exitBin, bin, event));
      counts.put(prefix + "/censored", "%s = %d AND NOT %s".formatted(exitBin, bin, event));
      if (bin > 0) {
        counts.put(prefix + "/at_risk", exitBin + " >= " + bin);
      }
    }
    return counts;
  }

  @Override
  public List<ImpliedCount> listImpliedCounts(String isComplete) {
    return IntStream.range(1, bins.getCount())
        .boxed()
        .flatMap(bin ->
            Stream.of(
                new ImpliedCount(
                    "%s AND %s < %d".formatted(isComplete, bins.formatTimeIndex(time), bin),
                    (cell, _) -> cell.at("/intervals/" + bin + "/at_risk").isNumber()),
                new ImpliedCount(
                    "%s AND %s <= %d AND %s"
                        .formatted(isComplete, bins.formatTimeIndex(time), bin, event),
                    (cell, _) ->
                        cell.path("intervals")
                            .valueStream()
                            .limit(bin + 1)
                            .allMatch(x -> x.hasNonNull("events")))))
        .toList();
  }

  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    int termCount = TERMS_PER_INTERVAL * bins.getCount() + 1;
    if (!cell.checkSuppression(termCount, strata.countPersons(), (double) strata.countUnits())) {
      return;
    }
    NavigableMap<Double, Double> curve = computeKaplanMeier(strata);
    boolean isCompleteSoFar = true;
    for (int bin = 0; bin < bins.getCount(); bin++) {
      CellCheck interval = cell.getField("intervals").getElement(bin);
      Strata atRisk = strata.selectStrata(reaches(bin));
      Strata exits = atRisk.selectStrata(reaches(bin + 1).negate());
      Strata events = exits.selectKey(1, true);
      Strata censored = exits.selectKey(1, false);
      double certainCount = cell.noise().getCertainCount(termCount);
      boolean hasSurvivors = (double) (atRisk.countUnits() - exits.countUnits()) >= certainCount;
      boolean hasEvents = hasSurvivors && (double) events.countUnits() >= certainCount;
      boolean hasCensored = hasSurvivors && (double) censored.countUnits() >= certainCount;
      checkCount(interval.getField("at_risk"), atRisk, termCount, isCompleteSoFar);
      checkCount(interval.getField("events"), events, termCount, isCompleteSoFar && hasEvents);
      checkCount(interval.getField("censored"), censored, termCount, hasCensored);
      isCompleteSoFar &= hasEvents && hasCensored;
      if (hasEvents || !interval.node().path("survival").isNull()) {
        double end = bins.getEdge(bin + 1);
        checkSurvival(interval, curve.headMap(end, true).values().stream().reduce(1.0, Math::min));
      }
    }
  }

  private Predicate<Stratum> reaches(int edge) {
    return stratum -> edge == 0 || stratum.readNumber(0) > bins.getEdge(edge);
  }

  private static NavigableMap<Double, Double> computeKaplanMeier(Strata strata) {
    NavigableMap<Double, long[]> exits = new TreeMap<>();
    for (Stratum stratum : strata.elements()) {
      long[] counts = exits.computeIfAbsent(stratum.readNumber(0), _ -> new long[2]);
      counts[stratum.isTrue(1) ? 1 : 0] += stratum.unitCount();
    }
    NavigableMap<Double, Double> curve = new TreeMap<>();
    long atRisk = strata.countUnits();
    double survival = 1;
    for (var exit : exits.entrySet()) {
      survival *= 1 - (double) exit.getValue()[1] / atRisk;
      atRisk -= exit.getValue()[0] + exit.getValue()[1];
      curve.put(exit.getKey(), survival);
    }
    return curve;
  }

  static void checkCount(CellCheck count, Strata strata, int termCount, boolean isRequired) {
    if (isRequired || !count.node().isNull()) {
      count.expectCount(strata.countUnits(), termCount);
      if (strata.countPersons() < CellCheck.MIN_CELL_SIZE) {
        count.reportMismatch("is released, but has " + strata.countPersons() + " persons");
      }
    }
  }

  /** Without noise the interval holds the sample's own curve; noise may stretch it. */
  private static void checkSurvival(CellCheck interval, double expected) {
    interval.expectIntervalAround("survival");
    double estimate = interval.readNumber("survival");
    JsonNode bounds = interval.node().path("confidence_interval");
    double below = estimate - bounds.path(0).asDouble(0);
    double above = bounds.path(1).asDouble(0) - estimate;
    double tolerance =
        interval.noise().isExact(1)
            ? (expected < estimate ? below : above)
            : Fits.MAX_DEVIATIONS * (below + above) / 2;
    interval.getField("survival").expectEstimate(expected, tolerance);
  }
}
