package org.ruvale.aggregator.layout;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ruvale.protocol.layout.Bucket;
import org.ruvale.protocol.layout.MaskedSegment;
import org.ruvale.protocol.layout.Segment;

/**
 * Consecutive persons of one bucket, with the index of the two-pass permutation that fills their
 * slots. It depends on its segment alone, so it and the shares cached under it outlive epochs.
 *
 * <p>A plane of a slice is slot-major: word {@code slot * wordCount + person / 64}. The first pass
 * visits each block of site rows once, and appends the slice's rows to a staging buffer. The second
 * pass reorders that buffer, which fits the processor's cache. Persons are ordered by their first
 * row, so the first pass puts slot 0 directly in place, at the start of the buffer.
 */
public final class Slice {
  /** Identifies a slice in every epoch and on every worker. */
  public record Id(ByteString segmentDigest, int firstPersonIndex) {}

  private static final int CACHE_LINE_BYTES = 64;

  /** The most slots whose staging buffer stays in a 1 MB cache during the second pass. */
  private static final int MAX_SLOT_COUNT = 1 << 19;

  private final Id id;
  private final int shardKey;
  private final Bucket bucket;
  private final int firstPerson;
  private final int personCount;
  private final SourceBlocks blocks;

  /**
   * The leading positions that are their own staging elements: slot 0 if it is sorted, else none.
   */
  private final int directLength;

  /** Block b fills those positions from element b up to element b + 1. */
  private final int[] directOffsets;

  /** Block b fills the rest of the staging buffer likewise. */
  private final int[] stagingOffsets;

  /** For each staging element, its row within its block. */
  private final char[] blockRows;

  /**
   * For each later position, its staging element. Padding names one further element, which stays
   * zero.
   */
  private final int[] stagingIndexes;

  private final long[] occupiedSlots;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetch.
  private int prefetchSink;

  private Slice(
      Segment segment,
      SourceBlocks blocks,
      Bucket bucket,
      int firstPerson,
      int personCount,
      int position) {
    shardKey = Byte.toUnsignedInt(segment.digest().byteAt(0)) + position;
    id = new Id(segment.digest(), bucket.firstPersonIndex() + firstPerson);
    this.blocks = blocks;
    this.bucket = bucket;
    this.firstPerson = firstPerson;
    this.personCount = personCount;
    int directSlotCount = isFirstSlotSorted() ? 1 : 0;
    directLength = directSlotCount * getWordCount() * Long.SIZE;
    directOffsets = countRowsByBlock(0, directSlotCount, 0);
    stagingOffsets = countRowsByBlock(directSlotCount, getSlotCount(), directLength);
    blockRows = new char[stagingOffsets[stagingOffsets.length - 1]];
    stagingIndexes = new int[getPlaneWordCount() * Long.SIZE - directLength];
    occupiedSlots = new long[getPlaneWordCount()];
    fillIndex();
  }

  /** Cuts each bucket into equal slices of at most {@code maxSlotCount} slots, or 64 persons. */
  static List<Slice> indexSegment(Segment segment, int maxSlotCount) {
    record Range(Bucket bucket, int firstPerson, int personCount, int position) {}
    List<Range> ranges = new ArrayList<>();
    for (Bucket bucket : segment.buckets()) {
      int wordCount = Math.ceilDiv(bucket.getPersonCount(), Long.SIZE);
      int maxWordCount =
          Math.max(1, Math.min(maxSlotCount, MAX_SLOT_COUNT) / Long.SIZE / bucket.slotCount());
      int sliceCount = Math.max(1, Math.ceilDiv(wordCount, maxWordCount));
      int step = Math.ceilDiv(wordCount, sliceCount) * Long.SIZE;
      for (int first = 0; first < bucket.getPersonCount(); first += step) {
        ranges.add(
            new Range(
                bucket, first, Math.min(step, bucket.getPersonCount() - first), ranges.size()));
      }
    }
    SourceBlocks blocks = new SourceBlocks(segment);
    return ranges.parallelStream()
        .map(range ->
            new Slice(
                segment,
                blocks,
                range.bucket,
                range.firstPerson,
                range.personCount,
                range.position))
        .toList();
  }

  public Id getId() {
    return id;
  }

  /** Deals a segment's slices to the shards in turn. */
  int getShardIndex(int shardCount) {
    return shardKey % shardCount;
  }

  public int getSlotCount() {
    return bucket.slotCount();
  }

  /** Returns the number of words that hold one slot of every person. */
  public int getWordCount() {
    return Math.ceilDiv(personCount, Long.SIZE);
  }

  public int getPlaneWordCount() {
    return getSlotCount() * getWordCount();
  }

  /** Returns one bit for each person who is live in {@code segment}. */
  long[] getLiveWords(MaskedSegment segment) {
    int start = id.firstPersonIndex();
    return Arrays.copyOf(
        segment.liveMask().get(start, start + personCount).toLongArray(), getWordCount());
  }

  /** Returns the plane of slots that hold a row of a site that is not in {@code excludedSites}. */
  long[] getOccupiedSlots(BitSet excludedSites) {
    if (excludedSites.isEmpty()) {
      return occupiedSlots;
    }
    long[] plane = occupiedSlots.clone();
    short[] sites = bucket.siteIndexes();
    for (int slot = 0; slot < getSlotCount(); slot++) {
      int firstElement = getFirstElement(slot);
      for (int person = 0; person < personCount; person++) {
        int site = sites[firstElement + person];
        if (site >= 0 && excludedSites.get(site)) {
          plane[slot * getWordCount() + person / Long.SIZE] &= ~(1L << person);
        }
      }
    }
    return plane;
  }

