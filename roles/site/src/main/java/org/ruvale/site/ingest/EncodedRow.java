package org.ruvale.site.ingest;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.encoding.Identity;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.CellBuffer;
import org.ruvale.site.segment.RowGroup;

/**
 * A validated row, as {@link CellBuffer} encodes it: its line in the file, and then a cell for each
 * of {@link RecordSchema#listStoredColumns}, of which the first two are its id and {@code deleted}.
 */
record EncodedRow(byte[] bytes) {
  /** The line of a withdrawal that replaces the row of a patient who has opted out. */
  static final long OPTED_OUT_LINE = -1;

  /** The line of a withdrawal of a record that the file lacks. */
  static final long ABSENT_LINE = -2;

  static EncodedRow createWithdrawal(long line, String recordId, int columnCount) {
    var cells = new CellBuffer();
    cells.addValue(line);
    cells.addText(recordId);
    cells.addValue(1);
    for (int column = 2; column < columnCount; column++) {
      cells.addValue(RowGroup.NULL);
    }
    return new EncodedRow(cells.toByteArray());
  }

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
