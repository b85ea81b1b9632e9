package org.ruvale.shuffler.linkers;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A bit set of serials that only grows, in pages that are allocated on demand. Lock-free. */
final class SerialSet {
  private static final int PAGE_BITS = 18;
  private static final int PAGE_WORD_COUNT = (1 << PAGE_BITS) / Long.SIZE;

  private final AtomicReferenceArray<@Nullable AtomicLongArray> pages =
      new AtomicReferenceArray<>((Integer.MAX_VALUE >> PAGE_BITS) + 1);

  boolean containsSerial(int serial) {
    AtomicLongArray page = pages.get(serial >> PAGE_BITS);
    return page != null && (page.get(getWordIndex(serial)) & (1L << serial)) != 0;
  }

  /** Adds {@code serial}, and returns whether it was absent. */
  boolean addSerial(int serial) {
    AtomicLongArray page = pages.get(serial >> PAGE_BITS);
    if (page == null) {
      pages.compareAndSet(serial >> PAGE_BITS, null, new AtomicLongArray(PAGE_WORD_COUNT));
      return addSerial(serial);
    }
    long bit = 1L << serial;
    return (page.getAndAccumulate(getWordIndex(serial), bit, (word, mask) -> word | mask) & bit)
        == 0;
  }

  private static int getWordIndex(int serial) {
    return (serial / Long.SIZE) % PAGE_WORD_COUNT;
  }
}
