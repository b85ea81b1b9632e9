package org.ruvale.engine.layout;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.ruvale.layout.SegmentFile;
import org.ruvale.layout.SegmentFile.SlotRows;
import org.ruvale.mpc.party.Prg;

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

  private final Id id;
  private final ByteString key;
  private final SliceRange range;
  private final short[] sites;
  private final SourceChunks chunks;
  private final int[] laneByPerson;
  private final long[] occupiedSlots;
  private final boolean hasPadding;
  private final List<StagingIndex> stagingIndexes = new ArrayList<>();

  /** Reads and indexes the rows of {@code range}. */
  Slice(SliceRange range) throws IOException {
    this.range = range;
    id = range.getId();
    key = ByteString.copyFrom(id.deriveSeed(Ints.toByteArray(range.personCount())).asBytes());
    SlotRows slotRows =
        range.segment().readRows(range.bucket(), range.firstPerson(), range.personCount());
    chunks = new SourceChunks(slotRows);
    laneByPerson =
        new Prg(id.deriveSeed(new byte[0]).asBytes()).drawPermutation(range.personCount());
    occupiedSlots = new long[getPlaneWordCount()];
    long[] rowNumbers = new long[getPlaneWordCount() * Long.SIZE];
    Arrays.fill(rowNumbers, -1);
    sites = slotRows.siteIndexes();
    int[] rows = slotRows.rowIndexes();
    long rowCount = 0;
    for (int slot = 0; slot < getSlotCount(); slot++) {
      for (int person = 0, i = getFirstElement(slot); person < range.personCount(); person++, i++) {
        if (sites[i] >= 0) {
          int position = getPosition(slot, person);
          rowNumbers[position] = chunks.getRowNumber(sites[i], rows[i]);
          occupiedSlots[position / Long.SIZE] |= 1L << position;
          rowCount++;
        }
      }
    }
    hasPadding = rowCount < (long) getSlotCount() * range.personCount();
    int step =
        SliceRange.divideEvenly(getPlaneWordCount(), StagingIndex.MAX_POSITION_COUNT / Long.SIZE);
    for (int from = 0; from < rowNumbers.length; from += step * Long.SIZE) {
      int to = Math.min(rowNumbers.length, from + step * Long.SIZE);
      stagingIndexes.add(new StagingIndex(chunks, rowNumbers, from, to));
    }
  }

  public Id getId() {
    return id;
  }

  /** Returns a key that is equal for equal slices, in every epoch and on every worker. */
  public ByteString getKey() {
    return key;
  }

  /** Returns what {@link SliceRows#decodeRows} needs to run the first pass for a site's rows. */
  public List<ByteString> encodeRows(int site) {
    return stagingIndexes.stream().map(index -> index.encodeRows(site)).toList();
  }

  SegmentFile getSegment() {
    return range.segment();
  }

  static List<StagingIndex> listStagingIndexes(Collection<Slice> slices) {
    return slices.stream().flatMap(slice -> slice.stagingIndexes.stream()).toList();
  }

  public int getSlotCount() {
    return range.bucket().slotCount();
  }

  /** Returns the number of words that hold one slot of every person. */
  public int getWordCount() {
    return range.getWordCount();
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

  /** Returns one bit for each lane whose person is set in {@code segmentLiveMask}. */
  long[] getLiveWords(BitSet segmentLiveMask) {
    int start = id.firstPersonIndex();
    BitSet livePersons = segmentLiveMask.get(start, start + range.personCount());
    BitSet liveLanes = new BitSet();
    liveLanes.set(0, range.personCount());
    for (int person = livePersons.nextClearBit(0);
        person < range.personCount();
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
    for (int slot = 0; slot < getSlotCount(); slot++) {
      for (int person = 0, i = getFirstElement(slot); person < range.personCount(); person++, i++) {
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
    return slot * range.personCount();
  }
}
