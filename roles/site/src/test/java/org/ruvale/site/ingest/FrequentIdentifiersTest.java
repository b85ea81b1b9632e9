package org.ruvale.site.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrequentIdentifiersTest {
  @ParameterizedTest
  @CsvSource({"outpatient,1,true", "measurement,1,false", "measurement,20,true"})
  void thousandRowsOfOneNameAreNotedUnlessTheyAreOnePatientsEvents(
      String recordType, int patientCount, boolean isNoted, @TempDir Path directory)
      throws Exception {
    String rows =
        IntStream.range(0, 1000)
            .mapToObj(row ->
                "r%d,p%d,Ilka,Varga,1950-03-07,%s".formatted(row, row % patientCount, recordType))
            .collect(joining("\n"));

    var notes =
        new TestSite(directory, "site")
            .ingestText(
                "record_id,patient_id,given_name,family_name,birth_date,record_type\n" + rows)
            .quality()
            .notes();

    assertThat(notes.stream().anyMatch(note -> note.startsWith("implausibly many rows")))
        .isEqualTo(isNoted);
  }
}
