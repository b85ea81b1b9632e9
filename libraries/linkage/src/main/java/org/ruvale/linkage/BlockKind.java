package org.ruvale.linkage;

/** What two records have in common when they share a block, beyond what their sketches show. */
public enum BlockKind {
  /** A conjunction of names, birth date and address. */
  DEMOGRAPHIC,
  /** One site's patient number. */
  PATIENT_ID,
  /** A network-wide identifier of one person, such as a health number. */
  PERSONAL_IDENTIFIER,
  /** An identifier that a household may share, such as a telephone number. */
  HOUSEHOLD_IDENTIFIER,
  /**
   * A coarse demographic conjunction. Only the rows of a small network have such blocks, and the
   * model of a large network ignores them, so its clusters do not depend on which rows came first.
   */
  SMALL_NETWORK;

  private static final BlockKind[] KINDS = values();

  /** Returns the kind of the entry at {@code words[offset]}. */
  static BlockKind fromEntry(long[] words, int offset) {
    return KINDS[SketchField.BLOCK_KIND.getValue(words, offset)];
  }

  boolean isDemographic() {
    return this == DEMOGRAPHIC || this == SMALL_NETWORK;
  }
}
