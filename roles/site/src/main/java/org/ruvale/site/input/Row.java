package org.ruvale.site.input;

import com.google.common.base.CharMatcher;
import java.util.List;

/** The cells of one CSV record or Parquet row, and the line on which it starts. */
public record Row(long line, List<String> cells) {
  private static final CharMatcher WHITESPACE = CharMatcher.whitespace();

  /** Returns a cell without surrounding white space. */
  public String getCell(int index) {
    return WHITESPACE.trimFrom(cells.get(index));
  }

  public boolean isBlank() {
    for (String cell : cells) {
      if (!WHITESPACE.matchesAllOf(cell)) {
        return false;
      }
    }
    return true;
  }
}
