package org.ruvale.site.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.encoding.DataQualityFlag;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.encoding.NameTable;
import org.ruvale.security.SecretKeys;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.wire.ControlBatch;

/** The name that a site enters for unidentified patients reaches no encoder. */
class SharedIdentitiesTest {
  private static final String HEADER =
      "record_id,patient_id,given_name,family_name,birth_date,sex,street,postal_code\n";

  private TestSite site;

  @BeforeEach
  void createSite(@TempDir Path directory) throws IOException {
    site = new TestSite(directory, "site");
  }

  @ParameterizedTest
  @CsvSource({
    "150,false,1970-07-09",
    "15,false,1970-07-09",
    "15,true,1970-07-09",
    "15,false,1900-01-01"
  })
  void dropsADefaultIdentityHoweverItsRowsAreDividedIntoFiles(
      int fileRowCount, boolean repeatsEarlierRows, String birthDate) throws Exception {
    for (int start = 0; start < 150; start += fileRowCount) {
      BatchSummary summary =
          ingestRows(
              repeatsEarlierRows ? 0 : start,
              start + fileRowCount,
              row -> "p" + row + ",Notfall,Aufnahme," + birthDate + ",,,");

      assertThat(summary.changes().added()).isEqualTo(fileRowCount);
      assertThat(summary.changes().corrected()).isZero();
      assertThat(
              summary.quality().notes().stream().anyMatch(note -> note.contains("no longer link")))
          .isEqualTo(start < 32 && start + fileRowCount >= 32);
    }

    assertThat(readEncodedFamilyNames().values()).hasSize(150).containsOnly("");
  }

  @Test
  void linksAgainOnceFewPatientNumbersHaveTheIdentity() throws Exception {
    ingestRows(0, 40, row -> "p" + row + ",Vera,Lind,1975-05-19,,,");
    ingestRows(0, 30, _ -> "p0,Vera,Lind,1975-05-19,,,");

    assertThat(readEncodedFamilyNames().values()).hasSize(40).containsOnly("Lind");
  }

  @ParameterizedTest
  @CsvSource({"''", "1960-03-04"})
  void namesakesInARegistryDoNotHideADefaultIdentity(String birthDate) throws Exception {
    ingestRows(0, 5000, row -> "p" + row + "," + createNames(row) + ",1950-03-04,,,");
    ingestRows(
        5000,
        5120,
        row -> "p" + row + "," + createNames(10_000 + row / 2) + "," + birthDate + ",,,");
    ingestRows(6000, 6150, row -> "p" + row + ",Notfall,Aufnahme,1970-07-09,,,");
    assertThat(readEncodedFamilyNames().values()).filteredOn(String::isEmpty).hasSize(150);
  }

  @Test
  void siteThatNumbersEachVisitHasNoSharedIdentity() throws Exception {
    ingestRows(0, 1000, row -> "p" + row + "," + createNames(row) + ",1950-03-04,,,");
    ingestRows(1000, 1100, row -> "p" + row + "," + createNames(row - 1000) + ",1950-03-04,,,");
    ingestRows(2000, 2040, row -> "p" + row + ",Vera,Lind,1975-05-19,,,");
    assertThat(readEncodedFamilyNames().values()).doesNotContain("");
  }

  @Test
  void siteThatNumbersEachVisitDropsOnlyAnIdentityWithTwoSexesAndNoAddress() throws Exception {
    ingestRows(0, 1000, row -> "p" + row + "," + createNames(row) + ",1950-03-04,,,");
    ingestRows(1000, 1100, row -> "p" + row + "," + createNames(row - 1000) + ",1950-03-04,,,");
    ingestRows(
        2000,
        2040,
        row -> "p" + row + ",Vera,Lind,1975-05-19," + (row % 10 == 0 ? "male" : "female") + ",,");
    ingestRows(
        2100,
        2140,
        row ->
            "p%d,Kim,Berg,1981-02-11,%s,1 Elm Road,LS1"
                .formatted(row, row < 2125 ? "female" : "male"));
    ingestRows(
        3000,
        3150,
        row ->
            "p"
                + row
                + ",Notfall,Aufnahme,1970-07-09,"
                + (row % 2 == 0 ? "male" : "female")
                + ",,");

    assertThat(readEncodedFamilyNames().values())
        .doesNotContain("Aufnahme")
        .filteredOn(String::isEmpty)
        .hasSize(150);
  }

