package org.ruvale.site.segment;

import com.github.luben.zstd.Zstd;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Consecutive rows of a batch. Stored as the row count, then the size and the Zstandard frame of
 * each column, so that a reader decompresses only the columns that it needs.
 */
public final class RowGroup {
  public static final int MAX_ROW_COUNT = 4096;

  /** The value of an empty cell. */
  public static final long NULL = Long.MIN_VALUE;

  /** The value column that is 1 for a withdrawal. */
  public static final String DELETED = "deleted";

  /** The value column that is 1 for a copy of an earlier row that differs only in its age. */
  public static final String AGE_CORRECTION = "age correction";

  /** The column of two words a row that spares a replica the normalization of identifiers. */
  public static final String IDENTITY_SUMMARY = "identity summary";

  /** Separates the codes in the text of a codes cell. */
  public static final char CODE_SEPARATOR = '|';

  private static final int SUMMARY_BYTES = 2 * Long.BYTES;

  private final int rowCount;
  private final BitSet erasedRows;
  private final Predicate<String> isTextColumn;
  private final Map<String, byte[]> compressedColumns = new HashMap<>();

  /** Each of {@code erasedRows} reads as a withdrawal with an empty {@code record_id}. */
  RowGroup(
      List<String> columnNames,
      ByteBuffer bytes,
      BitSet erasedRows,
      Predicate<String> isTextColumn) {
    this.erasedRows = erasedRows;
    this.isTextColumn = isTextColumn;
    rowCount = bytes.getInt();
    for (String name : columnNames) {
      byte[] column = new byte[bytes.getInt()];
      bytes.get(column);
      compressedColumns.put(name, column);
    }
  }

  public static byte[] encodeRowGroup(int rowCount, List<CellBuffer> columns) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeInt(rowCount);
    for (CellBuffer column : columns) {
      byte[] compressed = Zstd.compress(column.toByteArray());
      output.writeInt(compressed.length);
      output.write(compressed);
    }
    return output.toByteArray();
  }

  /** Returns the name under which an identifier is stored; {@code sex} is also clinical. */
  public static String getIdentifierColumn(String identifier) {
    return "identifier " + identifier;
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean hasColumn(String name) {
    return compressedColumns.containsKey(name);
  }

  /** Returns the cells of a text column; empty strings if the batch lacks the column. */
  public String[] readTexts(String name) {
    return readTexts(name, _ -> true);
  }

  /** As {@link #readTexts(String)}, with empty strings in the rows that are not selected. */
  public String[] readTexts(String name, IntPredicate isSelected) {
    TextColumn column = readTextColumn(name);
    String[] texts = new String[rowCount];
    Arrays.setAll(texts, row -> isSelected.test(row) ? column.getText(row) : "");
    return texts;
  }

  /** Returns a text column; empty cells if the batch lacks it. */
  public TextColumn readTextColumn(String name) {
    return new TextColumn(readEncodedCells(name), rowCount);
  }

  /** Returns the cells of a value column; {@link #NULL} if the batch lacks the column. */
  public long[] readValues(String name) {
    long[] values = new long[rowCount];
    CodedInputStream input = CodedInputStream.newInstance(readEncodedCells(name));
    try {
      for (int row = 0; row < rowCount; row++) {
        values[row] = CodedInputStream.decodeZigZag64(input.readUInt64() - 1);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Column " + name + " of a segment is malformed", e);
    }
    return values;
  }

  /** Returns a column as {@link CellBuffer} encodes it; empty cells if the batch lacks it. */
  public byte[] readEncodedCells(String name) {
    byte[] compressed = compressedColumns.get(name);
    byte[] cells =
        compressed == null
            ? new byte[rowCount]
            : Zstd.decompress(compressed, Math.toIntExact(Zstd.getFrameContentSize(compressed)));
    return erasedRows.isEmpty() ? cells : blankCells(name, cells);
  }

  private byte[] blankCells(String name, byte[] cells) {
    if (name.equals(IDENTITY_SUMMARY)) {
      erasedRows.stream()
          .forEach(
              row -> Arrays.fill(cells, row * SUMMARY_BYTES, (row + 1) * SUMMARY_BYTES, (byte) 0));
      return cells;
    }
    boolean isText = isTextColumn.test(name);
    var blanked = new CellBuffer(cells.length);
    for (int row = 0, start = 0; row < rowCount; row++) {
      int end = CellBuffer.skipCell(cells, start, isText);
      if (erasedRows.get(row)) {
        blanked.addValue(name.equals(DELETED) ? 1 : NULL);
      } else {
        blanked.addEncoded(cells, start, end);
      }
      start = end;
    }
    return blanked.toByteArray();
  }

  /** Returns the stored form of these columns, in which the erased rows are blank. */
  byte[] encodeColumns(List<String> names) {
    List<CellBuffer> columns = new ArrayList<>();
    for (String name : names) {
      byte[] cells = readEncodedCells(name);
      columns.add(new CellBuffer(cells.length));
      columns.getLast().addEncoded(cells, 0, cells.length);
    }
    return encodeRowGroup(rowCount, columns);
  }

  /** Returns both words of each row's {@link #IDENTITY_SUMMARY}, which the batch must have. */
  public long[] readIdentitySummaries() {
    long[] words = new long[2 * rowCount];
    ByteBuffer.wrap(readEncodedCells(IDENTITY_SUMMARY)).asLongBuffer().get(words);
    return words;
  }
}
