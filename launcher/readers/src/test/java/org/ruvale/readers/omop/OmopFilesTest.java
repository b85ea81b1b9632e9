package org.ruvale.readers.omop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.readers.omop.TestCdm.convertTables;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.readers.ConvertedRecords;
import org.ruvale.site.input.InputFormat;

class OmopFilesTest {
  private static final String[] IDENTITY = {
    "patient_id", "sex", "birth_date", "birth_year", "given_name", "family_name", "street"
  };

  @TempDir Path directory;

  @BeforeEach
  void writeTables() throws IOException {
    TestCdm.writeFiles(directory);
  }

  private void appendRows(String table, String rows) throws IOException {
    Files.writeString(directory.resolve(table + ".csv"), rows, APPEND);
  }

  private void writeTable(String table, String text) throws IOException {
    Files.writeString(directory.resolve(table + ".csv"), text);
  }

  @Test
  void eachRowIsOneRecordWithItsTypeDatesAndCodes() throws IOException {
    ConvertedRecords actual = convertTables(directory);
    String[] columns = {
      "record_type", "start_date", "end_date", "diagnoses", "procedures", "medications", "concepts"
    };

    assertThat(
            actual.records().keySet().stream()
                .map(id -> id + " " + actual.formatCells(id, columns)))
        .containsExactlyInAnyOrder(
            "omop/visit_occurrence/10 inpatient;2024-01-02;2024-01-09;I50.9;;;262",
            "omop/visit_occurrence/11 emergency;2024-02-01;2024-02-01;;;;9203",
            "omop/visit_occurrence/12 ;2024-03-01;;;;;",
            "omop/condition_occurrence/20 condition;2024-01-02;;E11.9;;;E11.9",
            "omop/condition_occurrence/21 condition;2024-01-02;;I50.9;;;316139|35207793|84114007|I509",
            "omop/condition_occurrence/22 condition;2024-02-01;;;;;44820000|V5861",
            "omop/condition_occurrence/23 condition;2024-02-01;;;;;E8490",
            "omop/condition_occurrence/24 condition;2024-02-01;;;;;",
            "omop/drug_exposure/30 drug;2024-01-02;2024-02-02;;;1191|00536100410;1112807",
            "omop/drug_exposure/31 drug;2024-02-01;2024-02-01;;;;40213300",
            "omop/procedure_occurrence/40 procedure;2024-01-03;;;27447;;2105103",
            "omop/measurement/50 measurement;2024-01-03;;;;;3004410|4548-4|8554",
            "omop/measurement/51 measurement;2024-01-04;;;;;3004410|4548-4|9579",
            "omop/measurement/52 measurement;2024-01-05;;;;;3004410|4548-4|8554",
            "omop/measurement/53 measurement;2024-02-01;;;;;3016723",
            "omop/death/2 death;2024-05-06;;I50.9;;;316139|84114007|I50.9",
            "omop/observation_period/60 observation_period;2020-01-01;2024-12-31;;;;");
    assertThat(actual.notes())
        .anyMatch(note -> note.matches("source codes that can be ICD-9 or ICD-10.*: 1"))
        .anyMatch(note -> note.matches("visits without a record_type.*: 1"))
        .noneMatch(note -> note.contains("Varga"));
  }

  @Test
  void standardColumnNeedsItsUnitAndRangeAndABoundIsNoValue() throws IOException {
    ConvertedRecords actual = convertTables(directory);

    assertThat(List.of(50, 51, 52, 53))
        .map(id -> actual.formatCells("omop/measurement/" + id, "value", "hba1c"))
        .containsExactly("7.25;7.25", "18.5;", "2.5;", ";");
  }

