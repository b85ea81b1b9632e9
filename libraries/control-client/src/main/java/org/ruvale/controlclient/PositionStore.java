package org.ruvale.controlclient;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.ruvale.wire.ControlPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest log position that a client has seen. The file is one checksummed record within a disk
 * sector, overwritten in place: format version, index, proposer, CRC-32C.
 */
final class PositionStore {
  private static final Logger LOG = LoggerFactory.getLogger(PositionStore.class);
  private static final int FORMAT_VERSION = 1;
  private static final int RECORD_BYTES = 24;

  private final @Nullable Path file;
  private final Object flushLock = new Object();
  private ControlPosition position = ControlPosition.getDefaultInstance();
  private volatile long flushedIndex;

  /** Loads {@code file} if it exists; with null the position is kept in memory only. */
  PositionStore(@Nullable Path file) {
    this.file = file;
    if (file != null && Files.exists(file)) {
      position = readPosition(file);
      flushedIndex = position.getIndex();
    }
  }

  synchronized ControlPosition getPosition() {
    return position;
  }

  synchronized void advancePosition(ControlPosition seen) {
    if (seen.getIndex() > position.getIndex()) {
      position = seen;
      notifyAll();
    }
  }

  /** Flushes each new position, at most once in {@code interval}, until it is interrupted. */
  void flushPositions(Duration interval) {
    try {
      while (true) {
        awaitUnflushedPosition();
        flushPosition();
        Thread.sleep(interval);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void awaitUnflushedPosition() throws InterruptedException {
    while (position.getIndex() == flushedIndex) {
      wait();
    }
  }

  /** Writes the position if it changed. A failure is logged, and the next call tries again. */
  void flushPosition() {
    synchronized (flushLock) {
      ControlPosition current = getPosition();
      if (file == null || current.getIndex() == flushedIndex) {
        return;
      }
      try (var channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.write(encodeRecord(current), 0);
        channel.force(false);
        if (flushedIndex == 0) {
          try (var directory = FileChannel.open(file.toAbsolutePath().getParent())) {
            directory.force(true);
          }
        }
        flushedIndex = current.getIndex();
      } catch (ClosedByInterruptException e) {
        LOG.debug("The client is closing, and writes its position itself");
      } catch (IOException e) {
        LOG.warn("Cannot write the control log position to {}: {}", file, e.toString());
      }
    }
  }

  private static ControlPosition readPosition(Path file) {
    try {
      ByteBuffer record = ByteBuffer.wrap(Files.readAllBytes(file));
      if (record.remaining() == RECORD_BYTES) {
        var stored =
            ControlPosition.newBuilder()
                .setIndex(record.getLong(4))
                .setProposer(record.getLong(12))
                .build();
        if (encodeRecord(stored).equals(record)) {
          return stored;
        }
      }
      LOG.warn("Ignoring the corrupt control log position in {}", file);
      return ControlPosition.getDefaultInstance();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteBuffer encodeRecord(ControlPosition position) {
    ByteBuffer record =
        ByteBuffer.allocate(RECORD_BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(position.getIndex())
            .putLong(position.getProposer());
    var checksum = new CRC32C();
    checksum.update(record.duplicate().flip());
    return record.putInt((int) checksum.getValue()).flip();
  }
}
