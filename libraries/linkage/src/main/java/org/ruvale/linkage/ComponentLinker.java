package org.ruvale.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

/** Links a set of whole encodings that is in memory, such as one graph component. Thread-safe. */
public final class ComponentLinker {
  private final LinkageModel model;
  private final CandidateFilter filter;

  /**
   * The clusters of some encodings.
   *
   * @param labels for each encoding, the smallest index in its cluster
   * @param sharedIdentityIndex an encoding whose identity has too many persons or records, or -1
   */
  public record Clusters(int[] labels, int sharedIdentityIndex) {}

  public ComponentLinker(LinkageModel model) {
    this.model = model;
    this.filter = new CandidateFilter(model.getNetworkSize());
  }

  /** Returns whether a block that two records share gives them an edge. Symmetric. */
  public boolean isCandidate(byte[] left, byte[] right) {
    return Encodings.findCommonBlock(
        left,
        right,
        new long[2 * ENTRY_WORDS],
        words ->
            filter.isBlockUsed(words, 0)
                && filter.isCandidate(
                    EntryComparison.compareEntries(words, 0, ENTRY_WORDS)
                        | EntryComparison.getBlockFlag(words, 0, ENTRY_WORDS)));
  }

  /** Forms the blocks of the encodings, compares within them and clusters. Ties break by index. */
  public Clusters linkRecords(byte[][] encodings) {
    if (encodings.length == 1) {
      return new Clusters(new int[1], -1);
    }
    MatchGraph graph = MatchGraph.build(encodings, filter);
    return new Clusters(
        Clustering.clusterGraph(graph, model).getLabels(),
        encodings.length > EncodingLayout.MAX_SITE_PATIENT_RECORDS
            ? 0
            : graph.sharedRecords().nextSetBit(0));
  }

  /** Returns the {@link Clusters#labels} of {@link #linkRecords}. */
  public int[] cluster(byte[][] encodings) {
    return linkRecords(encodings).labels();
  }

  /**
   * Adds one component to the {@link LinkageStatistics#SIZE} values of {@code counts}. They
   * describe the clusters of this linker's model.
   */
  public void accumulate(byte[][] encodings, long[] counts) {
    MatchGraph graph = MatchGraph.build(encodings, filter);
    Clustering clustering = Clustering.clusterGraph(graph, model);
    var statistics = new LinkageStatistics(counts);
    StatisticsCollector.addNameClasses(encodings, statistics);
    StatisticsCollector.addComponent(graph, clustering, statistics);
    PairCollector.addComponent(encodings, clustering, statistics);
    SurnameSkew.addComponent(encodings, graph, clustering.getLabels(), statistics);
  }
}
