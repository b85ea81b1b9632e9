package org.ruvale.encoding;

import java.util.List;

/**
 * The identifiers of one record, as they were typed. The empty string is a missing value.
 *
 * @param recordId stands in for a missing {@code patientId}, so that linkers cannot tell which
 *     sites have no patient numbers
 * @param extraIdentifiers one value for each of {@link EncodingSettings#extraIdentifiers()}
 */
public record Identity(
    String recordId,
    String patientId,
    String givenName,
    String familyName,
    String birthDate,
    String sex,
    String street,
    String city,
    String postalCode,
    List<String> extraIdentifiers) {

  /** Omits every value, so that no identifier reaches a log. */
  @Override
  public String toString() {
    return "Identity[redacted]";
  }
}
