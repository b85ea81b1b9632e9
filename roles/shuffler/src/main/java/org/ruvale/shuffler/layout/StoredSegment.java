package org.ruvale.shuffler.layout;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.BitSet;
import org.ruvale.wire.ShufflerMaskedSegment;
import org.ruvale.wire.ShufflerSegmentSummary;

/** A segment of the layout that is being edited: its summary and a mutable mask, but no rows. */
public final class StoredSegment {
  private final ShufflerSegmentSummary summary;
  private final BitSet maskedPersons;

  /** The first person index of each bucket, and then the person count. */
  private final int[] bucketStarts;

  private long totalSlotCount;
  private long liveSlotCount;
  private long liveRowCount;

  /** Creates a segment whose {@code summary} was computed with {@code maskedPersons}. */
  StoredSegment(ShufflerSegmentSummary summary, BitSet maskedPersons) {
    this.summary = summary;
    this.maskedPersons = maskedPersons;
    bucketStarts = new int[summary.getSlotCountsCount() + 1];
    for (int bucket = 0; bucket < summary.getSlotCountsCount(); bucket++) {
      bucketStarts[bucket + 1] = bucketStarts[bucket] + summary.getPersonCounts(bucket);
      totalSlotCount += (long) summary.getSlotCounts(bucket) * summary.getPersonCounts(bucket);
    }
    liveSlotCount = totalSlotCount - maskedPersons.stream().mapToLong(this::getSlotCount).sum();
    liveRowCount = summary.getLiveRowCount();
  }

  ShufflerSegmentSummary getSummary() {
    return summary;
  }

  public ByteString getDigest() {
    return summary.getDigest();
  }

  public long getTotalSlotCount() {
    return totalSlotCount;
  }

  long getLiveSlotCount() {
    return liveSlotCount;
  }

  public long getLiveRowCount() {
    return liveRowCount;
  }

  int getPersonCount() {
    return bucketStarts[bucketStarts.length - 1];
  }

  boolean isLive(int personIndex) {
    return !maskedPersons.get(personIndex);
  }

  public int countLivePersons() {
    return getPersonCount() - maskedPersons.cardinality();
  }

  /** Returns the number of live persons in the buckets with more than {@code slotCount} slots. */
  public int countLivePersonsAbove(int slotCount) {
    int start =
        bucketStarts[
            (int) summary.getSlotCountsList().stream().filter(count -> count <= slotCount).count()];
    return getPersonCount() - start - maskedPersons.get(start, getPersonCount()).cardinality();
  }

  /** Masks out a live person with {@code rowCount} rows. */
  void maskPerson(int personIndex, int rowCount) {
    maskedPersons.set(personIndex);
    liveSlotCount -= getSlotCount(personIndex);
    liveRowCount -= rowCount;
  }

  /** Takes the mask of {@code other}, which is the same file with a superset of masked persons. */
  void copyMaskFrom(StoredSegment other) {
    maskedPersons.or(other.maskedPersons);
    liveSlotCount = other.liveSlotCount;
    liveRowCount = other.liveRowCount;
  }

  BitSet copyMaskedPersons() {
    return (BitSet) maskedPersons.clone();
  }

  ShufflerMaskedSegment createSnapshot() {
    return describeSegment(getDigest(), maskedPersons);
  }

  static ShufflerMaskedSegment describeSegment(ByteString digest, BitSet maskedPersons) {
    return ShufflerMaskedSegment.newBuilder()
        .setDigest(digest)
        .setMaskedPersons(UnsafeByteOperations.unsafeWrap(maskedPersons.toByteArray()))
        .build();
  }

  private int getSlotCount(int personIndex) {
    return summary.getSlotCounts(Math.abs(Arrays.binarySearch(bucketStarts, personIndex) + 1) - 1);
  }
}
