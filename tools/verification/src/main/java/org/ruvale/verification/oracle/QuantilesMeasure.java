package org.ruvale.verification.oracle;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** {@code {type: quantiles}}: an estimate lies in the bin of the true quantile, or is null. */
record QuantilesMeasure(String value, Bins bins, List<Double> probabilities) implements Measure {
  /** Small bins may be pooled into runs of up to this many thresholds. */
  private static final int MAX_POOLED_THRESHOLDS = 3;

  QuantilesMeasure(JsonNode definition, ExpressionTranslator expressions) {
    this(
        expressions.translatePersonExpression(definition.path("value")),
        new Bins(ExpressionTranslator.readEdges(definition)),
        definition.path("probabilities").valueStream().map(JsonNode::asDouble).toList());
  }

  @Override
  public List<String> listKeys() {
    return List.of(bins.formatIndex(value));
  }

  @Override
  public List<String> listRequiredValues() {
    return List.of(value);
  }

  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    int termCount = bins.getCount() + 2;
    long count = strata.countUnits();
    long[] ranks = new long[termCount];
    long smallerSide = 0;
    for (int index = 0; index < termCount; index++) {
      ranks[index] = ranks[Math.max(0, index - 1)] + strata.selectKey(0, index - 1).countUnits();
      smallerSide = Math.max(smallerSide, Math.min(ranks[index], count - ranks[index]));
    }
    if (!cell.checkSuppression(
        termCount, Math.min(strata.countPersons(), smallerSide), (double) smallerSide)) {
      return;
    }
    cell.getField("count").expectCount(count, termCount);
    double slack = MAX_POOLED_THRESHOLDS * cell.noise().getCertainCount(termCount);
    for (int index = 0; index < probabilities.size(); index++) {
      double rank = probabilities.get(index) * count;
      double low = bins.getEdge(findBin(ranks, rank - slack));
      double high = bins.getEdge(findBin(ranks, rank + slack) + 1);
      CellCheck quantile = cell.getField("quantiles").getElement(index);
      if (!quantile.node().isNull() || Double.isFinite(high - low)) {
        quantile.expectRange(low, Math.nextDown(high));
      }
      // The interval ends on edges, so it holds the whole bin of the true quantile.
      double noise = 2 * cell.noise().getTolerance(termCount) + 1e-6;
      JsonNode interval = cell.node().path("confidence_intervals").path(index);
      if ((interval.path(0).isNumber()
              && interval.path(0).asDouble() >= bins.getEdge(findBin(ranks, rank + noise) + 1))
          || (interval.path(1).isNumber()
              && interval.path(1).asDouble() < bins.getEdge(findBin(ranks, rank - noise)))) {
        quantile.reportMismatch("its interval " + interval + " misses the true quantile's bin");
      }
    }
  }

  private static int findBin(long[] ranks, double rank) {
    int index = 0;
    while (index + 1 < ranks.length && (double) ranks[index] < rank) {
      index++;
    }
    return index - 1;
  }
}
