package org.ruvale.readers;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Zeroed memory that an unlinked file backs, so that the kernel can evict it. Single-threaded. */
record MappedFile(Arena arena, MemorySegment memory) implements AutoCloseable {
  private static final int BLOCK_BYTES = 1 << 16;

  @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
  static MappedFile allocateFile(Path directory, long minByteCount) {
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(directory, "index", ""), READ, WRITE, DELETE_ON_CLOSE)) {
      // On a full disk, a write fails with an exception; a store to a sparse mapping, with a
      // signal.
      ByteBuffer zeros = ByteBuffer.allocate(BLOCK_BYTES);
      while (file.position() < minByteCount) {
        file.write(zeros.clear());
      }
      Arena arena = Arena.ofConfined();
      return new MappedFile(arena, file.map(FileChannel.MapMode.READ_WRITE, 0, file.size(), arena));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    arena.close();
  }
}
