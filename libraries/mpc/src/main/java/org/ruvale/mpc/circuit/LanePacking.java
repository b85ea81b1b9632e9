package org.ruvale.mpc.circuit;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Removes the lanes that are publicly unused from planes, so that a circuit spends no gates on
 * them. Up to 32 used lanes share their words with other rows, as in {@link PackedKernels}. Both
 * holders of a share pack it, so their next comparison detects a fault.
 */
public final class LanePacking {
  /** The most lanes for which a word holds more than one row. */
  public static final int MAX_PACKED_LANE_COUNT = Long.SIZE / 2;

  private final int wordCount;
  private final int laneCount;

  /** Null if planes stay as they are. */
  private final long @Nullable [] usedLanes;

  private LanePacking(int wordCount, int laneCount, long @Nullable [] usedLanes) {
    this.wordCount = wordCount;
    this.laneCount = laneCount;
    this.usedLanes = usedLanes;
  }

  public static LanePacking keepAll(int wordCount) {
    return new LanePacking(wordCount, wordCount * Long.SIZE, null);
  }

  /**
   * Keeps the lanes that are set in {@code usedLanes}, which all parties must agree on. It keeps
   * all unless that saves a quarter, since the copies cost about as much as a few gates.
   */
  public static LanePacking keepLanes(long[] usedLanes) {
    int usedCount = countLanes(usedLanes);
    int laneCount =
        usedCount <= MAX_PACKED_LANE_COUNT
            ? Math.max(1, usedCount)
            : Math.ceilDiv(usedCount, Long.SIZE) * Long.SIZE;
    return 4L * laneCount <= 3L * Long.SIZE * usedLanes.length
        ? new LanePacking(usedLanes.length, laneCount, usedLanes)
        : keepAll(usedLanes.length);
  }

  /** Returns the lanes of a packed row: at most 32, or a multiple of 64. */
  public int getLaneCount() {
    return laneCount;
  }

  /** Returns the words of a packed plane. */
  public long countWords(long rowCount) {
    return (rowCount * laneCount + Long.SIZE - 1) / Long.SIZE;
  }

  int countWords(int rowCount) {
    return Math.toIntExact(countWords((long) rowCount));
  }

  /** Returns {@code planes} packed; each has a whole number of rows and no further word. */
  public List<SharedPlane> packPlanes(List<SharedPlane> planes) {
    return planes.stream()
        .map(x -> new SharedPlane(packRows(x.own()), packRows(x.previous())))
        .toList();
  }

  /** Returns {@code plane} packed, which may be the array itself. */
  public long[] packRows(long[] plane) {
    if (usedLanes == null) {
      return plane;
    }
    int rowCount = plane.length / wordCount;
    long[] packed = new long[countWords(rowCount)];
    for (int row = 0, index = 0; row < rowCount; row++) {
      int position = row * laneCount;
      for (long mask : usedLanes) {
        long bits = Long.compress(plane[index++], mask);
        if (mask != 0) {
          PackedKernels.addBits(packed, position, Long.bitCount(mask), bits);
          position += Long.bitCount(mask);
        }
      }
    }
    return packed;
  }

  /**
   * Writes {@code rowCount} rows to {@code plane} from the word {@code offset}. Removed lanes are
   * zero.
   */
  public void unpackRows(long[] packed, int rowCount, long[] plane, int offset) {
    if (usedLanes == null) {
      System.arraycopy(packed, 0, plane, offset, rowCount * wordCount);
      return;
    }
    for (int row = 0, index = offset; row < rowCount; row++) {
      int position = row * laneCount;
      for (long mask : usedLanes) {
        int count = Long.bitCount(mask);
        plane[index++] =
            mask == 0 ? 0 : Long.expand(PackedKernels.readBits(packed, position, count), mask);
        position += count;
      }
    }
  }

  /** Returns a new plane of {@code rowCount} unpacked rows. */
  public long[] unpackRows(long[] packed, int rowCount) {
    long[] plane = new long[rowCount * wordCount];
    unpackRows(packed, rowCount, plane, 0);
    return plane;
  }

  /** Returns whether a word of a packed plane has several rows. */
  boolean hasSharedWords() {
    return laneCount % Long.SIZE != 0;
  }

  private static int countLanes(long[] lanes) {
    return Arrays.stream(lanes).mapToInt(Long::bitCount).sum();
  }
}
