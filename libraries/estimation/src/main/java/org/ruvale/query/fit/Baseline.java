package org.ruvale.query.fit;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.DoubleSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.LifeTable.Segment;
import org.ruvale.query.measure.FollowUp;

/**
 * The part of a model that is common to all units: an intercept, or a Cox model's baseline hazard.
 *
 * <p>That log hazard is linear in log time between <i>knots</i>, whose values are fitted like
 * coefficients. The knots' hat functions are constant within a <i>cell</i> of time. Each segment of
 * the life table that differs significantly from this spline has an offset. A score is biased only
 * by the product of two errors: that of this hazard, and that of the basis as a model of the
 * covariates' means in the risk set.
 *
 * <p>A life table cannot tell a change of the baseline from one of the risk set's mean risk. So if
 * there are offsets, the basis starts with one more function, which has their shape.
 */
final class Baseline {
  /** The sum of the hat functions, if there are several. */
  private static final long BASIS_ONE = 256;

  private static final int MAX_KNOT_COUNT = 16;

  /** With fewer events than these knots need, a jump's bias is far below the sampling error. */
  private static final int MIN_KNOTS_WITH_JUMPS = 7;

  private static final double KNOT_DEVIATION = 5;

  /** A peak's segments start a new cell after each such share of the events. */
  private static final double MAX_CELL_SHARE = 1.0 / 24;

  /** A segment is split into pieces of about this share of the horizon. */
  private static final double PIECE_SHARE = 1.0 / 100;

  private static final double MIN_OFFSET_DEVIATIONS = 3;
  private static final double MIN_SHAPE_DEVIATION = 0.01;
  private static final double MAX_SHAPE_DEVIATIONS = 2.5;
  private static final double MIN_EVENT_COUNT = 1e-3;
  private static final int ITERATION_COUNT = 12;

  final List<Segment> segments;

  /** A part of a segment, with a constant hazard. */
  record Piece(long start, long width, int cell, int segmentIndex) {}

  final List<Piece> pieces = new ArrayList<>();

  /** Each segment's cell. In a Cox model, one more cell has the units that reach the horizon. */
  private final int[] cellBySegment;

  /** The basis in each cell. Its functions add up to {@link #getBasisOne}. */
  private final long[][] basis;

  /** The knots' values without covariates. */
  private final double[] initialKnots;

  /** The log hazard that the offsets' shape has where its function is 1; 0 without one. */
  private double shapeAmplitude;

  private final long horizon;
  private final double[] logTimes;
  private final int[] knotCells;
  private final double[] offsets;

  /** Returns an intercept. {@code exposure} is in time steps; for log odds, in non-events. */
  static Baseline createConstant(long horizon, double eventCount, double exposure) {
    var segment = new Segment(0, horizon, eventCount, 0, exposure, 0, true, false);
    return new Baseline(List.of(segment), List.of(), 1, false, Double.POSITIVE_INFINITY);
  }

  /**
   * Returns a Cox model's baseline.
   *
   * @param jumpTimes where the risk set's composition may jump
   * @param signal the events, relative to the noise of a count with all of the fit's rho
   * @param noiseDeviation that of a segment's events
   */
  static Baseline createSpline(
      List<Segment> segments, List<Long> jumpTimes, double signal, double noiseDeviation) {
    // The spline's bias falls with the knots, and the noise grows: 5 knots for 5,000 events.
    int knotCount = Math.clamp(Math.round(StrictMath.pow(signal, 0.3) * 0.6), 2, MAX_KNOT_COUNT);
    return new Baseline(segments, jumpTimes, knotCount, true, noiseDeviation);
  }

  private Baseline(
      List<Segment> segments,
      List<Long> jumpTimes,
      int maxKnotCount,
      boolean hasEndCell,
      double noiseDeviation) {
    this.segments = segments;
    double eventCount = segments.stream().mapToDouble(Segment::eventCount).sum();
    horizon = segments.getLast().start() + segments.getLast().width();
    cellBySegment = new int[segments.size()];
    var starts = new ArrayList<Long>();
    var knots = new TreeSet<Integer>();
    double cellEvents = 0;
    double earlierEvents = 0;
    for (int index = 0, knot = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      if (segment.startsInterval() || cellEvents > MAX_CELL_SHARE * eventCount) {
        starts.add(segment.start());
        cellEvents = 0;
      }
      cellBySegment[index] = starts.size() - 1;
      addPieces(index, hasEndCell);
      cellEvents += segment.eventCount();
      earlierEvents += segment.eventCount();
      for (;
          knot < maxKnotCount && earlierEvents >= eventCount * computeQuantile(knot, maxKnotCount);
          knot++) {
        knots.add(cellBySegment[index]);
      }
    }
    // A knot outside the others would have almost no events.
    for (long time : jumpTimes) {
      int cell = starts.indexOf(time);
      if (cell > knots.first() && cell <= knots.last() && maxKnotCount >= MIN_KNOTS_WITH_JUMPS) {
        knots.addAll(List.of(cell - 1, cell));
      }
    }
    starts.add(horizon);
    if (hasEndCell) {
      starts.add(horizon);
    }
    logTimes = new double[starts.size() - 1];
    Arrays.setAll(
        logTimes,
        cell -> computeLogTime(starts.get(cell), starts.get(cell + 1) - starts.get(cell)));
    knotCells = knots.stream().mapToInt(Integer::intValue).toArray();
    basis = IntStream.range(0, logTimes.length).mapToObj(this::computeHats).toArray(long[][]::new);
    offsets = new double[segments.size()];
    initialKnots = new double[knotCells.length];
    double exposure = segments.stream().mapToDouble(Segment::exposure).sum();
    Arrays.fill(initialKnots, StrictMath.log((eventCount + MIN_EVENT_COUNT) / exposure));
    if (hasEndCell) {
      fitLifeTable(noiseDeviation);
      if (knotCells.length > 1) {
        prependOffsetShape();
      }
    }
  }

