package org.ruvale.readers.table;

import java.io.IOException;
import java.util.List;
import java.util.Set;

/** A table in a database, or in one or more files. */
public interface Table {
  /** Receives a cursor before its first row, once for each file of the table. */
  interface PartReader {
    void readPart(Cursor cursor) throws IOException;
  }

  /**
   * Reads the table.
   *
   * @param keyColumns the table has at least one of these; the first that it has names a row
   * @param columns the other columns that {@code reader} uses; empty for all
   */
  void readParts(List<String> keyColumns, Set<String> columns, PartReader reader)
      throws IOException;
}
