package org.ruvale.verification.oracle;

import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * {@code {type: rate, standardize}}, for strata of bins and Booleans. A stratum's key is its index.
 */
record StandardizedRateMeasure(String event, String stratum, List<Double> weights)
    implements Measure {
  StandardizedRateMeasure(JsonNode definition, ExpressionTranslator expressions) {
    this(
        Measure.translateEvent(definition, expressions),
        formatStratum(definition.at("/standardize/by"), expressions),
        definition.at("/standardize/weights").valueStream().map(JsonNode::asDouble).toList());
  }

  private static String formatStratum(JsonNode factors, ExpressionTranslator expressions) {
    String index = "0";
    for (JsonNode factor : factors) {
      if (factor.has("bins")) {
        var bins = new Bins(ExpressionTranslator.readEdges(factor));
        String level =
            bins.formatIndex(expressions.translatePersonExpression(factor.path("value")));
        index = "(%s * %d + nullif(nullif(%s, -1), %2$d))".formatted(index, bins.getCount(), level);
      } else {
        index =
            "(%s * 2 + %s::BOOLEAN::INTEGER)".formatted(index, expressions.translateFactor(factor));
      }
    }
    return index;
  }

  @Override
  public List<String> listKeys() {
    return List.of(event, stratum);
  }

  @Override
  public List<String> listRequiredValues() {
    return List.of(stratum);
  }

  @Override
  public Map<String, String> listCounts(String isComplete) {
    return Map.of("/events", isComplete + " AND " + event);
  }

  @Override
  public List<ImpliedCount> listImpliedCounts(String isComplete) {
    return List.of(ImpliedCount.ofNonEvents(isComplete + " AND NOT " + event));
  }

  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    Strata events = strata.selectKey(0, true);
    long personCount = Math.min(events.countPersons(), strata.selectKey(0, false).countPersons());
    if (!cell.checkSuppression(weights.size(), personCount, (double) personCount)) {
      return;
    }
    cell.getField("count").expectCount(strata.countUnits(), 2 * weights.size());
    cell.getField("events").expectCount(events.countUnits(), weights.size());
    double totalWeight = weights.stream().mapToDouble(Double::doubleValue).sum();
    double rate = 0;
    long smallest = Long.MAX_VALUE;
    long smallestOutcomeCount = Long.MAX_VALUE;
    double maxUnitWeight = 0;
    for (int index = 0; index < weights.size(); index++) {
      long size = strata.selectKey(1, index).countUnits();
      rate += weights.get(index) / totalWeight * events.selectKey(1, index).countUnits() / size;
      smallest = Math.min(smallest, size);
      long eventCount = events.selectKey(1, index).countUnits();
      smallestOutcomeCount =
          Math.min(smallestOutcomeCount, Math.min(eventCount, size - eventCount));
      maxUnitWeight = Math.max(maxUnitWeight, weights.get(index) / totalWeight / size);
    }
    double tolerance = 2 * cell.noise().getTolerance(2) / smallest;
    boolean isRequired =
        (double) smallest >= cell.noise().getCertainCount(2)
            && Math.min(rate, 1 - rate) > tolerance
            && Math.min(rate, 1 - rate) / maxUnitWeight
                > cell.noise().getCertainCount(weights.size());
    if (isRequired || !cell.node().path("rate").isNull()) {
      // With a small count in a stratum, the rate is rounded to a twentieth of its interval or
      // less.
      JsonNode interval = cell.node().path("confidence_interval");
      double roundingError =
          (double) smallestOutcomeCount < cell.noise().getCertainCount(1)
              ? (interval.path(1).asDouble(0) - interval.path(0).asDouble(0)) / 40
              : 0;
      cell.getField("rate").expectEstimate(rate, tolerance + roundingError);
      cell.expectIntervalAround("rate");
    }
  }
}