  /** Counts the functions of the basis. */
  int getKnotCount() {
    return basis[0].length;
  }

  /** Returns the prior standard deviation of a knot's difference from the one before it. */
  double getPriorDeviation(int knot) {
    return knot == 1 && shapeAmplitude > 0 ? 2 * shapeAmplitude : KNOT_DEVIATION;
  }

  long[][] getBasis() {
    return basis;
  }

  double[] getInitialKnots() {
    int shapeCount = getKnotCount() - knotCells.length;
    return IntStream.range(0, getKnotCount())
        .mapToDouble(knot -> initialKnots[Math.max(0, knot - shapeCount)])
        .toArray();
  }

  long getBasisOne() {
    return knotCells.length == 1 ? 1 : BASIS_ONE;
  }

  /** Returns the hazard of one time step in each piece. It follows the spline within a segment. */
  double[] computeRates(double[] knots) {
    double[] rates = computeSegmentRates(knots);
    return pieces.stream()
        .mapToDouble(piece -> {
          Segment segment = segments.get(piece.segmentIndex);
          double distance =
              computeLogTime(piece.start, piece.width)
                  - computeLogTime(segment.start(), segment.width());
          return rates[piece.segmentIndex]
              * StrictMath.exp(distance * computeSlope(knots, piece.cell));
        })
        .toArray();
  }

  /** Returns the spline's slope in log time. The first knots' trend continues before them. */
  private double computeSlope(double[] knots, int cell) {
    int last = knotCells.length - 1;
    int next = (int) Arrays.stream(knotCells).filter(knotCell -> knotCell <= cell).count();
    int from = Math.clamp(next - 1, 0, Math.max(0, last - 1));
    int to = Math.min(last, next == 0 ? Math.max(1, knotCells.length / 3) : from + 1);
    if (from == to) {
      return 0;
    }
    int first = knots.length - knotCells.length;
    double distance = logTimes[knotCells[to]] - logTimes[knotCells[from]];
    return Math.clamp((knots[first + to] - knots[first + from]) / distance, -1, 4);
  }

  private double computeLogTime(long start, long width) {
    return StrictMath.log(start + width / 2.0 + horizon / 500.0);
  }

  private void addPieces(int segmentIndex, boolean isSplit) {
    Segment segment = segments.get(segmentIndex);
    long stepCount = segment.width() / FollowUp.COX_STEP_DIVISOR;
    long count =
        isSplit ? Math.clamp(Math.round(segment.width() / PIECE_SHARE / horizon), 1, stepCount) : 1;
    long start = 0;
    for (long index = 1; index <= count; index++) {
      long end =
          index == count ? segment.width() : stepCount * index / count * FollowUp.COX_STEP_DIVISOR;
      pieces.add(
          new Piece(
              segment.start() + start, end - start, cellBySegment[segmentIndex], segmentIndex));
      start = end;
    }
  }

  private double[] computeSegmentRates(double[] knots) {
    double firstTime = logTimes[knotCells[0]];
    double slope = computeSlope(knots, -1);
    double[] rates = new double[segments.size()];
    for (int index = 0; index < rates.length; index++) {
      int cell = cellBySegment[index];
      double logRate = offsets[index] + slope * Math.min(0, logTimes[cell] - firstTime);
      for (int knot = 0; knot < knots.length; knot++) {
        logRate += knots[knot] * basis[cell][knot] / getBasisOne();
      }
      rates[index] = StrictMath.exp(Math.clamp(logRate, -600, 600));
    }
    return rates;
  }

  /** Returns the mean products of the basis over the events. */
  RealMatrix computeMoments() {
    RealMatrix moments = Matrices.createIdentity(getKnotCount(), 0);
    double total = 0;
    for (int index = 0; index < segments.size(); index++) {
      double weight = segments.get(index).eventCount() + MIN_EVENT_COUNT;
      RealVector row = getRow(cellBySegment[index]);
      moments = moments.add(row.outerProduct(row).scalarMultiply(weight));
      total += weight;
    }
    return moments.scalarMultiply(1 / total);
  }

