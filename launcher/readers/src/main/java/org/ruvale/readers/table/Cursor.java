package org.ruvale.readers.table;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.readers.Source;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.NullMarkers;

/** The rows of a file or a query, as text. Column names match as in a site's files. */
public interface Cursor {
  int ABSENT = -1;

  Source getSource();

  List<String> getHeader();

  /** Returns false at the end. */
  boolean advanceRow() throws IOException;

  /** Returns the position of the current row in {@link #getSource}. */
  long getPosition();

  /** Returns a cell without surrounding white space; empty for SQL's NULL. */
  String getText(int index) throws IOException;

  /** Returns whether the column has a numeric type, so that a fraction follows a point. */
  boolean isNumeric(int index);

  /** Returns an empty text for an {@link #ABSENT} column and for a null marker. */
  default String getCell(int index) throws IOException {
    String text = index == ABSENT ? "" : getText(index);
    return NullMarkers.isNull(text) ? "" : text;
  }

  /** Returns the index of a column, or {@link #ABSENT}. */
  default int findColumn(String name) {
    int[] indexes =
        IntStream.range(0, getHeader().size())
            .filter(index ->
                Header.normalizeName(getHeader().get(index)).equals(Header.normalizeName(name)))
            .toArray();
    if (indexes.length > 1) {
      throw new IllegalArgumentException(getSource().name() + " has two columns " + name);
    }
    return indexes.length == 0 ? ABSENT : indexes[0];
  }

  default int getColumn(String name) {
    int index = findColumn(name);
    if (index == ABSENT) {
      throw new IllegalArgumentException(getSource().name() + " has no column " + name);
    }
    return index;
  }

  /** Returns the failure of the whole conversion at the current row. */
  default IllegalArgumentException createFailure(String cause) {
    return getSource().createFailure(getPosition(), cause);
  }
}
