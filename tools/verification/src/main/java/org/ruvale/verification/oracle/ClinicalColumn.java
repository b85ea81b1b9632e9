package org.ruvale.verification.oracle;

import java.util.List;

/**
 * A stored column of the network's data dictionary.
 *
 * @param levels the values of a category column
 * @param scale the decimal places of a number column
 * @param codeSystem the system of a codes column, as a dictionary file names it
 */
public record ClinicalColumn(
    String name, Kind kind, List<String> levels, int scale, String codeSystem) {
  /** Returns whether the letter case and the punctuation of a code are part of it. */
  boolean keepsSpelling() {
    return List.of("any", "any_drug", "read", "ctv3").contains(codeSystem);
  }

  /** The type of a column's values. */
  public enum Kind {
    DATE,
    CATEGORY,
    CODES,
    NUMBER
  }
}