  @Test
  void siteThatNumbersEachVisitDropsAnIdentityWithTwoSexesAndManyAddresses() throws Exception {
    ingestRows(0, 1000, row -> "p" + row + "," + createNames(row) + ",1950-03-04,,,");
    ingestRows(1000, 1100, row -> "p" + row + "," + createNames(row - 1000) + ",1950-03-04,,,");
    ingestRows(
        3000,
        3150,
        row ->
            "p%d,Notfall,Aufnahme,1970-07-09,%s,%d Elm Road,LS%3$d"
                .formatted(row, row % 2 == 0 ? "male" : "female", 1 + row % 60));

    assertThat(readEncodedFamilyNames().values()).filteredOn(String::isEmpty).hasSize(150);
  }

  @ParameterizedTest
  @CsvSource({"'',25", "'',150", "1900-01-01,25"})
  void dropsADefaultNameWithoutABirthDateThatHasTwoSexesAndManyAddresses(
      String birthDate, int addressCount) throws Exception {
    ingestRows(0, 1000, row -> "p" + row + "," + createNames(row) + ",1950-03-04,,,");
    ingestDefaultName(birthDate, addressCount, row -> row % 2 == 0 ? "male" : "female");

    assertThat(readEncodedFamilyNames().values()).filteredOn(String::isEmpty).hasSize(150);
  }

  @Test
  void siteThatNumbersEachVisitKeepsAPatientWithAChangedSexAndMistypedAddresses() throws Exception {
    ingestRows(0, 1000, row -> "p" + row + "," + createNames(row) + ",1950-03-04,,,");
    ingestRows(1000, 1100, row -> "p" + row + "," + createNames(row - 1000) + ",1950-03-04,,,");
    ingestRows(
        2000,
        2300,
        row ->
            "p%d,Kim,Berg,1981-02-11,%s,1 Elm Road,%d"
                .formatted(
                    row,
                    row < 2150 ? "female" : "male",
                    row % 12 == 0 ? 40_000 + row : row < 2100 ? 51_000 : 61_000));
    // Most of these have the hospital's address, but too many their own for typing errors.
    ingestRows(
        3000,
        3150,
        row ->
            "p%d,Notfall,Aufnahme,1970-07-09,%s,%d Oak Road,LS%3$d"
                .formatted(row, row % 2 == 0 ? "male" : "female", Math.min(row, 3025)));

    assertThat(readEncodedFamilyNames().values())
        .doesNotContain("Aufnahme")
        .filteredOn("Berg"::equals)
        .hasSize(300);
  }

  @Test
  void keepsNamesakesOfTwoSexesAtASiteWithoutBirthDates() throws Exception {
    ingestRows(0, 1000, row -> "p" + row + "," + createNames(row) + ",,,,");
    ingestDefaultName("", 150, row -> row % 2 == 0 ? "male" : "female");

    assertThat(readEncodedFamilyNames().values()).doesNotContain("");
  }

  @Test
  void dropsADefaultNameWithoutABirthDateThatHasOneSexAndManyAddresses() throws Exception {
    ingestRows(0, 1000, row -> "p" + row + "," + createNames(row) + ",1950-03-04,,,");
    ingestDefaultName("", 25, _ -> "male");

    assertThat(readEncodedFamilyNames().values()).filteredOn(String::isEmpty).hasSize(150);
  }

  /** Stores 150 patients under one name, of whom {@code addressCount} have their own address. */
  private void ingestDefaultName(String birthDate, int addressCount, IntFunction<String> getSex)
      throws Exception {
    ingestRows(
        3000,
        3150,
        row ->
            "p%d,Notfall,Aufnahme,%s,%s,%s"
                .formatted(
                    row,
                    birthDate,
                    getSex.apply(row),
                    row - 3000 < addressCount ? row + " Elm Road,LS" + row : ","));
  }

  @Test
  void renumberedPatientIsEncodedDespiteTheSampleOfItsEarlierRows() throws Exception {
    ingestRows(0, 40, row -> "p" + row + ",Vera,Lind,1975-05-19,,,");
    NameCounts.Builder sample = NameCounts.builder(40);
    Identities.readIdentities(site.readRowGroups().getFirst()).forEach(sample::add);
    NameCounts counts = sample.build();
    ingestRows(0, 40, _ -> "p77,Vera,Lind,1975-05-19,,,");
    Identity identity = Identities.readIdentities(site.readRowGroups().getLast()).getFirst();
    StoredBatch batch = site.log.getBatchOfRow(40);
    var earlierReleaseBatch =
        new StoredBatch(batch.entry().toBuilder().clearLiveRowDigest().build(), batch.segment());

    assertThat(isPlaceholder(identity, Identities.selectNameCounts(counts, batch))).isFalse();
    assertThat(isPlaceholder(identity, Identities.selectNameCounts(counts, earlierReleaseBatch)))
        .isTrue();
  }

