package org.ruvale.site.input;

import org.jspecify.annotations.Nullable;

/**
 * One reason to reject a batch.
 *
 * @param line the line of the file, from 1; for Parquet, the row
 * @param column the column as the file's header names it, or null for the line as a whole
 */
public record InputError(long line, @Nullable String column, String cause) {
  @Override
  public String toString() {
    return "line " + line + (column == null ? "" : ", column " + column) + ": " + cause;
  }
}