  @Test
  void personCompletesThePatientIndex() throws IOException {
    ConvertedRecords actual = convertTables(directory);

    assertThat(List.of(10, 11, 12))
        .map(id -> actual.formatCells("omop/visit_occurrence/" + id, IDENTITY))
        .containsExactly(
            "1;female;1950-03-07;1950;Ilka;Varga;Main St, 5",
            "2;male;1961-08-09;1961;Na;Öztürk;",
            "100000;;1972-11;1972;;;");
    assertThat(
            convertTables(directory, "none", InputFormat.DEFAULT)
                .formatCells("omop/visit_occurrence/11", IDENTITY))
        .isEqualTo("2;male;;1961;;;");
  }

  @Test
  void indexWithOtherNamesJoinsOnTheSourceValue() throws IOException {
    Path index = directory.resolve("mpi.csv");
    Files.writeString(index, "Ward;MRN;First;NHS number\nA;M-1;Ilka;943\nB;M-2;Na;\nC;;Other;\n");
    var format =
        new InputFormat(
            Map.of("mrn", "patient_id", "first", "given_name"),
            List.of("ward"),
            null,
            "UTF-8",
            null,
            null);

    ConvertedRecords actual = convertTables(directory, index.toString(), format);

    assertThat(
            actual.formatCells(
                "omop/visit_occurrence/10", "patient_id", "given_name", "NHS number", "Ward"))
        .isEqualTo("M-1;Ilka;943;");
    assertThat(actual.formatCells("omop/visit_occurrence/12", "error"))
        .contains(
            "visit_occurrence.csv, line 4: ", "mpi.csv has no row with the person's patient_id")
        .doesNotContain("M-3");
  }

  @Test
  void invalidRowKeepsItsRecordIdAndNamesItsCause() throws IOException {
    appendRows(
        "measurement",
        """
        54,9,3004410,2024-01-03,7,,,
        55,1,HbA1c,2024-01-03,7,,,
        56,1,3004410,2024-01-03,"7,2",,,
        57,1,3004410,2024-01-03,high,,,
        58,1.23457E+11,3004410,2024-01-03,7,,,
        """);

    ConvertedRecords actual = convertTables(directory);

    assertThat(List.of(54, 55, 56, 57, 58))
        .map(id ->
            actual.formatCells("omop/measurement/" + id, "error").replace(directory + "/", ""))
        .satisfiesExactly(
            error ->
                assertThat(error).startsWith("measurement.csv, line 6: the table person has no"),
            error ->
                assertThat(error).contains("line 7: measurement_concept_id: expected a concept"),
            error -> assertThat(error).contains("line 8: ", "--decimal-separator"),
            error -> assertThat(error).contains("line 9: expected a decimal number"),
            error -> assertThat(error).contains("line 10: person_id: the export has rounded"));
  }

  @Test
  void decimalCommasAreReadWhenDeclared() throws IOException {
    writeTable(
        "measurement",
        """
        measurement_id;person_id;measurement_concept_id;measurement_date;value_as_number
        1;1;3004410;2024-01-03;7,25
        2;1;3016723;2024-01-03;1.234,5
        3;1;3016723;2024-01-03;7.25
        """);
    var format = new InputFormat(Map.of(), List.of(), null, "UTF-8", ",", null);

    ConvertedRecords actual = convertTables(directory, "patients", format);

    assertThat(actual.formatCells("omop/measurement/1", "hba1c")).isEqualTo("7.25");
    assertThat(actual.formatCells("omop/measurement/2", "value")).isEqualTo("1234.5");
    assertThat(actual.formatCells("omop/measurement/3", "error")).contains("decimal comma");
  }

  @Test
  void rowsWithOneKeyAreAllKept() throws IOException {
    appendRows(
        "procedure_occurrence", "40,2,1,2024-01-04,\n104,2,2,2024-01-04,\n40,1,3,2024-01-04,\n");

    assertThat(convertTables(directory).records().keySet())
        .filteredOn(id -> id.contains("procedure"))
        .map(id -> id.substring(id.lastIndexOf('/') + 1))
        .containsExactly("40", "40#2", "104", "40#3");
  }

