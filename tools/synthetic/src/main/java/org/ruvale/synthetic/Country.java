package org.ruvale.synthetic;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The places and names of a population. They depend on its size, and not on its seed. */
record Country(
    Geography geography,
    NameDistribution familyNames,
    NameDistribution femaleNames,
    NameDistribution maleNames) {
  private static final long STANDARD_PERSON_COUNT = 18_000_000;
  private static final Map<Integer, Country> COUNTRIES_BY_SCALE = new ConcurrentHashMap<>();

  static final Country STANDARD = getCountry(STANDARD_PERSON_COUNT);

  /** Returns the standard country, scaled by the nearest whole multiple of its 18M persons. */
  static Country getCountry(long personCount) {
    return COUNTRIES_BY_SCALE.computeIfAbsent(
        (int) Math.max(1, Math.round((double) personCount / STANDARD_PERSON_COUNT)),
        scale ->
            new Country(
                new Geography(scale),
                NameDistribution.createFamilyNames(scale),
                NameDistribution.createFemaleNames(scale),
                NameDistribution.createMaleNames(scale)));
  }

  NameDistribution getGivenNames(String sex) {
    return sex.equals("male") ? maleNames : femaleNames;
  }
}
