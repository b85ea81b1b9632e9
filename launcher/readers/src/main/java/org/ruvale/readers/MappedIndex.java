package org.ruvale.readers;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * A map from texts to nonzero longs, outside the heap. A slot has the key's 128-bit hash and the
 * value; 0 is the value of an absent key. Single-threaded.
 */
public final class MappedIndex implements AutoCloseable {
  private static final int SLOT_WORDS = 3;

  private final Path directory;
  private MappedFile file;
  private long slotCount = 1 << 11;
  private long entryCount;

  public MappedIndex(Path directory) {
    this.directory = directory;
    file = MappedFile.allocateFile(directory, slotCount * SLOT_WORDS * Long.BYTES);
  }

  public long getValue(String key) {
    long[] hash = MurmurHash3.hash128x64(key.getBytes(UTF_8));
    return file.memory().getAtIndex(JAVA_LONG, findSlot(hash[0], hash[1]));
  }

  /** Replaces the key's value by the nonzero result of {@code update}, and returns the previous. */
  public long updateValue(String key, LongUnaryOperator update) {
    long[] hash = MurmurHash3.hash128x64(key.getBytes(UTF_8));
    long slot = findSlot(hash[0], hash[1]);
    long previous = file.memory().getAtIndex(JAVA_LONG, slot);
    writeSlot(slot, hash[0], hash[1], update.applyAsLong(previous));
    if (previous == 0 && ++entryCount > slotCount / 4 * 3) {
      growTable();
    }
    return previous;
  }

  /** Returns the first word of the slot that has the hash, or of the empty slot for it. */
  private long findSlot(long low, long high) {
    MemorySegment words = file.memory();
    for (long index = low; ; index++) {
      long slot = (index & (slotCount - 1)) * SLOT_WORDS;
      if (words.getAtIndex(JAVA_LONG, slot) == 0
          || (words.getAtIndex(JAVA_LONG, slot + 1) == low
              && words.getAtIndex(JAVA_LONG, slot + 2) == high)) {
        return slot;
      }
    }
  }

  private void writeSlot(long slot, long low, long high, long value) {
    file.memory().setAtIndex(JAVA_LONG, slot, value);
    file.memory().setAtIndex(JAVA_LONG, slot + 1, low);
    file.memory().setAtIndex(JAVA_LONG, slot + 2, high);
  }

  private void growTable() {
    long wordCount = slotCount * SLOT_WORDS;
    MappedFile previous = file;
    file = MappedFile.allocateFile(directory, 2 * wordCount * Long.BYTES);
    slotCount *= 2;
    try (previous) {
      for (long slot = 0; slot < wordCount; slot += SLOT_WORDS) {
        long value = previous.memory().getAtIndex(JAVA_LONG, slot);
        if (value != 0) {
          long low = previous.memory().getAtIndex(JAVA_LONG, slot + 1);
          long high = previous.memory().getAtIndex(JAVA_LONG, slot + 2);
          writeSlot(findSlot(low, high), low, high, value);
        }
      }
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
