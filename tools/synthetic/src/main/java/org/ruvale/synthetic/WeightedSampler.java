package org.ruvale.synthetic;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A discrete distribution over the indexes of an array of positive weights. */
public final class WeightedSampler {
  private final double[] cumulative;

  public WeightedSampler(double... weights) {
    cumulative = weights.clone();
    for (int index = 1; index < cumulative.length; index++) {
      cumulative[index] += cumulative[index - 1];
    }
    double total = cumulative[cumulative.length - 1];
    Arrays.setAll(cumulative, index -> cumulative[index] / total);
  }

  /** Returns the Zipf distribution with exponent 1 over {@code size} ranks. */
  public static WeightedSampler createZipf(int size) {
    return new WeightedSampler(IntStream.range(0, size).mapToDouble(i -> 1.0 / (i + 1)).toArray());
  }

  public int sampleIndex(RandomGenerator random) {
    return getIndexAt(random.nextDouble());
  }

  /** The inverse distribution function, for {@code quantile} in [0, 1). */
  int getIndexAt(double quantile) {
    int position = Arrays.binarySearch(cumulative, quantile);
    return position >= 0 ? position + 1 : -position - 1;
  }

  double getProbability(int index) {
    return cumulative[index] - (index == 0 ? 0 : cumulative[index - 1]);
  }
}
