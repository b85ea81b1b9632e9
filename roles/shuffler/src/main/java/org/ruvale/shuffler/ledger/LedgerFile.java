package org.ruvale.shuffler.ledger;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.ruvale.layout.KeyedRowIds;

/**
 * The content of a ledger file: a format version, the record token and keyed row id of consecutive
 * serials, and removals.
 */
public final class LedgerFile {
  private static final int FORMAT_VERSION = 2;
  private static final int SERIAL_BYTES = 3 * Long.BYTES;

  private final ByteBuffer content;

  public LedgerFile(byte[] bytes) {
    content = ByteBuffer.wrap(bytes);
    checkState(
        content.getInt(0) >= 1 && content.getInt(0) <= FORMAT_VERSION,
        "Unsupported ledger format version %s",
        content.getInt(0));
  }

  /** Returns the content of a file without removals. */
  public static byte[] encodeSerials(ByteString recordTokens, long[] rowIds) {
    ByteBuffer buffer = ByteBuffer.allocate(getOffset(rowIds.length));
    buffer.putInt(FORMAT_VERSION);
    ByteBuffer tokens = recordTokens.asReadOnlyByteBuffer();
    for (long rowId : rowIds) {
      RecordToken.readToken(tokens).writeTo(buffer);
      buffer.putLong(rowId);
    }
    return buffer.array();
  }

  /** Returns the content of a file with the {@linkplain #sliceSerials serials} of other files. */
  static byte[] concatenateSerials(List<ByteBuffer> serials, List<Integer> removals) {
    int serialBytes = serials.stream().mapToInt(ByteBuffer::remaining).sum();
    ByteBuffer buffer =
        ByteBuffer.allocate(getOffset(0) + serialBytes + removals.size() * Integer.BYTES);
    buffer.putInt(FORMAT_VERSION);
    serials.forEach(buffer::put);
    removals.forEach(buffer::putInt);
    return buffer.array();
  }

  long getTokenHigh(int index) {
    return content.getLong(getOffset(index));
  }

  long getTokenLow(int index) {
    return content.getLong(getOffset(index) + Long.BYTES);
  }

  public long getRowId(int index) {
    return KeyedRowIds.removeOrderKey(getKeyedRowId(index));
  }

  long getKeyedRowId(int index) {
    return content.getLong(getOffset(index) + 2 * Long.BYTES);
  }

  ByteBuffer sliceSerials(int serialCount) {
    return content.slice(getOffset(0), serialCount * SERIAL_BYTES);
  }

  ByteBuffer sliceRemovals(int serialCount) {
    return content.duplicate().position(getOffset(serialCount));
  }

  private static int getOffset(int index) {
    return Integer.BYTES + index * SERIAL_BYTES;
  }
}
