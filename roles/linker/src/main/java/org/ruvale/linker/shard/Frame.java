package org.ruvale.linker.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * What one mix adds to one shard, as it is stored and copied.
 *
 * <pre>
 * header   int size, int checksum of the rest, long mix id, int serial count, int entry count
 * entries  int block key in the shard, int serial
 * records  short encoding size, int checksum of the encoding, the encoding; in serial order
 * </pre>
 *
 * <p>An erased record has no entries, and an encoding of one zero byte.
 */
public record Frame(byte[] bytes) {
  static final int HEADER_BYTES = 24;
  public static final int RECORD_HEADER_BYTES = Short.BYTES + Integer.BYTES;

  /** No encoding has this size, which is less than one entry. */
  static final int ERASED_ENCODING_BYTES = 1;

  private static final int CHECKED_OFFSET = 2 * Integer.BYTES;
  private static final int ENTRY_BYTES = 2 * Integer.BYTES;

  /** Receives the offset of a record in its frame, and its size with the record header. */
  public interface RecordVisitor {
    void visitRecord(int offset, int size);
  }

  /** Returns the frame, unless it is truncated or corrupt. */
  static Optional<Frame> verifyFrame(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return bytes.length >= HEADER_BYTES
            && buffer.getInt() == bytes.length
            && buffer.getInt() == computeChecksum(bytes, CHECKED_OFFSET, bytes.length)
        ? Optional.of(new Frame(bytes))
        : Optional.empty();
  }

  /** Returns the encoding of the record at the buffer's position, unless it is corrupt. */
  static Optional<byte[]> readRecord(ByteBuffer record) {
    if (record.remaining() < RECORD_HEADER_BYTES
        || record.getShort() != record.remaining() - Integer.BYTES) {
      return Optional.empty();
    }
    int checksum = record.getInt();
    byte[] encoding = new byte[record.remaining()];
    record.get(encoding);
    return checksum == computeChecksum(encoding, 0, encoding.length)
        ? Optional.of(encoding)
        : Optional.empty();
  }

  public static boolean isErased(byte[] encoding) {
    return encoding.length == ERASED_ENCODING_BYTES;
  }

  /**
   * Returns this frame without the entries and encodings of the removed serials.
   *
   * @param firstSerial that of the frame's first record
   */
  Frame eraseRecords(int firstSerial, IntPredicate isRemoved) {
    // An empty encoding grows when it is erased.
    Builder builder = new Builder(bytes.length + bytes.length / RECORD_HEADER_BYTES);
    for (long entry : readEntries()) {
      if (!isRemoved.test((int) entry)) {
        builder.addEntry((int) (entry >> Integer.SIZE), (int) entry);
      }
    }
    int[] nextSerial = {firstSerial};
    forEachRecord((offset, size) -> {
      if (isRemoved.test(nextSerial[0])) {
        builder.addRecord(new byte[ERASED_ENCODING_BYTES], ERASED_ENCODING_BYTES);
      } else {
        builder.records.put(bytes, offset, size);
      }
      nextSerial[0] += Sharding.SHARD_COUNT;
    });
    return builder.buildFrame(getMixId(), getSerialCount());
  }

  public long getMixId() {
    return ByteBuffer.wrap(bytes).getLong(8);
  }

  /** Returns the number of serials in this mix and all before it. */
  public int getSerialCount() {
    return ByteBuffer.wrap(bytes).getInt(16);
  }

  /** Returns the index entries, as {@link SortedRun#packEntry} packs them. */
  long[] readEntries() {
    long[] entries = new long[getEntryCount()];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    Arrays.setAll(entries, index -> buffer.getLong(HEADER_BYTES + index * ENTRY_BYTES));
    return entries;
  }

  public void forEachRecord(RecordVisitor visitor) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = HEADER_BYTES + getEntryCount() * ENTRY_BYTES; offset < bytes.length; ) {
      int size = RECORD_HEADER_BYTES + buffer.getShort(offset);
      visitor.visitRecord(offset, size);
      offset += size;
    }
  }

  private int getEntryCount() {
    return ByteBuffer.wrap(bytes).getInt(20);
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }

  /** Collects a frame's entries and records. */
  public static final class Builder {
    private final IntArrayList entries = new IntArrayList();
    private final ByteBuffer records;

    Builder(int maxRecordCount, int maxEncodingBytes) {
      this(maxRecordCount * (RECORD_HEADER_BYTES + maxEncodingBytes));
    }

    private Builder(int maxRecordBytes) {
      records = ByteBuffer.allocate(maxRecordBytes);
    }

    void addEntry(int keyInShard, int serial) {
      entries.add(keyInShard);
      entries.add(serial);
    }

    void addRecord(byte[] encoding, int size) {
      records.putShort((short) size).putInt(computeChecksum(encoding, 0, size));
      records.put(encoding, 0, size);
    }

    Frame buildFrame(long mixId, int serialCount) {
      int recordsOffset = HEADER_BYTES + entries.size() * Integer.BYTES;
      ByteBuffer buffer = ByteBuffer.allocate(recordsOffset + records.position());
      buffer.putInt(buffer.capacity()).putInt(0).putLong(mixId);
      buffer.putInt(serialCount).putInt(entries.size() / 2);
      for (int index = 0; index < entries.size(); index++) {
        buffer.putInt(entries.getInt(index));
      }
      buffer.put(recordsOffset, records.array(), 0, records.position());
      int checksum = computeChecksum(buffer.array(), CHECKED_OFFSET, buffer.capacity());
      return new Frame(buffer.putInt(Integer.BYTES, checksum).array());
    }
  }
}
