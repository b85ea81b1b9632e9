package org.ruvale.linkage;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/**
 * Greedy agglomerative clustering of a match graph. The two clusters with the highest score merge
 * first, and the score weighs the best agreement of each field over all the edges between them.
 * Ties break by edge order, so a component gets the same clusters alone as in a larger graph.
 *
 * <p>It is a disjoint-set forest whose roots keep one aggregated edge to each neighbouring root.
 */
final class Clustering {
  /** A larger cluster is labelled in as few parts as possible. */
  static final int MAX_CLUSTER_RECORDS = EncodingLayout.MAX_PERSON_RECORDS;

  private final MatchGraph graph;
  private final LinkageModel model;
  private final int[] parents;
  private final int[] sizes;
  private final int[] evidences;
  private final int[] scores;
  private final Int2IntOpenHashMap[] neighbors;
  private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

  /** Triples of evidence, score and counted pairs: the merges that were not certain. */
  private final IntList merges = new IntArrayList();

  /** Receives the aggregated edge of two clusters. */
  interface MergeVisitor {
    /** {@code pairCount} is the pairs between them, as {@link PairCollector} counts. */
    void visitEdge(int evidence, int score, int pairCount);
  }

  private Clustering(MatchGraph graph, LinkageModel model) {
    this.graph = graph;
    this.model = model;
    parents = new int[graph.recordCount()];
    Arrays.setAll(parents, index -> index);
    sizes = new int[graph.recordCount()];
    Arrays.fill(sizes, 1);
    evidences = Arrays.copyOf(graph.evidences(), graph.edgeCount());
    scores = new int[graph.edgeCount()];
    neighbors = new Int2IntOpenHashMap[graph.recordCount()];
  }

  static Clustering clusterGraph(MatchGraph graph, LinkageModel model) {
    var clustering = new Clustering(graph, model);
    clustering.mergeCertainPairs();
    clustering.mergeGreedily();
    return clustering;
  }

  /** Returns, for each record, the smallest index in its cluster. */
  int[] getLabels() {
    int[] labels = new int[parents.length];
    int[] labelsByRoot = new int[parents.length];
    int[] labelledCounts = new int[parents.length];
    for (int record = 0; record < labels.length; record++) {
      int root = findRoot(record);
      if (labelledCounts[root]++ % MAX_CLUSTER_RECORDS == 0) {
        labelsByRoot[root] = record;
      }
      labels[record] = labelsByRoot[root];
    }
    return labels;
  }

  /** Visits the merges that were not certain. */
  void visitMerges(MergeVisitor visitor) {
    for (int index = 0; index < merges.size(); index += 3) {
      visitor.visitEdge(merges.getInt(index), merges.getInt(index + 1), merges.getInt(index + 2));
    }
  }

  void visitRejectedMerges(MergeVisitor visitor) {
    for (int root = 0; root < neighbors.length; root++) {
      if (neighbors[root] != null) {
        for (Int2IntMap.Entry entry : neighbors[root].int2IntEntrySet()) {
          if (root < entry.getIntKey()) {
            visitor.visitEdge(
                evidences[entry.getIntValue()],
                scores[entry.getIntValue()],
                countPairs(root, entry.getIntKey()));
          }
        }
      }
    }
  }

  private void mergeCertainPairs() {
    for (int edge = 0; edge < evidences.length; edge++) {
      int left = findRoot(graph.lefts()[edge]);
      int right = findRoot(graph.rights()[edge]);
      if (left != right && model.isCertain(evidences[edge])) {
        joinRoots(left, right);
      }
    }
  }

  private void mergeGreedily() {
    for (int edge = 0; edge < evidences.length; edge++) {
      int left = findRoot(graph.lefts()[edge]);
      int right = findRoot(graph.rights()[edge]);
      if (left != right) {
        attachEdge(left, right, edge);
      }
    }
    while (!queue.isEmpty()) {
      long key = queue.dequeueLong();
      int edge = (int) key;
      int left = findRoot(graph.lefts()[edge]);
      int right = findRoot(graph.rights()[edge]);
      if (scores[edge] == -(int) (key >> 32) && left != right) {
        merges.add(evidences[edge]);
        merges.add(scores[edge]);
        merges.add(countPairs(left, right));
        mergeClusters(left, right);
      }
    }
  }

  /** Makes {@code edge} the edge of two roots, or folds it into the one that they have. */
  private void attachEdge(int left, int right, int edge) {
    int other = getNeighbors(left).getOrDefault(right, edge);
    int kept = Math.min(edge, other);
    evidences[kept] = Evidence.selectBest(evidences[edge], evidences[other]);
    scores[Math.max(edge, other)] = 0;
    getNeighbors(left).put(right, kept);
    getNeighbors(right).put(left, kept);
    scoreEdge(left, right, kept);
  }

  /** A queued score that is no longer the edge's current one is skipped when it is dequeued. */
  private void scoreEdge(int left, int right, int edge) {
    int score = model.scoreClusters(evidences[edge], sizes[left], sizes[right]);
    if (score > 0 && score != scores[edge]) {
      queue.enqueue((long) -score << 32 | edge);
    }
    scores[edge] = score;
  }

  private void mergeClusters(int left, int right) {
    int previousSize = Math.max(sizes[left], sizes[right]);
    int root = joinRoots(left, right);
    int absorbed = left + right - root;
    neighbors[root].remove(absorbed);
    neighbors[absorbed].remove(root);
    for (Int2IntMap.Entry entry : neighbors[absorbed].int2IntEntrySet()) {
      neighbors[entry.getIntKey()].remove(absorbed);
      attachEdge(root, entry.getIntKey(), entry.getIntValue());
    }
    neighbors[absorbed].clear();
    if (previousSize < ClusterSizeWeights.MAX_SIZE) {
      for (Int2IntMap.Entry entry : neighbors[root].int2IntEntrySet()) {
        scoreEdge(root, entry.getIntKey(), entry.getIntValue());
      }
    }
  }

  private Int2IntOpenHashMap getNeighbors(int root) {
    if (neighbors[root] == null) {
      neighbors[root] = new Int2IntOpenHashMap(4);
    }
    return neighbors[root];
  }

  private int countPairs(int left, int right) {
    double scale =
        Math.min(1, (double) PairCollector.MAX_COUNTED_RECORDS / (sizes[left] + sizes[right]));
    return (int) Math.round(scale * sizes[left] * scale * sizes[right]);
  }

  private int joinRoots(int left, int right) {
    int root = sizes[left] >= sizes[right] ? left : right;
    int absorbed = left + right - root;
    parents[absorbed] = root;
    sizes[root] += sizes[absorbed];
    return root;
  }

  private int findRoot(int record) {
    return findRoot(parents, record);
  }

  /** Finds a root in a disjoint-set forest, and halves the path to it. */
  static int findRoot(int[] parents, int record) {
    int current = record;
    while (parents[current] != current) {
      parents[current] = parents[parents[current]];
      current = parents[current];
    }
    return current;
  }
}
