package org.ruvale.readers.fhir;

import static java.util.Comparator.comparingInt;
import static org.ruvale.readers.fhir.Elements.getList;
import static org.ruvale.readers.fhir.Elements.getText;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.RecordWriter;
import org.ruvale.readers.fhir.Elements.Address;
import org.ruvale.readers.fhir.Elements.HumanName;
import org.ruvale.readers.fhir.Elements.Period;

/** The identity cells of a patient's records. */
final class PatientIdentity {
  static final List<String> COLUMNS =
      List.of(
          "patient_id",
          "sex",
          "birth_date",
          "birth_year",
          "given_name",
          "family_name",
          "street",
          "city",
          "postal_code");

  private static final int YEAR_LENGTH = 4;

  private PatientIdentity() {}

  /** Takes the current official name and home address, or else the nearest to these. */
  static String formatIdentity(String patientId, Resource.Patient patient) {
    HumanName name =
        getList(patient.name).stream()
            .min(comparingInt(entry -> rankEntry(entry.use(), entry.period())))
            .orElse(new HumanName(null, null, null, null));
    Address address =
        getList(patient.address).stream()
            .min(comparingInt(entry -> rankEntry(entry.use(), entry.period())))
            .orElse(new Address(null, null, null, null, null));
    String birthDate = getText(patient.birthDate);
    return RecordWriter.formatCells(
        List.of(
            patientId,
            getText(patient.gender).isBlank() ? "unknown" : getText(patient.gender),
            birthDate,
            birthDate.matches("(18|19|20)\\d\\d(-\\d\\d)?")
                ? birthDate.substring(0, YEAR_LENGTH)
                : "",
            getList(name.given()).stream().findFirst().orElse(""),
            getText(name.family()),
            String.join(" ", getList(address.line())),
            getText(address.city()),
            getText(address.postalCode())));
  }

  private static int rankEntry(@Nullable String use, @Nullable Period period) {
    if (period != null && period.end() != null) {
      return 3;
    }
    return switch (getText(use)) {
      case "official", "home" -> 0;
      case "usual", "" -> 1;
      case "old", "maiden" -> 3;
      default -> 2;
    };
  }
}
