package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.step;
import static org.ruvale.query.expression.Expressions.subtract;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  /** That of a month's bin. In a narrower subinterval, one step is too much of the hazard. */
  private static final int MIN_WIDTH_WITH_TWO_LAST_STEPS = 5;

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

  /**
   * Each interval includes its upper edge, as the Kaplan-Meier estimate at that time does. The
   * units that are censored in its last step have a cell of their own, and are at risk throughout.
   *
   * @param refinement multiplies the subintervals
   * @param splitsFirstStep whether the time of the first edge is a subinterval of its own
   */
  static Measure.Survival createLifeTable(
      Bins queryBins, Expression event, int groupCount, int refinement, boolean splitsFirstStep) {
    Bins bins = queryBins.closeOnRight();
    int targetCount =
        Math.min(
            Math.ceilDiv(refinement * TARGET_SUBINTERVALS, bins.getCount()),
            MAX_SUBINTERVALS_IN_ALL_GROUPS / (groupCount * bins.getCount()));
    var edges = new ArrayList<Long>();
    var widths = new ArrayList<List<Long>>();
    long end = bins.listScaledEdges().getFirst();
    for (long width : bins.listWidths()) {
      long count =
          Math.clamp(
              targetCount, 1, Math.min(width, (long) refinement * MAX_SUBINTERVALS_PER_INTERVAL));
      widths.add(LongStream.range(0, count).map(x -> (width + x) / count).boxed().toList());
      if (splitsFirstStep && widths.size() == 1 && widths.getFirst().getFirst() > 1) {
        List<Long> first = widths.getFirst();
        widths.set(
            0, Stream.concat(Stream.of(1L, first.getFirst() - 1), first.stream().skip(1)).toList());
      }
      for (long subintervalWidth : widths.getLast()) {
        end += subintervalWidth;
        edges.add(end);
      }
      // A last edge such as 366 for 365 days of follow-up must not leave that cell empty.
      boolean hasTwoLastSteps =
          widths.size() == bins.getCount()
              && widths.getLast().getLast() >= MIN_WIDTH_WITH_TWO_LAST_STEPS;
      edges.add(edges.size() - 1, end - (hasTwoLastSteps ? 2 : 1));
    }
    return new Measure.Survival(
        createFactor(bins, edges), List.copyOf(widths), queryBins.edges(), event);
  }

  /**
   * Returns the follow-up of a Cox model, which ends at the last edge at the latest. It counts half
   * steps: a unit is at risk for half of the step of its event, as in Efron's method for ties, and
   * for all of the step in which it is censored. An event at the last edge is in the step before
   * it.
   *
   * @param splitsBins false for one interval, which a Newton fit divides by its noisy exits
   */
  static FollowUp createFollowUp(Bins bins, Expression event, boolean splitsBins) {
    double daysPerStep = BigDecimal.ONE.movePointLeft(bins.value().scale()).doubleValue();
    List<Long> edges =
        splitsBins
            ? CoxIntervals.FOR_TABLE.splitBins(bins, daysPerStep)
            : List.of(bins.listScaledEdges().getFirst(), bins.listScaledEdges().getLast());
    List<Long> starts = edges.subList(0, edges.size() - 1);
    List<Long> laterStarts = starts.subList(1, starts.size());
    List<Long> widths =
        IntStream.range(0, starts.size())
            .mapToObj(i -> FollowUp.COX_STEP_DIVISOR * (edges.get(i + 1) - edges.get(i)))
            .toList();
    Expression value = bins.value().value();
    Expression time = clamp(value, new Interval(edges.getFirst(), edges.getLast() - 1));
    Expression elapsed = subtract(add(time, TRUE), step(value, laterStarts, starts));
    Expression offset = subtract(multiply(elapsed, constant(FollowUp.COX_STEP_DIVISOR)), event);
    return new FollowUp(
        createFactor(bins, laterStarts),
        clamp(offset, new Interval(0, Collections.max(widths))),
        widths,
        daysPerStep / FollowUp.COX_STEP_DIVISOR);
  }

  /**
   * Returns {@link Measure.RiskCurve#entry}. A unit is at risk from the step after {@code entry}.
   */
  static Factor createEntryFactor(Bins bins, Measure.Survival table, Expression entry) {
    long start = bins.listScaledEdges().getFirst();
    var edges = new ArrayList<Long>();
    for (long width : table.widths().stream().flatMap(List::stream).toList()) {
      edges.add(edges.size() < 2 ? start : Math.max(edges.getLast(), start - 1));
      start += width;
    }
    return createFactor(entry, edges);
  }

  private static Factor createFactor(Bins bins, List<Long> edges) {
    return createFactor(bins.value().value(), edges);
  }

  /** Returns the number of {@code edges} that {@code value} reaches. */
  static Factor createFactor(Expression value, List<Long> edges) {
    List<Long> levels = LongStream.rangeClosed(0, edges.size()).boxed().toList();
    return new Factor(step(value, edges, levels), levels.size());
  }
}
