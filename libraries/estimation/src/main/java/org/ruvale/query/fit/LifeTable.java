package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.max;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.remainder;
import static org.ruvale.query.expression.Expressions.step;
import static org.ruvale.query.expression.Expressions.subtract;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.PassRunner.Measurement;
import org.ruvale.query.fit.PassRunner.Request;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.plan.FitPass.Shape;
import org.ruvale.query.plan.ModelFit;

/**
 * A Cox model's events and risk sets over time. One histogram of the exits has few intervals, and
 * gives their totals. Another has a bin for each day, and shows the peaks and ties within them. If
 * an interval has many of the events, one more pass measures its parts.
 */
final class LifeTable {
  /** The share of rho of each histogram. */
  private static final double SHARE = 0.025;

  /** The edges are at squares, so that intervals are narrow where hazards change fastest. */
  private static final int INTERVAL_COUNT = 24;

  /** An interval is split into parts of this share of the events, if it has room for two. */
  private static final double PART_SHARE = 1.0 / 14;

  /** A part has at least this many standard deviations of its noise in events. */
  private static final double MIN_PART_DEVIATIONS = 4;

  /** A bin ends an interval if it censors this share of the units, far beyond its noise. */
  private static final double JUMP_SHARE = 0.04;

  /** From this share on, the baseline gets a knot on each side. Regular visits give more jumps. */
  private static final double LARGE_JUMP_SHARE = 0.1;

  private static final int MAX_LARGE_JUMP_COUNT = 2;
  private static final double MIN_JUMP_DEVIATIONS = 5;
  private static final int MAX_JUMP_COUNT = 25;

  private static final int MAX_BIN_COUNT = 2_048;

  /** A bin's indicator is a product of two, so that a pass needs few columns. */
  private static final int LOW_DIGIT_COUNT = 64;

  /**
   * A part of an interval with a constant density of events.
   *
   * @param start in the model's time steps
   * @param exposure the time steps at risk
   * @param entrantCount the units at risk at the start
   * @param startsInterval whether it is the first of its interval
   * @param hasPeaks whether its interval has other segments
   */
  record Segment(
      long start,
      long width,
      double eventCount,
      double censoredCount,
      double exposure,
      double entrantCount,
      boolean startsInterval,
      boolean hasPeaks) {}

  private final long horizon;
  private final long binWidth;
  private final int binCount;

  /** The first bin of each interval, and the end. The last bin is an interval of its own. */
  private List<Long> edges;

  private final ModelFit.Design design;

  LifeTable(ModelFit.Design design) {
    this.design = design;
    horizon = design.horizon();
    binWidth =
        LongMath.ceilingPowerOfTwo(
            Math.max(FollowUp.COX_STEP_DIVISOR, Math.ceilDiv(horizon, MAX_BIN_COUNT)));
    binCount = (int) Math.ceilDiv(horizon, binWidth);
    var starts = new TreeSet<>(List.of(binCount - 1L));
    for (long index = 0; index <= INTERVAL_COUNT; index++) {
      starts.add(binCount * index * index / (INTERVAL_COUNT * INTERVAL_COUNT));
    }
    edges = List.copyOf(starts);
  }

  /** Each unit is in one cell of each histogram. Censorings and events alternate. */
  List<Request> requestHistograms() {
    return List.of(requestIntervals(), requestHistogram(buildBin(), binCount, design.event()));
  }

  /**
   * Returns the totals of the intervals, after splitting those with many of the events, and at each
   * bin in which many units are censored. The risk set's composition can jump there.
   */
  Measurement refineIntervals(
      Measurement totals,
      Measurement bins,
      double eventCount,
      double unitCount,
      PassRunner runner) {
    double partCount = Math.max(PART_SHARE * eventCount, MIN_PART_DEVIATIONS * totals.deviation());
    var refined = new TreeSet<>(edges);
    for (int interval = 0; interval < edges.size() - 1; interval++) {
      long start = edges.get(interval);
      long width = edges.get(interval + 1) - start;
      double ratio = Math.min(totals.values()[2 * interval + 1], eventCount) / partCount;
      long count = ratio < 2 ? 1 : (long) Math.ceil(ratio);
      for (long part = 1; part < count; part++) {
        refined.add(start + width * part / count);
      }
    }
    findJumps(bins, JUMP_SHARE * unitCount)
        .limit(MAX_JUMP_COUNT)
        .forEach(bin -> refined.add(bin + 1L));
    if (refined.size() == edges.size()) {
      return totals;
    }
    edges = List.copyOf(refined);
    return runner.measureSums(List.of(), List.of(requestIntervals())).getFirst();
  }

