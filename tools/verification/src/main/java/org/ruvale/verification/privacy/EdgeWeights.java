package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.IntStream;

/** How improbable it is, in bits, that an unrelated node with a given label has a given edge. */
final class EdgeWeights {
  private static final int MAX_SAMPLED_NODES = 2_000_000;

  private final int[] nodeCounts = new int[1 << LinkerView.RECORD_LABEL_BITS];
  private final Long2IntOpenHashMap edgeCounts = new Long2IntOpenHashMap();

  EdgeWeights(PersonGraph graph) {
    int stride = Math.ceilDiv(graph.getNodeCount(), MAX_SAMPLED_NODES);
    IntStream.range(0, graph.getNodeCount() / stride)
        .map(index -> index * stride)
        .forEach(node -> {
          int nodeLabel = graph.getNodeLabel(node);
          nodeCounts[nodeLabel]++;
          for (long edge : graph.getEdges(node)) {
            edgeCounts.addTo(getKey(nodeLabel, edge), 1);
          }
        });
  }

  float getWeight(int nodeLabel, long edge) {
    double edgeCount = 1 + edgeCounts.get(getKey(nodeLabel, edge));
    return (float) Math.max(0.5, toBits((1 + nodeCounts[nodeLabel]) / edgeCount));
  }

  static double toBits(double odds) {
    return Math.log(odds) / Math.log(2);
  }

  private static long getKey(int nodeLabel, long edge) {
    return (long) nodeLabel << Integer.SIZE | PersonGraph.getLabel(edge);
  }
}
