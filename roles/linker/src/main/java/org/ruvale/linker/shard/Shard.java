package org.ruvale.linker.shard;

import com.google.common.collect.Iterables;
import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntPredicate;
import org.ruvale.wire.LinkerPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of a virtual shard: a file of frames that only a compaction rewrites, with its block
 * index and record offsets in memory. Every operation names a position and checks that the shard
 * has it, so an old, truncated or diverged copy never answers. Thread-safe.
 */
public final class Shard {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);
  private static final int RECORD_SIZE_BITS = 12;

  /**
   * The seeds of a chunk are nearly consecutive, and copying a page costs less than a read call.
   */
  private static final int MAX_SKIPPED_BYTES = 4 << 10;

  private static final int MAX_READ_BYTES = 16 << 10;
  private static final int COMPACTION_BATCH_BYTES = 8 << 20;

  /** The state of the shard after one mix. */
  private record Boundary(long mixId, int serialCount, long fileSize, int recordCount) {}

  private final long generation;

  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  // A compaction replaces these four under the write lock.
  private FrameFile file;
  private List<Boundary> boundaries = new ArrayList<>();
  private BlockIndex blockIndex = new BlockIndex();

  /** For each record, its file offset and then its size in the low bits. */
  private LongArrayList recordLocations = new LongArrayList();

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
    ByteBuffer buffer = ByteBuffer.allocate(MAX_READ_BYTES);
    long offset = 0;
    lock.readLock().lock();
    try {
      requirePosition(position);
      long[] locations = new long[indexes.size()];
      Arrays.setAll(
          locations,
          i -> recordLocations.getLong(Sharding.getKeyInShard(serials[indexes.getInt(i)])));
      for (int start = 0, end; start < locations.length; start = end) {
        end = findReadEnd(locations, start);
        long readOffset = locations[start] >>> RECORD_SIZE_BITS;
        offset = readOffset;
        buffer.clear().limit((int) (getEndOffset(locations[end - 1]) - readOffset));
        int readBytes = file.readBytes(buffer, readOffset).limit();
        for (int i = start; i < end; i++) {
          offset = locations[i] >>> RECORD_SIZE_BITS;
          buffer
              .limit((int) Math.min(readBytes, getEndOffset(locations[i]) - readOffset))
              .position((int) Math.min(readBytes, offset - readOffset));
          output[indexes.getInt(i)] =
              Frame.readRecord(buffer)
                  .orElseThrow(() -> new IOException("Corrupt record in a shard file"));
        }
      }
      return;
    } catch (IOException e) {
      LOGGER.warn("Reading a shard at offset {} failed: {}", offset, e.getMessage());
    } finally {
      lock.readLock().unlock();
    }
    throw discardFrom(offset);
  }

  /** Returns the end of the records from {@code start} on that one read of the file covers. */
  private static int findReadEnd(long[] locations, int start) {
    int end = start + 1;
    while (end < locations.length
        && locations[end] > locations[end - 1]
        && getEndOffset(locations[end]) - getEndOffset(locations[end - 1]) <= MAX_SKIPPED_BYTES
        && getEndOffset(locations[end]) - (locations[start] >>> RECORD_SIZE_BITS)
            <= MAX_READ_BYTES) {
      end++;
    }
    return end;
  }

  private static long getEndOffset(long location) {
    return (location >>> RECORD_SIZE_BITS) + (location & ((1 << RECORD_SIZE_BITS) - 1));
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

  /** Returns how many removed records of this shard still have their encoding. */
  int countErasableRecords(int shard, IntPredicate isRemoved) {
    lock.readLock().lock();
    try {
      int recordCount = 0;
      for (int index = 0; index < recordLocations.size(); index++) {
        long size = recordLocations.getLong(index) & ((1 << RECORD_SIZE_BITS) - 1);
        if (size != Frame.RECORD_HEADER_BYTES + Frame.ERASED_ENCODING_BYTES
            && isRemoved.test(index * Sharding.SHARD_COUNT + shard)) {
          recordCount++;
        }
      }
      return recordCount;
    } finally {
      lock.readLock().unlock();
    }
  }

  /**
   * Rewrites the shard without the encodings and index entries of the removed serials, which all
   * precede {@code position}. It keeps every position. Reads and appends wait only while the frames
   * after {@code position} are copied.
   */
  void eraseRecords(int shard, LinkerPosition position, IntPredicate isRemoved, Path temporaryPath)
      throws IOException {
    Files.deleteIfExists(temporaryPath);
    Shard target = new Shard(generation, temporaryPath);
    try {
      copyFrames(target, position.getMixCount(), shard, isRemoved);
      target.flushShard();
      lock.writeLock().lock();
      try {
        requirePosition(position);
        copyFrames(target, boundaries.size() - 1, shard, isRemoved);
        target.file.replaceFile(file);
        file = target.file;
        boundaries = target.boundaries;
        blockIndex = target.blockIndex;
        recordLocations = target.recordLocations;
        synced = false;
      } finally {
        lock.writeLock().unlock();
      }
    } catch (IOException | RuntimeException e) {
      target.closeShard(true);
      throw e;
    }
    flushShard();
  }

  /** Appends frames to {@code target} until it has {@code mixCount} of them. */
  private void copyFrames(Shard target, int mixCount, int shard, IntPredicate isRemoved)
      throws IOException {
    for (int missingCount; (missingCount = mixCount + 1 - target.boundaries.size()) > 0; ) {
      List<Frame> frames = readFrames(target.getRecentPosition(0), COMPACTION_BATCH_BYTES);
      if (frames.isEmpty()) {
        throw new IOException("Shard " + shard + " was truncated during its compaction");
      }
      for (Frame frame : Iterables.limit(frames, missingCount)) {
        int firstSerial = target.recordLocations.size() * Sharding.SHARD_COUNT + shard;
        target.appendFrame(target.getRecentPosition(0), frame.eraseRecords(firstSerial, isRemoved));
      }
    }
  }

  /** Closes the shard, after which it has no position. */
  void closeShard(boolean deleteFile) throws IOException {
    lock.writeLock().lock();
    try (FrameFile closedFile = file) {
      boundaries.clear();
      if (deleteFile) {
        closedFile.deleteFile();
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
