package org.ruvale.query.compiler;

import java.util.List;
import java.util.TreeSet;

/**
 * The rule by which a Cox model splits the query's bins. The bias from an interval is the product
 * of the changes of the hazard and of the risk set's composition within it, so no interval may be
 * wide, and those near the first edge, where hazards change fastest, must be narrow.
 *
 * @param maxEdgeRatio the most by which an edge exceeds the one before, both from the first edge
 * @param maxFirstShare the largest share of the first interval in the total width
 * @param maxFirstDays the largest width of the first interval
 * @param maxShare the largest share of any interval in the total width
 */
record CoxIntervals(
    double maxEdgeRatio, double maxFirstShare, double maxFirstDays, double maxShare) {
  /** Each interval adds noise to each pattern's sums. */
  static final CoxIntervals FOR_TABLE = new CoxIntervals(3.1, 1.0 / 12, 92, 0.41);

  /** These intervals add no noise to a pattern's events, so they can be narrower. */
  static final CoxIntervals FOR_SEGMENTS = new CoxIntervals(2.1, 1.0 / 48, 16, 0.17);

  /** Returns the edges, in steps of the time, which include those of {@code bins}. */
  List<Long> splitBins(Bins bins, double daysPerStep) {
    long origin = bins.listScaledEdges().getFirst();
    long total = bins.listScaledEdges().getLast() - origin;
    var offsets = new TreeSet<>(List.of(0L));
    bins.listWidths().forEach(width -> offsets.add(offsets.last() + width));
    double maxFirstWidth = Math.max(1, Math.min(maxFirstShare * total, maxFirstDays / daysPerStep));
    for (long first = offsets.higher(0L); first > maxFirstWidth; ) {
      first = Math.min(first - 1, (long) Math.ceil(first / maxEdgeRatio));
      offsets.add(first);
    }
    splitGeometrically(offsets);
    splitEvenly(offsets, Math.max(1, maxShare * total));
    return offsets.stream().map(offset -> origin + offset).toList();
  }

  private void splitGeometrically(TreeSet<Long> offsets) {
    List<Long> edges = List.copyOf(offsets);
    for (int index = 2; index < edges.size(); index++) {
      double ratio = (double) edges.get(index) / edges.get(index - 1);
      double count = Math.ceil(StrictMath.log(ratio) / StrictMath.log(maxEdgeRatio) - 1e-9);
      for (int part = 1; part < count; part++) {
        offsets.add(Math.round(edges.get(index - 1) * StrictMath.pow(ratio, part / count)));
      }
    }
  }

  private static void splitEvenly(TreeSet<Long> offsets, double maxWidth) {
    List<Long> edges = List.copyOf(offsets);
    for (int index = 1; index < edges.size(); index++) {
      long width = edges.get(index) - edges.get(index - 1);
      double count = Math.ceil(width / maxWidth);
      for (int part = 1; part < count; part++) {
        offsets.add(edges.get(index - 1) + Math.round(width * (part / count)));
      }
    }
  }
}
