package org.ruvale.mpc.noise;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/** The decimal arithmetic of the samplers' thresholds, which is the same on every JVM. */
final class Probabilities {
  static final int PRECISION_BITS = 128;
  static final MathContext CONTEXT = new MathContext(80);

  private static final BigDecimal THRESHOLD_OF_ONE = BigDecimal.TWO.pow(PRECISION_BITS);

  private Probabilities() {}

  /** Returns {@code weight / total} times 2^128, rounded down. */
  static BigInteger toThreshold(BigDecimal weight, BigDecimal total) {
    BigDecimal threshold = THRESHOLD_OF_ONE.multiply(weight).divide(total, CONTEXT);
    // Rounding a tiny number would first expand it to its thousands of decimal places.
    return threshold.compareTo(BigDecimal.ONE) < 0 ? BigInteger.ZERO : threshold.toBigInteger();
  }

  /** Sums the Taylor series of a positive exponent until a term no longer changes the sum. */
  static BigDecimal computeExponential(BigDecimal exponent) {
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = BigDecimal.ONE;
    for (int index = 1; term.compareTo(sum.movePointLeft(CONTEXT.getPrecision())) > 0; index++) {
      term = term.multiply(exponent).divide(BigDecimal.valueOf(index), CONTEXT);
      sum = sum.add(term, CONTEXT);
    }
    return sum;
  }
}
