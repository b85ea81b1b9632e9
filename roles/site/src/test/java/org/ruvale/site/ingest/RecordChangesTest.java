package org.ruvale.site.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.site.segment.RowChanges;
import org.ruvale.site.segment.RowGroup;

/** Which rows of a file a site stores, and in which order. */
class RecordChangesTest {
  private static final int WITHDRAWN = -1;

  @TempDir Path directory;
  private TestSite site;

  @BeforeEach
  void createSite() throws IOException {
    site = new TestSite(directory, "site");
  }

  @Test
  void randomBatchesMatchAMapOfRecords() throws Exception {
    var random = new Random(1);
    Map<String, Integer> expectedCosts = new HashMap<>();
    for (int batch = 0; batch < 12; batch++) {
      var csv = new StringBuilder("record_id,deleted,cost\n");
      Map<String, Integer> lastCosts = new HashMap<>();
      int rowCount = 1 + random.nextInt(batch % 2 == 0 ? 12_000 : 50);
      for (int row = 0; row < rowCount; row++) {
        String recordId = "r" + random.nextInt(15_000);
        int cost = random.nextInt(WITHDRAWN, 3);
        lastCosts.put(recordId, cost);
        csv.append(recordId + (cost == WITHDRAWN ? ",true,\n" : ",," + cost + "\n"));
      }
      Multiset<String> effects = HashMultiset.create();
      lastCosts.forEach((recordId, cost) -> effects.add(applyRow(expectedCosts, recordId, cost)));

      assertThat(site.ingestText(csv.toString()).changes())
          .isEqualTo(
              new RowChanges(
                  effects.count("added"),
                  effects.count("corrected"),
                  effects.count("withdrawn"),
                  effects.count("unchanged"),
                  rowCount - lastCosts.size(),
                  effects.count("unknown")));
      assertThat(readCosts()).isEqualTo(expectedCosts);
      List<String> recordIds = site.readRecordIds();
      assertThat(
              site.index.findLiveRows(recordIds.size()).stream().mapToObj(recordIds::get).sorted())
          .isEqualTo(
              expectedCosts.keySet().stream()
                  .filter(recordId -> expectedCosts.get(recordId) != WITHDRAWN)
                  .sorted()
                  .toList());
    }
  }

  @Test
  void sameValuesInAnotherLayoutAreNoChange() throws Exception {
    site.ingestText("record_id,city,start_date,diagnoses,bmi\nr1,Ely,2025-01-02,I50.9,25");
    assertThat(
            site.ingestText(
                    "BMI;diagnoses;record_id;cost;start_date;city\n25,0;i509;r1;;2025/1/2; Ely")
                .changes())
        .isEqualTo(new RowChanges(0, 0, 0, 1, 0, 0));
    assertThat(site.log.getBatchCount()).isEqualTo(1);
  }

  @Test
  void changeOfAnyOneColumnIsACorrection() throws Exception {
    List<String> columns =
        List.of("patient_id", "city", "health_number", "procedures", "systolic_bp", "cost");
    String header = "record_id," + String.join(",", columns) + "\nr1,";
    List<String> cells = new ArrayList<>(Collections.nCopies(columns.size(), "100"));
    site.ingestText(header + String.join(",", cells));
    for (int index = 0; index < columns.size(); index++) {
      for (String cell : List.of("101", "")) {
        cells.set(index, cell);
        assertThat(site.ingestText(header + String.join(",", cells)).changes().corrected()).isOne();
      }
    }
  }

