package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.Stream;

/**
 * The demographic fields of an identity after normalization and the stop lists.
 *
 * @param typedBirthDate the date before the stop lists
 * @param sex 0 when unknown, else 1 to 3
 * @param frequent whether the site has many rows with these names and this birth date
 * @param flags the mask of {@link DataQualityFlag}s
 */
record NormalizedIdentity(
    Name given,
    Name family,
    BirthDate birthDate,
    BirthDate typedBirthDate,
    int sex,
    Address address,
    boolean frequent,
    int flags) {
  private static final LongSet PLACEHOLDER_FULL_NAMES =
      LongSet.of(
          hashFullName(Name.parse("John"), Name.parse("Doe")),
          hashFullName(Name.parse("Jane"), Name.parse("Doe")),
          hashFullName(Name.parse("Mickey"), Name.parse("Mouse")),
          hashFullName(Name.parse("Donald"), Name.parse("Duck")),
          hashFullName(Name.parse("Max"), Name.parse("Mustermann")),
          hashFullName(Name.parse("Erika"), Name.parse("Mustermann")));
  private static final LongSet PLACEHOLDER_IDENTIFIERS =
      WordLists.splitToFingerprints(
          "unknown unk none null na nan nat nil undefined missing notavailable notapplicable"
              + " notknown nodata pending tbd refused declined test 123456789 1234567890");

  private static final Long2IntMap SEXES =
      new Long2IntOpenHashMap(
          Stream.of("f", "female", "m", "male", "other")
              .mapToLong(Fingerprints::hashText)
              .toArray(),
          new int[] {1, 1, 2, 2, 3});

  private static final long ALIAS_FAMILY_NAME = Name.parse("Doe").firstWord();

  /** Applies the built-in stop lists and the placeholders that the site's counts show. */
  static NormalizedIdentity parse(Identity identity, NameCounts counts) {
    Name given = Name.parse(identity.givenName());
    if (given.kind() == NameWords.Kind.AMBIGUOUS
        || counts.hasTrait(SiteTrait.TEMPORARY_NAME, given.firstWord())) {
      given = Name.PLACEHOLDER;
    }
    Name family = Name.parse(identity.familyName());
    if (given.isPlaceholder() && given.ordinal() == 0 && family.ordinal() == 0) {
      given =
          Name.createMissing(NameWords.findTrailingBirthOrder(identity.familyName()), given.kind());
    }
    if (family.kind() == NameWords.Kind.AMBIGUOUS && given.isMissing()) {
      family = Name.PLACEHOLDER;
    }
    BirthDate date = BirthDate.parse(identity.birthDate());
    int sex = SEXES.get(new Words(identity.sex()).hashAll());
    Address address = Address.parse(identity.street(), identity.city(), identity.postalCode());
    boolean placeholderDate =
        date.isPlaceholder()
            || counts.hasTrait(SiteTrait.DEFAULT_DATE, date.toNumber())
            || (date.isEarlyPattern() && !counts.hasTrait(SiteTrait.HISTORICAL_COHORT, 0));
    boolean bareYear =
        date.isFirstOfJanuary() || counts.hasTrait(SiteTrait.DEFAULT_MONTH_DAY, date.getMonthDay());
    BirthDate usableDate =
        placeholderDate ? BirthDate.MISSING : bareYear ? date.dropMonthDay() : date;
    boolean placeholderName = given.isPlaceholder() || family.isPlaceholder();
    boolean alias =
        !usableDate.isComplete()
            && (family.firstWord() == ALIAS_FAMILY_NAME
                || counts.hasTrait(SiteTrait.ALIAS_NAME, family.firstWord()));
    long person = hashPerson(given, family, usableDate);
    boolean placeholderIdentity =
        (placeholderName && given.isMissing() && family.isMissing())
            || alias
            || counts.hasTrait(SiteTrait.SHARED_IDENTITY, person)
            || PLACEHOLDER_FULL_NAMES.contains(hashFullName(given, family));
    boolean missingDate = date.toNumber() == 0;
    int flags =
        maskIf(given.isEmpty(), DataQualityFlag.MISSING_GIVEN_NAME)
            | maskIf(family.isEmpty(), DataQualityFlag.MISSING_FAMILY_NAME)
            | maskIf(placeholderName, DataQualityFlag.PLACEHOLDER_NAME)
            | maskIf(placeholderIdentity, DataQualityFlag.PLACEHOLDER_IDENTITY)
            | maskIf(
                missingDate && identity.birthDate().isBlank(), DataQualityFlag.MISSING_BIRTH_DATE)
            | maskIf(!missingDate && !date.isComplete(), DataQualityFlag.PARTIAL_BIRTH_DATE)
            | maskIf(
                missingDate
                    ? !identity.birthDate().isBlank()
                    : date.isComplete() && !date.isValid(),
                DataQualityFlag.INVALID_BIRTH_DATE)
            | maskIf(placeholderDate, DataQualityFlag.PLACEHOLDER_BIRTH_DATE)
            | maskIf(sex == 0, DataQualityFlag.UNKNOWN_SEX)
            | maskIf(address.isMissing(), DataQualityFlag.MISSING_ADDRESS)
            | maskIf(identity.patientId().isBlank(), DataQualityFlag.MISSING_PATIENT_ID);
    if (placeholderIdentity) {
      // The date and address beside an invented name are usually invented too.
      return new NormalizedIdentity(
          Name.MISSING, Name.MISSING, BirthDate.MISSING, date, sex, Address.MISSING, false, flags);
    }

    return new NormalizedIdentity(
        given,
        family,
        usableDate,
        date,
        sex,
        address,
        counts.hasTrait(SiteTrait.FREQUENT_PATIENT, person),
        flags);
  }

  /** Returns whether an exact identifier is empty or a default such as "unknown" or "000000". */
  static boolean isPlaceholderIdentifier(String text) {
    var words = new Words(text);
    return PLACEHOLDER_IDENTIFIERS.contains(words.hashAll())
        || text.strip().equals("\\N")
        || (words.getLength() >= 3 && words.consistsOf('x'))
        || words.consistsOf('0')
        || (words.getLength() >= 7 && words.consistsOf('9'));
  }

  /** Returns a fingerprint that most records of one person share. */
  long hashPerson() {
    return hashPerson(given, family, birthDate);
  }

  private static long hashPerson(Name given, Name family, BirthDate date) {
    return hashPerson(given.sound(), family.sound(), date.getBlockingValue());
  }

  static long hashPerson(long givenSound, long familySound, int blockingDate) {
    return murmurHash3(murmurHash3(givenSound + blockingDate) + familySound);
  }

  /** Returns the birth order or generation in either name, or 0. */
  int getOrdinal() {
    return given.ordinal() != 0 ? given.ordinal() : family.ordinal();
  }

  NormalizedIdentity withGiven(Name name) {
    return new NormalizedIdentity(
        name, family, birthDate, typedBirthDate, sex, address, frequent, flags);
  }

  private static long hashFullName(Name given, Name family) {
    return given.firstWord() + family.firstWord();
  }

  private static int maskIf(boolean condition, DataQualityFlag flag) {
    return condition ? flag.getMask() : 0;
  }
}
