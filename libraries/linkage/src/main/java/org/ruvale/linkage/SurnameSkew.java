package org.ruvale.linkage;

import java.util.Arrays;
import org.ruvale.linkage.LinkageStatistics.Counter;

/**
 * Measures how frequent the surnames of the most frequent class are, which no encoding shows. An
 * identity group is the records with equal names and birth date. It is dispersed if neither a
 * locality nor a patient number connects them all: its person has moved, or it has several persons.
 * Only the second cause depends on the frequency of the given name. See {@code
 * journal/decisions/linkage-model.md}.
 */
final class SurnameSkew {
  /** The groups, the dispersed ones, and those of them that a cluster joins. */
  private static final int COUNTS_PER_CELL = 3;

  /** There is a cell for the most frequent given names, and one for the next two classes. */
  static final int SIZE = 2 * COUNTS_PER_CELL;

  private static final int COMMON_CELL = 0;
  private static final int OTHER_CELL = COUNTS_PER_CELL;
  private static final int DISPERSED_OFFSET = 1;
  private static final int MERGED_OFFSET = 2;

  /** With fewer records in the most frequent class, no surname has over 13% of the persons. */
  private static final double MIN_COMMON_SHARE = 0.35;

  private SurnameSkew() {}

  /** Counts the identity groups of one component. Only the merged ones depend on the model. */
  static void addComponent(
      byte[][] encodings, MatchGraph graph, int[] labels, LinkageStatistics statistics) {
    int[] groups = new int[encodings.length];
    Arrays.setAll(groups, record -> record);
    int[] residences = groups.clone();
    for (int edge = 0; edge < graph.edgeCount(); edge++) {
      int evidence = graph.evidences()[edge];
      if (hasEqualIdentity(evidence)) {
        joinRecords(groups, graph.lefts()[edge], graph.rights()[edge]);
      }
      if (Evidence.ADDRESS.getLevel(evidence) > Evidence.ADDRESS_SAME_CITY
          || Evidence.PATIENT_ID_BLOCK.getValue(evidence) == 1) {
        joinRecords(residences, graph.lefts()[edge], graph.rights()[edge]);
      }
    }
    int[] lastOffsets = new int[encodings.length];
    for (int edge = 0; edge < graph.edgeCount(); edge++) {
      int left = graph.lefts()[edge];
      int right = graph.rights()[edge];
      if (hasEqualIdentity(graph.evidences()[edge])
          && Evidence.ADDRESS.getLevel(graph.evidences()[edge]) != Evidence.MISSING
          && Clustering.findRoot(residences, left) != Clustering.findRoot(residences, right)) {
        int root = Clustering.findRoot(groups, left);
        int offset = labels[left] == labels[right] ? MERGED_OFFSET : DISPERSED_OFFSET;
        lastOffsets[root] = Math.max(lastOffsets[root], offset);
      }
    }
    for (int record = 0; record < encodings.length; record++) {
      int cell = groups[record] == record ? findCell(encodings[record]) : -1;
      for (int offset = 0; cell >= 0 && offset <= lastOffsets[record]; offset++) {
        statistics.addSkewCount(cell + offset);
      }
    }
  }

