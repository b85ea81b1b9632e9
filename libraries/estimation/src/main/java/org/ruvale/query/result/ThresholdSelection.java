package org.ruvale.query.result;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import org.hipparchus.special.Erf;
import org.hipparchus.special.Gamma;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Release;

/**
 * Conditional inference for a count that is released only if it passes a threshold. Near the
 * threshold, the released counts are those that sampling or noise has raised, so the usual lower
 * bound is too high. The count is modelled as Poisson, plus noise.
 *
 * @param noise read as a continuous distribution, which has the variance of the count's noise
 */
record ThresholdSelection(double threshold, Noise noise, int minCount) {
  private static final double TAIL_PROBABILITY = 0.025;

  /** A count this many standard deviations above the threshold is not selected by it. */
  private static final double MAX_DEVIATIONS = 6;

  /**
   * The bound covers for each expected count that is released in this share of runs or more. Under
   * Laplace noise, a count just above its threshold is otherwise consistent with any smaller one,
   * even one that passes with a probability of delta, and its bound is 0.
   */
  private static final double MIN_RELEASE_PROBABILITY = 1e-3;

  private static final double MIN_NOISE_SCALE = 1e-3;
  private static final int BISECTION_COUNT = 14;
  private static final int MAX_SUMMAND_COUNT = 200;

  /** A factor takes about a millisecond, and a result can have thousands of cells. */
  private static final LoadingCache<Map.Entry<ThresholdSelection, Long>, Double> FACTORS =
      CacheBuilder.newBuilder()
          .maximumSize(10_000)
          .build(CacheLoader.from(key -> key.getKey().compareBounds((double) key.getValue())));

  /**
   * Returns the factor, from 0 to 1, that corrects the lower bound of a thresholded count for its
   * selection.
   */
  static double getSelectionFactor(Released released, int thresholdIndex) {
    Release.Threshold threshold = released.release().thresholds().get(thresholdIndex);
    int minCount = released.thresholds().getMinCellSize();
    double perPerson = Math.max(1, (threshold.exactThreshold() - 1.0) / Math.max(1, minCount - 1));
    double variance =
        threshold.statisticIndexes().stream().mapToDouble(released::getNoiseVariance).sum();
    return getSelectionFactor(
        released,
        threshold.sumStatistics(released.values(), 0) / perPerson,
        threshold.noisyThreshold() / perPerson,
        variance / perPerson / perPerson);
  }

  /** Returns that factor for a count whose own threshold decides whether an estimate is shown. */
  static double getSelectionFactor(Released released, Released.NoisyCount count) {
    double limit = released.getDesignEffect();
    return getSelectionFactor(
        released,
        count.value() / limit,
        count.threshold() / limit,
        count.noiseVariance() / limit / limit);
  }

  /** Returns the factor of a standard error that rests on {@code count}: 2 at its threshold. */
  static double computeErrorWidening(Released released, Released.NoisyCount count) {
    double overshoot = Math.max(0, count.value() - count.threshold());
    double variance =
        Math.max(1, count.value()) * released.getDesignEffect() + count.noiseVariance();
    return 1 + StrictMath.exp(-overshoot * overshoot / (2 * variance));
  }

  /** The arguments are in persons. */
  private static double getSelectionFactor(
      Released released, double count, double threshold, double noiseVariance) {
    double scale = Math.sqrt(released.getNoise(0).isGaussian() ? noiseVariance : noiseVariance / 2);
    return new ThresholdSelection(
            threshold,
            released.getNoise(0).withScale(Math.max(MIN_NOISE_SCALE, scale)),
            released.thresholds().getMinCellSize())
        .computeFactor(count);
  }

  /** Returns the non-events (0) or the events (1), times their {@link #getSelectionFactor}. */
  static long getLowestPlausibleCount(Released released, int index) {
    return Math.round(released.values()[index] * getSelectionFactor(released, index));
  }

  /** Returns the lower 95% bound of the expected count given its release, over the usual bound. */
  private double computeFactor(double count) {
    if (count - threshold > MAX_DEVIATIONS * Math.sqrt(count + noise.computeVariance())) {
      return 1;
    }
    return FACTORS.getUnchecked(Map.entry(this, Math.round(count)));
  }

  private double compareBounds(double count) {
    double usual = findLowerBound(count, mean -> computeTail(count, mean));
    double conditional =
        findLowerBound(
            count,
            mean ->
                computeTail(count, mean)
                    / Math.max(MIN_RELEASE_PROBABILITY, computeTail(threshold, mean)));
    return usual > 0 ? Math.min(1, conditional / usual) : 0;
  }

  private static double findLowerBound(double count, DoubleUnaryOperator tail) {
    double low = 0;
    double high = count;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double middle = (low + high) / 2;
      if (tail.applyAsDouble(middle) < TAIL_PROBABILITY) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the probability that the count is releasable, and with noise at least {@code value}.
   */
  private double computeTail(double value, double mean) {
    double spread = MAX_DEVIATIONS * Math.sqrt(mean) + 3 * minCount;
    long first = (long) Math.max(minCount, mean - spread);
    long last = (long) (mean + 2 * spread);
    long stride = Math.ceilDiv(last - first + 1, MAX_SUMMAND_COUNT);
    double logMean = StrictMath.log(mean);
    double tail = 0;
    for (long count = first; count <= last; count += stride) {
      double mass = StrictMath.exp(count * logMean - mean - Gamma.logGamma(count + 1.0));
      tail += stride * mass * computeNoiseTail((value - 0.5 - count) / noise.scale());
    }
    return tail;
  }

  private double computeNoiseTail(double scaledDistance) {
    double magnitude = Math.abs(scaledDistance);
    double tail =
        (noise.isGaussian() ? Erf.erfc(magnitude / Math.sqrt(2)) : StrictMath.exp(-magnitude)) / 2;
    return scaledDistance > 0 ? tail : 1 - tail;
  }
}
