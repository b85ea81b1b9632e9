package org.ruvale.synthetic;

/** A reason why a record's identifiers differ from the person's other records. */
public enum ErrorKind {
  GIVEN_NAME_TYPO,
  FAMILY_NAME_TYPO,
  STREET_TYPO,
  NICKNAME,
  NAMES_SWAPPED,
  DAY_MONTH_SWAPPED,
  WRONG_DATE_DIGIT,
  PLACEHOLDER_DATE,
  PLACEHOLDER_IDENTITY,
  MISSING_GIVEN_NAME,
  MISSING_FAMILY_NAME,
  MISSING_BIRTH_DATE,
  MISSING_SEX,
  MISSING_STREET,
  MISSING_CITY,
  MISSING_POSTAL_CODE,
  /** The person moved after the previous record. The new address persists. */
  MOVED,
  /** The family name changed after the previous record. The new name persists. */
  FAMILY_NAME_CHANGED,
  /** The site already had a {@code patient_id} for the person and issued another. */
  NEW_PATIENT_ID,
  /** The site files a whole household under one {@code patient_id}. */
  SHARED_PATIENT_ID,
  /** A newborn's name by convention, such as "Baby Girl A". */
  TEMPORARY_NAME,
  MIDDLE_NAME_ADDED,
  /** The middle name replaces the given name. */
  MIDDLE_NAME_USED,
  SECOND_SURNAME,
  GENERATION_SUFFIX,
  TITLE,
  OTHER_SCRIPT,
  /** UTF-8 was read as Latin-1 before the export. */
  MISDECODED_NAME,
  /** An unidentified patient's invented name, with the site's default date and address. */
  ALIAS,
  /** A default birth date that differs between sites. */
  SITE_DEFAULT_DATE
}
