package org.ruvale.query.disclosure;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.log1p;

import java.util.function.DoubleUnaryOperator;

/**
 * Zero-concentrated differential privacy. A rho-zCDP mechanism has a Renyi divergence of at most
 * {@code alpha * rho} at each order alpha, and the rhos of several mechanisms add up.
 */
public final class ConcentratedPrivacy {
  /** Bounds {@code |log(alpha - 1)|}, which is enough for an epsilon from 1e-15 to 1e30. */
  private static final double MAX_LOG_ORDER = 40;

  /** Narrows that range to 1e-5, at which rho is within 1e-10 of its maximum. */
  private static final int SEARCH_STEP_COUNT = 40;

  private ConcentratedPrivacy() {}

  /**
   * Returns a rho that implies (epsilon, delta)-differential privacy, by the conversion of Canonne,
   * Kamath and Steinke: {@code delta = exp((alpha - 1) (alpha rho - epsilon)) (1 - 1 / alpha)^alpha
   * / (alpha - 1)}. That holds at each alpha over 1, so the search affects only how large rho is.
   * The result is the same on every JVM.
   */
  public static double computeRho(double epsilon, double delta) {
    DoubleUnaryOperator rhoAtLogOrder =
        logOrder -> {
          double excess = exp(logOrder);
          return (epsilon + (log(delta) + log1p(excess)) / excess + log1p(1 / excess))
              / (1 + excess);
        };
    double low = -MAX_LOG_ORDER;
    double high = MAX_LOG_ORDER;
    for (int step = 0; step < SEARCH_STEP_COUNT; step++) {
      double third = (high - low) / 3;
      if (rhoAtLogOrder.applyAsDouble(low + third) < rhoAtLogOrder.applyAsDouble(high - third)) {
        low += third;
      } else {
        high -= third;
      }
    }
    return rhoAtLogOrder.applyAsDouble(low);
  }

  /** Returns the sigma at which discrete Gaussian noise costs {@code rho}. */
  static double computeSigma(double l2Sensitivity, double rho) {
    return l2Sensitivity / Math.sqrt(2 * rho);
  }
}
