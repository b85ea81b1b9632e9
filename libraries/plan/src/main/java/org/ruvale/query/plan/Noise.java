package org.ruvale.query.plan;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.expm1;

/** The distribution of one statistic's integer noise. */
public record Noise(Distribution distribution, double scale) {
  /** From this sigma on, the variance of a discrete Gaussian is sigma^2 to 16 digits. */
  private static final double MIN_CONTINUOUS_SIGMA = 1.5;

  /** Under that sigma, the weights from this magnitude on are below 1e-24. */
  private static final int NEGLIGIBLE_MAGNITUDE = 16;

  /** A family of distributions on the integers. */
  public enum Distribution {
    /** P(x) is proportional to {@code exp(-|x| / scale)}. */
    LAPLACE,
    /** P(x) is proportional to {@code exp(-x^2 / (2 scale^2))}. */
    GAUSSIAN
  }

  public static Noise laplace(double scale) {
    return new Noise(Distribution.LAPLACE, scale);
  }

  public static Noise gaussian(double sigma) {
    return new Noise(Distribution.GAUSSIAN, sigma);
  }

  public boolean isGaussian() {
    return distribution == Distribution.GAUSSIAN;
  }

  public Noise withScale(double newScale) {
    return new Noise(distribution, newScale);
  }

  public Noise multiplyScale(double factor) {
    return withScale(factor * scale);
  }

  /** Returns the variance. It is the same on every JVM. */
  public double computeVariance() {
    if (!isGaussian()) {
      return 2 * exp(-1 / scale) / (expm1(-1 / scale) * expm1(-1 / scale));
    }
    if (scale >= MIN_CONTINUOUS_SIGMA) {
      return scale * scale;
    }
    double total = 1;
    double squares = 0;
    for (int magnitude = 1; magnitude < NEGLIGIBLE_MAGNITUDE; magnitude++) {
      double weight = 2 * exp(-magnitude * magnitude / (2 * scale * scale));
      total += weight;
      squares += weight * magnitude * magnitude;
    }
    return squares / total;
  }
}
