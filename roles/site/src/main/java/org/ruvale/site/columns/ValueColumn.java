package org.ruvale.site.columns;

import org.ruvale.query.expression.Interval;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.site.segment.RowGroup;

/**
 * One chunk of a date, category or number column, as bit planes of {@code value - range.min}. An
 * append only sets bits of later rows, so readers of earlier rows need no copy or lock.
 */
final class ValueColumn {
  private static final int WORD_COUNT = ColumnSharing.getWordCount(ColumnSharing.CHUNK_ROWS);

  private final long minimum;
  private final long[][] planes;
  private final long[] presence = new long[WORD_COUNT];

  ValueColumn(Interval range) {
    minimum = range.min();
    planes = new long[range.getWidth()][WORD_COUNT];
  }

  /**
   * Stores {@code count} values from {@code sourceIndex} as the rows from {@code firstRow}. A null
   * one is not present, and its planes have the element of {@code defaultValues}.
   */
  void appendValues(int firstRow, long[] values, long[] defaultValues, int sourceIndex, int count) {
    for (int index = 0; index < count; index++) {
      boolean isPresent = values[sourceIndex + index] != RowGroup.NULL;
      long value = (isPresent ? values : defaultValues)[sourceIndex + index];
      if (value != RowGroup.NULL) {
        int row = firstRow + index;
        presence[row >>> 6] |= (isPresent ? 1L : 0) << row;
        for (long bits = value - minimum; bits != 0; bits &= bits - 1) {
          planes[Long.numberOfTrailingZeros(bits)][row >>> 6] |= 1L << row;
        }
      }
    }
  }

  long[][] getPlanes() {
    return planes;
  }

  long[] getPresence() {
    return presence;
  }
}
