package org.ruvale.mpc.noise;

import static org.ruvale.mpc.noise.Probabilities.CONTEXT;
import static org.ruvale.mpc.noise.Probabilities.PRECISION_BITS;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * The 64 tail probabilities of a narrow discrete Gaussian, as thresholds of 128 bits. The magnitude
 * of a sample is the number of thresholds that exceed a uniform number. Bit t of each mask belongs
 * to the threshold {@code P(|x| > t)}.
 *
 * @param lessMasks at {@code digit * RADIX + value}: the thresholds whose digit exceeds the value
 * @param equalMasks the same for those whose digit equals it
 */
record GaussianTable(long[] lessMasks, long[] equalMasks) {
  /** The largest sigma^2 at which a magnitude over 64 has a probability below 2^-124. */
  static final BigDecimal MAX_VARIANCE = BigDecimal.valueOf(25);

  /**
   * A digit's one-hot code costs 16 ANDs, and each digit 84 more for all thresholds. Narrower
   * digits cost more in total, and wider ones no less.
   */
  static final int DIGIT_BITS = 4;

  static final int RADIX = 1 << DIGIT_BITS;
  static final int DIGIT_COUNT = PRECISION_BITS / DIGIT_BITS;

  /** An exponent at which even twice a weight is below 2^-128. */
  private static final BigDecimal MAX_EXPONENT = BigDecimal.valueOf(90);

  private static final LoadingCache<BigDecimal, GaussianTable> TABLES_BY_VARIANCE =
      CacheBuilder.newBuilder()
          .maximumSize(1_024)
          .build(CacheLoader.from(GaussianTable::createTable));

  static GaussianTable getTable(BigDecimal variance) {
    return TABLES_BY_VARIANCE.getUnchecked(variance);
  }

  /** Returns {@code P(|x| > t)} times 2^128, rounded down, for t from 0 to 63. */
  static List<BigInteger> computeThresholds(BigDecimal variance) {
    BigDecimal exponent = BigDecimal.ONE.divide(variance.add(variance), CONTEXT).min(MAX_EXPONENT);
    BigDecimal base = BigDecimal.ONE.divide(Probabilities.computeExponential(exponent), CONTEXT);
    var tails = new ArrayList<BigDecimal>();
    BigDecimal tail = BigDecimal.ZERO;
    for (int magnitude = Long.SIZE; magnitude > 0; magnitude--) {
      tail = tail.add(base.pow(magnitude * magnitude, CONTEXT).multiply(BigDecimal.TWO), CONTEXT);
      tails.add(tail);
    }
    BigDecimal total = tail.add(BigDecimal.ONE, CONTEXT);
    return tails.reversed().stream().map(x -> Probabilities.toThreshold(x, total)).toList();
  }

  private static GaussianTable createTable(BigDecimal variance) {
    var table = new GaussianTable(new long[DIGIT_COUNT * RADIX], new long[DIGIT_COUNT * RADIX]);
    List<BigInteger> thresholds = computeThresholds(variance);
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (int digit = 0; digit < DIGIT_COUNT; digit++) {
        int value = thresholds.get(bit).shiftRight(digit * DIGIT_BITS).intValue() & (RADIX - 1);
        table.equalMasks[digit * RADIX + value] |= 1L << bit;
        for (int smaller = 0; smaller < value; smaller++) {
          table.lessMasks[digit * RADIX + smaller] |= 1L << bit;
        }
      }
    }
    return table;
  }
}
