package org.ruvale.site.input;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Collects the fields of each CSV record in a {@link Row}, without a string for each. */
final class CsvRowHandler extends AbstractBaseCsvCallbackHandler<Row> {
  static final int MAX_RECORD_CHARS = 1 << 18;

  /** The columns of a spreadsheet. */
  private static final int MAX_FIELD_COUNT = 1 << 14;

  private final int titleLineCount;
  private final CharArrayList text = new CharArrayList();
  private final IntArrayList ends = new IntArrayList();

  /** Takes the number of the file's lines that precede the reader's first. */
  CsvRowHandler(int titleLineCount) {
    this.titleLineCount = titleLineCount;
  }

  @Override
  protected void handleBegin(long startingLineNumber) {
    text.clear();
    ends.clear();
  }

  @Override
  protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
    if (index == MAX_FIELD_COUNT) {
      throw new CsvParseException("the row has over " + MAX_FIELD_COUNT + " cells");
    }
    if (text.size() + length > MAX_RECORD_CHARS) {
      throw new CsvParseException("cell " + (index + 1) + " exceeds that limit");
    }
    text.addElements(text.size(), buffer, offset, length);
    ends.add(text.size());
  }

  @Override
  protected Row buildRecord() {
    return new Row(
        titleLineCount + getStartingLineNumber(),
        new PackedCells(new String(text.elements(), 0, text.size()), ends.toIntArray()));
  }
}
