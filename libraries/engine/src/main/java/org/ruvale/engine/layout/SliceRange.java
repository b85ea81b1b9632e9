package org.ruvale.engine.layout;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ruvale.layout.SegmentFile;
import org.ruvale.layout.SegmentFile.BucketHeader;

/**
 * The persons of a {@link Slice}, which every worker knows without reading their rows.
 *
 * @param shardKey consecutive for the slices of a segment
 */
record SliceRange(
    SegmentFile segment, BucketHeader bucket, int firstPerson, int personCount, int shardKey) {
  /**
   * Each slice's capacity has a padding of 857 persons or more, whatever their slots. So slices of
   * long histories grow to hold this part of the most persons.
   */
  private static final int LONG_HISTORY_DIVISOR = 32;

  /** Bounds that growth, and so a chunk's memory: one plane's two shares then take 2 MiB. */
  private static final long MAX_GROWN_SLOT_COUNT = 1 << 23;

  /** Cuts each bucket into equal slices of at most {@link #computeMaxWordCount} words. */
  static List<SliceRange> divideSegment(SegmentFile segment, int maxPersonCount) {
    List<SliceRange> ranges = new ArrayList<>();
    int firstKey = Byte.toUnsignedInt(segment.getDigest().byteAt(0));
    for (BucketHeader bucket : segment.listBuckets()) {
      int maxWordCount = computeMaxWordCount(bucket.slotCount(), maxPersonCount);
      int step =
          divideEvenly(Math.ceilDiv(bucket.personCount(), Long.SIZE), maxWordCount) * Long.SIZE;
      for (int first = 0; first < bucket.personCount(); first += step) {
        int personCount = Math.min(step, bucket.personCount() - first);
        ranges.add(new SliceRange(segment, bucket, first, personCount, firstKey + ranges.size()));
      }
    }
    return ranges;
  }

  /**
   * Returns the words of at most {@code maxPersonCount} persons and twice as many slots, or up to
   * eight times as many for long histories; at least one.
   */
  static int computeMaxWordCount(int slotCount, int maxPersonCount) {
    long grownSlotCount =
        Math.min(
            (long) maxPersonCount / LONG_HISTORY_DIVISOR * slotCount,
            Math.min(8L * maxPersonCount, MAX_GROWN_SLOT_COUNT));
    long maxSlotCount = Math.max(2L * maxPersonCount, grownSlotCount);
    return Math.clamp(maxSlotCount / Math.max(2, slotCount) / Long.SIZE, 1, Integer.MAX_VALUE);
  }

  /** Returns the size of the fewest equal parts of at most {@code maxSize}. */
  static int divideEvenly(int total, int maxSize) {
    return Math.ceilDiv(total, Math.max(1, Math.ceilDiv(total, maxSize)));
  }

  Slice.Id getId() {
    return new Slice.Id(segment.getDigest(), bucket.firstPersonIndex() + firstPerson);
  }

  int getWordCount() {
    return Math.ceilDiv(personCount, Long.SIZE);
  }

  long getPlaneBitCount() {
    return (long) bucket.slotCount() * getWordCount() * Long.SIZE;
  }

  boolean hasLivePerson(BitSet segmentLiveMask) {
    int start = getId().firstPersonIndex();
    int firstLive = segmentLiveMask.nextSetBit(start);
    return firstLive >= 0 && firstLive < start + personCount;
  }
}
