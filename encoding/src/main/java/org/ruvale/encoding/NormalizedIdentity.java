package org.ruvale.encoding;

import com.google.common.base.CharMatcher;
import java.util.Set;

/**
 * The demographic fields of an identity after normalization and the stop lists.
 *
 * @param sex 0 when unknown, else 1 to 3
 * @param flags the mask of {@link DataQualityFlag}s
 */
record NormalizedIdentity(
    Name given, Name family, BirthDate birthDate, int sex, Address address, int flags) {
  private static final Set<Long> PLACEHOLDER_FULL_NAMES =
      Set.of(
          hashFullName(Name.parse("John"), Name.parse("Doe")),
          hashFullName(Name.parse("Jane"), Name.parse("Doe")),
          hashFullName(Name.parse("Mickey"), Name.parse("Mouse")),
          hashFullName(Name.parse("Donald"), Name.parse("Duck")),
          hashFullName(Name.parse("Max"), Name.parse("Mustermann")),
          hashFullName(Name.parse("Erika"), Name.parse("Mustermann")));
  private static final Set<String> PLACEHOLDER_IDENTIFIERS =
      WordLists.splitToSet("unknown unk none null na nan missing test 123456789 1234567890");

  static NormalizedIdentity parse(Identity identity) {
    Name given = Name.parse(identity.givenName());
    Name family = Name.parse(identity.familyName());
    BirthDate date = BirthDate.parse(identity.birthDate());
    int sex = parseSex(identity.sex());
    Address address = Address.parse(identity.street(), identity.city(), identity.postalCode());
    boolean placeholderName = given.placeholder() || family.placeholder();
    boolean placeholderIdentity =
        (placeholderName && given.isMissing() && family.isMissing())
            || PLACEHOLDER_FULL_NAMES.contains(hashFullName(given, family));
    boolean missingDate = date.equals(BirthDate.MISSING);
    int flags =
        maskIf(given.equals(Name.MISSING), DataQualityFlag.MISSING_GIVEN_NAME)
            | maskIf(family.equals(Name.MISSING), DataQualityFlag.MISSING_FAMILY_NAME)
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
            | maskIf(date.isPlaceholder(), DataQualityFlag.PLACEHOLDER_BIRTH_DATE)
            | maskIf(sex == 0, DataQualityFlag.UNKNOWN_SEX)
            | maskIf(address.equals(Address.MISSING), DataQualityFlag.MISSING_ADDRESS)
            | maskIf(identity.patientId().isBlank(), DataQualityFlag.MISSING_PATIENT_ID);
    if (placeholderIdentity) {
      // The date and address beside an invented name are usually invented too.
      return new NormalizedIdentity(
          Name.MISSING, Name.MISSING, BirthDate.MISSING, sex, Address.MISSING, flags);
    }
    BirthDate usableDate = date.isPlaceholder() ? BirthDate.MISSING : date.dropDefaultDay();
    return new NormalizedIdentity(given, family, usableDate, sex, address, flags);
  }

  /** Returns whether an exact identifier is empty or a default such as "unknown" or "000000". */
  static boolean isPlaceholderIdentifier(String text) {
    String joined = TextNormalizer.joinWords(text);
    return PLACEHOLDER_IDENTIFIERS.contains(joined)
        || CharMatcher.is('0').matchesAllOf(joined)
        || (joined.length() >= 7 && CharMatcher.is('9').matchesAllOf(joined));
  }

  /** Returns a fingerprint that most records of one person share. */
  long hashPerson() {
    return Fingerprints.hashParts(
        given.sound() | 1, family.sound() | 1, birthDate.getBlockingValue() + 1L);
  }

  NormalizedIdentity withGiven(Name name) {
    return new NormalizedIdentity(name, family, birthDate, sex, address, flags);
  }

  NormalizedIdentity dropBirthDate() {
    int newFlags = flags | DataQualityFlag.PLACEHOLDER_BIRTH_DATE.getMask();
    return new NormalizedIdentity(given, family, BirthDate.MISSING, sex, address, newFlags);
  }

  private static long hashFullName(Name given, Name family) {
    return Fingerprints.hashParts(
        Math.min(given.firstWord(), family.firstWord()),
        Math.max(given.firstWord(), family.firstWord()));
  }

  private static int parseSex(String text) {
    return switch (TextNormalizer.joinWords(text)) {
      case "f", "female" -> 1;
      case "m", "male" -> 2;
      case "other" -> 3;
      default -> 0;
    };
  }

  private static int maskIf(boolean condition, DataQualityFlag flag) {
    return condition ? flag.getMask() : 0;
  }
}
