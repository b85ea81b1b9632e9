package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Matches the linker's block graph with that of a population list. It scores proposed pairs by
 * aligning their neighborhoods, takes the best as seeds, and percolates from each seed along edges
 * whose label occurs once on both sides (after Narayanan and Shmatikov).
 */
final class GraphMatching implements Guesses {
  private static final int MAX_ALIGNED_NODES = 24;
  private static final double UNMATCHED_EDGE_BITS = 0.7;
  private static final int FULL_LABEL = -1;
  private static final int EQUALITIES_ONLY = (1 << LinkerView.EQUALITY_BITS) - 1;

  private final PersonGraph target;
  private final PersonGraph list;
  private final Plaintext listPlaintext;

  /** For each node of the target, the node of the list, or -1. */
  private final int[] matches;

  private final boolean[] matchedInList;

  GraphMatching(PersonGraph target, PersonGraph list, Plaintext listPlaintext) {
    this.target = target;
    this.list = list;
    this.listPlaintext = listPlaintext;
    matches = new int[target.getNodeCount()];
    Arrays.fill(matches, -1);
    matchedInList = new boolean[list.getNodeCount()];
  }

  /** Finds seeds in the two graphs alone. */
  GraphMatching matchWithoutSeeds() {
    var weights = new EdgeWeights(list);
    long[] pairs = WalkFingerprints.proposePairs(target, list, weights);
    long[] ranking = new long[pairs.length];
    Arrays.parallelSetAll(
        ranking,
        index ->
            Math.round(
                        -16
                            * scorePair(
                                (int) (pairs[index] >>> Integer.SIZE), (int) pairs[index], weights))
                    << Integer.SIZE
                | index);
    Arrays.parallelSort(ranking);
    double minBits = EdgeWeights.toBits(list.getNodeCount());
    for (long entry : ranking) {
      long pair = pairs[(int) entry];
      if ((entry >> Integer.SIZE) / -16.0 >= minBits) {
        percolate((int) (pair >>> Integer.SIZE), (int) pair);
      }
    }
    return tolerateErrors();
  }

  /** Starts from records whose persons are known, as far as the list has those persons. */
  GraphMatching matchFromSeeds(Plaintext truth, int[] knownRecords) {
    for (int record : knownRecords) {
      int listRecord = truth.getPersonId(record) - listPlaintext.getPersonId(0);
      if (listRecord >= 0) {
        percolate(target.getNode(record), list.getNode(listRecord));
      }
    }
    return tolerateErrors();
  }

  @Override
  public @Nullable String guessValue(int record, Field field) {
    int match = matches[target.getNode(record)];
    return match < 0 ? null : listPlaintext.getValue(list.getRepresentative(match), field);
  }

  @Override
  public int guessPerson(int record) {
    int match = matches[target.getNode(record)];
    return match < 0 ? -1 : listPlaintext.getPersonId(list.getRepresentative(match));
  }

  /** Adds the neighbors whose distances or classes a typing error has changed. */
  private GraphMatching tolerateErrors() {
    int[] exactMatches = matches.clone();
    for (int node = 0; node < matches.length; node++) {
      if (exactMatches[node] >= 0) {
        forEachUniqueEdge(
            node,
            exactMatches[node],
            EQUALITIES_ONLY,
            (edge, listNode) -> percolate(PersonGraph.getNeighbor(edge), listNode));
      }
    }
    return this;
  }

  private void percolate(int seed, int listSeed) {
    if (!addMatch(seed, listSeed)) {
      return;
    }
    var queue = new IntArrayFIFOQueue();
    queue.enqueue(seed);
    while (!queue.isEmpty()) {
      int node = queue.dequeueInt();
      forEachUniqueEdge(
          node,
          matches[node],
          FULL_LABEL,
          (edge, listNode) -> {
            if (addMatch(PersonGraph.getNeighbor(edge), listNode)) {
              queue.enqueue(PersonGraph.getNeighbor(edge));
            }
          });
    }
  }

  private boolean addMatch(int node, int listNode) {
    if (matches[node] >= 0 || matchedInList[listNode]) {
      return false;
    }
    matches[node] = listNode;
    matchedInList[listNode] = true;
    return true;
  }

  /** Returns the log-likelihood ratio, in bits, that two nodes are the same person. */
  private double scorePair(int start, int listStart, EdgeWeights weights) {
    var aligned = IntArrayList.of(start);
    var listAligned = IntArrayList.of(listStart);
    double[] bits = {3};
    for (int index = 0; index < Math.min(aligned.size(), MAX_ALIGNED_NODES); index++) {
      int node = aligned.getInt(index);
      int listNode = listAligned.getInt(index);
      bits[0] -=
          UNMATCHED_EDGE_BITS * (target.getEdges(node).length + list.getEdges(listNode).length);
      forEachUniqueEdge(
          node,
          listNode,
          FULL_LABEL,
          (edge, listNeighbor) -> {
            bits[0] += 2 * UNMATCHED_EDGE_BITS;
            int neighbor = PersonGraph.getNeighbor(edge);
            if (!aligned.contains(neighbor) && !listAligned.contains(listNeighbor)) {
              aligned.add(neighbor);
              listAligned.add(listNeighbor);
              bits[0] += weights.getWeight(list.getNodeLabel(listNode), edge);
            }
          });
    }
    return bits[0];
  }

  private interface EdgePairVisitor {
    void visitPair(long edge, int listNeighbor);
  }

  /** Visits the edges whose masked label occurs exactly once at both nodes. */
  private void forEachUniqueEdge(int node, int listNode, int labelMask, EdgePairVisitor visitor) {
    long[] edges = target.getEdges(node);
    long[] listEdges = list.getEdges(listNode);
    for (long edge : edges) {
      int listIndex = findUniqueEdge(listEdges, edge, labelMask);
      if (listIndex >= 0 && findUniqueEdge(edges, edge, labelMask) >= 0) {
        visitor.visitPair(edge, PersonGraph.getNeighbor(listEdges[listIndex]));
      }
    }
  }

  private static int findUniqueEdge(long[] edges, long example, int labelMask) {
    int found = -1;
    for (int index = 0; index < edges.length; index++) {
      if ((PersonGraph.getLabel(edges[index] ^ example) & labelMask) == 0) {
        if (found >= 0) {
          return -1;
        }
        found = index;
      }
    }
    return found;
  }
}
