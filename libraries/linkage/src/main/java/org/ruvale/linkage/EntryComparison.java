package org.ruvale.linkage;

import static org.ruvale.linkage.Evidence.DIFFERENT;
import static org.ruvale.linkage.Evidence.EQUAL;
import static org.ruvale.linkage.Evidence.MISSING;

/** Derives the {@link Evidence} for two entries of one block from their sketches. */
public final class EntryComparison {

  private static final int RAREST_CLASS = NameFrequency.CLASS_COUNT - 1;

  private final long[] words;
  private final int left;
  private final int right;

  private EntryComparison(long[] words, int left, int right) {
    this.words = words;
    this.left = left;
    this.right = right;
  }

  /** Compares the entries whose first words are at {@code leftOffset} and {@code rightOffset}. */
  public static int compareEntries(long[] words, int leftOffset, int rightOffset) {
    var comparison = new EntryComparison(words, leftOffset, rightOffset);
    int address = comparison.compareAddresses();
    int institutions =
        SketchField.INSTITUTION.getValue(words, leftOffset)
            + SketchField.INSTITUTION.getValue(words, rightOffset);
    int ordinalDistance = Integer.bitCount(comparison.getDifference(SketchField.ORDINAL));
    boolean hasSingleOrdinal =
        ordinalDistance == 1 && comparison.compareField(SketchField.BIRTH_DECADE) == DIFFERENT;
    return comparison.compareNames()
        | Evidence.ORDINAL_CONFLICT.packValue(ordinalDistance == 2 ? 1 : 0)
        | Evidence.SINGLE_ORDINAL.packValue(hasSingleOrdinal ? 1 : 0)
        | Evidence.BIRTH_DATE.packValue(comparison.compareDates())
        | Evidence.SEX.packValue(comparison.compareField(SketchField.SEX))
        | Evidence.ADDRESS.packValue(address)
        | Evidence.PRIVATE_ADDRESS.packValue(address > DIFFERENT && institutions == 0 ? 1 : 0)
        | Evidence.PERSONAL_IDENTIFIER.packValue(
            comparison.compareField(SketchField.PERSONAL_IDENTIFIER));
  }

  /** Returns the evidence that sharing this kind of block gives by itself. */
  static int getBlockFlag(long[] words, int leftOffset, int rightOffset) {
    BlockKind kind = BlockKind.fromEntry(words, leftOffset);
    if (kind != BlockKind.fromEntry(words, rightOffset)) {
      return 0;
    }
    return switch (kind) {
      case DEMOGRAPHIC, SMALL_NETWORK -> 0;
      case PATIENT_ID -> Evidence.PATIENT_ID_BLOCK.packValue(1);
      case PERSONAL_IDENTIFIER -> Evidence.PERSONAL_IDENTIFIER_BLOCK.packValue(1);
      case HOUSEHOLD_IDENTIFIER -> Evidence.HOUSEHOLD_IDENTIFIER_BLOCK.packValue(1);
    };
  }

  private int compareNames() {
    int given = compareGivenNames();
    int family = compareFamilyNames();
    boolean compoundConflict = given == Evidence.NAME_TYPO && hasCompoundConflict();
    if (given <= Evidence.NAME_CLOSE && family <= Evidence.NAME_CLOSE) {
      int crossMatches =
          countCrossMatch(SketchField.GIVEN_FIRST_WORD, SketchField.FAMILY_FIRST_WORD)
              + countCrossMatch(SketchField.FAMILY_FIRST_WORD, SketchField.GIVEN_FIRST_WORD);
      if (given != MISSING && family != MISSING) {
        // Both letter fields share their columns, so their XOR does not depend on their order.
        int distance =
            LetterCode.decodeDistance(
                getDifference(SketchField.GIVEN_LETTERS)
                    ^ getDifference(SketchField.FAMILY_LETTERS));
        if (crossMatches == 2 || (crossMatches == 1 && distance <= 2)) {
          given = crossMatches == 2 ? Evidence.NAME_EQUAL : Evidence.NAME_TYPO;
          family = Evidence.NAME_TYPO;
        } else if (crossMatches == 1 || distance <= 2) {
          given = Math.max(given, Evidence.NAME_WEAK);
          family = Math.max(family, Evidence.NAME_WEAK);
        }
      } else if (crossMatches == 1) {
        given = MISSING;
        family = Evidence.NAME_CLOSE;
      }
    }
    return Evidence.COMPOUND_CONFLICT.packValue(compoundConflict ? 1 : 0)
        | Evidence.GIVEN_NAME.packValue(addClass(given, SketchField.GIVEN_CLASS))
        | Evidence.FAMILY_NAME.packValue(addClass(family, SketchField.FAMILY_CLASS));
  }