  /**
   * Returns the frequency of a typical surname of the most frequent class, over the one that the
   * default model assumes. It is 1 if that class is not unusually large.
   *
   * @param recordCount the live records, of which the statistics may describe a sample
   */
  static double estimateRatio(LinkageStatistics statistics, long recordCount) {
    double commonShare = getCommonShare(statistics);
    if (commonShare < MIN_COMMON_SHARE) {
      return 1;
    }
    // One standard error more, since the fewer the persons, the less a high frequency splits.
    double excess = estimateExcess(statistics, DISPERSED_OFFSET) + computeStandardError(statistics);
    double strangerShare =
        Math.min(0.99, excess / (1 - getShare(statistics, OTHER_CELL, DISPERSED_OFFSET)));
    // If a person expects n namesakes with one birth date, n / 2 of the groups have several
    // persons.
    double namesakeCount = -2 * StrictMath.log(1 - strangerShare);
    double personCount =
        statistics.getClusterCount()
            * Math.max(1, (double) recordCount / statistics.getRecordCount());
    double givenFrequency =
        NameFrequency.GIVEN.getTypicalFrequency(0) - NameFrequency.GIVEN.getTypicalFrequency(1);
    double frequency =
        namesakeCount / (personCount * LinkageModel.EQUAL_DATE_PROBABILITY * givenFrequency);
    // At most, one surname has all of the class's excess over the standard population.
    double topShare =
        (commonShare - ModelParameters.COMMON_FAMILY_SHARE)
            / (1 - ModelParameters.COMMON_FAMILY_SHARE);
    double ratio =
        Math.min(frequency, topShare * topShare / commonShare)
            / NameFrequency.FAMILY.getTypicalFrequency(0);
    return Math.max(1, ratio);
  }

  /** Returns the merges of namesakes in the sample that the scores of the model do not expect. */
  static double estimateFalseMerges(LinkageStatistics statistics) {
    // Less frequent given names collide in proportion to their typical frequency.
    double otherRatio =
        NameFrequency.GIVEN.getTypicalFrequency(1) / NameFrequency.GIVEN.getTypicalFrequency(0);
    return getCommonShare(statistics) < MIN_COMMON_SHARE
        ? 0
        : estimateExcess(statistics, MERGED_OFFSET)
            / (1 - otherRatio)
            * (statistics.getSkewCount(COMMON_CELL)
                + otherRatio * statistics.getSkewCount(OTHER_CELL));
  }

  private static double getCommonShare(LinkageStatistics statistics) {
    return (double) statistics.getCount(Counter.COMMON_FAMILY_NAMES)
        / Math.max(1, statistics.getRecordCount());
  }

  private static double estimateExcess(LinkageStatistics statistics, int offset) {
    return Math.max(
        0, getShare(statistics, COMMON_CELL, offset) - getShare(statistics, OTHER_CELL, offset));
  }

  private static double computeStandardError(LinkageStatistics statistics) {
    double variance = 0;
    for (int cell = 0; cell < SIZE; cell += COUNTS_PER_CELL) {
      double share = getShare(statistics, cell, DISPERSED_OFFSET);
      variance += share * (1 - share) / (statistics.getSkewCount(cell) + 1);
    }
    return StrictMath.sqrt(variance);
  }

  private static double getShare(LinkageStatistics statistics, int cell, int offset) {
    return (statistics.getSkewCount(cell + offset) + 1.0) / (statistics.getSkewCount(cell) + 2.0);
  }

  /** Returns -1 for another surname class, or a rare given name, which is often a typo. */
  private static int findCell(byte[] encoding) {
    if (Encodings.countEntries(encoding) == 0) {
      return -1;
    }
    long[] words = new long[EncodingLayout.ENTRY_WORDS];
    Encodings.copyEntry(encoding, 0, words, 0);
    int givenClass = SketchField.GIVEN_CLASS.getValue(words, 0);
    if (SketchField.FAMILY_CLASS.getValue(words, 0) != 0
        || givenClass == NameFrequency.CLASS_COUNT - 1) {
      return -1;
    }
    return givenClass == 0 ? COMMON_CELL : OTHER_CELL;
  }

  private static void joinRecords(int[] parents, int left, int right) {
    int leftRoot = Clustering.findRoot(parents, left);
    int rightRoot = Clustering.findRoot(parents, right);
    parents[Math.max(leftRoot, rightRoot)] = Math.min(leftRoot, rightRoot);
  }

  private static boolean hasEqualIdentity(int evidence) {
    return Evidence.GIVEN_NAME.getLevel(evidence) == Evidence.NAME_EQUAL
        && Evidence.FAMILY_NAME.getLevel(evidence) == Evidence.NAME_EQUAL
        && Evidence.BIRTH_DATE.getLevel(evidence) == Evidence.DATE_EQUAL;
  }
}