  @Test
  void rowOrderDependsOnTheSiteKeyAndNotOnTheFile() throws Exception {
    int rowCount = 10_000;
    site.ingestText(formatFile("record_id", rowCount, row -> "" + row));
    var sameKey = new TestSite(directory.resolve("copy"), "site");
    sameKey.ingestText(formatFile("record_id", rowCount, row -> "" + (rowCount - 1 - row)));
    var otherKey = new TestSite(directory, "other");
    otherKey.ingestText(formatFile("record_id", rowCount, row -> "" + row));

    List<String> order = site.readRecordIds();
    assertThat(order).isEqualTo(sameKey.readRecordIds()).isNotEqualTo(otherKey.readRecordIds());
    long sameDecileCount =
        IntStream.range(0, rowCount)
            .filter(row -> Integer.parseInt(order.get(row)) / 1000 == row / 1000)
            .count();
    // Chance gives 1,000, with a standard deviation of 30.
    assertThat(sameDecileCount).isBetween(850L, 1150L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {"6000 6000.0", "6000 6000.000000", "6000.0 6000", "6000.0 6000,00", "0 0.0"})
  void integerWithAFractionOfZerosIsTheSameRecord(String stored, String exported) throws Exception {
    site.ingestText("record_id;cost\n" + stored + ";1");
    assertThat(site.ingestText("record_id;cost\n" + exported + ";1").changes().unchanged()).isOne();
    assertThat(site.ingestText("record_id;cost\n" + exported + ";2").changes().corrected()).isOne();
    assertThat(site.ingestText("record_id;deleted\n" + exported + ";1").changes().withdrawn())
        .isOne();
    assertThat(readCosts()).isEqualTo(Map.of(stored, WITHDRAWN));
  }

  @ParameterizedTest
  @CsvSource({"007, 7", "7, 0007.0", "7, 7.000", "7001, '\"7,001\"'"})
  void refusesRowThatWouldWithdrawOrDuplicateARecordWithOtherZeros(String stored, String exported)
      throws Exception {
    site.ingestText("record_id,cost\n" + stored + ",1");
    for (String cells : List.of(",true,", ",,1", ",,2")) {
      assertThatThrownBy(() -> site.ingestText("record_id,deleted,cost\nr,,\n" + exported + cells))
          .hasMessageContainingAll("line 3, column record_id", "the record " + stored, "as text");
    }
    site.ingestText("record_id,cost\n" + stored + ",1\n" + exported + ",2");
    assertThat(readCosts()).isEqualTo(Map.of(stored, 1, exported.replace("\"", ""), 2));
  }

  @ParameterizedTest
  @CsvSource({
    "6F9619FF-8B86-D011-B42D-00C04FC964FF, 6f9619ff-8b86-d011-b42d-00c04fc964ff",
    "6f9619ff-8b86-d011-b42d-00c04fc964ff, {6F9619FF-8B86-D011-B42D-00C04FC964FF}",
    "9e107d9d372bb6826bd81d3542a419d6, 9E107D9D372BB6826BD81D3542A419D6"
  })
  void refusesASecondSpellingOfAHexadecimalId(String stored, String exported) throws Exception {
    String header = "record_id,deleted,cost\n";
    String bothRows = header + stored + ",,1\n" + exported + ",,2";
    assertThatThrownBy(() -> site.ingestText(bothRows)).hasMessageContaining("letter case");

    site.ingestText(header + stored + ",,1");
    assertThatThrownBy(() -> site.ingestText(bothRows)).hasMessageContaining("letter case");
    for (String cells : List.of(",true,", ",,1", ",,2")) {
      assertThatThrownBy(() -> site.ingestText(header + exported + cells))
          .hasMessageContainingAll("line 2", "the record " + stored, "letter case");
    }

    site.ingestText(header + stored + ",true,\n" + exported + ",,2");
    site.ingestText(header + stored + ",true,\n" + exported + ",,3");
    assertThat(readCosts()).isEqualTo(Map.of(stored, WITHDRAWN, exported, 3));
  }

  @ParameterizedTest
  @CsvSource({
    "9E107D9D372BB6826BD81D3542A419D6, 9e107d9d372bb6826bd81d3542a419d6",
    "9e107d9d372bb6826bd81d3542a419d6, 9E107D9D372BB6826BD81D3542A419D6"
  })
  void respelledRecordIsLiveAndGuardedAgainstItsWithdrawnId(String oldId, String newId)
      throws Exception {
    String header = "record_id,deleted,patient_id\n";
    site.ingestText(header + oldId + ",,007");
    site.ingestText(header + oldId + ",true,\n" + newId + ",,007");

    assertThat(site.index.findLiveRows(3).stream().mapToObj(site.readRecordIds()::get))
        .containsExactly(newId);
    assertThatThrownBy(() -> site.ingestText(header + oldId + ",,008"))
        .hasMessageContaining("letter case");
    assertThatThrownBy(() -> site.ingestText(header + oldId + ",true,"))
        .hasMessageContaining("stays live");
  }

  @Test
  void refusesAnIdThatDiffersFromALiveOneInNulPadding() throws Exception {
    String header = "record_id,deleted,cost\n";
    site.ingestText(header + "r1,,1\nr2\0\0,,1");

    for (String row : List.of("r1\0\0,,2", "r1\0,true,", "r2,,2", "r2\0,true,")) {
      assertThatThrownBy(() -> site.ingestText(header + row)).hasMessageContaining("NUL padding");
    }
    site.ingestText(header + "r1,,3\nr2\0\0,,4");
    assertThat(readCosts()).isEqualTo(Map.of("r1", 3, "r2\0\0", 4));
  }

  @Test
  void recordWithChangedPaddingIsGuardedAgainstItsWithdrawnId() throws Exception {
    String header = "record_id,deleted,cost\n";
    site.ingestText(header + "r1,,1\nr2\0,,1");
    site.ingestText(header + "r1,true,\nr1\0,,2\nr2\0,true,\nr2,,2");

    for (String oldId : List.of("r1", "r2\0")) {
      assertThatThrownBy(() -> site.ingestText(header + oldId + ",,3"))
          .hasMessageContaining("NUL padding");
      assertThatThrownBy(() -> site.ingestText(header + oldId + ",true,"))
          .hasMessageContaining("stays live");
    }
  }

  @Test
  void otherIdsThatDifferInCaseAreDifferentRecords() throws Exception {
    site.ingestText("record_id\n0015000000Gv7qJ\nab12");

    assertThat(site.ingestText("record_id\n0015000000Gv7qj\nAB12").changes().added()).isEqualTo(2);
  }

  @Test
  void refusesAPatientIdThatLostItsLeadingZeros() throws Exception {
    site.ingestText("record_id,patient_id\nr1,000123");
    assertThatThrownBy(() -> site.ingestText("record_id,patient_id\nr2,123"))
        .hasMessageContainingAll("line 2", "patient_id");
  }

  @Test
  void acceptsAPatientIdWithoutZerosOfAnotherPatientOrInAllRecords() throws Exception {
    String header = "record_id,patient_id,birth_date\n";
    site.ingestText(header + "r1,007,1950-03-04\nr2,007,1950-03-04");
    assertThat(site.ingestText(header + "r3,7,1961-05-06").changes().added()).isOne();
    assertThatThrownBy(() -> site.ingestText(header + "r1,7,1950-03-04"))
        .hasMessageContainingAll("line 2, column patient_id", "a stored record of the same patient")
        .hasMessageNotContaining("r2");
    site.ingestText(header + "r1,7,1950-03-04\nr2,7,1950-03-04");
    assertThat(site.ingestText(header + "r4,7,1950-03-04").changes().added()).isOne();
  }

  @Test
  void notesAFileWithoutRows() throws Exception {
    assertThat(site.ingestText("record_id,bmi\n").quality().notes())
        .anyMatch(note -> note.contains("no rows"));
  }

  @Test
  void otherFractionsAndLeadingZerosInOneFileAreDifferentRecords() throws Exception {
    String csv = "record_id\n7\n007\n7.1\n7.10\n70";
    assertThat(site.ingestText(csv).changes().added()).isEqualTo(5);
    assertThat(site.ingestText(csv).changes().unchanged()).isEqualTo(5);
  }

  @Test
  void notesRowsReplacedInTheFileAndUnknownWithdrawals() throws Exception {
    assertThat(
            site.ingestText("record_id,deleted,diagnoses\na,,I50\na,,E11\nb,true,")
                .quality()
                .notes())
        .satisfiesExactly(
            note -> assertThat(note).contains("same record_id: 1", "in one row"),
            note -> assertThat(note).contains("does not have: 1"));
    assertThat(site.readTexts("diagnoses")).containsExactly("E11");
  }

  @Test
  void notesAnIdentityOrPatientIdWithImplausiblyManyRows() throws Exception {
    assertThat(listNotes(40, row -> "p" + row + ",Ada,Quorvane,1950-03-04"))
        .satisfiesExactly(
            note ->
                assertThat(note)
                    .contains(
                        "same name and birth date as line 2: 40 rows, with 40 values of patient_id"),
            note -> assertThat(note).contains("no longer link records", "have each: 1"))
        .noneMatch(note -> note.contains("Quorvane"));
    assertThat(listNotes(40, row -> "p,Ada,Name" + row + ",1950-03-04"))
        .singleElement()
        .asString()
        .contains("same patient_id as line 2: 40 rows");
    assertThat(listNotes(5100, _ -> "p,Ada,Quorvane,1950-03-04")).hasSize(2);
    assertThat(listNotes(500, row -> "p" + row % 3 + ",Ada,Quorvane,1950-03-04")).isEmpty();
    assertThat(listNotes(120, row -> "p,Ada,Name" + row % 30 + ",1950-03-04")).isEmpty();
    assertThat(listNotes(40, row -> "p" + row + ",John,Doe,1900-01-01")).isEmpty();
    assertThat(listNotes(5000, _ -> ",,,")).isEmpty();
  }

  @Test
  void refusesAPatientWithMoreRowsThanAPersonCanHave() {
    assertThatThrownBy(() -> listNotes(33_000, _ -> "p,Ada,Quorvane,1950-03-04"))
        .hasMessageContainingAll("line 2", "33000 rows have this patient_id");
  }

  @ParameterizedTest
  @CsvSource({"p, patient_id", "'', name and birth date", "p%d, 'name, birth date and street'"})
  void limitsTheLiveRecordsOfAPatientAcrossFiles(String patientId, String cause) throws Exception {
    String header = "record_id,deleted,patient_id,given_name,family_name,birth_date";
    IntFunction<String> formatRow =
        row -> "r" + row + ",," + patientId.formatted(row) + ",Ada,Quorvane,1950-03-04";
    site.ingestText(formatFile(header, 16_384, formatRow));
    site.ingestText(formatFile(header, 32_768, formatRow));
    String addition = header + "\n" + formatRow.apply(40_000);
    assertThatThrownBy(() -> site.ingestText(addition))
        .hasMessageContainingAll("line 2", "32769 rows have this " + cause);
    assertThat(site.ingestText(addition + "\nr0,true,,,,").changes().added()).isOne();
  }

  @Test
  void acceptsManyRowsWithAPlaceholder() throws Exception {
    assertThat(listNotes(33_000, _ -> "0,John,Doe,1900-01-01")).hasSize(1);
    assertThat(listNotes(33_000, row -> "p,Ada,Name" + row + ",1950-03-04")).hasSize(1);
  }

  private List<String> listNotes(int rowCount, IntFunction<String> formatCells) throws Exception {
    String header = "record_id,patient_id,given_name,family_name,birth_date";
    return site.ingestText(
            formatFile(header, rowCount, row -> "r" + row + "," + formatCells.apply(row)))
        .quality()
        .notes();
  }

  private static String formatFile(String header, int rowCount, IntFunction<String> formatRow) {
    return IntStream.range(0, rowCount)
        .mapToObj(formatRow)
        .collect(joining("\n", header + "\n", ""));
  }

  private static String applyRow(Map<String, Integer> costs, String recordId, int cost) {
    if (cost == WITHDRAWN && !costs.containsKey(recordId)) {
      return "unknown";
    }
    Integer previous = costs.put(recordId, cost);
    if (previous != null && previous == cost) {
      return "unchanged";
    }
    if (cost == WITHDRAWN) {
      return "withdrawn";
    }
    return previous == null || previous == WITHDRAWN ? "added" : "corrected";
  }

  /** Returns the cost in the last stored row of each record. */
  private Map<String, Integer> readCosts() {
    Map<String, Integer> costs = new HashMap<>();
    for (RowGroup rowGroup : site.readRowGroups()) {
      String[] recordIds = rowGroup.readTexts("record_id");
      long[] deleted = rowGroup.readValues(RowGroup.DELETED);
      long[] values = rowGroup.readValues("cost");
      for (int row = 0; row < recordIds.length; row++) {
        costs.put(recordIds[row], deleted[row] == 1 ? WITHDRAWN : (int) values[row]);
      }
    }
    return costs;
  }
}
