package org.ruvale.shuffler.layout;

import java.util.Arrays;
import java.util.BitSet;
import org.ruvale.protocol.layout.Bucket;
import org.ruvale.protocol.layout.MaskedSegment;
import org.ruvale.protocol.layout.Segment;

/** A segment of the layout that is being edited, with a mutable live mask. */
public final class StoredSegment {
  private final Segment segment;
  private final BitSet liveMask = new BitSet();
  private final long totalSlotCount;
  private long liveSlotCount;
  private long liveRowCount;

  /** Creates a segment in which every person is live. */
  StoredSegment(Segment segment) {
    this.segment = segment;
    liveMask.set(0, segment.getPersonCount());
    totalSlotCount = segment.buckets().stream().mapToLong(b -> b.rowIndexes().length).sum();
    liveSlotCount = totalSlotCount;
    for (Bucket bucket : segment.buckets()) {
      liveRowCount += Arrays.stream(bucket.rowIndexes()).filter(row -> row >= 0).count();
    }
  }

  Segment getSegment() {
    return segment;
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

  public boolean isLive(int personIndex) {
    return liveMask.get(personIndex);
  }

  public int countLivePersons() {
    return liveMask.cardinality();
  }

  /** Returns the number of live persons in the buckets with more than {@code slotCount} slots. */
  public int countLivePersonsAbove(int slotCount) {
    return segment.buckets().stream()
        .filter(bucket -> bucket.slotCount() > slotCount)
        .findFirst()
        .map(bucket -> liveMask.get(bucket.firstPersonIndex(), segment.getPersonCount()))
        .map(BitSet::cardinality)
        .orElse(0);
  }

  long getPersonId(int personIndex) {
    Bucket bucket = segment.findBucket(personIndex);
    return bucket.personIds()[personIndex - bucket.firstPersonIndex()];
  }

  long[] getRowIds(int personIndex) {
    Bucket bucket = segment.findBucket(personIndex);
    return bucket.getRowIds(personIndex - bucket.firstPersonIndex());
  }

  int getSlotCount(int personIndex) {
    return segment.findBucket(personIndex).slotCount();
  }

  /** Masks out a live person. */
  void maskPerson(int personIndex) {
    liveMask.clear(personIndex);
    liveSlotCount -= getSlotCount(personIndex);
    liveRowCount -= getRowIds(personIndex).length;
  }

  MaskedSegment createSnapshot() {
    return new MaskedSegment(segment, (BitSet) liveMask.clone());
  }
}
