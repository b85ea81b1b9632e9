package org.ruvale.site.input;

import com.google.common.base.CharMatcher;
import java.util.List;

/** The cells of one CSV record or Parquet row, and the line on which it starts. */
public record Row(long line, PackedCells cells) {
  private static final CharMatcher WHITESPACE = CharMatcher.whitespace();

  public Row(long line, List<String> cells) {
    this(line, PackedCells.copyOf(cells));
  }

  /** Returns a cell without surrounding white space. */
  public String getCell(int index) {
    String cell = cells.get(index);
    return cell.isEmpty()
            || (isVisibleAscii(cell.charAt(0)) && isVisibleAscii(cell.charAt(cell.length() - 1)))
        ? cell
        : WHITESPACE.trimFrom(cell);
  }

  public boolean isBlank() {
    for (int index = 0; index < cells.size(); index++) {
      if (!getCell(index).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static boolean isVisibleAscii(char character) {
    return character > ' ' && character <= '~';
  }
}
