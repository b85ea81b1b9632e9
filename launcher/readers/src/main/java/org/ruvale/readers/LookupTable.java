package org.ruvale.readers;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A map of texts outside the heap: the build side of a join. Single-threaded. */
public final class LookupTable implements AutoCloseable {
  private final Path directory;
  private final MappedIndex offsets;
  private MappedFile values;

  /** No value starts at 0, which {@link #offsets} returns for an absent key. */
  private long endOffset = 1;

  public LookupTable(Path directory) {
    this.directory = directory;
    offsets = new MappedIndex(directory);
    values = MappedFile.allocateFile(directory, 1);
  }

  public @Nullable String findValue(String key) {
    return readValue(offsets.getValue(key));
  }

  /** Returns the previous value of {@code key}. */
  public @Nullable String putValue(String key, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    long offset = endOffset;
    endOffset += Integer.BYTES + bytes.length;
    if (endOffset > values.memory().byteSize()) {
      MappedFile previous = values;
      values = MappedFile.allocateFile(directory, 2 * endOffset);
      values.memory().copyFrom(previous.memory());
      previous.close();
    }
    values.memory().set(JAVA_INT_UNALIGNED, offset, bytes.length);
    MemorySegment.copy(bytes, 0, values.memory(), JAVA_BYTE, offset + Integer.BYTES, bytes.length);
    return readValue(offsets.updateValue(key, _ -> offset));
  }

  private @Nullable String readValue(long offset) {
    if (offset == 0) {
      return null;
    }
    byte[] bytes = new byte[values.memory().get(JAVA_INT_UNALIGNED, offset)];
    MemorySegment.copy(values.memory(), JAVA_BYTE, offset + Integer.BYTES, bytes, 0, bytes.length);
    return new String(bytes, UTF_8);
  }

  @Override
  public void close() {
    offsets.close();
    values.close();
  }
}
