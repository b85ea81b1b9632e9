package org.ruvale.site.input;

import com.google.common.base.CharMatcher;
import java.util.List;

/**
 * The cells of one CSV record or Parquet row, and the line on which it starts.
 *
 * @param uploadedCells the only cells that a response may contain; {@code cells} can have stored
 *     values
 */
public record Row(long line, PackedCells cells, PackedCells uploadedCells) {
  private static final CharMatcher WHITESPACE = CharMatcher.whitespace();

  public Row(long line, PackedCells cells) {
    this(line, cells, cells);
  }

  public Row(long line, List<String> cells) {
    this(line, PackedCells.copyOf(cells));
  }

  /** Returns this row with {@code resolvedCells}, which can have stored values. */
  public Row withResolvedCells(List<String> resolvedCells) {
    return new Row(line, PackedCells.copyOf(resolvedCells), uploadedCells);
  }

  /** Returns whether the cell at {@code index} is the uploaded one. */
  public boolean isUploadedCell(int index) {
    return cells.get(index).equals(uploadedCells.get(index));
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
