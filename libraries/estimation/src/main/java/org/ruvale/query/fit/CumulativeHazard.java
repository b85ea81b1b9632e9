package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.step;
import static org.ruvale.query.expression.Expressions.subtract;
import static org.ruvale.query.expression.Expressions.wrap;
import static org.ruvale.query.fit.FixedPoint.divideRounded;
import static org.ruvale.query.fit.NormBound.LOG_STEP_COUNT;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.plan.ModelFit;

/** A baseline's cumulative hazard in integers, as a fraction of that at the horizon. */
final class CumulativeHazard {
  /**
   * The end of a follow-up.
   *
   * @param earlierFraction the hazard up to the start of {@code cell}; at most {@code fraction}
   */
  record Exit(Expression time, Expression cell, Expression fraction, Expression earlierFraction) {}

  private final ModelFit.Design design;
  private final long fractionOne;

  /** Each list has an element for each piece, and in a Cox model one for the horizon. */
  private final List<Long> starts = new ArrayList<>();

  private final List<Long> cells = new ArrayList<>();
  private final List<Long> fractions = new ArrayList<>();
  private final List<Long> earlierFractions = new ArrayList<>();

  /** The fraction of one time step, times {@link #slopeOne}. */
  private final List<Long> slopes = new ArrayList<>();

  private final long slopeOne;
  private final List<Long> cellOffsets;

  /** {@code cellOffsets} are those of {@link NormBound.Indexes}. */
  CumulativeHazard(
      ModelFit.Design design,
      Baseline baseline,
      double[] rates,
      long fractionOne,
      List<Long> cellOffsets) {
    this.cellOffsets = cellOffsets;
    this.design = design;
    this.fractionOne = fractionOne;
    slopeOne =
        LongMath.ceilingPowerOfTwo(
            baseline.pieces.stream().mapToLong(Baseline.Piece::width).max().orElseThrow());
    double scale = fractionOne / sumHazard(baseline, rates);
    double fraction = 0;
    for (int index = 0; index < rates.length; index++) {
      Baseline.Piece piece = baseline.pieces.get(index);
      addPiece(piece.start(), piece.cell(), fraction, scale * rates[index]);
      fraction += scale * rates[index] * piece.width();
    }
    if (design.isCox()) {
      addPiece(design.horizon(), cells.getLast() + 1, fraction, 0);
    }
  }

  static double sumHazard(Baseline baseline, double[] rates) {
    return IntStream.range(0, rates.length)
        .mapToDouble(index -> rates[index] * baseline.pieces.get(index).width())
        .sum();
  }

  Exit buildExit(Expression time) {
    Function<List<Long>, Expression> lookUp =
        values -> step(time, starts.subList(1, starts.size()), values);
    Expression elapsed =
        wrap(subtract(time, lookUp.apply(starts)), 0, Long.numberOfTrailingZeros(2 * slopeOne));
    Expression accrued =
        wrap(
            divideRounded(multiply(lookUp.apply(slopes), elapsed), slopeOne),
            0,
            Long.numberOfTrailingZeros(2 * fractionOne));
    return new Exit(
        time,
        lookUp.apply(cells),
        add(lookUp.apply(fractions), accrued),
        lookUp.apply(earlierFractions));
  }

  /**
   * Returns the latest exit up to which each fraction, times its cell's factor of the norm, is at
   * most {@code exp(-excess / LOG_STEP_COUNT)}.
   */
  Exit buildStop(Expression excess) {
    long minExcess = -1 - Collections.max(cellOffsets);
    long maxExcess = (long) (LOG_STEP_COUNT * StrictMath.log((double) fractionOne));
    List<Long> edges = LongStream.rangeClosed(minExcess + 1, maxExcess).boxed().toList();
    long[] times = LongStream.rangeClosed(minExcess, maxExcess).map(this::findStopTime).toArray();
    Function<LongUnaryOperator, Expression> lookUp =
        function -> step(excess, edges, Arrays.stream(times).map(function).boxed().toList());
    return new Exit(
        lookUp.apply(time -> time),
        lookUp.apply(time -> cells.get(findPiece(time))),
        lookUp.apply(this::computeFraction),
        lookUp.apply(time -> earlierFractions.get(findPiece(time))));
  }

  /** A Cox model stops between two steps of the query's time, so that it splits no tie. */
  private long findStopTime(long excess) {
    long stride = design.isCox() ? FollowUp.COX_STEP_DIVISOR : 1;
    for (int index = 0; index < starts.size(); index++) {
      long offset = cellOffsets.get(Math.toIntExact(cells.get(index)));
      double limit = fractionOne * StrictMath.exp((double) (-excess - offset) / LOG_STEP_COUNT);
      long end = index + 1 < starts.size() ? starts.get(index + 1) : design.horizon();
      if (computeFraction(end) > limit) {
        double steps = (limit - fractions.get(index)) * slopeOne / Math.max(1, slopes.get(index));
        return Math.clamp(starts.get(index) + (long) Math.max(0, steps), 0, end) / stride * stride;
      }
    }
    return design.horizon();
  }

  private long computeFraction(long time) {
    int index = findPiece(time);
    return fractions.get(index)
        + (slopes.get(index) * (time - starts.get(index)) + slopeOne / 2) / slopeOne;
  }

  private int findPiece(long time) {
    int index = Collections.binarySearch(starts, time);
    return index >= 0 ? index : ~index - 1;
  }

  private void addPiece(long start, long cell, double fraction, double slope) {
    boolean startsCell = cells.isEmpty() || cells.getLast() != cell;
    starts.add(start);
    cells.add(cell);
    fractions.add(Math.round(fraction));
    earlierFractions.add(startsCell ? fractions.getLast() : earlierFractions.getLast());
    slopes.add(Math.round(slope * slopeOne));
  }
}
