package org.ruvale.encoding;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * What a site counts of one row's identifiers, from one normalization. Sites store both words, so
 * their layout is part of the segment format. The static methods read them without an object.
 *
 * @param nameAndDate from the highest bit: 8 bits that these methods ignore, the {@link SoundCodes}
 *     of the given and the family name, and the year (14 bits), month and day (7 each) of birth as
 *     they were typed. A placeholder is 0
 * @param details from the highest bit: a hash of the patient number (32 bits), a hash of the
 *     address (29), whether there is a patient number, and the sex (2). An invented identity
 *     without a patient number has a hash of its {@code record_id} in place of the first
 * @param flags the mask of the {@link DataQualityFlag}s, which is not stored
 */
public record IdentitySummary(long nameAndDate, long details, int flags) {
  private static final int DAY_BITS = 7;
  private static final int DAY_MASK = (1 << DAY_BITS) - 1;
  private static final int DATE_BITS = 14 + 2 * DAY_BITS;
  private static final long DATE_MASK = (1L << DATE_BITS) - 1;
  private static final int SOUND_MASK = (1 << SoundCodes.BIT_COUNT) - 1;

  static final long FAMILY_MASK = (long) SOUND_MASK << DATE_BITS;
  static final long GIVEN_MASK = FAMILY_MASK << SoundCodes.BIT_COUNT;
  static final long NAME_MASK = GIVEN_MASK | FAMILY_MASK;

  private static final long SEX_MASK = 3;
  private static final long PATIENT_ID_FLAG = 4;
  private static final long ADDRESS_MASK = 0xFFFF_FFF8L;

  /** Takes the two words of a summary. */
  public interface Visitor {
    void visitRow(long nameAndDate, long details);
  }

  /** Rows that can be scanned repeatedly. */
  public interface Rows {
    void forEachRow(Visitor visitor);
  }

  static Rows toRows(List<IdentitySummary> summaries) {
    return visitor -> summaries.forEach(row -> visitor.visitRow(row.nameAndDate, row.details));
  }

  /** Thread-safe. */
  public static IdentitySummary summarizeIdentity(Identity identity) {
    return summarizeIdentity(identity, NormalizedIdentity.parse(identity, NameCounts.EMPTY));
  }

  static IdentitySummary summarizeIdentity(Identity identity, NormalizedIdentity normalized) {
    // The normalized date is missing beside a placeholder name, and incomplete on 1 January.
    BirthDate date =
        DataQualityFlag.PLACEHOLDER_BIRTH_DATE.isSet(normalized.flags())
            ? BirthDate.MISSING
            : normalized.typedBirthDate();
    long names =
        (long) normalized.given().soundCode() << SoundCodes.BIT_COUNT
            | normalized.family().soundCode();
    long patient = 0;
    if (!NormalizedIdentity.isPlaceholderIdentifier(identity.patientId())) {
      patient = hashIdentifier(identity.patientId().strip()) | PATIENT_ID_FLAG;
    } else if (DataQualityFlag.PLACEHOLDER_IDENTITY.isSet(normalized.flags())) {
      patient = hashIdentifier(identity.recordId());
    }
    return new IdentitySummary(
        names << DATE_BITS
            | (long) date.year() << (2 * DAY_BITS)
            | date.month() << DAY_BITS
            | date.day(),
        patient | (normalized.address().location() & ADDRESS_MASK) | normalized.sex(),
        normalized.flags());
  }

  private static long hashIdentifier(String text) {
    return Fingerprints.hashText(text) >>> Integer.SIZE << Integer.SIZE;
  }

  /** Returns the birth date as the number yyyymmdd; 0 if it has no year or is a placeholder. */
  public static int getDateNumber(long nameAndDate) {
    BirthDate date = getTypedDate(nameAndDate);
    return date.year() == 0 ? 0 : date.toNumber();
  }

  /**
   * Returns the {@link NormalizedIdentity#hashPerson}, by which a segment lists a shared identity;
   * 0 without a name or a patient number.
   */
  public static long getIdentityKey(long nameAndDate, long details) {
    long identity = getIdentity(nameAndDate, details);
    return identity == 0 ? 0 : hashIdentity(identity);
  }

  /**
   * Returns the names of {@code nameAndDate} with the {@link BirthDate#getBlockingValue} in place
   * of its date; 0 without a name or a patient number.
   */
  static long getIdentity(long nameAndDate, long details) {
    if ((nameAndDate & NAME_MASK) == 0 || !hasPatientId(details)) {
      return 0;
    }
    return (nameAndDate & NAME_MASK) | getIdentityDate(nameAndDate);
  }

  /** Returns the part of {@link #getIdentity} that stands for the birth date. */
  static int getIdentityDate(long nameAndDate) {
    BirthDate date = getTypedDate(nameAndDate);
    return date.combineYearWithMonthDay(date.isFirstOfJanuary() ? 0 : date.getUnorderedMonthDay());
  }

  /** Returns a hash of the names and the birth date; 0 if all three are missing. */
  public static long hashNameAndDate(long nameAndDate) {
    return HashCommon.mix(nameAndDate & (NAME_MASK | DATE_MASK));
  }

  static long hashIdentity(long identity) {
    return NormalizedIdentity.hashPerson(
        SoundCodes.getFingerprint(getGivenCode(identity)),
        SoundCodes.getFingerprint(getFamilyCode(identity)),
        (int) (identity & DATE_MASK));
  }

  static boolean hasBirthYear(long identity) {
    return (identity & DATE_MASK) != 0;
  }

  static int getGivenCode(long nameAndDate) {
    return (int) (nameAndDate >>> (DATE_BITS + SoundCodes.BIT_COUNT)) & SOUND_MASK;
  }

  static int getFamilyCode(long nameAndDate) {
    return (int) (nameAndDate >>> DATE_BITS) & SOUND_MASK;
  }

  public static boolean hasPatientId(long details) {
    return (details & PATIENT_ID_FLAG) != 0;
  }

  public static int getPatientHash(long details) {
    return (int) (details >>> Integer.SIZE);
  }

  /** Returns 0 without an address. */
  static int getAddressHash(long details) {
    return (int) (details & ADDRESS_MASK);
  }

  static int getSex(long details) {
    return (int) (details & SEX_MASK);
  }

  private static BirthDate getTypedDate(long nameAndDate) {
    int date = (int) (nameAndDate & DATE_MASK);
    return new BirthDate(date >>> (2 * DAY_BITS), date >>> DAY_BITS & DAY_MASK, date & DAY_MASK);
  }

  /** Omits every value, so that none reaches a log. */
  @Override
  public String toString() {
    return "IdentitySummary[redacted]";
  }
}
