package org.ruvale.accounting;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.log1p;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;

/**
 * Zero-concentrated differential privacy. A rho-zCDP mechanism has a Renyi divergence of at most
 * {@code alpha * rho} at each order alpha, and the rhos of several mechanisms add up.
 *
 * <p>By the bound of Canonne, Kamath and Steinke, it is (epsilon, delta)-differentially private if
 * {@code delta = exp((alpha - 1) (alpha rho - epsilon)) (1 - 1 / alpha)^alpha / (alpha - 1)} at any
 * alpha over 1. So the search for the best alpha affects only how tight a conversion is.
 *
 * <p>The results are the same on every JVM. Control's log replays {@link #convertToRho}, so its
 * values are a stored format.
 */
public final class ConcentratedPrivacy {
  /** Bounds {@code |log(alpha - 1)|}, which is enough for an epsilon from 1e-15 to 1e30. */
  private static final double MAX_LOG_ORDER = 40;

  /** Narrows that range to 1e-5, at which a conversion is within 1e-10 of its best value. */
  private static final int SEARCH_STEP_COUNT = 40;

  private static final MathContext RHO_ROUNDING = new MathContext(6, RoundingMode.DOWN);

  /** Coarser than that of rho, so an epsilon of up to four digits converts back to itself. */
  private static final MathContext EPSILON_ROUNDING = new MathContext(4, RoundingMode.UP);

  private ConcentratedPrivacy() {}

  /** Returns a rho that implies (epsilon, delta)-differential privacy. */
  public static double computeRho(double epsilon, double delta) {
    return Math.max(
        0, findMaximum(excess -> (epsilon - computeOffset(excess, delta)) / (1 + excess)));
  }

  /** Returns {@link #computeRho}, rounded down to six digits, as an amount of the ledger. */
  public static BigDecimal convertToRho(BigDecimal epsilon, BigDecimal delta) {
    return new BigDecimal(computeRho(epsilon.doubleValue(), delta.doubleValue()), RHO_ROUNDING)
        .stripTrailingZeros();
  }

  /** Returns an epsilon that {@code rho} implies at {@code delta}, rounded up to four digits. */
  public static BigDecimal convertToEpsilon(BigDecimal rho, BigDecimal delta) {
    if (rho.signum() == 0) {
      return BigDecimal.ZERO;
    }
    double epsilon =
        -findMaximum(excess ->
            -rho.doubleValue() * (1 + excess) - computeOffset(excess, delta.doubleValue()));
    return new BigDecimal(Math.max(0, epsilon), EPSILON_ROUNDING).stripTrailingZeros();
  }

  /** Returns the sigma at which discrete Gaussian noise costs {@code rho}. */
  public static double computeSigma(double l2Sensitivity, double rho) {
    return l2Sensitivity / Math.sqrt(2 * rho);
  }

  /** Returns the largest epsilon of pure differential privacy that costs at most {@code rho}. */
  public static double computePureEpsilon(double rho) {
    return Math.sqrt(2 * rho);
  }

  /** Returns the rho that pure differential privacy of {@code epsilon} costs. */
  public static double computePureRho(double epsilon) {
    return epsilon * epsilon / 2;
  }

  /** Returns {@code epsilon - alpha rho} in the bound, at {@code alpha = 1 + excess}. */
  private static double computeOffset(double excess, double delta) {
    // A delta of 0 counts as the smallest double, which keeps every conversion finite.
    return -(log(Math.max(delta, Double.MIN_VALUE)) + log1p(excess)) / excess - log1p(1 / excess);
  }

  /** Maximizes a unimodal function of {@code alpha - 1}, by ternary search on its logarithm. */
  private static double findMaximum(DoubleUnaryOperator function) {
    double low = -MAX_LOG_ORDER;
    double high = MAX_LOG_ORDER;
    for (int step = 0; step < SEARCH_STEP_COUNT; step++) {
      double third = (high - low) / 3;
      if (function.applyAsDouble(exp(low + third)) < function.applyAsDouble(exp(high - third))) {
        low += third;
      } else {
        high -= third;
      }
    }
    return function.applyAsDouble(exp(low));
  }
}