  /** Two single words with one first word have one prefix, so these two names are both compound. */
  private boolean hasCompoundConflict() {
    return isEqual(SketchField.GIVEN_FIRST_WORD)
        && getDifference(SketchField.GIVEN_COMPOUND) == 0
        && !isEqual(SketchField.GIVEN_PREFIX)
        && LetterCode.decodeDistance(getDifference(SketchField.GIVEN_LETTERS)) > 2;
  }

  /** Returns whether exactly one name is compound, and its second word is the other name. */
  private boolean isSecondWord(
      SketchField compoundField, SketchField secondField, SketchField firstField) {
    return getDifference(compoundField) == 1
        && countCrossMatch(secondField, firstField) + countCrossMatch(firstField, secondField) > 0;
  }

  private int compareGivenNames() {
    int firstWord = compareField(SketchField.GIVEN_FIRST_WORD);
    if (firstWord == MISSING) {
      return MISSING;
    }
    int distance = LetterCode.decodeDistance(getDifference(SketchField.GIVEN_LETTERS));
    boolean sameRoot = isEqual(SketchField.GIVEN_ROOT);
    if (firstWord == EQUAL && sameRoot) {
      // A middle name on one side only is about as frequent, and as conclusive, as a typo.
      return distance == 0 ? Evidence.NAME_EQUAL : Evidence.NAME_TYPO;
    }
    int spelling =
        gradeSpelling(distance, isEqual(SketchField.GIVEN_PREFIX), SketchField.GIVEN_CLASS);
    boolean variant =
        sameRoot
            || isSecondWord(
                SketchField.GIVEN_COMPOUND, SketchField.GIVEN_PREFIX, SketchField.GIVEN_ROOT);
    return variant ? Math.max(spelling, Evidence.NAME_VARIANT) : spelling;
  }

  private int compareFamilyNames() {
    int firstWord = compareField(SketchField.FAMILY_FIRST_WORD);
    if (firstWord == MISSING) {
      return MISSING;
    }
    int distance = LetterCode.decodeDistance(getDifference(SketchField.FAMILY_LETTERS));
    boolean sameSound = isEqual(SketchField.FAMILY_SOUND);
    if (firstWord == EQUAL && sameSound && distance == 0) {
      return Evidence.NAME_EQUAL;
    }
    boolean confirmed = sameSound || isEqual(SketchField.FAMILY_TAIL);
    int spelling = gradeSpelling(distance, confirmed, SketchField.FAMILY_CLASS);
    boolean variant =
        (firstWord == EQUAL && sameSound)
            || isSecondWord(
                SketchField.FAMILY_COMPOUND,
                SketchField.FAMILY_TAIL,
                SketchField.FAMILY_FIRST_WORD);
    return variant ? Math.max(spelling, Evidence.NAME_VARIANT) : spelling;
  }

  /** Grades two different names; {@code confirmed} says that their sound or one end agrees. */
  private int gradeSpelling(int distance, boolean confirmed, SketchField classField) {
    // A mistyped name is rare, so two frequent names are more likely to be two names.
    boolean rare =
        Math.max(classField.getValue(words, left), classField.getValue(words, right))
            == RAREST_CLASS;
    return switch (confirmed ? distance - 1 : distance) {
      case -1, 0, 1 -> rare ? Evidence.NAME_TYPO : Evidence.NAME_NEIGHBOR;
      // Twins are often given two names that rhyme, as Ronald and Donald.
      case 2 ->
          rare
              ? Evidence.NAME_CLOSE
              : classField == SketchField.GIVEN_CLASS ? DIFFERENT : Evidence.NAME_WEAK;
      case 3 -> rare ? Evidence.NAME_WEAK : DIFFERENT;
      default -> DIFFERENT;
    };
  }

