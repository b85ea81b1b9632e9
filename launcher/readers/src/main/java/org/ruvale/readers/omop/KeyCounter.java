package org.ruvale.readers.omop;

import com.google.common.primitives.Longs;
import java.nio.file.Path;
import org.ruvale.readers.MappedIndex;

/**
 * Numbers the rows of one table that have the same primary key. Files enforce no key, and a later
 * record would replace an earlier one. Consecutive ids take one bit each.
 */
final class KeyCounter implements AutoCloseable {
  private final MappedIndex bitmaps;
  private final MappedIndex counts;

  KeyCounter(Path scratchDirectory) {
    bitmaps = new MappedIndex(scratchDirectory);
    counts = new MappedIndex(scratchDirectory);
  }

  /** Returns 1 for the first call with {@code key}, 2 for the second, and so on. */
  long countKey(String key) {
    Long id = key.startsWith("0") ? null : Longs.tryParse(key);
    if (id == null) {
      return counts.updateValue(key, count -> count + 1) + 1;
    }
    long bit = 1L << (id & 63);
    return (bitmaps.updateValue(Long.toString(id >> 6), word -> word | bit) & bit) == 0
        ? 1
        : counts.updateValue(key, count -> count + 1) + 2;
  }

  @Override
  public void close() {
    bitmaps.close();
    counts.close();
  }
}
