package org.ruvale.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Divides a query's work among threads. The chunks of one batch share their rounds. */
final class Batches {
  /** A batch of less work costs more in messages than its thread gains. */
  private static final long MIN_BATCH_BYTES = 2 << 20;

  /** A longer batch would hold its thread against cheaper queries. */
  private static final long MAX_BATCH_BYTES = 32 << 20;

  private static final int PREFERRED_BATCH_COUNT = 10;

  private Batches() {}

  /** Returns the size of the batches of work that amounts to {@code totalBytes}. */
  static long chooseBatchBytes(long totalBytes) {
    return Math.clamp(totalBytes / PREFERRED_BATCH_COUNT, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  /** Returns batches of about {@code batchBytes} each, the largest item first. */
  static <T> List<List<T>> packItems(List<T> items, ToLongFunction<T> getBytes, long batchBytes) {
    long totalBytes = items.stream().mapToLong(getBytes).sum();
    long[] loads = new long[Math.clamp(totalBytes / batchBytes, 1, Math.max(1, items.size()))];
    List<List<T>> batches = new ArrayList<>();
    for (T item : items.stream().sorted(Comparator.comparingLong(getBytes).reversed()).toList()) {
      int lightest = 0;
      for (int index = 1; index < loads.length; index++) {
        lightest = loads[index] < loads[lightest] ? index : lightest;
      }
      if (lightest == batches.size()) {
        batches.add(new ArrayList<>());
      }
      batches.get(lightest).add(item);
      loads[lightest] += getBytes.applyAsLong(item);
    }
    return batches;
  }
}
