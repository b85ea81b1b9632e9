package org.ruvale.site.ingest;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.site.input.Row;
import org.ruvale.site.segment.RowGroup;

/** The rows of one row group. */
final class PackedRows {
  private static final int MAX_CHARS = 2 << 20;

  private final List<Row> rows = new ArrayList<>();
  private int characterCount;

  void addRow(Row row) {
    rows.add(row);
    characterCount += row.cells().getCharacterCount() + row.cells().size();
  }

  boolean isFull() {
    return getRowCount() == RowGroup.MAX_ROW_COUNT || characterCount >= MAX_CHARS;
  }

  int getRowCount() {
    return rows.size();
  }

  Row getRow(int index) {
    return rows.get(index);
  }
}
