package org.ruvale.synthetic;

import java.time.LocalDate;
import java.util.Set;

/**
 * One generated row with its ground truth.
 *
 * @param siteIndex the index in {@link Population#sites()}
 * @param deleted whether the row withdraws the record; its other cells are then not written
 * @param identifiers the identifiers as typed, with errors
 */
public record SyntheticRecord(
    int siteIndex,
    String recordId,
    boolean deleted,
    String patientId,
    Identifiers identifiers,
    Encounter encounter,
    Truth truth) {

  /** The header line of a site's CSV file. */
  public static final String CSV_HEADER =
      "record_id,deleted,patient_id,given_name,family_name,birth_date,sex,street,city,postal_code,"
          + "record_type,start_date,end_date,diagnoses,procedures,medications,hba1c,systolic_bp,"
          + "bmi,cost\n";

  /**
   * What only the generator knows about a record.
   *
   * @param namesake whether the person carries a parent's given name
   * @param identifiers the person's correct identifiers on the day of the record
   */
  public record Truth(
      long personId,
      long householdId,
      boolean twin,
      boolean namesake,
      Identifiers identifiers,
      Set<ErrorKind> errors) {}

  /** Returns the CSV line. No generated cell has a comma, a quote or a line break. */
  public String formatCsvLine() {
    if (deleted) {
      return recordId + ",true" + ",".repeat(18) + "\n";
    }
    LocalDate endDate = encounter.endDate();
    return String.join(
        ",",
        recordId,
        "",
        patientId,
        identifiers.givenName(),
        identifiers.familyName(),
        identifiers.birthDate(),
        identifiers.sex(),
        identifiers.street(),
        identifiers.city(),
        identifiers.postalCode(),
        encounter.recordType(),
        encounter.startDate().toString(),
        endDate == null ? "" : endDate.toString(),
        encounter.diagnoses(),
        encounter.procedures(),
        encounter.medications(),
        encounter.hba1c(),
        encounter.systolicBp(),
        encounter.bmi(),
        encounter.cost() + "\n");
  }
}
