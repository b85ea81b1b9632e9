package org.ruvale.verification.privacy;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Proposes pairs of nodes from two graphs without any seed. A fingerprint is the sequence of labels
 * along a short walk from a node, long enough to be nearly unique. Unlike a hash of the whole
 * neighborhood, it survives an error or an unlisted person beside the walk.
 */
final class WalkFingerprints {
  private static final int MAX_FINGERPRINTS_PER_NODE = 8;
  private static final int MAX_STEPS_PER_NODE = 64;
  private static final int MAX_CANDIDATES = 2;
  private static final int NODE_BITS = 27;
  private static final long NODE_MASK = (1L << NODE_BITS) - 1;
  private static final int RANGE_NODES = 1 << 14;

  private final PersonGraph graph;
  private final EdgeWeights weights;
  private final double requiredBits;
  private final IntArrayList path = new IntArrayList();
  private final LongArrayList fingerprints = new LongArrayList();
  private int remainingSteps;
  private int maxSize;

  private WalkFingerprints(PersonGraph graph, EdgeWeights weights, double requiredBits) {
    this.graph = graph;
    this.weights = weights;
    this.requiredBits = requiredBits;
  }

  /** Returns distinct pairs: the target's node in the high half, the list's in the low half. */
  static long[] proposePairs(PersonGraph target, PersonGraph list, EdgeWeights weights) {
    // The start node's own label is worth about 3 bits.
    double requiredBits = EdgeWeights.toBits(list.getNodeCount()) - 3;
    long[] targetPrints = listFingerprints(target, weights, requiredBits);
    long[] listPrints = listFingerprints(list, weights, requiredBits);
    var pairs = new LongArrayList();
    for (int index = 0, start = 0; index < targetPrints.length; index++) {
      long hash = targetPrints[index] >> NODE_BITS;
      while (start < listPrints.length && listPrints[start] >> NODE_BITS < hash) {
        start++;
      }
      int end = start;
      while (end < Math.min(listPrints.length, start + MAX_CANDIDATES + 1)
          && listPrints[end] >> NODE_BITS == hash) {
        end++;
      }
      for (int match = start; match < end && end - start <= MAX_CANDIDATES; match++) {
        pairs.add(
            (targetPrints[index] & NODE_MASK) << Integer.SIZE | (listPrints[match] & NODE_MASK));
      }
    }
    long[] sorted = pairs.toLongArray();
    Arrays.parallelSort(sorted);
    return IntStream.range(0, sorted.length)
        .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
        .mapToLong(index -> sorted[index])
        .toArray();
  }

  private static long[] listFingerprints(
      PersonGraph graph, EdgeWeights weights, double requiredBits) {
    long[] sorted =
        IntStream.rangeClosed(0, graph.getNodeCount() / RANGE_NODES)
            .parallel()
            .boxed()
            .flatMapToLong(range ->
                new WalkFingerprints(graph, weights, requiredBits).walkRange(range * RANGE_NODES))
            .toArray();
    Arrays.parallelSort(sorted);
    return sorted;
  }

  private LongStream walkRange(int firstNode) {
    int endNode = Math.min(graph.getNodeCount(), firstNode + RANGE_NODES);
    for (int node = firstNode; node < endNode; node++) {
      remainingSteps = MAX_STEPS_PER_NODE;
      maxSize = fingerprints.size() + MAX_FINGERPRINTS_PER_NODE;
      path.size(0);
      path.add(node);
      extendWalk(node, -1, murmurHash3(1L + graph.getNodeLabel(node)), 0);
    }
    return fingerprints.longStream();
  }

  /** Continues from the walk's last node, or branches at {@code previous}, the one before it. */
  private void extendWalk(int node, int previous, long hash, double bits) {
    if (bits >= requiredBits) {
      fingerprints.add((hash & ~NODE_MASK) | path.getInt(0));
      return;
    }
    followEdges(node, hash, bits);
    if (previous >= 0) {
      followEdges(previous, ~hash, bits);
    }
  }

  private void followEdges(int node, long hash, double bits) {
    for (long edge : graph.getEdges(node)) {
      int neighbor = PersonGraph.getNeighbor(edge);
      if (fingerprints.size() < maxSize && !path.contains(neighbor) && remainingSteps-- > 0) {
        path.add(neighbor);
        extendWalk(
            neighbor,
            node,
            murmurHash3(hash + PersonGraph.getLabel(edge)),
            bits + weights.getWeight(graph.getNodeLabel(node), edge));
        path.popInt();
      }
    }
  }
}