  /** The first hat function loses the shape, so that the basis keeps its sum. */
  private void prependOffsetShape() {
    double[] events = new double[basis.length];
    double[] shape = new double[basis.length];
    for (int index = 0; index < offsets.length; index++) {
      double count = segments.get(index).eventCount() + MIN_EVENT_COUNT;
      events[cellBySegment[index]] += count;
      shape[cellBySegment[index]] += count * offsets[index];
    }
    Arrays.setAll(shape, cell -> events[cell] == 0 ? 0 : shape[cell] / events[cell]);
    double total = Arrays.stream(events).sum();
    // The spline's part of the shape is subtracted.
    RealVector products =
        new ArrayRealVector(
            sumByKnot(i -> segments.get(i).eventCount() * shape[cellBySegment[i]] / total));
    RealVector spline =
        Matrices.invertMatrix(computeMoments().add(Matrices.createIdentity(knotCells.length, 1e-9)))
            .operate(products);
    Arrays.setAll(shape, cell -> shape[cell] - spline.dotProduct(getRow(cell)));
    DoubleSupplier computeDeviation =
        () ->
            Math.sqrt(
                IntStream.range(0, shape.length)
                        .mapToDouble(i -> events[i] * shape[i] * shape[i])
                        .sum()
                    / total);
    // The most extreme cell sets each unit's norm, so the shape is clamped.
    double limit = MAX_SHAPE_DEVIATIONS * computeDeviation.getAsDouble();
    Arrays.setAll(shape, cell -> Math.clamp(shape[cell], -limit, limit));
    if (computeDeviation.getAsDouble() < Math.max(MIN_SHAPE_DEVIATION, limit / 6)) {
      return;
    }
    shapeAmplitude = limit;
    for (int cell = 0; cell < basis.length; cell++) {
      long value = Math.round(BASIS_ONE * shape[cell] / limit);
      basis[cell] = Longs.concat(new long[] {value}, basis[cell]);
      basis[cell][1] -= value;
    }
  }

  private RealVector getRow(int cell) {
    return new ArrayRealVector(Arrays.stream(basis[cell]).asDoubleStream().toArray())
        .mapDivide((double) getBasisOne());
  }

  /** Fits the spline to the segments that agree with it, and gives the others an offset. */
  private void fitLifeTable(double noiseDeviation) {
    boolean[] hasOffset = new boolean[offsets.length];
    for (int index = 0; index < offsets.length; index++) {
      hasOffset[index] = segments.get(index).hasPeaks();
    }
    for (int round = 0; round < 2; round++) {
      for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        double[] rates = computeSegmentRates(initialKnots);
        double[] observed = sumByKnot(i -> hasOffset[i] ? 0 : segments.get(i).eventCount());
        double[] expected =
            sumByKnot(i -> hasOffset[i] ? 0 : rates[i] * segments.get(i).exposure());
        double floor = 1 + noiseDeviation;
        for (int knot = 0; knot < initialKnots.length; knot++) {
          initialKnots[knot] += StrictMath.log((observed[knot] + floor) / (expected[knot] + floor));
        }
      }
      double[] rates = computeSegmentRates(initialKnots);
      for (int index = 0; index < offsets.length; index++) {
        double observed = segments.get(index).eventCount() + MIN_EVENT_COUNT;
        double expected = rates[index] * segments.get(index).exposure();
        hasOffset[index] =
            segments.get(index).hasPeaks()
                || Math.abs(observed - expected) > MIN_OFFSET_DEVIATIONS * noiseDeviation;
        if (round > 0 && hasOffset[index]) {
          offsets[index] = StrictMath.log(observed / expected);
        }
      }
    }
  }

  private double[] sumByKnot(IntToDoubleFunction getSegmentValue) {
    double[] sums = new double[knotCells.length];
    for (int index = 0; index < segments.size(); index++) {
      double value = getSegmentValue.applyAsDouble(index) / getBasisOne();
      for (int knot = 0; knot < sums.length; knot++) {
        sums[knot] += value * basis[cellBySegment[index]][knot];
      }
    }
    return sums;
  }

  /** The outer knots leave a fifth of a knot's share of the events outside. */
  private static double computeQuantile(int knot, int knotCount) {
    double margin = 0.2 / knotCount;
    return margin + (1 - 2 * margin) * knot / Math.max(1, knotCount - 1);
  }

  private long[] computeHats(int cell) {
    long[] hats = new long[knotCells.length];
    int next = (int) Arrays.stream(knotCells).filter(knotCell -> knotCell <= cell).count();
    if (next == 0 || next == hats.length) {
      hats[Math.max(0, next - 1)] = getBasisOne();
      return hats;
    }
    double from = logTimes[knotCells[next - 1]];
    hats[next] =
        Math.round(BASIS_ONE * (logTimes[cell] - from) / (logTimes[knotCells[next]] - from));
    hats[next - 1] = BASIS_ONE - hats[next];
    return hats;
  }
}