  /** Returns the ends of the bins that censor a large share of the units, unless they are many. */
  List<Long> listJumpTimes(Measurement bins, double unitCount) {
    List<Long> times =
        findJumps(bins, LARGE_JUMP_SHARE * unitCount)
            .filter(bin -> bin < binCount - 1)
            .mapToObj(bin -> (bin + 1) * binWidth)
            .toList();
    return times.size() <= MAX_LARGE_JUMP_COUNT ? times : List.of();
  }

  private IntStream findJumps(Measurement bins, double minCount) {
    double threshold = Math.max(minCount, MIN_JUMP_DEVIATIONS * bins.deviation());
    return IntStream.range(0, binCount).filter(bin -> bins.values()[2 * bin] > threshold);
  }

  private Expression buildBin() {
    return divide(subtract(max(design.time(), TRUE), TRUE), binWidth);
  }

  private Request requestIntervals() {
    Expression interval =
        step(
            buildBin(),
            edges.subList(1, edges.size() - 1),
            LongStream.range(0, edges.size() - 1).boxed().toList());
    return requestHistogram(interval, edges.size() - 1, design.event());
  }

  private static Request requestHistogram(Expression index, int count, Expression event) {
    List<Expression> lowDigits =
        IntStream.range(0, LOW_DIGIT_COUNT)
            .mapToObj(digit -> equal(remainder(index, LOW_DIGIT_COUNT), constant(digit)))
            .toList();
    var sums = new ArrayList<LinearSum>();
    for (int first = 0; first < count; first += LOW_DIGIT_COUNT) {
      Expression high = equal(divide(index, LOW_DIGIT_COUNT), constant(first / LOW_DIGIT_COUNT));
      List<Expression> exits = List.of(and(high, not(event)), and(high, event));
      for (Expression low : lowDigits.subList(0, Math.min(LOW_DIGIT_COUNT, count - first))) {
        exits.forEach(exit -> sums.add(LinearSum.createProduct(1, exit, low)));
      }
    }
    return new Request(Shape.PLAIN, sums, 1, 1, SHARE);
  }

  /**
   * Reads the results of {@link #refineIntervals}, and the second of {@link #requestHistograms}.
   */
  List<Segment> listSegments(Measurement totals, Measurement bins) {
    double[] censorings = estimateDensity(totals, bins, 0);
    double[] events = estimateDensity(totals, bins, 1);
    var segments = new ArrayList<Segment>();
    double atRisk = 0;
    for (int interval = edges.size() - 2; interval >= 0; interval--) {
      int first = Math.toIntExact(edges.get(interval));
      int last = Math.toIntExact(edges.get(interval + 1));
      // A risk set counts as at least the noise of an interval's exits.
      double minAtRisk = Math.max(1, totals.deviation());
      for (int end = last, bin = last - 1; end > first; end = bin + 1) {
        double exposure = 0;
        for (; bin >= first && events[bin] == events[end - 1]; bin--) {
          long width = Math.min(binWidth, horizon - bin * binWidth);
          // A unit is at risk for all of the step in which it is censored.
          double censoredShare = bin == binCount - 1 ? 1 : 0.5 + 1.0 / binWidth;
          exposure +=
              width
                  * Math.max(minAtRisk, atRisk + censoredShare * censorings[bin] + events[bin] / 2);
          atRisk += censorings[bin] + events[bin];
        }
        long start = (bin + 1) * binWidth;
        segments.add(
            new Segment(
                start,
                Math.min(horizon, end * binWidth) - start,
                events[end - 1] * (end - bin - 1),
                Arrays.stream(censorings, bin + 1, end).sum(),
                exposure,
                Math.max(minAtRisk, atRisk),
                bin < first,
                bin >= first || end < last));
      }
    }
    return segments.reversed();
  }

  /** Returns each bin's censorings for {@code event} 0, and its events for 1. */
  private double[] estimateDensity(Measurement totals, Measurement bins, int event) {
    double[] counts = new double[binCount];
    Arrays.setAll(counts, bin -> bins.values()[2 * bin + event]);
    var density = new PeakDensity(counts, bins.deviation());
    // A negative total is subtracted from the earlier ones, so that noise adds few exits.
    double deficit = 0;
    for (int interval = edges.size() - 2; interval >= 0; interval--) {
      double total = totals.values()[2 * interval + event] + deficit;
      deficit = Math.clamp(total, -2 * totals.deviation(), 0);
      density.addInterval(
          Math.toIntExact(edges.get(interval)),
          Math.toIntExact(edges.get(interval + 1)),
          Math.max(0, total));
    }
    return density.estimateDensity();
  }
}
