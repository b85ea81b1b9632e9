package org.ruvale.linkage;

import org.ruvale.linkage.LinkageStatistics.Counter;

/** Adds the clusters of one component to {@link LinkageStatistics}. */
final class StatisticsCollector {
  private static final int MAX_COUNTED_OTHER_RECORDS = 10;
  private static final int MIN_LARGE_RECORDS = 8;
  private static final int MAX_PLAUSIBLE_RECORDS = 2_000;
  private static final int MIN_CONFLICTING_EDGES = 10;

  private StatisticsCollector() {}

  static void addComponent(MatchGraph graph, Clustering clustering, LinkageStatistics statistics) {
    int[] labels = clustering.getLabels();
    int[] sizes = new int[labels.length];
    for (int label : labels) {
      sizes[label]++;
    }
    int[] edgeCounts = new int[labels.length];
    int[] conflictCounts = new int[labels.length];
    for (int edge = 0; edge < graph.edgeCount(); edge++) {
      int label = labels[graph.lefts()[edge]];
      if (label == labels[graph.rights()[edge]]) {
        int evidence = graph.evidences()[edge];
        edgeCounts[label]++;
        conflictCounts[label] += isConflict(evidence) ? 1 : 0;
        // The many pairs of a few large clusters would outweigh all others.
        if (sizes[label] <= 2 * MAX_COUNTED_OTHER_RECORDS) {
          statistics.addPair(evidence);
        }
      }
    }
    statistics.addCount(Counter.RECORDS, labels.length);
    for (int label = 0; label < labels.length; label++) {
      long size = sizes[label];
      if (size > 0) {
        statistics.addCount(Counter.CLUSTERS, 1);
        statistics.addCount(Counter.LARGE_CLUSTERS, size >= MIN_LARGE_RECORDS ? 1 : 0);
        statistics.addCount(
            Counter.OTHER_RECORDS, size * Math.min(size - 1, MAX_COUNTED_OTHER_RECORDS));
        boolean conflicting =
            conflictCounts[label] >= Math.max(MIN_CONFLICTING_EDGES, edgeCounts[label] / 3);
        statistics.addCount(
            Counter.IMPLAUSIBLE_CLUSTERS, size > MAX_PLAUSIBLE_RECORDS || conflicting ? 1 : 0);
      }
    }
    clustering.visitRejectedMerges((evidence, _, _) -> {
      if (CandidateFilter.isOneHousehold(evidence)) {
        addHouseholdPair(evidence, statistics);
      }
    });
  }

  private static boolean isConflict(int evidence) {
    return Evidence.GIVEN_NAME.getLevel(evidence) == Evidence.DIFFERENT
        || Evidence.BIRTH_DATE.getLevel(evidence) == Evidence.DIFFERENT
        || Evidence.PERSONAL_IDENTIFIER.getLevel(evidence) == Evidence.DIFFERENT;
  }

  static void addNameClasses(byte[][] encodings, LinkageStatistics statistics) {
    long[] words = new long[EncodingLayout.ENTRY_WORDS];
    for (byte[] encoding : encodings) {
      if (Encodings.countEntries(encoding) == 0) {
        continue;
      }
      Encodings.copyEntry(encoding, 0, words, 0);
      statistics.addCount(
          Counter.COMMON_GIVEN_NAMES, SketchField.GIVEN_CLASS.getValue(words, 0) == 0 ? 1 : 0);
      statistics.addCount(
          Counter.COMMON_FAMILY_NAMES, SketchField.FAMILY_CLASS.getValue(words, 0) == 0 ? 1 : 0);
    }
  }

  /** Missing values count as relatives' too, so that sparse data does not hide households. */
  private static void addHouseholdPair(int evidence, LinkageStatistics statistics) {
    int given = Evidence.GIVEN_NAME.getLevel(evidence);
    int date = Evidence.BIRTH_DATE.getLevel(evidence);
    if (given <= Evidence.NAME_WEAK && date <= Evidence.DATE_SAME_MONTH_DAY) {
      statistics.addCount(Counter.RELATIVES, 2);
    } else if (given == Evidence.DIFFERENT && date == Evidence.DATE_EQUAL) {
      statistics.addCount(Counter.APPARENT_TWINS, 1);
    } else if (given >= Evidence.NAME_VARIANT && date == Evidence.DIFFERENT) {
      statistics.addCount(Counter.APPARENT_NAMESAKES, 1);
    }
  }
}