  private int compareDates() {
    int decade = compareField(SketchField.BIRTH_DECADE);
    int digit = compareField(SketchField.BIRTH_YEAR_DIGIT);
    int month = compareField(SketchField.BIRTH_MONTH);
    int day = compareField(SketchField.BIRTH_DAY);
    int yearDifferences = countDifferent(decade) + countDifferent(digit);
    int differences = yearDifferences + countDifferent(month) + countDifferent(day);
    if (decade == MISSING || month == MISSING || day == MISSING) {
      if (differences > 0) {
        return DIFFERENT;
      }
      if (decade != EQUAL && day != EQUAL) {
        return MISSING;
      }
      boolean sameParts =
          (getDifference(SketchField.BIRTH_DECADE) | getDifference(SketchField.BIRTH_DAY)) == 0;
      return sameParts ? Evidence.DATE_BOTH_PARTIAL : Evidence.DATE_PARTIAL;
    }
    boolean samePair = isEqual(SketchField.BIRTH_MONTH_DAY);
    if (differences == 0) {
      return samePair ? Evidence.DATE_EQUAL : Evidence.DATE_TYPO;
    }
    if (differences == 1) {
      return Evidence.DATE_TYPO;
    }
    if (yearDifferences == 0) {
      return samePair ? Evidence.DATE_SWAPPED : Evidence.DATE_SAME_YEAR;
    }
    return samePair ? Evidence.DATE_SAME_MONTH_DAY : DIFFERENT;
  }

  /** Sums the bits of evidence that the address parts, which are correlated, give together. */
  private int compareAddresses() {
    int house = compareField(SketchField.HOUSE_NUMBER);
    int prefix = compareField(SketchField.STREET_PREFIX);
    int suffix = compareField(SketchField.STREET_SUFFIX);
    int city = compareField(SketchField.CITY);
    int postalCode = compareField(SketchField.POSTAL_CODE);
    if ((house | prefix | city | postalCode) == MISSING) {
      return MISSING;
    }
    int street = prefix == suffix ? selectWeight(prefix, 7, -7) : 1;
    int sameAddressBits =
        selectWeight(house, 5, -4)
            + street
            + selectWeight(postalCode, 8, -4)
            + selectWeight(city, postalCode == EQUAL ? 2 : 4, -3);
    // Most moves are local, so the locality is evidence even when the rest differs.
    int localityBits = postalCode == EQUAL && city != DIFFERENT ? 4 : city == EQUAL ? 2 : 0;
    return DIFFERENT + Math.max(sameAddressBits, localityBits) / 2;
  }

  private static int selectWeight(int level, int equalWeight, int differentWeight) {
    return level == EQUAL ? equalWeight : level == DIFFERENT ? differentWeight : 0;
  }

  private static int countDifferent(int level) {
    return level == DIFFERENT ? 1 : 0;
  }

  private int countCrossMatch(SketchField leftField, SketchField rightField) {
    int value = leftField.getValue(words, left);
    return value != 0 && value == rightField.getValue(words, right) ? 1 : 0;
  }

  private int addClass(int level, SketchField classField) {
    int frequencyClass =
        level <= DIFFERENT
            ? 0
            : Math.min(classField.getValue(words, left), classField.getValue(words, right));
    return level * NameFrequency.CLASS_COUNT + frequencyClass;
  }

  private int compareField(SketchField field) {
    int leftValue = field.getValue(words, left);
    int rightValue = field.getValue(words, right);
    return leftValue == 0 || rightValue == 0
        ? MISSING
        : leftValue == rightValue ? EQUAL : DIFFERENT;
  }

  private boolean isEqual(SketchField field) {
    return compareField(field) == EQUAL;
  }

  private int getDifference(SketchField field) {
    return field.getValue(words, left) ^ field.getValue(words, right);
  }
}
