package org.ruvale.site.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.ruvale.site.input.Row;
import org.ruvale.site.segment.RowGroup;

/**
 * The rows of one row group, in a few arrays. As separate strings, the row groups in flight would
 * be a million objects that every garbage collection has to copy.
 */
final class PackedRows {
  private static final int MAX_CHARS = 2 << 20;

  private final StringBuilder text = new StringBuilder();
  private final IntArrayList cellOffsets = IntArrayList.of(0);
  private final IntArrayList rowOffsets = IntArrayList.of(0);
  private final LongArrayList lines = new LongArrayList();

  void addRow(Row row) {
    for (String cell : row.cells()) {
      cellOffsets.add(text.append(cell).length());
    }
    rowOffsets.add(cellOffsets.size() - 1);
    lines.add(row.line());
  }

  boolean isFull() {
    return getRowCount() == RowGroup.MAX_ROW_COUNT
        || text.length() + cellOffsets.size() >= MAX_CHARS;
  }

  int getRowCount() {
    return lines.size();
  }

  Row getRow(int index) {
    int firstCell = rowOffsets.getInt(index);
    String[] cells = new String[rowOffsets.getInt(index + 1) - firstCell];
    for (int cell = 0; cell < cells.length; cell++) {
      cells[cell] =
          text.substring(
              cellOffsets.getInt(firstCell + cell), cellOffsets.getInt(firstCell + cell + 1));
    }
    return new Row(lines.getLong(index), Arrays.asList(cells));
  }
}
