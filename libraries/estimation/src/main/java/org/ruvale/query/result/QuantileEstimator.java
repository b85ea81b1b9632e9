package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.JSON;
import static org.ruvale.query.result.Estimates.computeHalfWidth;
import static org.ruvale.query.result.Estimates.formatExact;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.BinRange;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Quantiles of a noisy histogram. Interpolation shows the count of a bin, so small bins are first
 * pooled into segments of enough persons. An interval ends on bin edges, as nothing finer is known.
 */
record QuantileEstimator(Measure.Quantiles measure) {
  /**
   * The bins {@code from} to {@code to}, exclusive. Estimates lie in the bins {@code coreFrom} to
   * {@code coreTo}; on either side of those are too few units to tell whether there are any.
   *
   * @param startRank the units in earlier segments
   */
  private record Segment(
      int from, int coreFrom, int coreTo, int to, long startRank, long endRank) {}

  void writeCell(Released released, ObjectNode cell) {
    List<Segment> segments = poolBins(released);
    if (segments.size() < 2) {
      cell.put("suppressed", true);
      return;
    }
    long count = segments.getLast().endRank;
    cell.put("count", count);
    ArrayNode probabilities = cell.putArray("probabilities");
    ArrayNode quantiles = cell.putArray("quantiles");
    ArrayNode intervals = cell.putArray("confidence_intervals");
    for (BigDecimal probability : measure.probabilities()) {
      double p = probability.doubleValue();
      double rank = p * count;
      int bin = findSegment(segments, rank).to;
      double noise =
          released.getCountVariance(1)
              * (bin * (1 - p) * (1 - p) + (measure.ranges().size() - bin + 1) * p * p);
      double rankError =
          computeHalfWidth(released, rank * (1 - p) * released.getDesignEffect(), noise);
      probabilities.add(formatExact(probability));
      quantiles.add(estimateQuantile(findSegment(segments, rank), rank, released));
      BinRange lowest =
          findLowestBin(findSegment(segments, rank - rankError), rank - rankError, released);
      BinRange highest =
          findHighestBin(findSegment(segments, rank + rankError), rank + rankError, released);
      intervals
          .addArray()
          .add(formatValue(lowest.min(), lowest.openBelow()))
          .add(formatValue(highest.max(), highest.openAbove()));
    }
    if (quantiles.valueStream().anyMatch(JsonNode::isNull)) {
      cell.put(
          "warning",
          "a null quantile lies outside the bins, or too few persons lie beyond it to rule that"
              + " out; extend bins, or use a probability further from 0 and 1");
    }
  }

  private List<Segment> poolBins(Released released) {
    var segments = new ArrayList<Segment>();
    int binCount = measure.ranges().size();
    int from = 0;
    long startRank = 0;
    long endRank = 0;
    for (int to = 1; to <= binCount; to++) {
      long binSize = released.values()[to - 1];
      endRank += binSize;
      if (released.provesMinimum((double) (endRank - startRank), to - from)) {
        int coreFrom = released.provesMinimum((double) binSize, 1) ? to - 1 : from;
        segments.add(new Segment(from, coreFrom, to, to, startRank, endRank));
        from = to;
        startRank = endRank;
      }
    }
    if (from < binCount && !segments.isEmpty()) {
      Segment last = segments.removeLast();
      segments.add(
          new Segment(last.from, last.coreFrom, last.coreTo, binCount, last.startRank, endRank));
    }
    return segments;
  }

  private static Segment findSegment(List<Segment> segments, double rank) {
    return segments.stream()
        .filter(segment -> (double) segment.endRank >= rank)
        .findFirst()
        .orElse(segments.getLast());
  }

  private BinRange findLowestBin(Segment segment, double rank, Released released) {
    boolean isInCore =
        rank - segment.startRank >= released.getThreshold(segment.coreFrom - segment.from);
    return measure.ranges().get(isInCore ? segment.coreFrom : segment.from);
  }

  private BinRange findHighestBin(Segment segment, double rank, Released released) {
    boolean isInCore = segment.endRank - rank >= released.getThreshold(segment.to - segment.coreTo);
    return measure.ranges().get((isInCore ? segment.coreTo : segment.to) - 1);
  }

  /** Spreads a segment's units evenly over the values of its core. */
  private JsonNode estimateQuantile(Segment segment, double rank, Released released) {
    BinRange lowest = findLowestBin(segment, rank, released);
    BinRange highest = findHighestBin(segment, rank, released);
    long min = measure.ranges().get(segment.coreFrom).min();
    long max = measure.ranges().get(segment.coreTo - 1).max();
    double fraction = (rank - segment.startRank) / Math.max(1, segment.endRank - segment.startRank);
    return formatValue(
        Math.clamp(min + (long) (fraction * (max - min + 1)), min, max),
        lowest.openBelow() || lowest.openAbove() || highest.openBelow() || highest.openAbove());
  }

  private JsonNode formatValue(long value, boolean isUnknown) {
    return isUnknown ? JSON.nullNode() : formatExact(BigDecimal.valueOf(value, measure.scale()));
  }
}
