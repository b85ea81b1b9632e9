package org.ruvale.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.segment.RowGroup;

/** A file gives the rows of its clean form under any combination of settings, or is rejected. */
class FormatSettingsTest {
  private static final long NEW_YEAR = LocalDate.of(2025, 1, 1).toEpochDay();

  private enum Setting {
    COLUMN_NAMES,
    IGNORED_COLUMNS,
    DATE_FORMAT,
    CHARSET,
    DECIMAL_SEPARATOR,
    TIME_ZONE
  }

  @TempDir Path directory;
  private TestSite site;

  @BeforeEach
  void createSite() throws Exception {
    site = new TestSite(directory, "site");
  }

  @Test
  void everyCombinationOfSettingsGivesTheCleanRowInCsvAndParquet() throws Exception {
    site.ingestText("record_id,city,start_date,bmi,cost\nr1,Köln,2025-01-02,24.5,12500");
    for (Set<Setting> settings : Sets.powerSet(EnumSet.allOf(Setting.class))) {
      boolean hasComma = settings.contains(Setting.DECIMAL_SEPARATOR);
      boolean hasZone = settings.contains(Setting.TIME_ZONE);
      boolean hasIgnored = settings.contains(Setting.IGNORED_COLUMNS);
      Charset charset = settings.contains(Setting.CHARSET) ? ISO_8859_1 : UTF_8;
      String idName = settings.contains(Setting.COLUMN_NAMES) ? "Fall" : "record_id";
      String pattern = hasZone ? "dd.MM.yyyy HH:mmZ" : "dd.MM.yyyy";
      String date =
          settings.contains(Setting.DATE_FORMAT)
              ? (hasZone ? "01.01.2025 23:30+0000" : "02.01.2025")
              : (hasZone ? "2025-01-01T23:30Z" : "2025-01-02");
      String cost = hasComma ? "12.500" : "12500.0";
      var format =
          new InputFormat(
              Map.of(idName, "record_id"),
              hasIgnored ? List.of("BMI %") : List.of(),
              settings.contains(Setting.DATE_FORMAT) ? pattern : null,
              charset.name(),
              hasComma ? "," : null,
              hasZone ? "Europe/Berlin" : null);
      String csv =
          "%s;city;start_date;BMI;cost%s\nr1;Köln;%s;%s;%s%s"
              .formatted(
                  idName,
                  hasIgnored ? ";BMI %" : "",
                  date,
                  hasComma ? "24,5" : "24.5",
                  cost,
                  hasIgnored ? ";85" : "");
      byte[] parquet =
          writeParquet(
              "SELECT 'r1' %s, unhex('%s') city, '%s' start_date, 24.5::DOUBLE BMI, '%s' AS cost%s"
                  .formatted(
                      idName,
                      HexFormat.of().formatHex("Köln".getBytes(charset)),
                      date,
                      cost,
                      hasIgnored ? ", 85 \"BMI %\"" : ""));
      for (byte[] file : List.of(csv.getBytes(charset), parquet)) {
        assertThat(site.ingestFile(file, format).changes().unchanged()).as("%s", settings).isOne();
      }
    }
  }

