package org.ruvale.site.ingest;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.encoding.Identity;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.CellBuffer;

/**
 * A validated row, as {@link CellBuffer} encodes it: its line in the file, and then a cell for each
 * of {@link RecordSchema#listStoredColumns}, of which the first two are its id and {@code deleted}.
 */
record EncodedRow(byte[] bytes) {
  long getLine() {
    return readValue(0);
  }

  String getRecordId() {
    return readText(getRecordIdOffset());
  }

  /** Returns the first {@code count} identifiers. */
  List<String> getIdentifiers(int count) {
    return IntStream.iterate(
            getIdentifiersOffset(), offset -> CellBuffer.skipCell(bytes, offset, true))
        .limit(count)
        .mapToObj(this::readText)
        .toList();
  }

  /** Returns the standard identifiers. */
  Identity getIdentity() {
    return Identities.createIdentity(
        getRecordId(), getIdentifiers(Identities.STANDARD_IDENTIFIERS.size()));
  }

  String getIdentifier(int index) {
    int offset = getIdentifiersOffset();
    for (int cell = 0; cell < index; cell++) {
      offset = CellBuffer.skipCell(bytes, offset, true);
    }
    return readText(offset);
  }

  boolean isWithdrawal() {
    return bytes[getContentOffset()] != 0;
  }

  int getRecordIdOffset() {
    return CellBuffer.skipCell(bytes, 0, false);
  }

  /** Returns the offset of the cells after {@code record_id}. */
  int getContentOffset() {
    return CellBuffer.skipCell(bytes, getRecordIdOffset(), true);
  }

  int getIdentifiersOffset() {
    return CellBuffer.skipCell(bytes, getContentOffset(), false);
  }

  private long readValue(int offset) {
    try {
      return CodedInputStream.decodeZigZag64(
          CodedInputStream.newInstance(bytes, offset, bytes.length - offset).readUInt64() - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String readText(int offset) {
    return CellBuffer.decodeText(bytes, offset, CellBuffer.skipCell(bytes, offset, true));
  }
}
