package org.ruvale.verification.timing;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/** Statistics of small samples. An empty one gives NaN. */
final class Samples {
  private Samples() {}

  /** Returns a percentile by nearest rank. */
  static <T> double computePercentile(Collection<T> items, ToDoubleFunction<T> value, int percent) {
    double[] sorted = items.stream().mapToDouble(value).sorted().toArray();
    return sorted.length == 0 ? Double.NaN : sorted[Math.ceilDiv(percent * sorted.length, 100) - 1];
  }

  static <T> double computeMean(Collection<T> items, ToDoubleFunction<T> value) {
    return items.stream().mapToDouble(value).average().orElse(Double.NaN);
  }
}
