package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Excess;

/**
 * An upper bound of the sum of what clamping has removed at one bound, in the value's own unit.
 * Intervals show it, so it is rounded up, and is the same for all sums of too few persons.
 *
 * @param isSuspected whether the noisy sum indicates an excess. Otherwise {@code sum} is only what
 *     the noise and the minimum cell size may hide, and counts like a random error.
 * @param isDetected whether noise alone rarely gives the noisy sum
 * @param isCertain whether it practically never does
 * @param detectionLimit the noisy sum from which {@code isDetected} holds
 * @param outlierSum what {@code sum} lacks if all units that can be past the cap have {@link
 *     Excess#declaredExcess}
 */
record ExcessBound(
    Excess excess,
    double sum,
    boolean isSuspected,
    boolean isDetected,
    boolean isCertain,
    double detectionLimit,
    double outlierSum) {
  /** The excess of a unit is capped, and a lognormal tail has up to this multiple of that sum. */
  static final double TAIL_FACTOR = 2;

  /** Noise alone passes this many standard deviations on one side in under 0.4% of cells. */
  private static final double DETECTION_DEVIATIONS = 3.5;

  /** A regression has many bounds, and noise passes this at one of them in under 0.01% of cells. */
  private static final double CERTAINTY_DEVIATIONS = 6;

  private static final double SUSPICION_DEVIATIONS = 1.5;

  private static final double ROUNDING_RATIO = 1.25;

  /**
   * Returns the bounds of {@code excesses}, which are those of a measure in its rows' order.
   *
   * @param marginDeviations the standard deviations of the noise that a suspected sum gains
   */
  static List<ExcessBound> readBounds(
      List<Excess> excesses, double marginDeviations, Released released) {
    var bounds = new ArrayList<ExcessBound>();
    int row = released.part().firstExcessRow();
    for (Excess excess : excesses) {
      bounds.add(readBound(excess, marginDeviations, released, row));
      row += excess.getStatisticCount();
    }
    return bounds;
  }

  /** Returns the cause of a bias and its remedy, for a warning. */
  String describeCause(String subject) {
    return subject + (excess.sign() > 0 ? " above max; raise max" : " below min; lower min");
  }

  /** Sums are in multiples of the cap, so that a large one proves many persons. */
  private static ExcessBound readBound(
      Excess excess, double marginDeviations, Released released, int row) {
    double weight = (double) excess.getCapWeight();
    double total = released.sumValues(row, row + excess.getStatisticCount()) / weight;
    double belowCap = released.values()[row] / weight;
    double aboveCap = total - belowCap;
    double rowNoise = Math.sqrt(released.getNoiseVariance(row)) / weight;
    double noise = rowNoise * Math.sqrt(excess.getStatisticCount());
    double minimum = (double) released.thresholds().getMinCellSize() * released.getDesignEffect();
    double limit = minimum + DETECTION_DEVIATIONS * noise;
    double maxFactor = Math.max(1, excess.maxExcess() / excess.cap());
    double factor = TAIL_FACTOR;
    boolean hasLongTail = aboveCap >= minimum + DETECTION_DEVIATIONS * rowNoise;
    if (hasLongTail) {
      // Exact for a Pareto tail of index 2. Without units below the cap, only the type is a limit.
      factor = Math.max(factor, Math.max(total, aboveCap) / Math.max(0, belowCap - rowNoise));
    }
    factor = Math.min(factor, maxFactor);
    boolean isDetected = hasLongTail || total >= limit;
    boolean isSuspected = isDetected || total >= minimum + SUSPICION_DEVIATIONS * noise;
    double sum = Math.max(minimum, total + noise);
    if (isSuspected) {
      double measured = Math.max(total, aboveCap);
      sum = factor * (measured + marginDeviations * noise + 2 * Math.sqrt(measured));
    }
    double outlierCount = Math.max(minimum, aboveCap);
    double outlierVariance = outlierCount * released.getDesignEffect() + rowNoise * rowNoise;
    double maxOutlierCount = outlierCount + Estimates.NORMAL_QUANTILE * Math.sqrt(outlierVariance);
    return new ExcessBound(
        excess,
        roundUpSum(sum, minimum) * excess.cap(),
        isSuspected,
        isDetected,
        total >= minimum + CERTAINTY_DEVIATIONS * noise,
        limit * excess.cap(),
        roundUpSum(maxOutlierCount, minimum)
            * Math.max(0, excess.declaredExcess() - TAIL_FACTOR * excess.cap()));
  }

  private static double roundUpSum(double sum, double minimum) {
    double exponent = Math.ceil(StrictMath.log(sum / minimum) / StrictMath.log(ROUNDING_RATIO));
    return minimum * StrictMath.pow(ROUNDING_RATIO, exponent);
  }
}
