package org.ruvale.shuffler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.encoding.NameTable;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linkage.LinkageStatistics;
import org.ruvale.linker.InProcessLinker;
import org.ruvale.shuffler.layout.MergePolicy;
import org.ruvale.shuffler.linkers.LinkJob;
import org.ruvale.shuffler.linkers.View;

/** Linkage of persons with hundreds of records, most of them with identical encodings. */
@Tag("cluster")
class LongHistoriesTest {
  @TempDir Path directory;
  private final TestSites sites = new TestSites();
  private final Random random = new Random(1);
  private final Map<Long, Integer> personsByRow = new HashMap<>();
  private final Encoder encoder =
      new Encoder(
          SecretBytes.copyFrom(new byte[32], InsecureSecretKeyAccess.get()),
          "site",
          new EncodingSettings(1_000_000, List.of(), NameTable.getBuiltIn()),
          NameCounts.EMPTY);

  /** Blocks pass 128 records in both directions, and the first of identical records is removed. */
  @Test
  void findsTheTruePersonsAndTheirStatisticsAfterEveryBatch() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 500)) {
      for (int epoch = 0; epoch < 12; epoch++) {
        double withdrawalShare = epoch / 3 % 2 == 0 ? 0.1 : 0.9;
        for (int row = 0; row < 1_000; row++) {
          int recordId = random.nextInt(2_000);
          if (random.nextDouble() < withdrawalShare) {
            sites.appendRow(recordId, null);
          } else {
            int firstDraw = random.nextInt(8);
            appendVisit(recordId, Math.min(firstDraw, random.nextInt(8)));
          }
        }
        linkage.publishDraft(linkage.linkNewRows());

        assertThat(linkage.readPersons().keySet())
            .containsExactlyInAnyOrderElementsOf(Multimaps.asMap(groupLiveRows()).values());
        assertThat(collectStatistics(linkage, 1)).isEqualTo(computeExpectedStatistics(linkage));
      }
    }
  }

  @Test
  void searchesEachRecordAboutOnceAndFewForASample() throws Exception {
    int recordCount = 300_000;
    for (int record = 0; record < recordCount; record++) {
      // A site sorts its rows by a keyed hash, so each mix has some of every person's records.
      appendVisit(record, record % (recordCount / 150));
    }
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 56_000, MergePolicy.DEFAULT)) {
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons()).hasSize(recordCount / 150);

      double countAfterLoad = countSearchedRecords(linkage);
      LinkJob.computeClusters(linkage.linkerClient, View.createComplete(linkage.generation));
      double countAfterRelink = countSearchedRecords(linkage);
      var _ = collectStatistics(linkage, 30);

      // Chunks of 4,096 seeds would search each record once for each of the 6 workers.
      assertThat(countAfterRelink - countAfterLoad).isLessThan(2.0 * recordCount);
      assertThat(countSearchedRecords(linkage) - countAfterRelink).isLessThan(0.5 * recordCount);
    }
  }

  /** A person has two patient numbers, and a few visits without an address or a sex. */
  private void appendVisit(int recordId, int person) {
    var personRandom = new SplittableRandom(person);
    boolean hasAddress = random.nextInt(50) > 0;
    var identity =
        new Identity(
            "r" + recordId,
            "p" + person + (random.nextInt(5) == 0 ? "b" : "a"),
            createWord(personRandom),
            createWord(personRandom),
            LocalDate.of(1930 + person % 60, 2, 1).plusDays(personRandom.nextInt(300)).toString(),
            random.nextInt(50) > 0 ? "F" : "",
            hasAddress ? "1 " + createWord(personRandom) + " Road" : "",
            "",
            hasAddress ? "LS" + person : "",
            List.of());
    byte[] encoding = new byte[encoder.getEncodingBytes()];
    encoder.encode(identity, encoding, 0);
    personsByRow.put(sites.appendRow(recordId, encoding), person);
  }

  private static String createWord(SplittableRandom random) {
    return new String(random.ints(8, 'd', 'y').toArray(), 0, 8);
  }

  private ListMultimap<Integer, Long> groupLiveRows() {
    ListMultimap<Integer, Long> rowsByPerson = ArrayListMultimap.create();
    sites.getLiveEncodings().keySet().stream()
        .sorted()
        .forEach(rowId -> rowsByPerson.put(personsByRow.get(rowId), rowId));
    return rowsByPerson;
  }

  /** The persons are so different that each is one component. */
  private List<Long> computeExpectedStatistics(TestLinkage linkage) {
    var linker =
        new ComponentLinker(
            LinkageModel.fromBytes(linkage.generation.state().getModel().toByteArray()));
    Map<Long, byte[]> encodings = sites.getLiveEncodings();
    long[] counts = new long[LinkageStatistics.SIZE];
    for (List<Long> rows : Multimaps.asMap(groupLiveRows()).values()) {
      linker.accumulate(
          rows.stream().map(encodings::get).sorted(Arrays::compareUnsigned).toArray(byte[][]::new),
          counts);
    }
    return Arrays.stream(counts).boxed().toList();
  }

  private static List<Long> collectStatistics(TestLinkage linkage, int samplingInterval)
      throws Exception {
    return LinkJob.collectStatistics(
        linkage.linkerClient, View.createComplete(linkage.generation), samplingInterval);
  }

  private static double countSearchedRecords(TestLinkage linkage) {
    return linkage.linkers.values().stream()
        .mapToDouble(InProcessLinker::getSearchedRecordCount)
        .sum();
  }
}
