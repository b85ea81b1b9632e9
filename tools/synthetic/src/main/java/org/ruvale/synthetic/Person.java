package org.ruvale.synthetic;

import java.time.LocalDate;

/**
 * A person's true identity at one time.
 *
 * @param householdId the id of the first person of the household
 * @param namesake whether the person carries a parent's given name
 * @param suffix "Sr", "Jr" or empty
 */
record Person(
    Country country,
    long id,
    long householdId,
    String givenName,
    String familyName,
    String sex,
    LocalDate birthDate,
    Address address,
    boolean twin,
    boolean namesake,
    String suffix) {

  int getAgeOn(LocalDate date) {
    return birthDate.until(date).getYears();
  }

  Person withResidence(String newFamilyName, Address newAddress) {
    return new Person(
        country,
        id,
        householdId,
        givenName,
        newFamilyName,
        sex,
        birthDate,
        newAddress,
        twin,
        namesake,
        suffix);
  }

  Person withName(String newGivenName, String newSuffix) {
    return new Person(
        country,
        id,
        householdId,
        newGivenName,
        familyName,
        sex,
        birthDate,
        address,
        twin,
        namesake,
        newSuffix);
  }
}
