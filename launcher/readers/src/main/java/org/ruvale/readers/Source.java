package org.ruvale.readers;

import java.util.Map;

/**
 * A file or table, as errors name it.
 *
 * @param unit what a position in it is: a line, a row, or the value of a key column
 * @param columnNames its own name for each column of a site's record
 */
public record Source(String name, String unit, Map<String, String> columnNames) {
  public Source(String name, String unit) {
    this(name, unit, Map.of());
  }

  public String formatPosition(long position) {
    return name + ", " + unit + " " + position;
  }

  /** Returns the failure of the whole conversion. {@code cause} must not quote an identifier. */
  public IllegalArgumentException createFailure(long position, String cause) {
    return new IllegalArgumentException(
        formatPosition(position) + ": " + cause + ". Nothing was stored");
  }
}
