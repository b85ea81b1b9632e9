package org.ruvale.query.disclosure;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.expm1;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.log1p;

import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.Comparator;
import org.ruvale.query.plan.Noise;

/** Bounds the upper tail of a sum of independent noise. The results are the same on every JVM. */
final class NoiseTail {
  private static final int CHERNOFF_STEP_COUNT = 100;

  /** A fixed order of the addends fixes the rounding of their sums. */
  private static final Comparator<Noise> ORDER =
      Comparator.comparing(Noise::distribution).thenComparingDouble(Noise::scale);

  private NoiseTail() {}

  static ImmutableSortedMultiset<Noise> sortAddends(Collection<Noise> addends) {
    return ImmutableSortedMultiset.copyOf(ORDER, addends);
  }

  /**
   * Returns a margin m of at least 1 such that the sum of {@code addends} reaches m with at most
   * {@code probability}. For one Laplace sample it is the smallest such margin; otherwise it is a
   * Chernoff bound, the least {@code (log E[exp(t sum)] - log probability) / t}.
   */
  static long findMargin(ImmutableSortedMultiset<Noise> addends, double probability) {
    double gaussianSquares = 0;
    double maxScale = 0;
    for (Noise noise : addends.elementSet()) {
      double scale = noise.scale();
      if (noise.isGaussian()) {
        gaussianSquares += addends.count(noise) * scale * scale;
      } else {
        maxScale = Math.max(maxScale, scale);
      }
    }
    double margin;
    if (maxScale == 0) {
      margin = Math.sqrt(-2 * gaussianSquares * log(probability));
    } else if (addends.size() == 1) {
      margin = maxScale * (-log(probability) - log1p(exp(-1 / maxScale)));
    } else {
      // The best t is below that of the Gaussians alone, and Laplace noise needs t < 1 / scale.
      double minInverse = Math.max(maxScale, Math.sqrt(gaussianSquares / (-2 * log(probability))));
      margin = Double.POSITIVE_INFINITY;
      for (int step = 1; step < CHERNOFF_STEP_COUNT; step++) {
        double t = step / (CHERNOFF_STEP_COUNT * minInverse);
        margin = Math.min(margin, (boundLogMoment(addends, t) - log(probability)) / t);
      }
    }
    return Math.max(1, (long) Math.ceil(margin));
  }

  /** Bounds {@code log E[exp(t sum)]}. A discrete Gaussian is subgaussian with its sigma. */
  private static double boundLogMoment(Multiset<Noise> addends, double t) {
    double logMoment = 0;
    for (Noise noise : addends.elementSet()) {
      double scale = noise.scale();
      double rate = 1 / scale;
      logMoment +=
          addends.count(noise)
              * (noise.isGaussian()
                  ? t * t * scale * scale / 2
                  : 2 * log(-expm1(-rate)) - log(-expm1(t - rate)) - log(-expm1(-t - rate)));
    }
    return logMoment;
  }
}