  int getStagingLength() {
    return blockRows.length + 1;
  }

  int countRows(int site, int blockIndex) {
    int block = blocks.findBlockNumber(site, blockIndex);
    return block < 0
        ? 0
        : directOffsets[block + 1]
            - directOffsets[block]
            + stagingOffsets[block + 1]
            - stagingOffsets[block];
  }

  /** First pass: copies the slice's rows from a block that has one byte for each row. */
  void stageBytes(int site, int blockIndex, byte[] blockBytes, byte[] staging) {
    int block = blocks.findBlockNumber(site, blockIndex);
    if (block >= 0) {
      copyBytes(blockBytes, staging, directOffsets[block], directOffsets[block + 1]);
      copyBytes(blockBytes, staging, stagingOffsets[block], stagingOffsets[block + 1]);
    }
  }

  /** First pass for a block of which few rows are needed: reads single bits of its planes. */
  void stageBits(int site, int blockIndex, List<PlaneView> planes, byte[] staging) {
    int block = blocks.findBlockNumber(site, blockIndex);
    if (block >= 0) {
      copyBits(planes, staging, directOffsets[block], directOffsets[block + 1]);
      copyBits(planes, staging, stagingOffsets[block], stagingOffsets[block + 1]);
    }
  }

  /** Second pass: returns the low {@code planeCount} bits of the staged bytes in slot order. */
  long[][] gatherPlanes(byte[] staging, int planeCount) {
    long[][] planes = new long[planeCount][getPlaneWordCount()];
    for (int bit = 0; bit < planeCount; bit++) {
      BitTransposer.extractPlane(staging, directLength, bit, planes[bit], 0);
    }
    prefetchStaging(staging);
    byte[] tile = new byte[Math.min(8192, stagingIndexes.length)];
    for (int start = 0; start < stagingIndexes.length; start += tile.length) {
      int length = Math.min(tile.length, stagingIndexes.length - start);
      gatherTile(staging, start, length, tile);
      for (int bit = 0; bit < planeCount; bit++) {
        BitTransposer.extractPlane(
            tile, length, bit, planes[bit], (directLength + start) / Long.SIZE);
      }
    }
    return planes;
  }

  private void copyBytes(byte[] blockBytes, byte[] staging, int start, int end) {
    for (int i = start; i < end; i++) {
      staging[i] = blockBytes[blockRows[i]];
    }
  }

  private void copyBits(List<PlaneView> planes, byte[] staging, int start, int end) {
    for (int i = start; i < end; i++) {
      int value = 0;
      for (int bit = 0; bit < planes.size(); bit++) {
        value |= planes.get(bit).getBit(blockRows[i]) << bit;
      }
      staging[i] = (byte) value;
    }
  }

  /** Reads the buffer sequentially, which loads it much faster than the gather's random reads. */
  private void prefetchStaging(byte[] staging) {
    int sum = 0;
    for (int i = directLength; i < blockRows.length; i += CACHE_LINE_BYTES) {
      sum += staging[i];
    }
    prefetchSink = sum;
  }

  private void gatherTile(byte[] staging, int start, int length, byte[] tile) {
    for (int i = 0; i < length; i++) {
      tile[i] = staging[stagingIndexes[start + i]];
    }
  }

  private int getFirstElement(int slot) {
    return slot * bucket.getPersonCount() + firstPerson;
  }

  private boolean isFirstSlotSorted() {
    int previousBlock = 0;
    for (int i = firstPerson; i < firstPerson + personCount; i++) {
      int site = bucket.siteIndexes()[i];
      int block = site < 0 ? -1 : blocks.getBlockNumber(site, bucket.rowIndexes()[i]);
      if (block < previousBlock) {
        return false;
      }
      previousBlock = block;
    }
    return true;
  }

  private int[] countRowsByBlock(int firstSlot, int endSlot, int firstOffset) {
    int[] offsets = new int[blocks.getBlockCount() + 1];
    offsets[0] = firstOffset;
    short[] sites = bucket.siteIndexes();
    int[] rows = bucket.rowIndexes();
    for (int slot = firstSlot; slot < endSlot; slot++) {
      for (int i = getFirstElement(slot), end = i + personCount; i < end; i++) {
        if (sites[i] >= 0) {
          offsets[blocks.getBlockNumber(sites[i], rows[i]) + 1]++;
        }
      }
    }
    for (int block = 1; block < offsets.length; block++) {
      offsets[block] += offsets[block - 1];
    }
    return offsets;
  }

  private void fillIndex() {
    Arrays.fill(stagingIndexes, blockRows.length);
    int[] nextOffsets = stagingOffsets.clone();
    short[] sites = bucket.siteIndexes();
    int[] rows = bucket.rowIndexes();
    for (int slot = 0; slot < getSlotCount(); slot++) {
      int position = slot * getWordCount() * Long.SIZE;
      for (int i = getFirstElement(slot), end = i + personCount; i < end; i++, position++) {
        if (sites[i] >= 0) {
          int stagingIndex = position;
          if (position >= directLength) {
            stagingIndex = nextOffsets[blocks.getBlockNumber(sites[i], rows[i])]++;
            stagingIndexes[position - directLength] = stagingIndex;
          }
          blockRows[stagingIndex] = (char) (rows[i] % SourceBlocks.BLOCK_ROWS);
          occupiedSlots[position / Long.SIZE] |= 1L << position;
        }
      }
    }
  }
}
