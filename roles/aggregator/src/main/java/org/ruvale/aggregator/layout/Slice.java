package org.ruvale.aggregator.layout;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ruvale.mpc.party.Prg;
import org.ruvale.protocol.layout.Bucket;
import org.ruvale.protocol.layout.MaskedSegment;
import org.ruvale.protocol.layout.Segment;

/**
 * Consecutive persons of one bucket, with the index of the permutation that fills their slots. It
 * depends on its segment alone, so it and the shares cached under it outlive epochs.
 *
 * <p>A plane of a slice is slot-major: word {@code slot * wordCount + lane / 64}. The persons'
 * lanes are a pseudorandom permutation under the segment's digest, which no researcher sees. So any
 * cohort is at uniformly random lanes, although a bucket is ordered by site and row.
 */
public final class Slice {
  /** Identifies a slice in every epoch and on every worker. */
  public record Id(ByteString segmentDigest, int firstPersonIndex) {
    /** Returns 256 bits that differ for each {@code context}, and that no researcher knows. */
    public HashCode deriveSeed(byte[] context) {
      return Hashing.hmacSha256(segmentDigest.toByteArray())
          .newHasher()
          .putInt(firstPersonIndex)
          .putBytes(context)
          .hash();
    }
  }

  private record Range(Bucket bucket, int firstPerson, int personCount, int position) {}

  private final Id id;
  private final int shardKey;
  private final Range range;
  private final int[] laneByPerson;
  private final long[] occupiedSlots;
  private final boolean hasPadding;
  private final List<StagingIndex> stagingIndexes = new ArrayList<>();

  private Slice(Segment segment, SourceBlocks blocks, Range range) {
    this.range = range;
    shardKey = Byte.toUnsignedInt(segment.digest().byteAt(0)) + range.position;
    id = new Id(segment.digest(), range.bucket.firstPersonIndex() + range.firstPerson);
    laneByPerson = new Prg(id.deriveSeed(new byte[0]).asBytes()).drawPermutation(range.personCount);
    occupiedSlots = new long[getPlaneWordCount()];
    long[] rowNumbers = new long[getPlaneWordCount() * Long.SIZE];
    Arrays.fill(rowNumbers, -1);
    short[] sites = range.bucket.siteIndexes();
    int[] rows = range.bucket.rowIndexes();
    long rowCount = 0;
    for (int slot = 0; slot < getSlotCount(); slot++) {
      for (int person = 0, i = getFirstElement(slot); person < range.personCount; person++, i++) {
        if (sites[i] >= 0) {
          int position = getPosition(slot, person);
          rowNumbers[position] = blocks.getRowNumber(sites[i], rows[i]);
          occupiedSlots[position / Long.SIZE] |= 1L << position;
          rowCount++;
        }
      }
    }
    hasPadding = rowCount < (long) getSlotCount() * range.personCount;
    int step = divideEvenly(getPlaneWordCount(), StagingIndex.MAX_POSITION_COUNT / Long.SIZE);
    for (int from = 0; from < rowNumbers.length; from += step * Long.SIZE) {
      int to = Math.min(rowNumbers.length, from + step * Long.SIZE);
      stagingIndexes.add(new StagingIndex(blocks, rowNumbers, from, to));
    }
  }

  /**
   * Cuts each bucket into equal slices of at most {@code maxPersonCount} persons and twice as many
   * slots, or of 64 persons.
   */
  static List<Slice> indexSegment(Segment segment, int maxPersonCount) {
    List<Range> ranges = new ArrayList<>();
    for (Bucket bucket : segment.buckets()) {
      int maxWordCount = Math.max(1, 2 * maxPersonCount / Math.max(2, bucket.slotCount()) / 64);
      int step =
          divideEvenly(Math.ceilDiv(bucket.getPersonCount(), Long.SIZE), maxWordCount) * Long.SIZE;
      for (int first = 0; first < bucket.getPersonCount(); first += step) {
        ranges.add(
            new Range(
                bucket, first, Math.min(step, bucket.getPersonCount() - first), ranges.size()));
      }
    }
    SourceBlocks blocks = new SourceBlocks(segment);
    return ranges.parallelStream().map(range -> new Slice(segment, blocks, range)).toList();
  }

  public Id getId() {
    return id;
  }

  /** Deals a segment's slices to the shards in turn. */
  int getShardIndex(int shardCount) {
    return shardKey % shardCount;
  }

  public int getSlotCount() {
    return range.bucket.slotCount();
  }

  /** Returns the number of words that hold one slot of every person. */
  public int getWordCount() {
    return Math.ceilDiv(range.personCount, Long.SIZE);
  }

  public int getPlaneWordCount() {
    return getSlotCount() * getWordCount();
  }

  /** Returns whether a person has fewer records than slots. */
  boolean hasPadding() {
    return hasPadding;
  }

  List<StagingIndex> getStagingIndexes() {
    return stagingIndexes;
  }

  /** Returns one bit for each lane whose person is live in {@code segment}. */
  long[] getLiveWords(MaskedSegment segment) {
    int start = id.firstPersonIndex();
    BitSet livePersons = segment.liveMask().get(start, start + range.personCount);
    BitSet liveLanes = new BitSet();
    liveLanes.set(0, range.personCount);
    for (int person = livePersons.nextClearBit(0);
        person < range.personCount;
        person = livePersons.nextClearBit(person + 1)) {
      liveLanes.clear(laneByPerson[person]);
    }
    return Arrays.copyOf(liveLanes.toLongArray(), getWordCount());
  }

  /** Returns the plane of slots that hold a row of a site that is not in {@code excludedSites}. */
  long[] getOccupiedSlots(BitSet excludedSites) {
    if (excludedSites.isEmpty()) {
      return occupiedSlots;
    }
    long[] plane = occupiedSlots.clone();
    short[] sites = range.bucket.siteIndexes();
    for (int slot = 0; slot < getSlotCount(); slot++) {
      for (int person = 0, i = getFirstElement(slot); person < range.personCount; person++, i++) {
        if (sites[i] >= 0 && excludedSites.get(sites[i])) {
          int position = getPosition(slot, person);
          plane[position / Long.SIZE] &= ~(1L << position);
        }
      }
    }
    return plane;
  }

  private int getPosition(int slot, int person) {
    return slot * getWordCount() * Long.SIZE + laneByPerson[person];
  }

  private int getFirstElement(int slot) {
    return slot * range.bucket.getPersonCount() + range.firstPerson;
  }

  /** Returns the size of the fewest equal parts of at most {@code maxSize}. */
  private static int divideEvenly(int total, int maxSize) {
    return Math.ceilDiv(total, Math.max(1, Math.ceilDiv(total, maxSize)));
  }
}
