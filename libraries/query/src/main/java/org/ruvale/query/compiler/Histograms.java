package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.step;
import static org.ruvale.query.expression.Expressions.subtract;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.BinRange;
import org.ruvale.query.plan.Tabulation.Factor;

/** Derives the cells that a measure counts from the query's {@code bins}. */
final class Histograms {
  /** More subintervals narrow the bound on the binning error, but add noise and circuit cost. */
  private static final int MAX_SUBINTERVALS_PER_INTERVAL = 6;

  private static final int TARGET_SUBINTERVALS = 15;
  private static final int MAX_SUBINTERVALS_IN_ALL_GROUPS = 1_024;

  private Histograms() {}

  /** Adds a bin on each side where the value can lie outside the query's bins. */
  static Measure createQuantiles(Bins bins, List<BigDecimal> probabilities) {
    Interval range = bins.value().value().getRange();
    List<Long> edges = bins.listScaledEdges();
    var ranges = new ArrayList<BinRange>();
    for (int bin = 0; bin <= edges.size(); bin++) {
      long min = bin == 0 ? range.min() : Math.max(range.min(), edges.get(bin - 1));
      long max = bin == edges.size() ? range.max() : Math.min(range.max(), edges.get(bin) - 1);
      if (min <= max) {
        ranges.add(new BinRange(min, max, bin == 0 && min < max, bin == edges.size() && min < max));
      }
    }
    Factor bin = createFactor(bins, ranges.stream().skip(1).map(BinRange::min).toList());
    return new Measure.Quantiles(bin, List.copyOf(ranges), bins.value().scale(), probabilities);
  }

  static Measure createLifeTable(Bins bins, Expression event, int groupCount) {
    int targetCount =
        Math.min(
            Math.ceilDiv(TARGET_SUBINTERVALS, bins.getCount()),
            MAX_SUBINTERVALS_IN_ALL_GROUPS / (groupCount * bins.getCount()));
    var edges = new ArrayList<Long>();
    var widths = new ArrayList<List<Long>>();
    long end = bins.listScaledEdges().getFirst();
    for (long width : bins.listWidths()) {
      long count = Math.clamp(targetCount, 1, Math.min(width, MAX_SUBINTERVALS_PER_INTERVAL));
      widths.add(LongStream.range(0, count).map(x -> (width + x) / count).boxed().toList());
      for (long subintervalWidth : widths.getLast()) {
        end += subintervalWidth;
        edges.add(end);
      }
      edges.add(edges.size() - 1, end - 1);
    }
    return new Measure.Survival(
        createFactor(bins, edges), List.copyOf(widths), bins.edges(), event);
  }

  /** Follow-up ends at the last edge at the latest. */
  static FollowUp createFollowUp(Bins bins) {
    List<Long> edges = bins.listScaledEdges();
    List<Long> widths = bins.listWidths();
    Expression time = clamp(bins.value().value(), new Interval(edges.getFirst(), edges.getLast()));
    Expression start = bins.mapBin(bin -> edges.get(Math.clamp(bin, 0, bins.getCount() - 1)));
    return new FollowUp(
        new Factor(bins.findNearestBin(), bins.getCount()),
        clamp(subtract(time, start), new Interval(0, Collections.max(widths))),
        widths,
        BigDecimal.ONE.movePointLeft(bins.value().scale()).doubleValue());
  }

  /** Returns the number of {@code edges} that the value reaches. */
  private static Factor createFactor(Bins bins, List<Long> edges) {
    List<Long> levels = LongStream.rangeClosed(0, edges.size()).boxed().toList();
    return new Factor(step(bins.value().value(), edges, levels), levels.size());
  }
}
