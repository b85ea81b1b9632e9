package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.drawBernoulli;
import static org.ruvale.synthetic.Randomness.pickElement;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The fixed error profile of the standard population. Benchmarks rely on these exact rates. */
final class ErrorProfile {
  static final double MOVE_RATE = 0.25;
  static final double ADULT_WOMAN_NAME_CHANGE_RATE = 0.04;
  static final double OTHER_NAME_CHANGE_RATE = 0.004;
  static final double NEW_PATIENT_ID_RATE = 0.05;

  private static final double TYPO_RATE = 0.08;
  private static final double NICKNAME_RATE = 0.07;
  private static final double NAME_SWAP_RATE = 0.01;
  private static final double DAY_MONTH_SWAP_RATE = 0.03;
  private static final double WRONG_DIGIT_RATE = 0.02;
  private static final double PLACEHOLDER_DATE_RATE = 0.01;
  private static final double PLACEHOLDER_IDENTITY_RATE = 0.001;
  private static final double MISSING_GIVEN_NAME_RATE = 0.01;
  private static final double MISSING_FAMILY_NAME_RATE = 0.005;
  private static final double MISSING_BIRTH_DATE_RATE = 0.01;
  private static final double MISSING_SEX_RATE = 0.02;
  private static final double MISSING_ADDRESS_PART_RATE = 0.025;

  private static final List<String> PLACEHOLDER_DATES =
      List.of("1900-01-01", "1900-01-01", "1901-01-01", "1970-01-01", "9999-12-31");
  private static final List<Identifiers> PLACEHOLDER_IDENTITIES =
      List.of(
          new Identifiers("John", "Doe", "1900-01-01", "male", "", "", ""),
          new Identifiers("Jane", "Doe", "1900-01-01", "female", "", "", ""),
          new Identifiers("Unknown", "Unknown", "1900-01-01", "", "Unknown", "Unknown", "99999"),
          new Identifiers("Test", "Patient", "1970-01-01", "male", "1 Test Street", "", "00000"),
          new Identifiers("Trauma", "Unidentified", "1901-01-01", "", "No Fixed Abode", "", ""));

  private final RandomGenerator random;
  private final Set<ErrorKind> errors;

  /** Creates an injector that adds the kind of each injected error to {@code errors}. */
  ErrorProfile(RandomGenerator random, Set<ErrorKind> errors) {
    this.random = random;
    this.errors = errors;
  }

  /** Decides whether an error occurs, and records it if so. */
  boolean drawError(ErrorKind kind, double rate) {
    boolean occurs = drawBernoulli(random, rate);
    if (occurs) {
      errors.add(kind);
    }
    return occurs;
  }

  /** Returns the identifiers as they were typed for one record. */
  Identifiers corruptIdentifiers(Identifiers truth) {
    if (drawError(ErrorKind.PLACEHOLDER_IDENTITY, PLACEHOLDER_IDENTITY_RATE)) {
      return pickElement(random, PLACEHOLDER_IDENTITIES);
    }
    String given = truth.givenName();
    List<String> nicknames = Country.STANDARD.getGivenNames(truth.sex()).getNicknames(given);
    if (!nicknames.isEmpty() && drawError(ErrorKind.NICKNAME, NICKNAME_RATE)) {
      given = pickElement(random, nicknames);
    }
    given = drawTypo(ErrorKind.GIVEN_NAME_TYPO, given);
    String family = drawTypo(ErrorKind.FAMILY_NAME_TYPO, truth.familyName());
    String street = drawTypo(ErrorKind.STREET_TYPO, truth.street());
    boolean swapped = drawError(ErrorKind.NAMES_SWAPPED, NAME_SWAP_RATE);
    return new Identifiers(
        drawMissing(
            ErrorKind.MISSING_GIVEN_NAME, MISSING_GIVEN_NAME_RATE, swapped ? family : given),
        drawMissing(
            ErrorKind.MISSING_FAMILY_NAME, MISSING_FAMILY_NAME_RATE, swapped ? given : family),
        drawMissing(
            ErrorKind.MISSING_BIRTH_DATE, MISSING_BIRTH_DATE_RATE, corruptDate(truth.birthDate())),
        drawMissing(ErrorKind.MISSING_SEX, MISSING_SEX_RATE, truth.sex()),
        drawMissing(ErrorKind.MISSING_STREET, MISSING_ADDRESS_PART_RATE, street),
        drawMissing(ErrorKind.MISSING_CITY, MISSING_ADDRESS_PART_RATE, truth.city()),
        drawMissing(ErrorKind.MISSING_POSTAL_CODE, MISSING_ADDRESS_PART_RATE, truth.postalCode()));
  }

  /** Applies at most one date error. A swap or a wrong digit may give an impossible date. */
  private String corruptDate(String date) {
    double value = random.nextDouble();
    if (value < DAY_MONTH_SWAP_RATE) {
      errors.add(ErrorKind.DAY_MONTH_SWAPPED);
      return date.substring(0, 5) + date.substring(8) + date.substring(4, 7);
    }
    if (value < DAY_MONTH_SWAP_RATE + WRONG_DIGIT_RATE) {
      errors.add(ErrorKind.WRONG_DATE_DIGIT);
      char[] digits = date.toCharArray();
      int index = pickElement(random, List.of(0, 1, 2, 3, 5, 6, 8, 9));
      digits[index] = (char) ('0' + (digits[index] - '0' + random.nextInt(1, 10)) % 10);
      return new String(digits);
    }
    if (value < DAY_MONTH_SWAP_RATE + WRONG_DIGIT_RATE + PLACEHOLDER_DATE_RATE) {
      errors.add(ErrorKind.PLACEHOLDER_DATE);
      return pickElement(random, PLACEHOLDER_DATES);
    }
    return date;
  }

  private String drawTypo(ErrorKind kind, String text) {
    return drawError(kind, TYPO_RATE) ? Typos.addTypo(text, random) : text;
  }

  private String drawMissing(ErrorKind kind, double rate, String text) {
    return drawError(kind, rate) ? "" : text;
  }
}
