package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.TestCluster.waitUntil;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.engine.layout.Slice;
import org.ruvale.layout.Layout;
import org.ruvale.layout.LayoutReader;
import org.ruvale.layout.SegmentFile;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.ClassHistogram;
import org.ruvale.verification.evaluation.LinkReader.Snapshot;
import org.ruvale.wire.LayoutManifest;
import tools.jackson.databind.JsonNode;

/** Epochs expire by age alone, and their files and cached memory go unless a query pins them. */
@Tag("cluster")
class EpochRetentionTest {
  private static final Population POPULATION = new Population(2000, 7, TestCluster.SITES);
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String CACHED_BYTES = "ruvale_aggregator_cached_bytes";

  private static CheckedCluster checked;
  private BigDecimal epsilon = new BigDecimal(CheckedCluster.EXACT_EPSILON);
  private final Set<ByteString> publishedFiles = new HashSet<>();

  @BeforeAll
  static void startCluster() throws Exception {
    checked =
        new CheckedCluster(
            "retention",
            TestCluster.createOptions()
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNetworkSetting(Role.CONTROL, "epoch_retention_seconds", 3)
                .setNetworkSetting(Role.SHUFFLER, "file_grace_seconds", 30));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    checked.close();
  }

  @Test
  void expiredEpochsFreeFilesAndMemoryUnlessPinned() throws Exception {
    createWriter(0).writePopulation(POPULATION);
    Snapshot pinned = ingestFiles(createWriter(0));
    long pinnedEpoch = pinned.epoch().getNumber();
    checked.checkQuery(createQuery(), pinnedEpoch);
    checked.checkQuery(createQuery(), pinnedEpoch);
    NodeProcess worker = checked.cluster.local.getNode("aggregator-a-1");
    double cachedBytes = fetchGauge(worker, CACHED_BYTES);
    assertThat(cachedBytes).isPositive();

    // Without an operator's only worker, a query stays open.
    checked.cluster.local.getNode("aggregator-c-1").kill();
    String query = createQuery();
    FutureTask<JsonNode> answer =
        new FutureTask<>(() ->
            checked.checkQuery(
                query,
                QueryOptions.DEFAULT.withEpoch(pinnedEpoch).withTimeout(Duration.ofMinutes(10))));
    NodeProcess gateway = checked.cluster.local.getNode("gateway-1");
    waitUntil("no query runs", TIMEOUT, () -> countRunningQueries(gateway) == 0);
    Thread.startVirtualThread(answer);
    waitUntil("the query is admitted", TIMEOUT, () -> countRunningQueries(gateway) == 1);

    Snapshot latest = pinned;
    for (int day = 1; day <= 2; day++) {
      createWriter(day).writeDailyBatch(POPULATION, day, 5000);
      latest = ingestFiles(createWriter(day));
    }
    assertThat(listFiles(latest)).doesNotContainAnyElementsOf(listFiles(pinned));
    Set<ByteString> retainedFiles = Sets.union(listFiles(pinned), listFiles(latest));
    assertThat(publishedFiles).hasSizeGreaterThan(retainedFiles.size());
    waitUntilShufflersHoldOnly(retainedFiles);
    assertThatThrownBy(() -> checked.checkQuery(createQuery(), pinnedEpoch))
        .isInstanceOfSatisfying(
            RefusalException.class, e -> assertThat(e.getCode()).isEqualTo("epoch_expired"));
    assertThat(fetchGauge(worker, CACHED_BYTES)).isEqualTo(cachedBytes);

    // This worker must fetch the pinned layout from a shuffler.
    checked.cluster.startNodes("aggregator-c-1");
    assertThat(CheckedCluster.countReleasedCells(answer.get())).isPositive();

    waitUntilShufflersHoldOnly(listFiles(latest));
    for (NodeProcess node : checked.cluster.local.getNodes(Role.AGGREGATOR)) {
      waitUntil("no shares are cached", TIMEOUT, () -> fetchGauge(node, CACHED_BYTES) == 0);
      assertHeapHoldsOnly(node, latest.layout());
    }
    checked.checkQuery(createQuery(), latest.epoch().getNumber());
  }

  /** Returns a new query with the same columns, which are cached at their second use. */
  private String createQuery() {
    epsilon = epsilon.subtract(BigDecimal.ONE);
    return """
    variables:
      admitted: {aggregate: exists, where: record_type = 'inpatient'}
    cohort: admitted
    measure: {type: count}
    epsilon: %s
    """
        .formatted(epsilon.toPlainString());
  }

  private static PopulationWriter createWriter(int day) {
    return new PopulationWriter(checked.cluster.directory.resolve("day-" + day), false, false);
  }

  /** Ingests one site after the other, and returns the last epoch. */
  private Snapshot ingestFiles(PopulationWriter writer) throws Exception {
    long epoch = 0;
    for (String site : TestCluster.SITES) {
      epoch = checked.ingestFile(site, writer.getSiteFile(site));
      publishedFiles.addAll(listFiles(checked.links.readSnapshot(epoch)));
    }
    return checked.links.readSnapshot(epoch);
  }

  private static Set<ByteString> listFiles(Snapshot snapshot) throws IOException {
    LayoutManifest manifest = LayoutReader.parseManifest(snapshot.epoch());
    return Sets.union(
        Set.copyOf(manifest.getSegmentDigestsList()),
        Set.copyOf(manifest.getTombstoneDigestsList()));
  }

  private void waitUntilShufflersHoldOnly(Set<ByteString> expectedFiles) throws Exception {
    for (NodeProcess shuffler : checked.cluster.local.getNodes(Role.SHUFFLER)) {
      var directory =
          shuffler.getDirectory().getDataDirectory().resolve(ShufflerFiles.DIRECTORY_NAME);
      Set<ByteString> storedFiles =
          Sets.filter(
              publishedFiles,
              digest -> Files.exists(directory.resolve(ShufflerFiles.getFileName(digest))));
      waitUntil(
          directory + " has exactly the retained layouts",
          TIMEOUT,
          () -> storedFiles.equals(expectedFiles));
    }
  }

  /** Each bucket of this small layout that has a live person is one slice. */
  private static void assertHeapHoldsOnly(NodeProcess worker, Layout layout) throws Exception {
    ClassHistogram heap = ClassHistogram.captureHistogram(worker.findProcess().orElseThrow());
    assertThat(heap.countInstances(SegmentFile.class)).isEqualTo(layout.segments().size());
    assertThat(heap.countInstances(Slice.class))
        .isEqualTo(
            layout.segments().stream()
                .flatMap(masked -> masked.segment().buckets().stream().map(masked::getLiveWords))
                .filter(liveWords -> !BitSet.valueOf(liveWords).isEmpty())
                .count());
  }

  private static double countRunningQueries(NodeProcess gateway) throws Exception {
    return fetchGauge(gateway, "ruvale_gateway_running_queries");
  }

  private static double fetchGauge(NodeProcess node, String name) throws Exception {
    return NodeMonitor.fetchMetrics(node.getDescriptor())
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .findFirst()
        .orElseThrow();
  }
}
