package org.ruvale.layout;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable set of persons, in buckets of ascending slot count. A person's index in the segment
 * counts through the buckets in order.
 *
 * @param digest the SHA-256 digest of the segment's file, which identifies the segment
 */
public record Segment(ByteString digest, ImmutableList<Bucket> buckets) {
  private static final int FORMAT_VERSION = 1;

  public int getPersonCount() {
    return buckets.stream().mapToInt(Bucket::getPersonCount).sum();
  }

  /** Returns the bucket that holds the person with the given index in the segment. */
  public Bucket findBucket(int personIndex) {
    for (Bucket bucket : buckets) {
      if (personIndex < bucket.firstPersonIndex() + bucket.getPersonCount()) {
        return bucket;
      }
    }
    throw new IndexOutOfBoundsException(personIndex);
  }

  /** Returns the file content of a segment with these buckets. */
  public static byte[] encodeBuckets(List<Bucket> buckets) {
    long size = 2 * Integer.BYTES;
    for (Bucket bucket : buckets) {
      size += 2 * Integer.BYTES + (long) bucket.getPersonCount() * Long.BYTES;
      size += (long) bucket.rowIndexes().length * (Short.BYTES + Integer.BYTES);
    }
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(size)).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(FORMAT_VERSION).putInt(buckets.size());
    for (Bucket bucket : buckets) {
      buffer.putInt(bucket.slotCount()).putInt(bucket.getPersonCount());
      for (long personId : bucket.personIds()) {
        buffer.putLong(personId);
      }
      for (short siteIndex : bucket.siteIndexes()) {
        buffer.putShort(siteIndex);
      }
      for (int rowIndex : bucket.rowIndexes()) {
        buffer.putInt(rowIndex);
      }
    }
    return buffer.array();
  }

  static void checkFormatVersion(int formatVersion) throws IOException {
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException("Unsupported segment format version " + formatVersion);
    }
  }

  /** Parses a segment file whose digest the caller has verified. */
  public static Segment decodeSegment(ByteString digest, byte[] content) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    try {
      checkFormatVersion(buffer.getInt());
      ImmutableList.Builder<Bucket> buckets = ImmutableList.builder();
      int firstPersonIndex = 0;
      for (int remainingCount = buffer.getInt(); remainingCount > 0; remainingCount--) {
        int slotCount = buffer.getInt();
        long[] personIds = new long[buffer.getInt()];
        short[] siteIndexes = new short[slotCount * personIds.length];
        int[] rowIndexes = new int[siteIndexes.length];
        Arrays.setAll(personIds, _ -> buffer.getLong());
        for (int index = 0; index < siteIndexes.length; index++) {
          siteIndexes[index] = buffer.getShort();
        }
        Arrays.setAll(rowIndexes, _ -> buffer.getInt());
        buckets.add(new Bucket(slotCount, firstPersonIndex, personIds, siteIndexes, rowIndexes));
        firstPersonIndex += personIds.length;
      }
      return new Segment(digest, buckets.build());
    } catch (BufferUnderflowException e) {
      throw new IOException("Truncated segment file of " + content.length + " bytes", e);
    }
  }
}
