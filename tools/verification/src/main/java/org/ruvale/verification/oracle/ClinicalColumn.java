package org.ruvale.verification.oracle;

import java.util.List;

/**
 * A stored column of the network's data dictionary.
 *
 * @param levels the values of a category column
 * @param scale the decimal places of a number column
 */
public record ClinicalColumn(String name, Kind kind, List<String> levels, int scale) {
  /** The type of a column's values. */
  public enum Kind {
    DATE,
    CATEGORY,
    CODES,
    NUMBER
  }
}
