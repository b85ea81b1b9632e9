package org.ruvale.synthetic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.synthetic.Randomness.drawBernoulli;
import static org.ruvale.synthetic.Randomness.pickElement;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The conventions under which one person is registered, applied on top of the {@link ErrorProfile}.
 * They have their own random stream, so they change none of that profile's draws.
 */
final class IdentityVariants {
  // Shares of persons.
  private static final double MIDDLE_NAME_SHARE = 0.3;
  private static final double SECOND_SURNAME_SHARE = 0.03;
  private static final double OTHER_SCRIPT_SHARE = 0.005;
  private static final double SHARED_PATIENT_ID_SHARE = 0.002;

  // Rates among the records to which each can apply.
  private static final double TEMPORARY_NAME_RATE = 0.5;
  private static final double MIDDLE_NAME_ADDED_RATE = 0.15;
  private static final double MIDDLE_NAME_USED_RATE = 0.005;
  private static final double SECOND_SURNAME_RATE = 0.5;
  private static final double GENERATION_SUFFIX_RATE = 0.5;
  private static final double OTHER_SCRIPT_RATE = 0.3;
  private static final double MISDECODED_RATE = 0.05;
  private static final double TITLE_RATE = 0.002;
  private static final double ALIAS_RATE = 0.0003;
  private static final double SITE_DEFAULT_DATE_RATE = 0.001;

  private static final List<String> ALIAS_GIVEN_NAMES =
      List.of("Alpha", "Bravo", "Delta", "Echo", "Kilo", "Tango");
  private static final List<String> ALIAS_FAMILY_NAMES = List.of("Doe", "Redwood", "Zulu");
  private static final List<String> SITE_DEFAULT_DATES =
      List.of("1911-11-11", "1850-01-01", "1950-06-15", "1920-02-02", "1999-09-09");
  private static final List<String> TITLES = List.of("Sister", "Father", "Dr", "Herr", "Mme");
  private static final String LATIN_LETTERS = "abcdefghiklmnopqrstuvwyz";
  private static final String CYRILLIC_LETTERS = "абкдефгхиклмнопкрстуввиз";

  private final RandomGenerator random;
  private final Person person;
  private final String middleName;
  private final String secondSurname;
  private final String motherName;
  private final boolean hasOtherScript;
  private final boolean hasSharedPatientId;
  private final int temporaryNameStyle;

  IdentityVariants(Person person) {
    this.person = person;
    random =
        Randomness.createStream(
            person.birthDate().toEpochDay(), Randomness.Purpose.PERSON_VARIANTS, person.id());
    RandomGenerator household =
        Randomness.createStream(
            person.familyName().hashCode(),
            Randomness.Purpose.HOUSEHOLD_VARIANTS,
            person.householdId());
    middleName =
        drawBernoulli(random, MIDDLE_NAME_SHARE)
            ? person.country().getGivenNames(person.sex()).sampleName(random)
            : "";
    secondSurname =
        drawBernoulli(household, SECOND_SURNAME_SHARE)
            ? person.country().familyNames().sampleName(household)
            : "";
    motherName = person.country().femaleNames().sampleName(household);
    hasOtherScript = drawBernoulli(household, OTHER_SCRIPT_SHARE);
    hasSharedPatientId = drawBernoulli(household, SHARED_PATIENT_ID_SHARE);
    temporaryNameStyle = household.nextInt(6);
  }

  /** Returns whether sites file the person's household under one {@code patient_id}. */
  boolean hasSharedPatientId() {
    return hasSharedPatientId;
  }