  private static boolean isPlaceholder(Identity identity, NameCounts counts) {
    var encoder =
        new Encoder(
            SecretKeys.createKey(Hashing.sha256().hashInt(1)),
            "site",
            new EncodingSettings(100_000, List.of(), NameTable.getBuiltIn()),
            counts);
    return DataQualityFlag.PLACEHOLDER_IDENTITY.isSet(
        encoder.encode(identity, new byte[encoder.getEncodingBytes()], 0));
  }

  @ParameterizedTest
  @CsvSource({"2500", "0"})
  void fileAndItsCopiesOfEarlierRowsAreOneBatch(int firstRow) throws Exception {
    BatchSummary summary = ingestDefaultNameAfterEarlierRows(firstRow);

    assertThat(site.listEntries())
        .extracting(ControlBatch::getRowCount, ControlBatch::getRequiredSequencesList)
        .containsExactly(tuple(2500L, List.of()), tuple(2520L, List.of(0L)));
    assertThat(summary.quality().notes())
        .filteredOn(note -> note.contains("no longer link"))
        .hasSize(1);
    assertThat(readEncodedFamilyNames().values()).hasSize(2520).containsOnly("");
  }

  @ExpectedToFail(
      value = "The copies are in the file's batch",
      withExceptions = AssertionError.class)
  @Test
  void copiesOfEarlierRowsDoNotMakeASmallFileLargeEnoughToBeDeferred() throws Exception {
    ingestDefaultNameAfterEarlierRows(2500);
    assertThat(site.listEntries().getLast().getRowCount()).isLessThanOrEqualTo(2000);
  }

  @ExpectedToFail(
      value = "The file's batch requires the batches of its copies' originals",
      withExceptions = AssertionError.class)
  @Test
  void fileDoesNotRequireADeferredBatchWhoseRowsItCopies() throws Exception {
    IntFunction<String> formatIdentifiers = row -> "p" + row + ",Notfall,Aufnahme,1970-07-09,,,";
    ingestRows(0, 20, formatIdentifiers);
    site.deferredSequences = List.of(0L);
    ingestRows(20, 40, formatIdentifiers);
    assertThat(site.listEntries().getLast().getRequiredSequencesList()).isEmpty();
  }

  /** Stores 2,500 rows, then a file from {@code firstRow} that makes their name a default. */
  private BatchSummary ingestDefaultNameAfterEarlierRows(int firstRow) throws Exception {
    IntFunction<String> formatIdentifiers =
        row -> "p" + (row < 2500 ? 100 + row % 20 : row) + ",Notfall,Aufnahme,1970-07-09,,,";
    ingestRows(0, 2500, formatIdentifiers);
    return ingestRows(firstRow, 2520, formatIdentifiers);
  }

  private static String createNames(int seed) {
    var random = new SplittableRandom(seed);
    return Stream.generate(
            () -> random.ints(9, 'a', 'y').mapToObj(Character::toString).collect(joining()))
        .limit(2)
        .collect(joining(","));
  }

  @ExpectedToFail(
      value = "These are also the rows of 32 patients",
      withExceptions = AssertionError.class)
  @Test
  void keepsAPatientWith32NumbersAndNoAddress() throws Exception {
    ingestRows(0, 32, row -> "p" + row + ",Vera,Lind,1975-05-19,female,,");
    assertThat(readEncodedFamilyNames().values()).containsOnly("Lind");
  }

  @Test
  void keepsAPatientWhoHasOneSexAndAddressUnder60Numbers() throws Exception {
    ingestRows(0, 60, row -> "p" + row + ",Vera,Lind,1975-05-19,female,1 Elm Road,LS1");

    assertThat(readEncodedFamilyNames().values()).hasSize(60).containsOnly("Lind");
  }

  @ExpectedToFail(
      value = "These are also the rows of one patient with several numbers",
      withExceptions = AssertionError.class)
  @Test
  void dropsADefaultIdentityOf31Patients() throws Exception {
    ingestRows(0, 31, row -> "p" + row + ",Notfall,Aufnahme,1970-07-09,,,");

    assertThat(readEncodedFamilyNames().values()).containsOnly("");
  }

  private BatchSummary ingestRows(int start, int end, IntFunction<String> formatIdentifiers)
      throws Exception {
    return site.ingestText(
        IntStream.range(start, end)
            .mapToObj(row -> "r" + row + "," + formatIdentifiers.apply(row))
            .collect(joining("\n", HEADER, "\n")));
  }

  /** Returns what the encoder gets of each record's last row. */
  private Map<String, String> readEncodedFamilyNames() {
    Map<String, String> familyNames = new HashMap<>();
    site.log
        .listRowGroups(0, site.log.getRowCount())
        .forEach(group -> {
          for (Identity identity : Identities.readIdentities(site.log.readRowGroup(group))) {
            familyNames.put(
                identity.recordId(),
                Identities.removeSharedIdentity(identity, group.batch()).familyName());
          }
        });
    return familyNames;
  }
}
