package org.ruvale.verification.privacy;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.ruvale.verification.linkage.BlockIndex;

/**
 * The block graph: a node for each cluster, and an edge between two clusters whose representative
 * records share a block. Labels do not depend on the key, so a population list that is encoded
 * under any key gives nearly the same graph.
 */
final class PersonGraph {
  /** A block with more persons adds many edges that say little about any of them. */
  private static final int MAX_BLOCK_PERSONS = 12;

  /** For each record, the node of its cluster. */
  private final int[] nodes;

  private final int[] representatives;
  private final int[] nodeLabels;

  /** For each node, its edges in ascending order: the label in the high half, then the node. */
  private final long[][] edges;

  /** Builds the graph; {@code clusters} has the smallest record of each record's cluster. */
  PersonGraph(LinkerView view, int[] clusters) {
    nodes = new int[clusters.length];
    int nodeCount = 0;
    for (int record = 0; record < clusters.length; record++) {
      nodes[record] = clusters[record] == record ? nodeCount++ : nodes[clusters[record]];
    }
    representatives = chooseRepresentatives(view, nodeCount);
    nodeLabels = new int[nodeCount];
    Arrays.parallelSetAll(nodeLabels, node -> view.getRecordLabel(representatives[node]));
    edges = collectEdges(view.getBlocks().visitBlocks(() -> new EdgeCollector(view)));
  }

  int getNodeCount() {
    return edges.length;
  }

  int getNode(int record) {
    return nodes[record];
  }

  int getRepresentative(int node) {
    return representatives[node];
  }

  int getNodeLabel(int node) {
    return nodeLabels[node];
  }

  long[] getEdges(int node) {
    return edges[node];
  }

  /** Returns the label of the node that an edge leads to, followed by the comparison. */
  static int getLabel(long edge) {
    return (int) (edge >>> Integer.SIZE);
  }

  static int getNeighbor(long edge) {
    return (int) edge;
  }

  double getMeanDegree() {
    return Arrays.stream(edges).mapToInt(nodeEdges -> nodeEdges.length).average().orElse(0);
  }

  /** Prefers the record that shares most blocks with its cluster: it has the fewest errors. */
  private int[] chooseRepresentatives(LinkerView view, int nodeCount) {
    var scores = new AtomicIntegerArray(nodes.length);
    view.getBlocks()
        .visitBlocks(() ->
            (size, records, _, _) -> {
              var counts = new Int2IntOpenHashMap(Math.min(size, 16));
              for (int index = 0; index < size; index++) {
                counts.addTo(nodes[records[index]], 1);
              }
              for (int index = 0; index < size; index++) {
                scores.addAndGet(records[index], 2 * counts.get(nodes[records[index]]) - 1);
              }
            });
    int[] chosen = new int[nodeCount];
    Arrays.fill(chosen, -1);
    for (int record = 0; record < nodes.length; record++) {
      int node = nodes[record];
      if (chosen[node] < 0 || scores.get(record) >= scores.get(chosen[node])) {
        chosen[node] = record;
      }
    }
    return chosen;
  }

  private long[][] collectEdges(List<EdgeCollector> collectors) {
    var degrees = new AtomicIntegerArray(representatives.length);
    collectors.parallelStream()
        .forEach(collector -> collector.forEachEdge((node, _, _) -> degrees.incrementAndGet(node)));
    long[][] lists = new long[representatives.length][];
    Arrays.parallelSetAll(lists, node -> new long[degrees.get(node)]);
    collectors.parallelStream()
        .forEach(collector ->
            collector.forEachEdge((node, neighbor, comparison) -> {
              long label = (long) nodeLabels[neighbor] << LinkerView.COMPARISON_BITS | comparison;
              lists[node][degrees.decrementAndGet(node)] = (long) neighbor << Integer.SIZE | label;
            }));
    IntStream.range(0, lists.length)
        .parallel()
        .forEach(node -> lists[node] = removeParallelEdges(lists[node]));
    return lists;
  }

  /** Keeps one edge to each neighbor, and moves its label from the low half to the high half. */
  private static long[] removeParallelEdges(long[] list) {
    Arrays.sort(list);
    int count = 0;
    for (long entry : list) {
      long edge = Long.rotateLeft(entry, Integer.SIZE);
      if (count == 0 || getNeighbor(list[count - 1]) != getNeighbor(edge)) {
        list[count++] = edge;
      }
    }
    Arrays.sort(list, 0, count);
    return count == list.length ? list : Arrays.copyOf(list, count);
  }

  private interface EdgeVisitor {
    void visitEdge(int node, int neighbor, int comparison);
  }

  private final class EdgeCollector implements BlockIndex.Visitor {
    private final LinkerView view;
    private final IntArrayList triples = new IntArrayList();
    private final IntArrayList members = new IntArrayList();

    EdgeCollector(LinkerView view) {
      this.view = view;
    }

    @Override
    public void visitBlock(int size, int[] records, int[] slots, long[] words) {
      members.clear();
      for (int index = 0; index < size && members.size() <= MAX_BLOCK_PERSONS; index++) {
        if (representatives[nodes[records[index]]] == records[index]) {
          members.add(index);
        }
      }
      for (int first = 0; first < members.size() && members.size() <= MAX_BLOCK_PERSONS; first++) {
        for (int second = 0; second < first; second++) {
          int left = members.getInt(first);
          int right = members.getInt(second);
          triples.add(nodes[records[left]]);
          triples.add(nodes[records[right]]);
          triples.add(
              view.compareEntries(
                  records[left], records[right], words, left * ENTRY_WORDS, right * ENTRY_WORDS));
        }
      }
    }

    void forEachEdge(EdgeVisitor visitor) {
      for (int index = 0; index < triples.size(); index += 3) {
        int comparison = triples.getInt(index + 2);
        visitor.visitEdge(triples.getInt(index), triples.getInt(index + 1), comparison);
        visitor.visitEdge(triples.getInt(index + 1), triples.getInt(index), comparison);
      }
    }
  }
}
