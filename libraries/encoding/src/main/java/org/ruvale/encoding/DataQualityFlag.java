package org.ruvale.encoding;

/** A defect in the identifiers of a record. None of them is a reason to reject it. */
public enum DataQualityFlag {
  MISSING_GIVEN_NAME,
  MISSING_FAMILY_NAME,
  /** A name such as "Baby" or "Unknown", which counts as missing. */
  PLACEHOLDER_NAME,
  /**
   * An invented identity such as "John Doe". Only its patient number and extra identifiers count.
   */
  PLACEHOLDER_IDENTITY,
  MISSING_BIRTH_DATE,
  /** The year, month or day is unknown. */
  PARTIAL_BIRTH_DATE,
  /** Not a calendar date; its digits still count as evidence. */
  INVALID_BIRTH_DATE,
  /** A date such as 1900-01-01, which counts as missing. */
  PLACEHOLDER_BIRTH_DATE,
  UNKNOWN_SEX,
  /** Street, city and postal code are all missing. */
  MISSING_ADDRESS,
  MISSING_PATIENT_ID;

  public int getMask() {
    return 1 << ordinal();
  }

  public boolean isSet(int flags) {
    return (flags & getMask()) != 0;
  }
}
