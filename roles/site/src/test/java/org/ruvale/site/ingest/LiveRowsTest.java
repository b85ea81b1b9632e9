package org.ruvale.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.controlclient.LiveRowDigest;
import org.ruvale.site.log.LiveRows;
import org.ruvale.wire.SiteLiveRowRequest;

class LiveRowsTest {
  @Test
  void hashOfARowNeverChanges() {
    assertThat(LiveRowDigest.hashRow(7)).isEqualTo(-4966586614528473077L);
  }

  @Test
  void digestWithoutSomeBatchesCoversTheLastRowsOfTheOthers(@TempDir Path directory)
      throws Exception {
    TestSite site = new TestSite(directory, "north");
    Random random = new Random(3);
    var request = SiteLiveRowRequest.newBuilder();
    Map<String, Integer> liveRows = new HashMap<>();
    for (int batch = 0; batch < 25; batch++) {
      Set<String> withdrawnIds = new HashSet<>();
      StringBuilder csv = new StringBuilder("record_id,family_name,cost,deleted\n");
      for (int id : random.ints(0, 100).distinct().limit(40).toArray()) {
        boolean isWithdrawal = random.nextInt(4) == 0 && withdrawnIds.add("r" + id);
        csv.append(isWithdrawal ? "r" + id + ",,,true\n" : "r%d,Okafor,%d,\n".formatted(id, batch));
      }
      int firstRow = (int) site.log.getRowCount();
      site.ingestText(csv.toString());
      List<String> storedIds = site.readRecordIds();
      if (random.nextInt(3) == 0) {
        request.addExcludedRowsBuilder().setFirstRow(firstRow).setEndRow(storedIds.size());
      } else {
        for (int row = firstRow; row < storedIds.size(); row++) {
          liveRows.put(storedIds.get(row), row);
          if (withdrawnIds.contains(storedIds.get(row))) {
            liveRows.remove(storedIds.get(row));
          }
        }
      }
      assertThat(
              new LiveRows(site.log, site.index)
                  .computeDigest(request.setEndRow(storedIds.size()).build()))
          .isEqualTo(liveRows.values().stream().mapToLong(LiveRowDigest::hashRow).sum());
    }
    assertThat(request.getExcludedRowsCount()).isGreaterThan(3);
  }

  /** The first {@code legacyBatchCount} batches have no digest, as in earlier releases. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12})
  void digestCoversTheLastRowOfEachRecordThatIsNotWithdrawn(
      int legacyBatchCount, @TempDir Path directory) throws Exception {
    TestSite site = new TestSite(directory, "north");
    Random random = new Random(legacyBatchCount);
    Set<String> liveIds = new HashSet<>();
    for (int batch = 0; batch < 25; batch++) {
      site.recordsLiveRowDigests = batch >= legacyBatchCount;
      StringBuilder csv = new StringBuilder("record_id,family_name,cost,deleted\n");
      csv.append("first-of-%d,Okafor,1,\n".formatted(batch));
      liveIds.add("first-of-" + batch);
      for (int row = 0; row < 40; row++) {
        String recordId = "r" + random.nextInt(100);
        if (random.nextInt(4) == 0) {
          csv.append(recordId).append(",,,true\n");
          liveIds.remove(recordId);
        } else {
          csv.append("%s,Okafor,%d,\n".formatted(recordId, random.nextInt(3)));
          liveIds.add(recordId);
        }
      }
      site.ingestText(csv.toString());

      if (site.recordsLiveRowDigests) {
        List<String> storedIds = site.readRecordIds();
        assertThat(site.log.getBatchOfRow(storedIds.size() - 1).entry().getLiveRowDigest())
            .isEqualTo(
                liveIds.stream()
                    .mapToLong(recordId -> LiveRowDigest.hashRow(storedIds.lastIndexOf(recordId)))
                    .sum());
      }
    }
  }
}
