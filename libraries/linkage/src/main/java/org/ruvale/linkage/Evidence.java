package org.ruvale.linkage;

/**
 * The fields of a comparison vector, which is packed in one non-negative {@code int}. In every
 * field, level 0 means that a value is missing, and a higher level means closer agreement.
 */
public enum Evidence {
  /** A {@code NAME_} level times 4, plus the frequency class of the more frequent name. */
  GIVEN_NAME(0, 5),
  FAMILY_NAME(5, 5),
  /** A {@code DATE_} level. */
  BIRTH_DATE(10, 4),
  /** {@link #DIFFERENT} or {@link #EQUAL}. */
  SEX(14, 2),
  /** {@link #DIFFERENT}, or 1 plus half the bits of evidence for one address. */
  ADDRESS(16, 4),
  /** {@link #DIFFERENT} or {@link #EQUAL}. */
  PERSONAL_IDENTIFIER(20, 2),
  /** 1 if the records share a block of that {@link BlockKind}. */
  PATIENT_ID_BLOCK(22, 1),
  PERSONAL_IDENTIFIER_BLOCK(23, 1),
  HOUSEHOLD_IDENTIFIER_BLOCK(24, 1),
  /** 1 if the addresses agree at least in part, and neither is that of an institution. */
  PRIVATE_ADDRESS(25, 1),
  /** The number of shared blocks beyond the first, at most 3. */
  FURTHER_BLOCKS(26, 2),
  /** 1 if the birth orders or generations conflict, as in "Twin A" and "Twin B". */
  ORDINAL_CONFLICT(28, 1),
  /** 1 if compound given names agree only in their first word. */
  COMPOUND_CONFLICT(29, 1),
  /** 1 if the birth decades differ, and only one record has a generation such as "Jr". */
  SINGLE_ORDINAL(30, 1);

  public static final int MISSING = 0;
  public static final int DIFFERENT = 1;
  public static final int EQUAL = 2;

  /** Two edits apart, or two frequent names that may be one edit apart without confirmation. */
  public static final int NAME_WEAK = 2;

  /** A rare name with letters as after one edit, without agreement of prefix, tail or sound. */
  public static final int NAME_CLOSE = 3;

  /** Two names that both are frequent, but may be one edit apart. */
  public static final int NAME_NEIGHBOR = 4;

  /** A nickname, or one word of a double name. */
  public static final int NAME_VARIANT = 5;

  /** One edit apart, confirmed by prefix, tail or sound. */
  public static final int NAME_TYPO = 6;

  public static final int NAME_EQUAL = 7;

  /** Equal years, with both month and day different. */
  public static final int DATE_SAME_YEAR = 2;

  /** Equal month and day, with several digits of the year different. */
  public static final int DATE_SAME_MONTH_DAY = 3;

  /** The month, the day or one digit of the year differs. */
  public static final int DATE_TYPO = 4;

  /** One date is partial, and the other agrees with what it has. */
  public static final int DATE_PARTIAL = 5;

  /** Both dates are partial, and they agree. */
  public static final int DATE_BOTH_PARTIAL = 6;

  public static final int DATE_SWAPPED = 7;
  public static final int DATE_EQUAL = 8;

  public static final int ADDRESS_SAME_CITY = 2;

  private static final Evidence[] FIELDS = values();
  private static final int BLOCK_FLAGS =
      PATIENT_ID_BLOCK.mask | PERSONAL_IDENTIFIER_BLOCK.mask | HOUSEHOLD_IDENTIFIER_BLOCK.mask;

  private final int shift;
  private final int mask;

  Evidence(int shift, int width) {
    this.shift = shift;
    this.mask = ((1 << width) - 1) << shift;
  }

  public int getValue(int evidence) {
    return (evidence & mask) >>> shift;
  }

  /** Returns the level of this field, without the frequency class of a name. */
  public int getLevel(int evidence) {
    int value = getValue(evidence);
    return this == GIVEN_NAME || this == FAMILY_NAME ? value / NameFrequency.CLASS_COUNT : value;
  }

  int packValue(int value) {
    return value << shift;
  }

  /** Returns {@code evidence} with this field set to {@code value}. */
  int withValue(int evidence, int value) {
    return (evidence & ~mask) | packValue(value);
  }

  /**
   * Combines the evidence that two blocks give for the same pair of records. Hash collisions can
   * only raise a level, so the lower one is right. Commutative and associative.
   */
  static int combine(int first, int second) {
    int combined = (first | second) & BLOCK_FLAGS;
    for (Evidence field : FIELDS) {
      combined |= Math.min(first & field.mask, second & field.mask);
    }
    // A collision of the second words hides a conflict. One of the first words invents a conflict
    // between a name and its nickname, which have a lower level in the other blocks.
    combined &= ~COMPOUND_CONFLICT.mask;
    if (GIVEN_NAME.getLevel(combined) == NAME_TYPO) {
      combined |= (first | second) & COMPOUND_CONFLICT.mask;
    }
    int furtherBlocks = FURTHER_BLOCKS.getValue(first) + FURTHER_BLOCKS.getValue(second) + 1;
    return (combined & ~FURTHER_BLOCKS.mask) | FURTHER_BLOCKS.packValue(Math.min(furtherBlocks, 3));
  }

  static int removeConflicts(int evidence) {
    return evidence & ~(ORDINAL_CONFLICT.mask | COMPOUND_CONFLICT.mask | SINGLE_ORDINAL.mask);
  }

  /** Returns the closest agreement in each field, for different pairs across two clusters. */
  static int selectBest(int first, int second) {
    int best = 0;
    for (Evidence field : FIELDS) {
      best |= Math.max(first & field.mask, second & field.mask);
    }
    return best;
  }
}
