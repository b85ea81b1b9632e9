package org.ruvale.query.disclosure;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.expm1;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.log1p;

import com.google.common.collect.ImmutableSortedMultiset;

/** The discrete Laplace distribution, with P(x) proportional to {@code exp(-|x| / scale)}. */
public final class LaplaceTail {
  private static final int CHERNOFF_STEP_COUNT = 100;

  private LaplaceTail() {}

  public static double getVariance(double scale) {
    return 2 * exp(-1 / scale) / (expm1(-1 / scale) * expm1(-1 / scale));
  }

  /**
   * Returns a margin m of at least 1 such that the sum of independent samples with these scales
   * reaches m with at most {@code probability}. For one sample it is the smallest such margin; for
   * several it is a Chernoff bound. The result is the same on every JVM.
   */
  static long findMargin(ImmutableSortedMultiset<Double> scaleCounts, double probability) {
    double maxScale = scaleCounts.elementSet().last();
    double margin = maxScale * (-log(probability) - log1p(exp(-1 / maxScale)));
    if (scaleCounts.size() > 1) {
      margin = Double.POSITIVE_INFINITY;
      for (int step = 1; step < CHERNOFF_STEP_COUNT; step++) {
        double t = step / (CHERNOFF_STEP_COUNT * maxScale);
        double logMoment = 0;
        for (double scale : scaleCounts.elementSet()) {
          double rate = 1 / scale;
          logMoment +=
              scaleCounts.count(scale)
                  * (2 * log(-expm1(-rate)) - log(-expm1(t - rate)) - log(-expm1(-t - rate)));
        }
        margin = Math.min(margin, (logMoment - log(probability)) / t);
      }
    }
    return Math.max(1, (long) Math.ceil(margin));
  }
}
