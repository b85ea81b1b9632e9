package org.ruvale.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Divides a query's work among threads. The chunks of one batch share their rounds. */
final class Batches {
  /** A batch of less work costs more in messages than its thread gains. */
  private static final long MIN_BATCH_BYTES = 2 << 20;

  /** A batch compacts all of its chunks at once, so its memory grows with its work. */
  private static final long MAX_BATCH_BYTES = 40 << 20;

  /**
   * The default window. One batch more would wait for another, and so double the stage's rounds.
   */
  private static final int WINDOW_BATCH_COUNT = 12;

  private Batches() {}

  /** Returns the size of the batches of work that amounts to {@code totalBytes}. */
  static long chooseBatchBytes(long totalBytes) {
    return Math.clamp(totalBytes / WINDOW_BATCH_COUNT, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  /**
   * Returns batches that fill whole windows, unless they would be too small. No batch has items of
   * two {@code groups}, and the largest is first.
   */
  static <T> List<List<T>> packGroups(List<List<T>> groups, ToLongFunction<T> getBytes) {
    ToLongFunction<List<T>> sumBytes = items -> items.stream().mapToLong(getBytes).sum();
    long[] groupBytes = groups.stream().mapToLong(sumBytes).toArray();
    long windowCount =
        Math.ceilDiv(Arrays.stream(groupBytes).sum(), WINDOW_BATCH_COUNT * MAX_BATCH_BYTES);
    int[] counts = new int[groups.size()];
    Arrays.fill(counts, 1);
    for (int total = groups.size(); total < windowCount * WINDOW_BATCH_COUNT; total++) {
      IntStream.range(0, groups.size())
          .filter(group ->
              counts[group]
                  < Math.min(groups.get(group).size(), groupBytes[group] / MIN_BATCH_BYTES))
          .boxed()
          .max(Comparator.comparingLong(group -> groupBytes[group] / counts[group]))
          .ifPresent(group -> counts[group]++);
    }
    return IntStream.range(0, groups.size())
        .boxed()
        .flatMap(group -> divideItems(groups.get(group), getBytes, counts[group]).stream())
        .sorted(Comparator.comparingLong(sumBytes).reversed())
        .toList();
  }

  /** Returns batches of about {@code batchBytes} each, the largest item first. */
  static <T> List<List<T>> packItems(List<T> items, ToLongFunction<T> getBytes, long batchBytes) {
    long totalBytes = items.stream().mapToLong(getBytes).sum();
    return divideItems(
        items, getBytes, Math.clamp(totalBytes / batchBytes, 1, Math.max(1, items.size())));
  }

  private static <T> List<List<T>> divideItems(
      List<T> items, ToLongFunction<T> getBytes, int batchCount) {
    long[] loads = new long[batchCount];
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
