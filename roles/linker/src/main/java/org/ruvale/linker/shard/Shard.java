package org.ruvale.linker.shard;

import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.ruvale.wire.LinkerPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of a virtual shard: an append-only file of frames, with its block index and record
 * offsets in memory. Every operation names a position and checks that the shard has it, so an old,
 * truncated or diverged copy never answers. Thread-safe.
 */
public final class Shard {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);
  private static final int RECORD_SIZE_BITS = 12;

  /** The state of the shard after one mix. */
  private record Boundary(long mixId, int serialCount, long fileSize, int recordCount) {}

  private final long generation;
  private final FrameFile file;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final List<Boundary> boundaries = new ArrayList<>();
  private final BlockIndex blockIndex = new BlockIndex();

  /** For each record, its file offset and then its size in the low bits. */
  private final LongArrayList recordLocations = new LongArrayList();

  private volatile boolean synced;

  /** Opens or creates a shard, and discards its file from the first corrupt frame on. */
  Shard(long generation, Path path) throws IOException {
    this.generation = generation;
    file = FrameFile.open(path);
    boundaries.add(new Boundary(0, 0, FrameFile.FIRST_FRAME_OFFSET, 0));
    file.forEachFrame(FrameFile.FIRST_FRAME_OFFSET, Long.MAX_VALUE, this::indexFrame);
    var _ = blockIndex.createSnapshot();
    file.truncateTo(boundaries.getLast().fileSize());
  }

  public boolean hasPosition(LinkerPosition position) {
    lock.readLock().lock();
    try {
      return position.getMixCount() < boundaries.size()
          && boundaries.get(position.getMixCount()).mixId() == position.getMixId();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Returns the position {@code stepCount} mixes before the shard's last, or else the first. */
  LinkerPosition getRecentPosition(int stepCount) {
    lock.readLock().lock();
    try {
      requirePosition(LinkerPosition.getDefaultInstance());
      int mixCount = Math.max(0, boundaries.size() - 1 - stepCount);
      return LinkerPosition.newBuilder()
          .setGeneration(generation)
          .setMixCount(mixCount)
          .setMixId(boundaries.get(mixCount).mixId())
          .setSerialCount(boundaries.get(mixCount).serialCount())
          .build();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Makes {@code frame} the successor of {@code previous}; false if the shard lacks that. */
  boolean appendFrame(LinkerPosition previous, Frame frame) throws IOException {
    lock.writeLock().lock();
    try {
      int mixCount = previous.getMixCount();
      if (!hasPosition(previous)) {
        return false;
      }
      if (mixCount + 1 < boundaries.size()) {
        if (boundaries.get(mixCount + 1).mixId() == frame.getMixId()) {
          return true;
        }
        truncateTo(mixCount);
      }
      synced = false;
      file.writeBytes(frame.bytes(), boundaries.getLast().fileSize());
      indexFrame(frame);
      return true;
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Syncs the file, and sorts new index entries so that no read has to. */
  void flushShard() throws IOException {
    lock.readLock().lock();
    try {
      var _ = blockIndex.createSnapshot();
      if (!synced) {
        file.syncFile();
        synced = true;
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Sets {@code output[i]} to the members of {@code blockKeys[i]} for each of {@code indexes}. */
  public void findBlocks(
      LinkerPosition position, long[] blockKeys, IntArrayList indexes, int limit, int[][] output) {
    int[] keys = new int[indexes.size()];
    Arrays.setAll(keys, i -> Sharding.getKeyInShard(blockKeys[indexes.getInt(i)]));
    lock.readLock().lock();
    try {
      requirePosition(position);
      int[][] blocks =
          blockIndex.createSnapshot().findSerials(keys, position.getSerialCount(), limit);
      for (int i = 0; i < blocks.length; i++) {
        output[indexes.getInt(i)] = blocks[i];
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Sets {@code output[i]} to the encoding of {@code serials[i]} for each of {@code indexes}. */
  public void readEncodings(
      LinkerPosition position, int[] serials, IntArrayList indexes, byte[][] output)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << RECORD_SIZE_BITS);
    long offset = 0;
    lock.readLock().lock();
    try {
      requirePosition(position);
      for (int i = 0; i < indexes.size(); i++) {
        long location = recordLocations.getLong(Sharding.getKeyInShard(serials[indexes.getInt(i)]));
        offset = location >>> RECORD_SIZE_BITS;
        buffer.clear().limit((int) location & (buffer.capacity() - 1));
        output[indexes.getInt(i)] =
            Frame.readRecord(file.readBytes(buffer, offset))
                .orElseThrow(() -> new IOException("Corrupt record in a shard file"));
      }
      return;
    } catch (IOException e) {
      LOGGER.warn("Reading a shard at offset {} failed: {}", offset, e.getMessage());
    } finally {
      lock.readLock().unlock();
    }
    throw discardFrom(offset);
  }

  /**
   * Returns frames of about {@code maxBytes} in all, from the one that follows {@code position}.
   */
  public List<Frame> readFrames(LinkerPosition position, int maxBytes) throws IOException {
    List<Frame> frames = new ArrayList<>();
    long offset;
    lock.readLock().lock();
    try {
      requirePosition(position);
      offset = boundaries.get(position.getMixCount()).fileSize();
      long endOffset = Math.min(offset + maxBytes, boundaries.getLast().fileSize());
      offset = file.forEachFrame(offset, endOffset, frames::add);
      if (offset >= endOffset) {
        return frames;
      }
    } finally {
      lock.readLock().unlock();
    }
    throw discardFrom(offset);
  }

  /** Closes the shard, after which it has no position. */
  void closeShard(boolean deleteFile) throws IOException {
    lock.writeLock().lock();
    try (file) {
      boundaries.clear();
      if (deleteFile) {
        file.deleteFile();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Drops the frame with a corrupt offset and all later ones, which repair then copies again. */
  private IOException discardFrom(long corruptOffset) throws IOException {
    lock.writeLock().lock();
    try {
      int mixCount = boundaries.size() - 1;
      while (mixCount > 0 && boundaries.get(mixCount).fileSize() > corruptOffset) {
        mixCount--;
      }
      if (mixCount >= 0) {
        truncateTo(mixCount);
      }
      return new IOException("A shard is corrupt at offset " + corruptOffset);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void requirePosition(LinkerPosition position) {
    if (!hasPosition(position)) {
      throw Status.UNAVAILABLE
          .withDescription("The shard lacks mix " + position.getMixCount())
          .asRuntimeException();
    }
  }

  private void truncateTo(int mixCount) throws IOException {
    boundaries.subList(mixCount + 1, boundaries.size()).clear();
    blockIndex.truncateTo(boundaries.getLast().serialCount());
    recordLocations.size(boundaries.getLast().recordCount());
    file.truncateTo(boundaries.getLast().fileSize());
  }

  private void indexFrame(Frame frame) {
    long frameOffset = boundaries.getLast().fileSize();
    blockIndex.addEntries(frame.readEntries());
    frame.forEachRecord(
        (offset, size) -> recordLocations.add((frameOffset + offset) << RECORD_SIZE_BITS | size));
    boundaries.add(
        new Boundary(
            frame.getMixId(),
            frame.getSerialCount(),
            frameOffset + frame.bytes().length,
            recordLocations.size()));
  }
}
