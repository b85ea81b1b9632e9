package org.ruvale.encoding;

/**
 * The values that blocks are made of. Given and family names share their features, so that a record
 * with swapped names can share blocks with the right one.
 */
enum Feature {
  NAME(3e-6, true),
  NAME_SOUND(5e-5, true),
  NAME_HEAD(2e-5, true),
  NAME_TAIL(2e-5, true),
  NAME_INITIAL(1 / 50.0, true),
  NAME_ENDING(1 / 300.0, true),
  BIRTH_DATE(5e-5, true),
  BIRTH_YEAR(1 / 70.0, false),
  BIRTH_MONTH_DAY(1 / 260.0, false),
  BIRTH_YEAR_MONTH(1 / 800.0, false),
  BIRTH_YEAR_DAY(1 / 2000.0, false),
  SEX(1 / 2.0, false),
  /** One value, which only the frequent patients of a site have. */
  FREQUENT_PATIENT(1 / 30.0, false),
  /** One value, which only records without a building have. */
  NO_BUILDING(1, false),
  /** House number and postal code, or what the address has in their place. */
  LOCATION(1e-6, true),
  /** House number and street. */
  BUILDING(1e-6, true),
  /** House number, street and postal code. */
  FULL_ADDRESS(0, true),
  POSTAL_CODE(2e-5, true),
  CITY(2e-4, true),
  REGION(1 / 80.0, true),
  STREET(2e-4, true);

  private final double minFrequency;
  private final boolean counted;

  Feature(double minFrequency, boolean counted) {
    this.minFrequency = minFrequency;
    this.counted = counted;
  }

  /** Returns the frequency assumed for a value that neither table nor site shows to be higher. */
  double getMinFrequency() {
    return minFrequency;
  }

  /** Returns whether sites count the values of this feature. */
  boolean isCounted() {
    return counted;
  }

  /** Returns whether the people with one value live near one site. */
  boolean isLocal() {
    return compareTo(LOCATION) >= 0;
  }

  /** Returns a map key that is distinct from the keys of other features. */
  long toKey(long value) {
    return value + ((long) ordinal() << 56);
  }
}
