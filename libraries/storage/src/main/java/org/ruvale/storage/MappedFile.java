package org.ruvale.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A verified file, mapped read-only for all threads until it is closed. */
public final class MappedFile implements AutoCloseable {
  private final StoredFile file;
  private final MemorySegment payload;
  private final Arena arena;

  MappedFile(StoredFile file, MemorySegment payload, Arena arena) {
    this.file = file;
    this.payload = payload;
    this.arena = arena;
  }

  public StoredFile getFile() {
    return file;
  }

  /** Returns the payload, which is page-aligned. */
  public MemorySegment getPayload() {
    return payload;
  }

  public byte[] toByteArray() {
    return payload.toArray(ValueLayout.JAVA_BYTE);
  }

  /** Closes this file and throws if it has another format or a later version. */
  MappedFile requireFormat(FileFormat expected) throws IOException {
    FileFormat actual = file.format();
    if (!actual.name().equals(expected.name()) || actual.version() > expected.version()) {
      close();
      throw new IOException(
          "File %s has format %s version %d; this program reads %s up to version %d"
              .formatted(
                  file.name(),
                  actual.name(),
                  actual.version(),
                  expected.name(),
                  expected.version()));
    }
    return this;
  }

  @Override
  public void close() {
    arena.close();
  }
}