  /** Returns {@code typed} under this record's conventions, and adds their kinds to errors. */
  Identifiers applyVariants(
      Identifiers typed, int siteIndex, boolean isBirthRecord, Set<ErrorKind> errors) {
    var profile = new ErrorProfile(random, errors);
    String defaultDate = SITE_DEFAULT_DATES.get(siteIndex % SITE_DEFAULT_DATES.size());
    if (errors.contains(ErrorKind.PLACEHOLDER_IDENTITY)) {
      return typed;
    }
    if (profile.drawError(ErrorKind.ALIAS, ALIAS_RATE)) {
      return new Identifiers(
          pickElement(random, ALIAS_GIVEN_NAMES),
          ALIAS_FAMILY_NAMES.get(siteIndex % ALIAS_FAMILY_NAMES.size()),
          defaultDate,
          typed.sex(),
          siteIndex + 1 + " Hospital Road",
          "",
          "");
    }
    String given = typed.givenName();
    String family = typed.familyName();
    if (!errors.contains(ErrorKind.NAMES_SWAPPED)) {
      given = given.isEmpty() ? "" : varyGivenName(given, isBirthRecord, profile);
      family = family.isEmpty() ? "" : varyFamilyName(family, profile);
    }
    if (hasOtherScript
        && !errors.contains(ErrorKind.TEMPORARY_NAME)
        && profile.drawError(ErrorKind.OTHER_SCRIPT, OTHER_SCRIPT_RATE)) {
      given = convertToCyrillic(given);
      family = convertToCyrillic(family);
    } else if ((given + family).chars().anyMatch(letter -> letter > 0x7f)
        && profile.drawError(ErrorKind.MISDECODED_NAME, MISDECODED_RATE)) {
      given = new String(given.getBytes(UTF_8), ISO_8859_1);
      family = new String(family.getBytes(UTF_8), ISO_8859_1);
    }
    boolean hasDefaultDate =
        !typed.birthDate().isEmpty()
            && profile.drawError(ErrorKind.SITE_DEFAULT_DATE, SITE_DEFAULT_DATE_RATE);
    return new Identifiers(
        given,
        family,
        hasDefaultDate ? defaultDate : typed.birthDate(),
        typed.sex(),
        typed.street(),
        typed.city(),
        typed.postalCode());
  }

  private String varyGivenName(String given, boolean isBirthRecord, ErrorProfile profile) {
    if (isBirthRecord && profile.drawError(ErrorKind.TEMPORARY_NAME, TEMPORARY_NAME_RATE)) {
      return createTemporaryName();
    }
    if (!middleName.isEmpty()) {
      if (profile.drawError(ErrorKind.MIDDLE_NAME_USED, MIDDLE_NAME_USED_RATE)) {
        return middleName;
      }
      if (profile.drawError(ErrorKind.MIDDLE_NAME_ADDED, MIDDLE_NAME_ADDED_RATE)) {
        return given + " " + middleName;
      }
    }
    return profile.drawError(ErrorKind.TITLE, TITLE_RATE)
        ? pickElement(random, TITLES) + " " + given
        : given;
  }

  private String varyFamilyName(String family, ErrorProfile profile) {
    if (!secondSurname.isEmpty()
        && profile.drawError(ErrorKind.SECOND_SURNAME, SECOND_SURNAME_RATE)) {
      return switch (random.nextInt(5)) {
        case 0 -> secondSurname + " " + family;
        case 1 -> family + "-" + secondSurname;
        default -> family + " " + secondSurname;
      };
    }
    return !person.suffix().isEmpty()
            && profile.drawError(ErrorKind.GENERATION_SUFFIX, GENERATION_SUFFIX_RATE)
        ? family + " " + person.suffix()
        : family;
  }

  /** Twins have consecutive ids, so their ordinals differ. */
  private String createTemporaryName() {
    String word = person.sex().equals("male") ? "Boy" : "Girl";
    int ordinal = (int) (person.id() % 2);
    String digit = person.twin() ? Integer.toString(1 + ordinal) : "";
    String letter = person.twin() ? " " + (char) ('A' + ordinal) : "";
    return switch (temporaryNameStyle) {
      case 0 -> "Baby " + word + letter;
      case 1 -> word + digit + motherName;
      case 2 -> digit + motherName + "s" + word.toLowerCase(Locale.ROOT);
      case 3 -> (motherName + " " + word + " " + digit).strip();
      case 4 -> "B" + word.charAt(0) + letter;
      default -> "Neonate" + letter;
    };
  }

  private static String convertToCyrillic(String name) {
    String spelling =
        name.toLowerCase(Locale.ROOT)
            .replace("sh", "ш")
            .replace("ch", "ч")
            .replace("ph", "ф")
            .replace("th", "т")
            .replace("j", "дж")
            .replace("x", "кс");
    var converted = new StringBuilder();
    for (int index = 0; index < spelling.length(); index++) {
      int position = LATIN_LETTERS.indexOf(spelling.charAt(index));
      converted.append(position < 0 ? spelling.charAt(index) : CYRILLIC_LETTERS.charAt(position));
    }
    return converted.toString();
  }
}
