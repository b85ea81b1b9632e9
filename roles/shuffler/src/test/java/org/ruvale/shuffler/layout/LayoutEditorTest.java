package org.ruvale.shuffler.layout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.layout.Layout;
import org.ruvale.layout.LayoutReader;
import org.ruvale.layout.RowIds;
import org.ruvale.mix.TransportCipher;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.TestFiles;
import org.ruvale.shuffler.layout.PersonFinder.Person;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.LedgerFile;
import org.ruvale.shuffler.ledger.LedgerTasks;
import org.ruvale.shuffler.ledger.LedgerWriter;
import org.ruvale.shuffler.linkers.ClusterSet;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerPreparedMix;

class LayoutEditorTest {
  private static final int MIX_ROW_COUNT = 60_000;

  /** Enough for several ledger files, batches of clusters and segments. */
  private static final int SERIAL_COUNT = 80 * MIX_ROW_COUNT;

  private static final MergePolicy POLICY = new MergePolicy(SERIAL_COUNT * 2L / 3, 0);
  private static final int SITE_COUNT = 7;

  @Test
  void replacesExactlyTheChangedAndAbsentPersonsOfALargeLayout(@TempDir Path directory)
      throws Exception {
    ShufflerFiles files = TestFiles.openFiles(directory);
    LedgerTasks.registerHandlers(files);
    SegmentTasks.registerHandlers(files);
    Generation generation = writeLedger(files, SERIAL_COUNT);
    ClusterSet triples = new ClusterSet();
    addClusters(triples, 0, SERIAL_COUNT, 3);
    // The first half merges into clusters of six, and the last ten persons are absent.
    ClusterSet relinked = new ClusterSet();
    addClusters(relinked, 0, SERIAL_COUNT / 2, 6);
    addClusters(relinked, SERIAL_COUNT / 2, SERIAL_COUNT - 30, 3);

    LayoutManifest manifest;
    try (LayoutEditor editor = new LayoutEditor(files, POLICY, 0)) {
      editor.applyClusters(triples, new int[0], generation, false);
      manifest = editor.applyClusters(relinked, new int[0], generation, true);
      assertThat(editor.listSegments().stream().mapToLong(StoredSegment::getLiveRowCount).sum())
          .isEqualTo(SERIAL_COUNT - 30);
    }

    BitSet correctSerials = new BitSet();
    Layout layout =
        new LayoutReader(files)
            .readLayout(ControlEpoch.newBuilder().setLayout(manifest.toByteString()).build());
    layout.forEachPerson((personId, rowIds) -> {
      int idSerial = 3 * (int) personId;
      int size = idSerial < SERIAL_COUNT / 2 ? 6 : 3;
      int firstSerial = idSerial / size * size;
      long[] expectedRowIds =
          IntStream.range(firstSerial, firstSerial + size)
              .mapToLong(LayoutEditorTest::getRowId)
              .sorted()
              .toArray();
      correctSerials.set(firstSerial, firstSerial + size, Arrays.equals(rowIds, expectedRowIds));
    });
    assertThat(correctSerials.cardinality()).isEqualTo(SERIAL_COUNT - 30);
    assertThat(layout.countPersons()).isEqualTo(SERIAL_COUNT / 4 - 10);
  }

  @Test
  void rowDirectoryFindsTheSamePersonsAsAScan(@TempDir Path directory) throws Exception {
    ShufflerFiles files = TestFiles.openFiles(directory);
    LedgerTasks.registerHandlers(files);
    SegmentTasks.registerHandlers(files);
    Generation generation = writeLedger(files, MIX_ROW_COUNT);
    // Padded persons, of whom a tenth are masked, and whose rows are then in two segments.
    ClusterSet first = new ClusterSet();
    addClusters(first, 0, 45_000, 9);
    ClusterSet second = new ClusterSet();
    addClusters(second, 0, 4_500, 3);
    ClusterSet probes = new ClusterSet();
    addClusters(probes, 0, MIX_ROW_COUNT, 5);

    try (LayoutEditor editor = new LayoutEditor(files, new MergePolicy(9_000, 0), 0)) {
      editor.applyClusters(first, new int[0], generation, false);
      editor.applyClusters(second, new int[0], generation, false);
      var finder =
          new PersonFinder(
              files.getPool(), generation.state().getLedgerFilesList(), editor.listSegments());
      List<List<Person>> scanned = new ArrayList<>();
      finder.visitClusters(probes.listLargestFirst(), 0, (_, persons) -> scanned.add(persons));
      List<List<Person>> located = new ArrayList<>();
      finder.visitClusters(
          probes.listLargestFirst(), Long.MAX_VALUE, (_, persons) -> located.add(persons));

      assertThat(located).isEqualTo(scanned);
      assertThat(located.stream().flatMap(List::stream).mapToInt(Person::sharedRowCount).sum())
          .isEqualTo(45_000);
    }
  }

  private static Generation writeLedger(ShufflerFiles files, int serialCount) throws Exception {
    Generation empty = Generation.createEmpty(1, 1);
    ByteString tokens =
        ByteString.copyFrom(new byte[MIX_ROW_COUNT * TransportCipher.RECORD_TOKEN_BYTES]);
    try (LedgerWriter writer = new LedgerWriter(files.getPool(), empty)) {
      for (int start = 0; start < serialCount; start += MIX_ROW_COUNT) {
        long[] rowIds =
            IntStream.range(start, start + MIX_ROW_COUNT)
                .mapToLong(LayoutEditorTest::getRowId)
                .toArray();
        ByteString digest = files.writeFile(LedgerFile.encodeSerials(tokens, rowIds));
        writer.appendMix(
            ShufflerPreparedMix.newBuilder()
                .setRowCount(MIX_ROW_COUNT)
                .setLedgerDigest(digest)
                .build());
      }
      return new Generation(
          empty.state().toBuilder().addAllLedgerFiles(writer.finishLedger()).build(),
          empty.ledger());
    }
  }

  private static void addClusters(ClusterSet clusters, int firstSerial, int endSerial, int size) {
    for (int start = firstSerial; start < endSerial; start += size) {
      clusters.addCluster(IntStream.range(start, start + size).toArray());
    }
  }

  private static long getRowId(int serial) {
    return RowIds.packRowId(serial % SITE_COUNT, serial / SITE_COUNT);
  }
}