  @Test
  void dateFormatDoesNotApplyToParquetDates() throws Exception {
    var format = new InputFormat(Map.of(), List.of(), "yyyy-dd-MM", "UTF-8", null, null);
    site.ingestFile(
        writeParquet(
            "SELECT 'r1' record_id, DATE '1950-03-04' birth_date, DATE '2025-01-02' start_date,"
                + " '2025-03-01' end_date"),
        format);
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("birth_date")))
        .containsExactly("1950-03-04");
    assertThat(site.readValues("start_date")).containsExactly(NEW_YEAR + 1);
    assertThat(site.readValues("end_date")).containsExactly(NEW_YEAR + 2);
  }

  @Test
  void int96DatesAreNotMovedByAWesternTimeZone() throws Exception {
    // record_id r1 and the naive start_date 2025-01-01, from pyarrow with INT96 timestamps.
    byte[] file =
        Base64.getMimeDecoder()
            .decode(
                """
                UEFSMRUAFRgVGCwVAhUAFQYVBhwAAAACAAAAAgECAAAAcjEVABUkFSQsFQIVABUGFQYcAAAAAgAAAAIBAAAA
                AAAAAAAFjCUAFQQZPDUAGAZzY2hlbWEVBAAVDCUCGAlyZWNvcmRfaWQlAEwcAAAAFQYlAhgKc3RhcnRfZGF0
                ZQAWAhkcGSwmABwVDBklBgAZGAlyZWNvcmRfaWQVABYCFj4WPiYISRwVABUAFQIAPBYEGQYZJgACAAAAJgAc
                FQYZJQYAGRgKc3RhcnRfZGF0ZRUAFgIWShZKJkZJHBUAFQAVAgA8KQYZJgACAAAAFogBFgImCBaIAQAoIHBh
                cnF1ZXQtY3BwLWFycm93IHZlcnNpb24gMjUuMC4wGSwcAAAcAAAA2wAAAFBBUjE=
                """);
    var western = new InputFormat(Map.of(), List.of(), null, "UTF-8", null, "America/New_York");
    assertThatThrownBy(() -> site.ingestFile(file, western)).hasMessageContaining("INT96");
    site.ingestFile(file, new InputFormat(Map.of(), List.of(), null, "UTF-8", null, "Asia/Tokyo"));
    assertThat(site.readValues("start_date")).containsExactly(NEW_YEAR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE"})
  void utf16WithoutAByteOrderMarkNeedsItsCharset(String charset) throws Exception {
    byte[] file = "record_id,city\nr1,Ely".getBytes(Charset.forName(charset));
    assertThatThrownBy(() -> site.ingestFile(file, InputFormat.DEFAULT))
        .hasMessageContaining("for UTF-16, set charset");
    site.ingestFile(file, new InputFormat(Map.of(), List.of(), null, charset, null, null));
    assertThat(site.readTexts("record_id")).containsExactly("r1");
  }

  @Test
  void ignoredNameSelectsOnlyTheMostSimilarColumn() throws Exception {
    var format = new InputFormat(Map.of(), List.of("BMI %", "Cost."), null, "UTF-8", null, null);
    site.ingestFile("record_id,BMI,cost,Cost.\nr1,25,7,8".getBytes(UTF_8), format);
    assertThat(site.readValues("bmi")).containsExactly(250L);
    assertThat(site.readValues("cost")).containsExactly(7L);
  }

  @ParameterizedTest
  @CsvSource({
    "yyyyMMddHHmmssZ, 20241231230000+0000",
    "yyyy-MM-dd''T''HH:mm:ssXXX, 2024-12-31T23:00:00Z",
    "yyyy-MM-dd''T''HH:mm:ss''Z'', 2024-12-31T23:00:00Z",
    "dd/MM/yyyy hh:mm a zzz, 31/12/2024 11:00 PM UTC",
    "EEE MMM dd HH:mm:ss zzz yyyy, Tue Dec 31 23:00:00 GMT 2024"
  })
  void dateFormatWithAnOffsetUsesTheTimeZone(String pattern, String timestamp) throws Exception {
    byte[] file = ("record_id,start_date\nr1," + timestamp).getBytes(UTF_8);
    assertDateNeedsTimeZone(file, pattern.replace("''", "'"));
  }

  @Test
  void timeZoneAppliesToEveryOffset() throws Exception {
    site.ingestFile(
        "record_id,start_date\nr1,2024-12-31 15:30 -0800".getBytes(UTF_8),
        new InputFormat(Map.of(), List.of(), null, "UTF-8", null, "Europe/Berlin"));
    assertThat(site.readValues("start_date")).containsExactly(NEW_YEAR);
  }

  /** The files have the first and the last instant of 2025-01-01 in Berlin. */
  @ParameterizedTest
  @ValueSource(strings = {"converted-type-only.parquet", "zoned-nanoseconds.parquet"})
  void parquetInstantsUseTheTimeZone(String name) throws Exception {
    assertDateNeedsTimeZone(readResource(name), null);
  }

  @Test
  void rejectsRowsBetweenStrayQuotesButReadsAnAddressOfTwoLines() throws Exception {
    String header = "record_id\tstreet\tcity\n";
    for (String rows : List.of("", "r2\tHigh Street\tEly\n")) {
      assertThatThrownBy(() ->
              site.ingestText(header + "r1\t\"Rose Cottage\tEly\n" + rows + "r3\tMill\"\tEly"))
          .hasMessageContainingAll("lines 2 and", "stray quotes");
    }
    site.ingestText("record_id,street,city\nr1,\"Flat 2, Rose Cottage\nHigh Street\",Ely");
    assertThat(site.readRecordIds()).containsExactly("r1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NaT", "NaN", "<NA>", "#N/A", "(null)"})
  void nullMarkerIsAMissingIdentifier(String marker) throws Exception {
    String header = "record_id,patient_id,given_name,family_name,street,health_number\nr1";
    site.ingestText(header + ",,,,,");
    assertThat(site.ingestText(header + ("," + marker).repeat(5)).changes().unchanged()).isOne();
    site.ingestText(header + ",,Nat,NA,,");
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("given_name"))).endsWith("Nat");
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("family_name"))).endsWith("NA");
  }

  @Test
  void rejectsConcatenatedParquetFiles() throws Exception {
    byte[] first = writeParquet("SELECT 'a' || range AS record_id FROM range(10, 22)");
    for (int end : List.of(15, 22, 90)) {
      byte[] second = writeParquet("SELECT 'b' || range AS record_id FROM range(10, " + end + ")");
      assertThatThrownBy(() -> site.ingestFile(Bytes.concat(first, second), InputFormat.DEFAULT))
          .hasMessageContaining("concatenated");
    }
  }

  @Test
  void rejectsAParquetPageThatFailsItsChecksum() throws Exception {
    byte[] file = readResource("page-checksums.parquet");
    assertThat(site.ingestFile(file, InputFormat.DEFAULT).rowCount()).isEqualTo(2);
    file[Bytes.indexOf(file, "first".getBytes(UTF_8))] ^= 1;
    assertThatThrownBy(() -> site.ingestFile(file, InputFormat.DEFAULT))
        .hasMessageContaining("checksum");
  }

  @Test
  void namesTheCauseOfMalformedParquet() throws Exception {
    byte[] file = writeParquet("SELECT 'r1' AS record_id, 'Koln' AS city");
    assertThatThrownBy(
            () -> site.ingestFile(Arrays.copyOf(file, file.length - 30), InputFormat.DEFAULT))
        .isInstanceOf(InvalidBatchException.class)
        .hasMessageContaining("magic bytes");
    file[Bytes.indexOf(file, "Koln".getBytes(UTF_8)) + 1] = (byte) 0xf6;
    assertThatThrownBy(() -> site.ingestFile(file, InputFormat.DEFAULT))
        .hasMessageContaining("UTF8");
    site.ingestFile(file, new InputFormat(Map.of(), List.of("city"), null, "UTF-8", null, null));
    assertThat(site.readRecordIds()).containsExactly("r1");
  }

  @Test
  void ignoredNameSelectsAColumnWithASymbol() throws Exception {
    var format = new InputFormat(Map.of(), List.of("cost", "deleted"), null, "UTF-8", null, null);
    site.ingestFile("record_id,Cost $,Deleted?\nr1,7,true".getBytes(UTF_8), format);
    assertThat(site.readValues("cost")).containsExactly(RowGroup.NULL);
  }

  @Test
  void readsAMultilineCellWithMoreSeparatorsThanARow() throws Exception {
    site.ingestText("record_id,city,street\nr1,Ely,\"Flat 2\nRose Cottage, Mill, Lane, Fen\"");
    assertThat(site.readRecordIds()).containsExactly("r1");
  }

  @Test
  void readsUtf8InABinaryColumnWhateverTheCharset() throws Exception {
    site.ingestFile(
        writeParquet("SELECT 'r1' record_id, encode('Köln') city"),
        new InputFormat(Map.of(), List.of(), null, "windows-1252", null, null));
    assertThat(site.ingestText("record_id,city\nr1,Köln").changes().unchanged()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Q1,", "Export 2025,Ward 3", "Case,Body mass index", "Q1,2025,Ward 3"})
  void skipsATitleLineWithSeparators(String title) throws Exception {
    site.ingestText(title + "\nrecord_id,bmi\nr2,26");
    assertThat(site.readRecordIds()).containsExactly("r2");
  }

  @Test
  void rejectsCompleteRowsAboveTheHeader() {
    assertThatThrownBy(() -> site.ingestText("r1,25\nrecord_id,bmi\nr2,26"))
        .isInstanceOf(InvalidBatchException.class)
        .hasMessageContaining("above the header");
  }

  @Test
  void keepsTheZeroFractionOfACodeBesideOtherFractions() throws Exception {
    site.ingestText("record_id,procedures\nr1,5820.00\nr2,5820.01");
    assertThat(site.readTexts("procedures")).containsExactly("5820.00", "5820.01");
  }

  @Test
  void levelsThatDifferInCaseStayDistinct() {
    var column = Column.ofCategory("genotype", List.of("AA", "Aa", "aa"));
    assertThat(ColumnEncoding.encodeValue(column, "aa")).isEqualTo(2);
  }

  private void assertDateNeedsTimeZone(byte[] file, String pattern) throws Exception {
    var format = new InputFormat(Map.of(), List.of(), pattern, "UTF-8", null, null);
    assertThatThrownBy(() -> site.ingestFile(file, format)).hasMessageContaining("time_zone");
    site.ingestFile(
        file, new InputFormat(Map.of(), List.of(), pattern, "UTF-8", null, "Europe/Berlin"));
    assertThat(site.readValues("start_date")).containsOnly(NEW_YEAR);
  }

  /** From pyarrow's flavor "spark": 00:30 on 1 January without a zone, and on 3 January in UTC. */
  @Test
  void int96TimestampsAreLocalIfTheArrowSchemaHasNoTimeZone() throws Exception {
    var format = new InputFormat(Map.of(), List.of(), null, "UTF-8", null, "America/New_York");
    assertThat(
            site.ingestFile(readResource("int96-with-arrow-schema.parquet"), format)
                .quality()
                .notes())
        .anyMatch(note -> note.contains("time_zone does not apply") && note.contains("start_date"));

    assertThat(site.readValues("start_date")).containsExactly(NEW_YEAR);
    assertThat(site.readValues("end_date")).containsExactly(NEW_YEAR + 1);
  }

  /** From pyarrow without its schema: 00:30 on 1 January, in local time. */
  @Test
  @ExpectedToFail(
      value = "nothing in the file distinguishes local times from UTC",
      withExceptions = AssertionError.class)
  void localInt96TimestampsWithoutAnArrowSchemaKeepTheirDay() throws Exception {
    var format = new InputFormat(Map.of(), List.of(), null, "UTF-8", null, "America/New_York");
    site.ingestFile(readResource("int96-without-arrow-schema.parquet"), format);

    assertThat(site.readValues("start_date")).containsExactly(NEW_YEAR);
  }

  /** Norway had summer time in 1960, so this instant was midnight there. */
  @Test
  @ExpectedToFail(
      value = "the JDK has Berlin's rules for Oslo before 1970",
      withExceptions = AssertionError.class)
  void birthDateAtLocalMidnightBefore1970KeepsItsDay() throws Exception {
    var format = new InputFormat(Map.of(), List.of(), null, "UTF-8", null, "Europe/Oslo");
    String csv =
        "record_id,birth_date,start_date\nr1,1960-06-14T22:00:00Z,2020-06-14\nr2,1960-06-15,2020-06-14";
    site.ingestFile(csv.getBytes(UTF_8), format);

    assertThat(site.readValues("age")).containsExactly(59L, 59L);
  }

  /** After the structure "note", all columns but "cost" have decimals of 76 digits. */
  @Test
  void refusesDecimalsOfOver38Digits() throws Exception {
    var format = new InputFormat(Map.of(), List.of("note"), null, "UTF-8", null, null);

    assertThatThrownBy(() -> site.ingestFile(readResource("wide-decimals.parquet"), format))
        .hasMessageContaining("38 digits")
        .isInstanceOfSatisfying(
            InvalidBatchException.class,
            rejection ->
                assertThat(rejection.getErrors())
                    .map(InputError::column)
                    .containsOnly("record_id", "procedures"));
  }

  private static byte[] readResource(String name) throws Exception {
    return Resources.toByteArray(Resources.getResource("parquet/" + name));
  }

  private byte[] writeParquet(String query) throws Exception {
    Path file = directory.resolve("batch.parquet");
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (COMPRESSION uncompressed)".formatted(query, file));
    }
    return Files.readAllBytes(file);
  }
}
