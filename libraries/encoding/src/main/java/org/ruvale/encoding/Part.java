package org.ruvale.encoding;

/** One {@link Feature} of one field of an identity. */
enum Part {
  /** Given names have a shorter tail than surnames: one that a sample lacks is less rare. */
  GIVEN(Feature.NAME, 3e-5),
  GIVEN_SOUND(Feature.NAME_SOUND),
  GIVEN_INITIAL(Feature.NAME_INITIAL),
  GIVEN_ENDING(Feature.NAME_ENDING),
  /** The second word of a compound name. */
  GIVEN_SECOND(Feature.NAME, 3e-5),
  FAMILY_SECOND(Feature.NAME),
  FAMILY(Feature.NAME),
  FAMILY_SOUND(Feature.NAME_SOUND),
  FAMILY_HEAD(Feature.NAME_HEAD),
  FAMILY_TAIL(Feature.NAME_TAIL),
  FAMILY_INITIAL(Feature.NAME_INITIAL),
  FAMILY_ENDING(Feature.NAME_ENDING),
  DATE(Feature.BIRTH_DATE),
  YEAR(Feature.BIRTH_YEAR),
  MONTH_DAY(Feature.BIRTH_MONTH_DAY),
  YEAR_MONTH(Feature.BIRTH_YEAR_MONTH),
  YEAR_DAY(Feature.BIRTH_YEAR_DAY),
  SEX(Feature.SEX),
  FREQUENT_PATIENT(Feature.FREQUENT_PATIENT),
  NO_BUILDING(Feature.NO_BUILDING),
  LOCATION(Feature.LOCATION),
  BUILDING(Feature.BUILDING),
  FULL_ADDRESS(Feature.FULL_ADDRESS),
  POSTAL_CODE(Feature.POSTAL_CODE),
  CITY(Feature.CITY),
  REGION(Feature.REGION),
  STREET(Feature.STREET);

  private final Feature feature;
  private final double minFrequency;

  Part(Feature feature) {
    this(feature, feature.getMinFrequency());
  }

  Part(Feature feature, double minFrequency) {
    this.feature = feature;
    this.minFrequency = minFrequency;
  }

  double getMinFrequency() {
    return minFrequency;
  }

  Feature getFeature() {
    return feature;
  }

  /** Returns whether sites count this part. The others take the frequencies of their feature. */
  boolean isCounted() {
    return feature.isCounted()
        && this != GIVEN_INITIAL
        && this != GIVEN_ENDING
        && this != GIVEN_SECOND
        && this != FAMILY_SECOND;
  }

  int getMask() {
    return 1 << ordinal();
  }

  /** Returns the mask of the parts on which two identities agree if they agree on this one. */
  int getImpliedMask() {
    return getMask()
        | switch (this) {
          case GIVEN -> GIVEN_SOUND.getImpliedMask();
          case GIVEN_SOUND -> GIVEN_INITIAL.getMask();
          case FAMILY -> FAMILY_SOUND.getImpliedMask() | FAMILY_HEAD.getMask();
          case FAMILY_SOUND, FAMILY_HEAD -> FAMILY_INITIAL.getMask();
          case FAMILY_TAIL -> FAMILY_ENDING.getMask();
          case DATE -> YEAR.getMask() | MONTH_DAY.getMask();
          case YEAR_MONTH, YEAR_DAY -> YEAR.getMask();
          case POSTAL_CODE -> REGION.getMask();
          default -> 0;
        };
  }

  long getValue(NormalizedIdentity identity) {
    Address address = identity.address();
    return switch (this) {
      case GIVEN -> identity.given().root();
      case GIVEN_SOUND -> identity.given().sound();
      case GIVEN_INITIAL -> identity.given().initial();
      case GIVEN_ENDING -> identity.given().ending();
      case GIVEN_SECOND -> identity.given().secondRoot();
      case FAMILY_SECOND -> identity.family().secondRoot();
      case FREQUENT_PATIENT -> identity.frequent() ? 1 : Fingerprints.MISSING;
      case FAMILY -> identity.family().root();
      case FAMILY_SOUND -> identity.family().sound();
      case FAMILY_HEAD -> identity.family().head();
      case FAMILY_TAIL -> identity.family().tail();
      case FAMILY_INITIAL -> identity.family().initial();
      case FAMILY_ENDING -> identity.family().ending();
      case DATE -> identity.birthDate().getBlockingValue();
      case YEAR -> identity.birthDate().getShortYear();
      case MONTH_DAY -> identity.birthDate().getPossibleMonthDay();
      case YEAR_MONTH -> identity.birthDate().combineWithYear(identity.birthDate().month());
      case YEAR_DAY -> identity.birthDate().combineWithYear(identity.birthDate().day());
      case NO_BUILDING -> address.building() == Fingerprints.MISSING ? 1 : Fingerprints.MISSING;
      case SEX -> identity.sex();
      case LOCATION -> address.location();
      case BUILDING -> Fingerprints.selectPresent(address.building(), address.postalCode());
      case FULL_ADDRESS -> Fingerprints.hashParts(address.building(), address.location());
      case POSTAL_CODE -> address.postalCode();
      case CITY -> Fingerprints.selectPresent(address.city(), address.postalCode());
      case REGION -> address.region();
      case STREET -> address.streetPrefix();
    };
  }
}
