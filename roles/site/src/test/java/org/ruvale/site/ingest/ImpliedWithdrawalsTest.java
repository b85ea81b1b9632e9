package org.ruvale.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.input.PatientList;
import org.ruvale.site.log.ErasedRows;
import org.ruvale.site.log.LiveRows;
import org.ruvale.site.optout.ListedPatients;
import org.ruvale.site.optout.OptOutChanges;
import org.ruvale.site.optout.PatientKey;
import org.ruvale.site.optout.PatientRecords;
import org.ruvale.site.optout.PatientRecords.PatientRecord;
import org.ruvale.site.segment.RowChanges;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.wire.SiteErasure;
import org.ruvale.wire.SiteLiveRowRequest;
import org.ruvale.wire.SiteOptOutChange;

/** Snapshots, opt-outs and erasures on one replica's log. */
class ImpliedWithdrawalsTest {
  private static final String HEADER = "record_id,patient_id,cost";

  private TestSite site;

  @BeforeEach
  void createSite(@TempDir Path directory) throws Exception {
    site = new TestSite(directory, "site");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void liveRecordsEqualEachSnapshotAndOnlyDifferencesAreStored(long seed) throws Exception {
    var random = new Random(seed);
    Map<String, String> previous = Map.of();
    site.snapshot = new UploadOptions.Snapshot(List.of(), Long.MAX_VALUE);
    for (int day = 0; day < 5; day++) {
      Map<String, String> table = new HashMap<>();
      // Ids that differ in leading zeros have one record key.
      for (int index = 0; index < 6000; index++) {
        if (random.nextInt(4) > 0) {
          table.put(
              (index % 2 == 0 ? "" : "00") + (index / 2 + 1),
              "p" + index + "," + random.nextInt(2));
        }
      }
      long rowCount = site.log.getRowCount();
      var difference = Maps.difference(previous, table);
      RowChanges changes = site.ingestText(formatTable(table)).changes();

      assertThat(readLiveRecords()).isEqualTo(table);
      assertThat(changes.withdrawn()).isEqualTo(difference.entriesOnlyOnLeft().size());
      assertThat(changes.countFileRows()).isEqualTo(table.size());
      assertThat(site.log.getRowCount() - rowCount)
          .isEqualTo(table.size() - difference.entriesInCommon().size() + changes.withdrawn());
      previous = table;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "10,5,false",
    "10,6,true",
    "500,100,false",
    "500,101,true",
    "2000,200,false",
    "2000,201,true",
    "1,1,true"
  })
  void snapshotNeedsAConfirmationOnlyIfItLacksMany(
      int liveCount, int absentCount, boolean isRefused) throws Exception {
    site.ingestText(
        formatRows("a", 0, liveCount) + formatRows("b", 0, 5000).substring(HEADER.length()));
    site.snapshot = new UploadOptions.Snapshot(List.of("a", "b"), null);
    String file =
        formatRows("a", absentCount, liveCount)
            + formatRows("b", 0, 5000).substring(HEADER.length());
    if (isRefused) {
      assertThatThrownBy(() -> site.ingestText(file))
          .isInstanceOf(ConfirmationRequiredException.class);
      site.snapshot = new UploadOptions.Snapshot(List.of("a", "b"), (long) absentCount);
    }
    assertThat(site.ingestText(file).changes().absent()).isEqualTo(absentCount);
  }

  @Test
  void snapshotKeepsTheRecordsOfRejectedRowsAndOtherPrefixes() throws Exception {
    site.ingestText(HEADER + "\na1,p,1\na2,p,1\na3,p,1\nb1,p,1");
    site.snapshot = new UploadOptions.Snapshot(List.of("a"), null);
    site.rejectedRows = new RejectedRows();
    site.ingestText(HEADER + "\na1,p,1\n a2 ,p,-5");
    assertThat(readLiveRecords()).containsOnlyKeys("a1", "a2", "b1");

    site.rejectedRows = new RejectedRows();
    assertThatThrownBy(() -> site.ingestText(HEADER + "\na1,p,1\na2,p"))
        .isInstanceOf(InvalidBatchException.class);
  }

  @Test
  void optOutKeepsOutEverySpellingButThoseOfOtherPatientsAndWithdrawsACorrectedRecord()
      throws Exception {
    site.ingestText(HEADER + "\nr0,8,1");
    setExclusion("007", true);
    setExclusion("07", false);
    RowChanges changes =
        site.ingestText(HEADER + "\nr0,007,1\nr1,007,1\nr2,7,1\nr3,07,1\nr4,,1").changes();

    assertThat(readLiveRecords()).containsOnlyKeys("r3", "r4");
    assertThat(changes).isEqualTo(new RowChanges(2, 0, 1, 0, 0, 0, 2L, null));
  }

  @Test
  void rowWithoutPatientIdIsKeptOutIfItsRecordsLastPatientHasOptedOut() throws Exception {
    site.ingestText(HEADER + "\n1,out,1\nlive,out,1\nmoved,out,1\nkept,other,1");
    site.ingestText(HEADER + ",deleted\n1,,,true\nmoved,other,1,");
    setExclusion("out", true);
    RowChanges changes =
        site.ingestText(HEADER + "\n1.0,,2\n01,,2\nlive,,2\nmoved,,2\nkept,,2").changes();

    assertThat(readLiveRecords()).containsOnlyKeys("01", "moved", "kept");
    assertThat(changes).isEqualTo(new RowChanges(1, 2, 1, 0, 0, 0, 1L, null));

    setExclusion("out", false);
    site.ingestText(HEADER + "\n1,,2");
    assertThat(readLiveRecords()).containsKey("1");
  }

  @Test
  void scanFromAnyBatchSelectsARecordByItsLastNonEmptyPatientId() throws Exception {
    site.ingestText(HEADER + "\nr,out,1\nmoved,out,1\nkept,other,1");
    site.ingestText(HEADER + "\nmoved,,2");
    site.ingestText(HEADER + "\nmoved,other,3");
    long lastBatchRow = site.log.getRowCount();
    site.ingestText(HEADER + "\nr,,4\nmoved,,4\nkept,,4\nnew,,4");

    for (long firstRow : List.of(0L, lastBatchRow)) {
      assertThat(
              new PatientRecords(site.log, site.index, 2)
                  .findRecords("out"::equals, firstRow, site.log.getRowCount()))
          .extracting(
              PatientRecord::recordId,
              PatientRecord::isSelected,
              PatientRecord::isLive,
              found -> found.rows().size())
          .containsExactlyInAnyOrder(tuple("r", true, true, 2), tuple("moved", false, true, 2));
    }
  }

  @Test
  void listWithAnotherSpellingOfAStoredIdIsRejectedWhateverItsEarlierChanges() throws Exception {
    site.ingestText(HEADER + "\nr0,007,1");
    for (Map.Entry<String, Boolean> change :
        List.of(Map.entry("007", true), Map.entry("007", false), Map.entry("7", false))) {
      setExclusion(change.getKey(), change.getValue());
      assertThatThrownBy(() -> checkListedIds(Map.of("7", 1L)))
          .as("after %s", change)
          .hasMessageContainingAll("line 1", "differs only in leading zeros");
    }

    // The error's remedy for two patients; afterwards the daily list can repeat 7.
    checkListedIds(Map.of("7", 1L, "007", 2L));
    setExclusion("7", true);
    setExclusion("007", true);
    setExclusion("007", false);
    checkListedIds(Map.of("7", 1L));
  }

  private void checkListedIds(Map<String, Long> linesById) {
    new ListedPatients(
            new PatientList(linesById),
            site.secrets.patientKeys(),
            new PatientRecords(site.log, site.index, 2),
            site.log.getRowCount())
        .checkIds(site.optOuts);
  }

  @Test
  void erasureBlanksOnlyThePatientsRowsAndKeepsTheLiveRowDigestAndLaterUploads() throws Exception {
    String others = formatRows("o", 0, 9000);
    site.ingestText(others + "\ngone1,gone,1\nmoved,gone,1\ngone2,other,1");
    site.ingestText(HEADER + "\ngone1,gone,2\nmoved,other,1\ngone2,gone,1");
    site.ingestText("record_id,deleted\ngone1,true\ngone2,true");
    Map<String, String> liveRecords = readLiveRecords();
    List<PatientRecord> records =
        new PatientRecords(site.log, site.index, 2)
            .findRecords("gone"::equals, 0, site.log.getRowCount());
    site.addOptOutChanges(
        OptOutChanges.encodeErasure("e", SiteErasure.getDefaultInstance(), records, site.log));
    assertThat(site.optOuts.getErasedRows().rowCount()).isZero();

    site.addOptOutChanges(List.of(SiteOptOutChange.newBuilder().setErasureId("e").setIsDue(true)));
    site.log.setErasedRows(site.optOuts.getErasedRows());
    site.log.rewriteErasedSegments();
    site.log.setErasedRows(ErasedRows.NONE);

    assertThat(site.readRecordIds()).filteredOn(String::isEmpty).hasSize(7);
    assertThat(site.readRecordIds()).noneMatch(id -> id.contains("gone"));
    assertThat(site.readTexts("identifier patient_id")).doesNotContain("gone");
    assertThat(readLiveRecords()).isEqualTo(liveRecords).containsKey("moved");
    site.log.setErasedRows(site.optOuts.getErasedRows());
    assertThat(site.ingestText(others + "\ngone1,gone,1").changes())
        .isEqualTo(new RowChanges(1, 0, 0, 9000, 0, 0));
    var allRows = SiteLiveRowRequest.newBuilder().setEndRow(site.log.getRowCount()).build();
    assertThat(new LiveRows(site.log, site.index).computeDigest(allRows))
        .isEqualTo(site.listEntries().getLast().getLiveRowDigest());
    assertThat(site.index.findLiveRows(site.log.getRowCount()).cardinality()).isEqualTo(9002);
  }

  private void setExclusion(String patientId, boolean isExcluded) {
    site.addOptOutChanges(
        OptOutChanges.encodeExclusions(
            List.of(PatientKey.hashId(site.secrets.patientKeys(), patientId)), isExcluded));
  }

  private static String formatRows(String prefix, int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex)
        .mapToObj(index -> "\n%1$s%2$d,p%2$d,1".formatted(prefix, index))
        .collect(Collectors.joining("", HEADER, ""));
  }

  private static String formatTable(Map<String, String> table) {
    return table.entrySet().stream()
        .map(row -> "\n" + row.getKey() + "," + row.getValue())
        .collect(Collectors.joining("", HEADER, ""));
  }

  /** Replays the stored rows, and returns each live record's {@code patient_id} and cost. */
  private Map<String, String> readLiveRecords() {
    Map<String, String> records = new HashMap<>();
    for (RowGroup rowGroup : site.readRowGroups()) {
      String[] recordIds = rowGroup.readTexts("record_id");
      String[] patientIds = rowGroup.readTexts("identifier patient_id");
      long[] costs = rowGroup.readValues("cost");
      long[] deleted = rowGroup.readValues("deleted");
      for (int row = 0; row < recordIds.length; row++) {
        records.put(recordIds[row], patientIds[row] + "," + costs[row]);
        if (deleted[row] == 1) {
          records.remove(recordIds[row]);
        }
      }
    }
    return records;
  }
}