  @Test
  void exportsOfOtherProgramsGiveTheSameRecords() throws Exception {
    var expected = convertTables(directory).records();
    // R's exponent, a data frame's floats and a date as midnight in UTC.
    writeTable(
        "visit_occurrence",
        TestCdm.TABLES
            .get("visit_occurrence")
            .replace("12,100000,0,2024-03-01,,", "12.0,1e+05,NA,2024-03-01T00:00:00Z,NA,")
            .replace(",262,", ",262.0,"));
    writeTable(
        "procedure_occurrence",
        TestCdm.TABLES.get("procedure_occurrence").replace("27447", "27447.00"));
    writeTable(
        "condition_occurrence", TestCdm.TABLES.get("condition_occurrence").replace(",0,", ",0.0,"));
    // Athena's tabs, between which a quote is text.
    Files.delete(directory.resolve("concept.csv"));
    writeTable(
        "CONCEPT",
        TestCdm.TABLES
            .get("concept")
            .replace(", ", " ")
            .replace(',', '\t')
            .replace("\taspirin", "\t\"aspirin"));
    Files.delete(directory.resolve("person.csv"));
    try (var gzip =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("Person.csv.gz")))) {
      gzip.write(TestCdm.TABLES.get("person").toUpperCase(Locale.ROOT).getBytes(UTF_8));
    }
    List<String> lines = TestCdm.TABLES.get("drug_exposure").lines().toList();
    Files.delete(directory.resolve("drug_exposure.csv"));
    writeTable("drug_exposure_1", lines.get(0) + "\r\n" + lines.get(1));
    writeTable("drug_exposure_2", lines.get(0) + "\r\n" + lines.get(2));
    Path parts = Files.createDirectory(directory.resolve("measurement"));
    Files.createFile(parts.resolve("_SUCCESS"));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (FROM '%s/measurement.csv') TO '%s/part-0.parquet'".formatted(directory, parts));
    }
    Files.delete(directory.resolve("measurement.csv"));

    assertThat(convertTables(directory).records()).isEqualTo(expected);
  }

  @Test
  void periodOfAnAbsentPersonIsLeftOut() throws IOException {
    appendRows("observation_period", "61,9,2020-01-01,2020-12-31\n");

    ConvertedRecords actual = convertTables(directory);

    assertThat(actual.records()).hasSize(17);
    assertThat(actual.notes())
        .anyMatch(note -> note.matches("observation periods that are left out.*: 1"));
  }

  @Test
  void absentTableIsOutsideTheSnapshot() throws IOException {
    Files.delete(directory.resolve("measurement.csv"));

    ConvertedRecords actual = convertTables(directory);

    assertThat(actual.prefixes()).hasSize(6).doesNotContain("omop/measurement/");
    assertThat(actual.notes()).contains("the table measurement is absent; its stored records stay");
  }

  @Test
  void malformedTableFailsWithItsFileAndLine() throws IOException {
    Map.of(
            "death", List.of("1,2024-0", "death.csv, line 3: the line has 2 cells"),
            "person", List.of("1,8507,1950,3,7,M-9", "person.csv, line 5: an earlier row has"),
            "patients", List.of("1,Other,Varga,,", "patients.csv, line 5: an earlier row has"),
            "measurement", List.of(",1,1,2024-01-03,7,,,", "line 6: measurement_id is empty"),
            "drug_exposure", List.of("32,\"1", "drug_exposure.csv, line 4: malformed CSV"))
        .forEach((table, example) ->
            assertThatThrownBy(
                    () -> {
                      TestCdm.writeFiles(directory);
                      appendRows(table, example.get(0));
                      convertTables(directory);
                    })
                .hasMessageContaining(example.get(1)));
    TestCdm.writeFiles(directory);
    writeTable("death", "id,date\n1,2024-01-01\n");
    assertThatThrownBy(() -> convertTables(directory))
        .hasMessageContaining("death.csv, line 1: expected a header with the column person_id");
    writeTable("death_2", TestCdm.TABLES.get("death"));
    assertThatThrownBy(() -> convertTables(directory))
        .hasMessageContaining("several files can be the table death");
  }
}
