package org.ruvale.layout;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.wire.ShufflerRangesRequest;
import org.ruvale.wire.ShufflerRangesRequest.ByteRange;

/** A {@link Segment} whose rows stay in its file until a range of persons is read. Thread-safe. */
public final class SegmentFile {
  /** A smaller file is read in one call and kept in memory. */
  private static final int HEAD_BYTES = 4 << 20;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final ByteString digest;
  private final LayoutFileSource source;
  private final List<BucketHeader> buckets = new ArrayList<>();

  /**
   * The size of a {@link Bucket}.
   *
   * @param sitesOffset the file offset of its site indexes, which its row indexes follow
   */
  public record BucketHeader(
      int slotCount, int firstPersonIndex, int personCount, long sitesOffset) {
    long countSlots() {
      return (long) slotCount * personCount;
    }

    long getRowsOffset() {
      return sitesOffset + countSlots() * Short.BYTES;
    }
  }

  /**
   * The rows of consecutive persons, slot-major and with -1 for padding, as in a {@link Bucket}.
   */
  public record SlotRows(short[] siteIndexes, int[] rowIndexes) {}

  /** Reads the bucket headers. */
  SegmentFile(ByteString digest, LayoutFileSource files) throws IOException {
    this.digest = digest;
    byte[] head = files.readRanges(createRequest(List.of(createRange(0, HEAD_BYTES))));
    source = head.length < HEAD_BYTES ? _ -> head : files;
    if (head.length < HEAD_BYTES && !LayoutFileSource.computeDigest(head).equals(digest)) {
      throw new IOException("A segment file of " + head.length + " bytes differs from its digest");
    }
    ByteBuffer fileHeader = ByteBuffer.wrap(head).order(ByteOrder.LITTLE_ENDIAN);
    Segment.checkFormatVersion(fileHeader.getInt());
    long offset = HEADER_BYTES;
    for (int remainingCount = fileHeader.getInt(); remainingCount > 0; remainingCount--) {
      ByteBuffer header = readRanges(List.of(createRange(offset, HEADER_BYTES)));
      int slotCount = header.getInt();
      int personCount = header.getInt();
      long sitesOffset = offset + HEADER_BYTES + (long) personCount * Long.BYTES;
      BucketHeader bucket = new BucketHeader(slotCount, countPersons(), personCount, sitesOffset);
      buckets.add(bucket);
      offset = bucket.getRowsOffset() + bucket.countSlots() * Integer.BYTES;
    }
  }

  public ByteString getDigest() {
    return digest;
  }

  public List<BucketHeader> listBuckets() {
    return List.copyOf(buckets);
  }

  public int countPersons() {
    return buckets.stream().mapToInt(BucketHeader::personCount).sum();
  }

  public long countSlots() {
    return buckets.stream().mapToLong(BucketHeader::countSlots).sum();
  }

  /** Reads the rows of {@code personCount} persons of a bucket, from its {@code firstPerson}. */
  public SlotRows readRows(BucketHeader bucket, int firstPerson, int personCount)
      throws IOException {
    List<ByteRange> ranges = new ArrayList<>();
    for (int slot = 0; slot < bucket.slotCount(); slot++) {
      long element = (long) slot * bucket.personCount() + firstPerson;
      ranges.add(
          createRange(
              bucket.sitesOffset() + element * Short.BYTES, (long) personCount * Short.BYTES));
      ranges.add(
          createRange(
              bucket.getRowsOffset() + element * Integer.BYTES,
              (long) personCount * Integer.BYTES));
    }
    ByteBuffer buffer = readRanges(ranges);
    short[] siteIndexes = new short[bucket.slotCount() * personCount];
    int[] rowIndexes = new int[siteIndexes.length];
    for (int start = 0; start < siteIndexes.length; start += personCount) {
      for (int element = start; element < start + personCount; element++) {
        siteIndexes[element] = buffer.getShort();
      }
      for (int element = start; element < start + personCount; element++) {
        rowIndexes[element] = buffer.getInt();
      }
    }
    return new SlotRows(siteIndexes, rowIndexes);
  }

  private ByteBuffer readRanges(List<ByteRange> ranges) throws IOException {
    byte[] content = source.readRanges(createRequest(ranges));
    long expectedLength = ranges.stream().mapToLong(ByteRange::getLength).sum();
    if (content.length != expectedLength) {
      throw new IOException(
          "Read %d bytes of a segment file, expected %d".formatted(content.length, expectedLength));
    }
    return ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
  }

  private ShufflerRangesRequest createRequest(List<ByteRange> ranges) {
    return ShufflerRangesRequest.newBuilder().setDigest(digest).addAllRanges(ranges).build();
  }

  private static ByteRange createRange(long offset, long length) {
    return ByteRange.newBuilder().setOffset(offset).setLength(length).build();
  }
}
