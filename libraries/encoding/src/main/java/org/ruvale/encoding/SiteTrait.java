package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

/** What a {@link TraitLearner} can find out about a value from one site's rows. */
enum SiteTrait {
  /** A patient number or extra identifier that many persons have. */
  SHARED_IDENTIFIER,
  /** A birth date that the site enters when it does not know it. */
  DEFAULT_DATE,
  /** A month and day that the site enters when it knows only the year. */
  DEFAULT_MONTH_DAY,
  /** A given name that the site uses for unnamed newborns. */
  TEMPORARY_NAME,
  /** A family name that the site uses for unidentified patients. */
  ALIAS_NAME,
  /** Names and a birth date that many patient numbers of evidently different persons share. */
  SHARED_IDENTITY,
  /** Names and a birth date that have many rows. */
  FREQUENT_PATIENT,
  /**
   * Many of the site's persons were born before {@link BirthDate#MIN_LIVING_YEAR}. Has no value.
   */
  HISTORICAL_COHORT;

  /** Returns a set key that is distinct from the keys of other traits. */
  long toKey(long value) {
    return murmurHash3(value) + ordinal();
  }
}
