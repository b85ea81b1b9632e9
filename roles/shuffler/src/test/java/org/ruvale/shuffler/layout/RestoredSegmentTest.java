package org.ruvale.shuffler.layout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.layout.KeyedRowIds;
import org.ruvale.layout.LayoutReader;
import org.ruvale.mix.TransportCipher;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.TestFiles;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.LedgerFile;
import org.ruvale.shuffler.ledger.LedgerTasks;
import org.ruvale.shuffler.ledger.LedgerWriter;
import org.ruvale.shuffler.linkers.ClusterSet;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerPreparedMix;

/** An epoch that undoes earlier ones can write a segment with the digest of an earlier segment. */
class RestoredSegmentTest {
  private static final int PERSON_COUNT = 2400;
  private static final MergePolicy POLICY = new MergePolicy(1 << 20, 0);

  private ShufflerFiles files;
  private Generation generation;

  @BeforeEach
  void writeLedger(@TempDir Path directory) throws Exception {
    files = TestFiles.openFiles(directory);
    LedgerTasks.registerHandlers(files);
    SegmentTasks.registerHandlers(files);
    generation = createGeneration(LongStream.range(0, 2 * PERSON_COUNT).toArray());
  }

  private Generation createGeneration(long... rowIds) throws Exception {
    Generation empty = Generation.createEmpty(1, 1);
    int rowCount = rowIds.length;
    ByteString tokens =
        ByteString.copyFrom(new byte[rowCount * TransportCipher.RECORD_TOKEN_BYTES]);
    try (LedgerWriter writer = new LedgerWriter(files.getPool(), empty)) {
      writer.appendMix(
          ShufflerPreparedMix.newBuilder()
              .setRowCount(rowCount)
              .setLedgerDigest(files.writeFile(LedgerFile.encodeSerials(tokens, rowIds)))
              .build());
      return new Generation(
          empty.state().toBuilder().addAllLedgerFiles(writer.finishLedger()).build(),
          empty.ledger());
    }
  }

  @Test
  void withdrawalOfAllSecondRecordsKeepsAllPersons() throws Exception {
    try (LayoutEditor editor = new LayoutEditor(files, POLICY, 1)) {
      for (int pairCount : new int[] {0, 432, 496, 0}) {
        applyAndCheckPersons(editor, pairCount);
        waitUntilMerged(editor);
      }
    }
  }

  @Test
  void storedLayoutHasExactlyThePersonsOfRandomChangesAndUndos() throws Exception {
    Random random = new Random(1);
    int[] pairCounts = {0, 0, 1, 432, 496, 1200, PERSON_COUNT - 1, PERSON_COUNT};
    try (LayoutEditor editor = new LayoutEditor(files, POLICY, 1)) {
      for (int epoch = 0; epoch < 200; epoch++) {
        applyAndCheckPersons(editor, pairCounts[random.nextInt(pairCounts.length)]);
        if (random.nextBoolean()) {
          waitUntilMerged(editor);
        }
      }
    }
  }

  /** The second rewrite gives the digest of the first. */
  @Test
  void rewriteSortsUnchangedPersonsByTheirNewOrderKeysAndKeepsTheirIds() throws Exception {
    ClusterSet clusters = new ClusterSet();
    clusters.addCluster(new int[] {0, 1});
    try (LayoutEditor editor = new LayoutEditor(files, POLICY, 7)) {
      editor.applyClusters(clusters, new int[0], generation, true);
      Generation keyed =
          createGeneration(KeyedRowIds.addOrderKey(0, 9), KeyedRowIds.addOrderKey(1, 5));

      for (int run = 0; run < 2; run++) {
        LayoutManifest manifest = editor.rewriteLayout(clusters, new int[0], keyed);

        List<String> persons = new ArrayList<>();
        new LayoutReader(files)
            .readLayout(ControlEpoch.newBuilder().setLayout(manifest.toByteString()).build())
            .forEachPerson(
                (personId, rowIds) -> persons.add(personId + ": " + Longs.asList(rowIds)));
        assertThat(persons).containsExactly("7: [1, 0]");
      }
    }
  }

  /** Gives the first {@code pairCount} persons two rows, and all others one. */
  private void applyAndCheckPersons(LayoutEditor editor, int pairCount) throws Exception {
    ClusterSet clusters = new ClusterSet();
    List<List<Long>> expectedPersons = new ArrayList<>();
    for (int person = 0; person < PERSON_COUNT; person++) {
      int[] serials =
          IntStream.range(2 * person, 2 * person + (person < pairCount ? 2 : 1)).toArray();
      clusters.addCluster(serials);
      expectedPersons.add(IntStream.of(serials).asLongStream().boxed().toList());
    }

    LayoutManifest manifest = editor.applyClusters(clusters, new int[0], generation, true);

    List<List<Long>> persons = new ArrayList<>();
    new LayoutReader(files)
        .readLayout(ControlEpoch.newBuilder().setLayout(manifest.toByteString()).build())
        .forEachPerson((_, rowIds) -> persons.add(List.copyOf(Longs.asList(rowIds))));
    persons.sort((first, second) -> Long.compare(first.getFirst(), second.getFirst()));
    assertThat(persons.size()).isEqualTo(PERSON_COUNT);
    assertThat(persons).isEqualTo(expectedPersons);
  }

  private static void waitUntilMerged(LayoutEditor editor) throws InterruptedException {
    while (editor.listUnpublishedDigests().isEmpty()) {
      Thread.sleep(1);
    }
  }
}
