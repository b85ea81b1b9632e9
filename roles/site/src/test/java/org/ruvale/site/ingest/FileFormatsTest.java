package org.ruvale.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;
import static org.ruvale.site.segment.RowGroup.NULL;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.segment.RowGroup;

class FileFormatsTest {
  private static final String HEADER =
      "record_id,family_name,birth_date,sex,start_date,end_date,diagnoses,hba1c,cost\n";
  private static final String ROWS =
      """
      r1,Müller,1950-03-04,F,2025-01-02,2025-01-13,I50.9|e11,7.5,12000
      r2,Smith,1980-02-31,x,2025-05-06,,,,
      """;
  private static final String CLEAN = HEADER + ROWS;

  @TempDir Path directory;
  private TestSite site;

  @BeforeEach
  void createSite() throws Exception {
    site = new TestSite(directory, "site");
  }

  static Stream<String> listEquivalentFiles() {
    return Stream.of(
        CLEAN,
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace(',', '\t'),
        "sep=;\n" + CLEAN.replace(',', ';').replace("7.5", "7,5").replace("12000", "12.000,00"),
        "Export, \"May\n\n" + HEADER + "\n,,,\n" + ROWS + HEADER,
        CLEAN.replace("record_id", " Record ID").replace("hba1c", "HbA1c"),
        CLEAN.replace(",", " , ").replace("Smith", "\"Smith\""),
        CLEAN.replace("\n", ",\n"),
        CLEAN.replace("2025-01-02", "2025/1/2 10:30").replace("1950-03-04", "4 Mar 1950"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsCsvAsSpreadsheetsSaveIt(String csv) throws Exception {
    assertCleanValues(csv.getBytes(UTF_8), InputFormat.DEFAULT);
  }

  @Test
  void readsUtf16AndGzip() throws Exception {
    assertCleanValues(compressBytes(CLEAN.getBytes(UTF_16)), InputFormat.DEFAULT);
  }

  @Test
  void readsConfiguredNamesDatesAndCharset() throws Exception {
    String csv =
        """
        Fall;Name;Station;birth_date;sex;start_date;end_date;diagnoses;hba1c;cost
        r1;Müller;3;04.03.1950;F;2.1.2025;13.01.2025;I50.9|e11;7,5;12.000
        r2;Smith;4;31.02.1980;x;06.05.2025;;;;
        """;
    var format =
        new InputFormat(
            Map.of("fall", "record_id", "Name", "family_name"),
            List.of("station"),
            "dd.MM.yyyy",
            "windows-1252",
            ",",
            null);
    byte[] file = csv.getBytes(Charset.forName("windows-1252"));
    assertCleanValues(file, format);
    assertThat(site.ingestFile(file, format).quality().ignoredColumns()).containsExactly("Station");
  }

  @Test
  void readsTypedParquet() throws Exception {
    String query =
        """
        FROM (VALUES
          ('r1', 'Müller', '1950-03-04', 'F', DATE '2025-01-02', TIMESTAMP '2025-01-13 08:00:00',
           ['I50.9', 'e11'], 7.5::FLOAT, 12000::DOUBLE),
          ('r2', 'Smith', '1980-02-31', 'x', DATE '2025-05-06', NULL, NULL, NULL, NULL))
          AS batch(%s)
        """
            .formatted(HEADER.strip());
    assertCleanValues(writeParquet(query), InputFormat.DEFAULT);
    assertThat(listErrors("PAR1 and nothing else").getFirst().cause()).contains("Parquet");
    assertThat(site.segmentDirectory).isDirectoryNotContaining("glob:**.tmp");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          start_date! 01/02/2025! ambiguous
          start_date! 2025-02-30! valid ISO 8601 date
          start_date! 45658! day number
          start_date! 2-Jan-25! two-digit year
          start_date! 01/02/25! two-digit year
          patient_id! 1.23457E+11! scientific notation
          postal_code! 1,2E+05! scientific notation
          hba1c! 20.1! from 3.0 to 20.0
          hba1c! 20.05! from 3.0 to 20.0
          hba1c! high! empty cell
          cost! 1.000! decimal_separator
          cost! 1,234! decimal_separator
          cost! 1e99! from 0 to 1000000
          record_type! ward! inpatient
          diagnoses! heart failure! ICD-10
          diagnoses! I50,9! ICD-10
          diagnoses! E10-E14! ICD-10
          diagnoses! I21.9 A! excluded
          diagnoses! C50.9 VL! suspected
          diagnoses! I50.9V! suspected
          diagnoses! I10z! former
          diagnoses! NA|E11.9|NA! principal diagnosis
          diagnoses! |E11.9! principal diagnosis
          diagnoses! NULL, E11.9! principal diagnosis
          diagnoses! I50.9A! excluded
          diagnoses! S72.01VR! suspected
          medications! A10/B01! letters and digits
          procedures! 47,10! separate codes by |
          procedures! 5-820 00! separate codes by |
          start_date! 2014-12-31T23:00:00Z! time_zone
          start_date! 2014-12-31 23:00:00+00! time_zone
          start_date! 03142015! ambiguous
          patient_id! 1.2345678E11! scientific notation
          deleted! maybe! true
          """)
  void namesLineColumnAndCauseOfInvalidCell(String column, String cell, String cause) {
    InputError error = listErrors("record_id;%s\nr1;\nr2;%s\n".formatted(column, cell)).getFirst();
    assertThat(error.line()).isEqualTo(3);
    assertThat(error.column()).isEqualTo(column);
    assertThat(error.cause()).contains(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total",
        "Grand Total:",
        "Total (2 rows)",
        "Sub-total",
        "Total(2)",
        "Total Result",
        "Grand Sum",
        "Total\0\0",
        "Total: 2",
        "(2 rows)",
        "Summe",
        "Insgesamt",
        "Gesamtergebnis"
      })
  void rejectsARowOfTotals(String label) {
    assertThat(listErrors("record_id,cost\nsum-1,3\ntotal_2,4\n%s,7\n".formatted(label)))
        .singleElement()
        .satisfies(error -> {
          assertThat(error.line()).isEqualTo(4);
          assertThat(error.cause()).contains("is a total");
        });
  }

  @Test
  @ExpectedToFail(
      value = "only English and German labels are known",
      withExceptions = AssertionError.class)
  void rejectsARowOfTotalsInAnotherLanguage() {
    assertThatThrownBy(() -> site.ingestText("record_id,cost\nr1,3\nr2,4\nTotaal,7\n"))
        .hasMessageContaining("is a total");
  }

  @Test
  void listsErrorsOfAllRowGroupsInLineOrder() {
    String rows =
        IntStream.range(0, 20_000)
            .mapToObj(row -> "r" + row + (row % 10 == 0 ? ",5" : ",25"))
            .collect(joining("\n"));
    var failure =
        catchThrowableOfType(
            InvalidBatchException.class, () -> site.ingestText("title\nrecord_id,bmi\n" + rows));
    assertThat(failure.getErrorCount()).isEqualTo(2000);
    assertThat(failure.getErrors().stream().map(InputError::line))
        .hasSize(1000)
        .isSorted()
        .startsWith(3L, 13L);
    assertThat(site.segmentDirectory).isEmptyDirectory();
  }

  @Test
  void rejectsMalformedStructure() {
    assertThat(listErrors("record_id,diagnosis,Record-ID\n"))
        .extracting(InputError::column)
        .containsExactly("diagnosis", "Record-ID");
    assertThat(listErrors("record_id,city,\n,a,\nr2\nr3,a,,\nr4,a,b\nr5,\"a\nr6,b,\n"))
        .extracting(InputError::line, InputError::column)
        .containsExactly(
            tuple(2L, "record_id"),
            tuple(3L, null),
            tuple(4L, null),
            tuple(5L, "#3"),
            tuple(6L, null));
    assertThat(listErrors("").getFirst().cause()).contains("empty");
    assertThat(listErrors("id,name\n1,a\n").getFirst().cause()).contains("column_names");
    assertThat(
            listErrors("record_id,start_date,end_date\nr,2025-01-02,2025-01-01").getFirst().cause())
        .contains("before start_date");
  }

  @Test
  void rejectsWrongCharset() {
    byte[] file = CLEAN.getBytes(Charset.forName("windows-1252"));
    assertThatThrownBy(() -> site.ingestFile(file, InputFormat.DEFAULT))
        .hasMessageContainingAll("line 2, column family_name", "charset");
  }

  @Test
  void rejectsRoundedRecordIdsAndOversizedLines() {
    assertThat(listErrors("record_id\n1.23457E+11\n").getFirst().cause()).contains("as text");
    assertThat(listErrors("record_id,city\nr1," + "x".repeat(1 << 20)).getFirst().cause())
        .contains("262144");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          01/02/1980! date_format
          03141950! date_format
          3141950! date_format
          1950-14-03! date_format
          500314! ISO 8601
          14. März 1950! ISO 8601
          -624931200000! date_format
          29252! day number
          18350! day number
          20011! day number
          1-Feb-80! two-digit year
          2045-03-14! century
          0050-03-14! century
          1950-03-13T23:00:00Z! time_zone
          """)
  void rejectsFileWhoseBirthDatesOftenGiveNoAge(String birthDate, String cause) {
    String header = "record_id;start_date;birth_date\n";
    String row = "r;2020-01-01;%s\n";
    String rows = row.formatted(birthDate) + row.formatted("1980-01-13").repeat(2);
    assertThat(listErrors(header + rows.repeat(10)).getFirst().cause()).contains(cause);
    assertThat(listErrors(header + row.formatted(birthDate).repeat(3)).getFirst().column())
        .isEqualTo("birth_date");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1950-03-14-00.00.00.000000",
        "1950-03-14 00:00:00 UTC",
        "1950-03-14T00:00:00.000Z",
        "1950-03-14 00:00:00 CET",
        "1950-03-14T00:00:00+01:00",
        "1950-03-14 00:00:00.0000000 -05:00",
        "14MAR1950:00:00:00",
        "19500314083000",
        "19500314.0",
        "Mar 14 1950 12:00AM"
      })
  void readsBirthDatesAsDatabasesExportThem(String birthDate) throws Exception {
    site.ingestText(
        "record_id,birth_date,start_date\nr1,%s,2020-03-14\nr2,%1$s,2020-03-13"
            .formatted(birthDate));
    assertThat(site.readValues("age")).containsExactly(70L, 69L);
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("birth_date")))
        .containsOnly("1950-03-14");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1950",
        "1950-03",
        "1950-00-00",
        "03/1950",
        "0000-00-00",
        "1950-02-31",
        "1950-83-04",
        "unknown"
      })
  void acceptsFileWithOnlyPartialMistypedOrUnknownBirthDates(String birthDate) throws Exception {
    site.ingestText("record_id,birth_date\n" + ("r," + birthDate + "\n").repeat(20));
    assertThat(site.readValues("age")).containsExactly(NULL);
  }

  @Test
  void derivesNoAgeFromPlaceholderBirthDate() throws Exception {
    site.ingestText(
        """
        record_id,birth_date,start_date
        r1,1970-01-01,2025-06-01
        r2,2000-01-01,2025-06-01
        r3,1900-01-01,1990-06-01
        r4,1970-01-02,2025-06-01
        """);
    assertThat(site.readValues("age")).containsExactly(NULL, NULL, NULL, 55L);
  }

  @Test
  void birthYearGivesAnAgeWithoutAFullBirthDate() throws Exception {
    String header = "record_id,birth_date,birth_year,start_date\n";
    site.ingestText(
        header
            + """
            r1,,1950.0,2025-01-02
            r2,1950-12,1950,2025-01-02
            r3,1950-12-24,1950,2025-01-02
            r4,1970-01-01,1970,2025-01-02
            r5,,9999,2025-01-02
            r6,1960-12,1950,2025-01-02
            """);
    assertThat(site.readValues("age")).containsExactly(75L, 75L, 74L, NULL, NULL, NULL);

    assertThat(site.ingestText(header + "r1,,1950,2025-01-02").changes().unchanged()).isOne();
    assertThat(site.ingestText(header + "r1,,1951,2025-01-02").changes().corrected()).isOne();
    assertThat(listErrors(header + "r1,,50,").getFirst().cause()).contains("four digits");
  }

  @Test
  void notesAFileWhoseBirthDatesAreOnlyYears() throws Exception {
    assertThat(
            site.ingestText("record_id,birth_date,start_date\nr1,1950,2025-01-02")
                .quality()
                .notes())
        .anyMatch(note -> note.contains("no row has an age") && note.contains("birth_year"));
  }

  @Test
  void explainsAFileWithoutRecordIds() throws Exception {
    assertThat(listErrors("{\"resourceType\":\"Patient\"}\n").getFirst().cause())
        .contains("is JSON");
    assertThat(listErrors("patient_id,deleted\n7,true\n").getFirst().cause())
        .contains("not a patient");
  }

  /** A row group has more invalid cells than one pass lists. */
  @Test
  void acceptsTheValidRowsAndAccountsForTheOthers() throws Exception {
    var csv = new StringBuilder("record_id,bmi,cost\n");
    for (int row = 0; row < 9000; row++) {
      csv.append("r" + row + List.of(",25,1\n", ",82,-1\n", ",25\n").get(row % 3));
    }
    site.rejectedRows = new RejectedRows();

    assertThat(site.ingestText(csv.toString()).changes().added()).isEqualTo(3000);

    assertThat(site.readValues("bmi")).containsOnly(250L);
    assertThat(site.rejectedRows.listRows()).hasSize(6000);
    assertThat(site.rejectedRows.listRows().getFirst())
        .returns(3L, RejectedRows.RejectedRow::line)
        .returns(List.of("r1", "82", "-1"), RejectedRows.RejectedRow::cells)
        .returns(
            List.of("bmi", "cost"), row -> row.errors().stream().map(InputError::column).toList());
    site.rejectedRows = new RejectedRows();
    assertThat(listErrors("record_id,bmi\nr1,82").getFirst().cause())
        .contains("every row is invalid");
  }

  @Test
  void keepsFewDefectiveBirthDates() throws Exception {
    String csv =
        "record_id,birth_date\n" + "r,01/02/1980\n".repeat(10) + "r,1980-01-03\n".repeat(50);
    var quality = site.ingestText(csv + "r,1980-01-02\nr,1980\nr,\n").quality();
    assertThat(quality.emptyCells()).isEqualTo(Map.of("birth_date", 1L));
    assertThat(quality.identifierProblems()).containsEntry("partial_birth_date", 1L);
    assertThat(quality.notes().getFirst()).contains("no age: 10, the first on line 2");
  }

  @Test
  void rejectsFileWithAnotherCodingOfSex() throws Exception {
    assertThat(listErrors("record_id,sex\n" + "r,M\nr,W\n".repeat(10)).getFirst())
        .returns(3L, InputError::line)
        .returns("sex", InputError::column);
    site.ingestText("record_id,sex\n" + "r,M\nr,U\n".repeat(10));
    assertThat(site.readValues("sex")).containsExactly(NULL);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      textBlock =
          """
          procedures = 94640.0 = 94640
          procedures = 94640,00 = 94640
          procedures = 81.0 = 81.0
          procedures = 5-820.00 8-930 = 5-820.00|8-930
          procedures = 47.10, 47.19;00100 = 47.10|47.19|00100
          procedures = 66h..|66H..|4548-4 = 66h..|66H..|4548-4
          medications = 161.0|1191.00 = 161|1191
          diagnoses = H01.00A|M35.0A|Z51.A|QA0.8|S02.11BG|S0211GB|O35.GXX0 = H0100A|M350A|Z51A|QA08|S0211BG|S0211GB|O35GXX0
          medications = A10BA02 C03CA01 = A10BA02|C03CA01
          medications = A10B A02|c03ca01 = A10BA02|c03ca01
          medications = A10B A02, C09A A05 = A10BA02|C09AA05
          medications = A10B A02 C09A A05 B01 = A10BA02|C09AA05|B01
          diagnoses = I50.9G|S72.01GL = I509|S7201
          diagnoses = F32.A|C91.Z|M06.0A|C7A.1|I21.A1 = F32A|C91Z|M060A|C7A1|I21A1
          diagnoses = D75.A|E88.A|D75A|E88A|G43.A|d47.z = D75A|E88A|D75A|E88A|G43A|D47Z
          medications = NULL = ''
          medications = A10BA02|\\N|nan = A10BA02
          diagnoses = NA = ''
          diagnoses = E11.3†|H36.0* = E113|H360
          diagnoses = E10.40+G63.2* = E1040|G632
          diagnoses = J15.2 U80.0! = J152|U800
          diagnoses = I10.90 G;S72.01 G L = I1090|S7201
          diagnoses = I50.9,E11.9 = I509|E119
          diagnoses = I50.-|S72.001A = I50|S72001A
          """)
  void readsCodeLists(String column, String cell, String expected) throws Exception {
    site.ingestText("record_id\t%s\nr1\t%s".formatted(column, cell));
    assertThat(site.readTexts(column)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "cost, 1234.56, 1235",
    "cost, 0.49, 0",
    "bmi, 24.22, 242",
    "bmi, 24.25, 243",
    "hba1c, 7.3999999999999995, 74",
    "hba1c, NA, " + NULL,
    "start_date, NULL, " + NULL,
    "record_type, \\N, " + NULL
  })
  void roundsNumbersAndReadsNullMarkers(String column, String cell, long expected)
      throws Exception {
    site.ingestText("record_id,%s\nr1,%s".formatted(column, cell));
    assertThat(site.readValues(column)).containsExactly(expected);
  }

  @Test
  void namesTheOptionThatIgnoresAnUnnamedColumn() throws Exception {
    String csv = ",record_id,\n0,r1,25\n";
    assertThat(listErrors(csv).getFirst().cause()).contains("'#1' in ignored_columns");
    site.ingestFile(
        csv.getBytes(UTF_8),
        new InputFormat(Map.of("#3", "bmi"), List.of("#1"), null, "UTF-8", null, null));
    assertThat(site.readValues("bmi")).containsExactly(250L);
  }

  @Test
  void rejectsEveryTruncationInsideAGzipMember() throws Exception {
    byte[] first = compressBytes("record_id\nr1\n".getBytes(UTF_8));
    byte[] file = Bytes.concat(first, compressBytes("r2\n".getBytes(UTF_8)));
    for (int size = 2; size < file.length; size++) {
      byte[] truncated = Arrays.copyOf(file, size);
      if (size != first.length) {
        assertThatThrownBy(() -> site.ingestFile(truncated, InputFormat.DEFAULT))
            .isInstanceOf(InvalidBatchException.class)
            .hasMessageContaining("gzip");
      }
    }
    byte[] damaged = file.clone();
    damaged[first.length] ^= 1;
    assertThatThrownBy(() -> site.ingestFile(damaged, InputFormat.DEFAULT))
        .hasMessageContaining("gzip");
    assertThat(site.ingestFile(file, InputFormat.DEFAULT).rowCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"Europe/Berlin, 2015-01-01", "America/New_York, 2014-12-31"})
  void readsParquetInstantsInTheConfiguredZoneOnly(String zone, LocalDate expected)
      throws Exception {
    byte[] file =
        writeParquet(
            """
            SELECT 'r1' AS record_id, TIMESTAMPTZ '2015-01-01 00:00:00+01' AS start_date,
                   TIMESTAMPTZ '1950-03-14 00:00:00+00' AS birth_date
            """);
    assertThatThrownBy(() -> site.ingestFile(file, InputFormat.DEFAULT))
        .hasMessageContainingAll("start_date", "time_zone");
    site.ingestFile(file, new InputFormat(Map.of(), List.of(), null, "UTF-8", null, zone));
    assertThat(site.readValues("start_date")).containsExactly(expected.toEpochDay());
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("birth_date")))
        .containsExactly("1950-03-14");
  }

  @Test
  void readsParquetByColumnType() throws Exception {
    site.ingestFile(
        writeParquet(
            """
            SELECT 6::DECIMAL(18, 3) AS record_id, 123456789012::DOUBLE AS patient_id,
                   encode('Müller') AS family_name, [encode('I50.9'), NULL] AS diagnoses,
                   94640::DOUBLE AS procedures, 'NaN'::DOUBLE AS bmi, 7.4::FLOAT AS hba1c,
                   0::DOUBLE AS deleted, TIMESTAMP_NS '2025-01-02 23:59:59.999' AS start_date,
                   NULL AS city, encode('') AS street
            """),
        InputFormat.DEFAULT);
    assertThat(site.readRecordIds()).containsExactly("6");
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("patient_id")))
        .containsExactly("123456789012");
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("family_name")))
        .containsExactly("Müller");
    assertThat(site.readTexts("diagnoses")).containsExactly("I509");
    assertThat(site.readTexts("procedures")).containsExactly("94640");
    assertThat(site.readValues("bmi")).containsExactly(NULL);
    assertThat(site.readValues("hba1c")).containsExactly(74L);
    assertThat(site.readValues("start_date"))
        .containsExactly(LocalDate.of(2025, 1, 2).toEpochDay());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '"',
      textBlock =
          """
          '\\xFC'::BLOB AS family_name! character set
          {'first': 'Ada'} AS given_name! Parquet column
          47.10::DOUBLE AS procedures! as text
          47.10::DECIMAL(4, 2) AS procedures! as text
          123456789::FLOAT AS patient_id! rounded
          12345678901234567890::DOUBLE AS patient_id! rounded
          """)
  void rejectsParquetValuesThatTheirTypeHasLost(String column, String cause) throws Exception {
    byte[] file = writeParquet("SELECT 'r1' AS record_id, " + column);
    assertThatThrownBy(() -> site.ingestFile(file, InputFormat.DEFAULT))
        .hasMessageContaining(cause);
  }

  @Test
  void storesOnlyRecordIdOfWithdrawal() throws Exception {
    site.ingestText("record_id,city\nr1,Ely");
    site.ingestText("record_id,deleted,city,bmi\nr1,TRUE,Ashwick,25");
    assertThat(site.readValues(RowGroup.DELETED)).containsExactly(NULL, 1L);
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("city"))).containsExactly("Ely", "");
    assertThat(site.readValues("bmi")).containsOnly(NULL);
  }

  private static byte[] compressBytes(byte[] bytes) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }

  private byte[] writeParquet(String query) throws Exception {
    Path file = directory.resolve("batch.parquet");
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s'".formatted(query, file));
    }
    return Files.readAllBytes(file);
  }

  private List<InputError> listErrors(String csv) {
    return catchThrowableOfType(InvalidBatchException.class, () -> site.ingestText(csv))
        .getErrors();
  }

  private void assertCleanValues(byte[] file, InputFormat format) throws Exception {
    site.ingestFile(file, format);
    long secondStart = LocalDate.of(2025, 5, 6).toEpochDay();
    assertThat(site.readTexts("record_id")).containsExactly("r1", "r2");
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("family_name")))
        .containsExactly("Müller", "Smith");
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("birth_date")))
        .containsExactly("1950-03-04", "1980-02-31");
    assertThat(site.readValues("sex")).containsExactly(0L, NULL);
    assertThat(site.readValues("age")).containsExactly(74L, NULL);
    assertThat(site.readValues("start_date"))
        .containsExactly(LocalDate.of(2025, 1, 2).toEpochDay(), secondStart);
    assertThat(site.readValues("end_date"))
        .containsExactly(LocalDate.of(2025, 1, 13).toEpochDay(), NULL);
    assertThat(site.readTexts("diagnoses")).containsExactly("I509|E11", "");
    assertThat(site.readValues("hba1c")).containsExactly(75L, NULL);
    assertThat(site.readValues("cost")).containsExactly(12000L, NULL);
  }
}
