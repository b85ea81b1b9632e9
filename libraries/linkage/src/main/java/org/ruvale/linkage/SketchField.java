package org.ruvale.linkage;

/**
 * The bit fields of an entry. All but the block kind, the frequency classes and the institution
 * flag are salted by the block. In a hash field, 0 means that the value is missing.
 */
public enum SketchField {
  /** The ordinal of the {@link BlockKind}. */
  BLOCK_KIND(0, 0, 3),
  /** From 0 (most frequent) to 3; see {@link NameFrequency}. */
  GIVEN_CLASS(0, 3, 2),
  FAMILY_CLASS(0, 5, 2),
  SEX(0, 7, 2),
  HOUSE_NUMBER(0, 9, 5),
  PERSONAL_IDENTIFIER(0, 14, 3),
  FAMILY_SOUND(0, 17, 5),
  /** Whether the name has several words, under a mask of the block. */
  GIVEN_COMPOUND(0, 22, 1),
  FAMILY_COMPOUND(0, 23, 1),
  /** The letter multiset in the {@link LetterCode}. One edit is a distance of at most 2. */
  GIVEN_LETTERS(1, 0, 22),
  FAMILY_LETTERS(1, 22, 22),
  /** The first word of the name. Shares its hash function with {@link #FAMILY_FIRST_WORD}. */
  GIVEN_FIRST_WORD(1, 44, 7),
  /** The formal name of which the given name is a nickname, or else the name itself. */
  GIVEN_ROOT(1, 51, 7),
  /** The unordered pair of month and day. */
  BIRTH_MONTH_DAY(1, 58, 6),
  FAMILY_FIRST_WORD(2, 0, 7),
  /** The last four letters, or the second word of a compound name, hashed as a first word. */
  FAMILY_TAIL(2, 7, 7),
  BIRTH_DECADE(2, 14, 4),
  BIRTH_YEAR_DIGIT(2, 18, 4),
  BIRTH_MONTH(2, 22, 4),
  BIRTH_DAY(2, 26, 5),
  /** The first three letters, or the second word of a compound name, hashed as a root. */
  GIVEN_PREFIX(2, 31, 7),
  STREET_PREFIX(2, 38, 5),
  STREET_SUFFIX(2, 43, 4),
  /** 1 if the site has seen many people at the address, as in a care home. */
  INSTITUTION(2, 47, 1),
  CITY(2, 48, 5),
  POSTAL_CODE(2, 53, 8),
  /**
   * One bit for a birth order or generation, or none, under a mask of the block. Two entries differ
   * in two bits if both have one and they conflict.
   */
  ORDINAL(2, 61, 3);

  private final int wordIndex;
  private final int shift;
  private final int width;

  SketchField(int wordIndex, int shift, int width) {
    this.wordIndex = wordIndex;
    this.shift = shift;
    this.width = width;
  }

  public int getWidth() {
    return width;
  }

  /** Reads this field of the entry whose first word is {@code words[offset]}. */
  public int getValue(long[] words, int offset) {
    return (int) (words[offset + wordIndex] >>> shift) & ((1 << width) - 1);
  }

  /** Writes this field, which must still be 0, of the entry at {@code words[offset]}. */
  public void setValue(long[] words, int offset, int value) {
    words[offset + wordIndex] |= (long) (value & ((1 << width) - 1)) << shift;
  }
}
