package org.ruvale.synthetic;

/** A record's identifier cells, as they appear in a CSV file. A missing value is empty. */
public record Identifiers(
    String givenName,
    String familyName,
    String birthDate,
    String sex,
    String street,
    String city,
    String postalCode) {
  static final Identifiers EMPTY = new Identifiers("", "", "", "", "", "", "");

  static Identifiers copyFrom(Person person) {
    return new Identifiers(
        person.givenName(),
        person.familyName(),
        person.birthDate().toString(),
        person.sex(),
        person.address().street(),
        person.address().getCity(),
        person.address().getPostalCode());
  }
}
