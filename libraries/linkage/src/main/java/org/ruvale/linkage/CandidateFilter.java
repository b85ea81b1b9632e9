package org.ruvale.linkage;

/**
 * Decides which pairs are edges of the match graph. It uses the default model, so that a refit
 * leaves the graph and its components unchanged.
 */
final class CandidateFilter {
  /** A near miss is an edge too, as it is evidence against merging two clusters. */
  private static final int MIN_SCORE = -7 * Weights.BIT;

  /** The fit of a small network can move scores further from those of the default model. */
  private static final int MIN_SMALL_NETWORK_SCORE = -9 * Weights.BIT;

  /** House number and street, or more. */
  private static final int MIN_HOUSEHOLD_ADDRESS_LEVEL = 7;

  private final LinkageModel defaultModel;
  private final boolean smallNetwork;

  CandidateFilter(NetworkSize size) {
    defaultModel = LinkageModel.createDefault(size);
    smallNetwork = size.small();
  }

  /** Returns whether the block of the entry at {@code words[offset]} counts at all. */
  boolean isBlockUsed(long[] words, int offset) {
    return smallNetwork
        || SketchField.BLOCK_KIND.getValue(words, offset) != BlockKind.SMALL_NETWORK.ordinal();
  }

  boolean isCandidate(int evidence) {
    // A conflict must stay in the graph, or a third record without it would join both sides.
    int score = defaultModel.scoreClusters(Evidence.removeConflicts(evidence), 1, 1);
    return smallNetwork
        ? score >= MIN_SMALL_NETWORK_SCORE || isOneHousehold(evidence)
        : score >= MIN_SCORE;
  }

  static boolean isOneHousehold(int evidence) {
    return Evidence.FAMILY_NAME.getLevel(evidence) >= Evidence.NAME_TYPO
        && Evidence.ADDRESS.getLevel(evidence) >= MIN_HOUSEHOLD_ADDRESS_LEVEL;
  }
}
