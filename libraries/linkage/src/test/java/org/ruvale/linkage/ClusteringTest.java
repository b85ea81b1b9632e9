package org.ruvale.linkage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.linkage.Evidence.DATE_EQUAL;
import static org.ruvale.linkage.Evidence.DIFFERENT;
import static org.ruvale.linkage.Evidence.MISSING;
import static org.ruvale.linkage.Evidence.NAME_EQUAL;
import static org.ruvale.linkage.TestEvidence.LARGE_MODEL;
import static org.ruvale.linkage.TestEvidence.SAME_ADDRESS;
import static org.ruvale.linkage.TestEvidence.createEvidence;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusteringTest {
  private static final int IDENTICAL =
      createEvidence(NAME_EQUAL, NAME_EQUAL, DATE_EQUAL, SAME_ADDRESS);

  @Test
  void doesNotChainParentAndChildThroughARecordWithoutADate() {
    int namesakes = createEvidence(NAME_EQUAL, NAME_EQUAL, DIFFERENT, SAME_ADDRESS);
    int dateless = createEvidence(NAME_EQUAL, NAME_EQUAL, MISSING, SAME_ADDRESS);
    MatchGraph graph =
        createGraph(3, new int[][] {{0, 1, namesakes}, {0, 2, dateless}, {1, 2, dateless}});
    assertThat(Clustering.clusterGraph(graph, LARGE_MODEL).getLabels()).containsExactly(0, 1, 0);
  }

  @Test
  void combinesEvidenceFromDifferentRecordsOfACluster() {
    int sameNames = createEvidence(NAME_EQUAL, NAME_EQUAL, MISSING, DIFFERENT);
    int sameDate = createEvidence(NAME_EQUAL, DIFFERENT, DATE_EQUAL, DIFFERENT);
    MatchGraph both =
        createGraph(3, new int[][] {{0, 1, IDENTICAL}, {0, 2, sameNames}, {1, 2, sameDate}});
    MatchGraph one = createGraph(3, new int[][] {{0, 1, IDENTICAL}, {0, 2, sameNames}});
    assertThat(Clustering.clusterGraph(both, LARGE_MODEL).getLabels()).containsExactly(0, 0, 0);
    assertThat(Clustering.clusterGraph(one, LARGE_MODEL).getLabels()).containsExactly(0, 0, 2);
  }

  @Test
  void boundsTheClusterSizeAndReportsAnImplausibleCluster() {
    int recordCount = Clustering.MAX_CLUSTER_RECORDS + 100;
    MatchGraph graph =
        createGraph(
            recordCount,
            IntStream.range(1, recordCount)
                .mapToObj(record -> new int[] {record - 1, record, IDENTICAL})
                .toArray(int[][]::new));
    Clustering clustering = Clustering.clusterGraph(graph, LARGE_MODEL);
    var statistics = new LinkageStatistics(new long[LinkageStatistics.SIZE]);
    StatisticsCollector.addComponent(graph, clustering, statistics);
    assertThat(Arrays.stream(clustering.getLabels()).filter(label -> label == 0))
        .hasSize(Clustering.MAX_CLUSTER_RECORDS);
    assertThat(statistics.getImplausibleClusterShare()).isEqualTo(0.5);
  }

  @ExpectedToFail(
      value = "A worker cannot sort that many records of one person",
      withExceptions = AssertionError.class)
  @Test
  void joinsAPatientWhoIsAtTheRecordLimitOfFiveSites() {
    int recordCount = 5 * EncodingLayout.MAX_SITE_PATIENT_RECORDS;
    MatchGraph graph =
        createGraph(
            recordCount,
            IntStream.range(1, recordCount)
                .mapToObj(record -> new int[] {record - 1, record, IDENTICAL})
                .toArray(int[][]::new));
    int[] labels = Clustering.clusterGraph(graph, LARGE_MODEL).getLabels();
    assertThat(Arrays.stream(labels).distinct().count()).isOne();
  }

  private static MatchGraph createGraph(int recordCount, int[][] edges) {
    return new MatchGraph(
        recordCount,
        edges.length,
        getColumn(edges, 0),
        getColumn(edges, 1),
        getColumn(edges, 2),
        new BitSet());
  }

  private static int[] getColumn(int[][] edges, int index) {
    return Arrays.stream(edges).mapToInt(edge -> edge[index]).toArray();
  }
}
