package org.ruvale.synthetic;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** A record's clinical cells, as they appear in a CSV file. A missing value is empty. */
public record Encounter(
    String recordType,
    LocalDate startDate,
    @Nullable LocalDate endDate,
    String diagnoses,
    String procedures,
    String medications,
    String hba1c,
    String systolicBp,
    String bmi,
    String cost) {

  LocalDate getLastDay() {
    return endDate == null ? startDate : endDate;
  }

  Encounter withDiagnoses(String newDiagnoses) {
    return new Encounter(
        recordType,
        startDate,
        endDate,
        newDiagnoses,
        procedures,
        medications,
        hba1c,
        systolicBp,
        bmi,
        cost);
  }
}
