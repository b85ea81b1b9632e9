package org.ruvale.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.linkage.LinkageStatistics.Counter;

/** Adds the pairs of one component to the counts behind a {@link QualityEstimate}. */
final class PairCollector {
  /** A larger cluster counts as this many records, so that no one person dominates the pairs. */
  static final int MAX_COUNTED_RECORDS = 24;

  static final int MISSING_MASK_COUNT = 1 << SharedIdentities.IDENTITY_FIELDS.size();

  private static final int GIVEN_ERROR = 1;
  private static final int FAMILY_ERROR = 2;
  private static final int DATE_ERROR = 4;
  private static final int MIN_RARE_CLASS = 2;

  private PairCollector() {}

  static void addComponent(
      byte[][] encodings, Clustering clustering, LinkageStatistics statistics) {
    int[] labels = clustering.getLabels();
    Map<Integer, List<byte[]>> clusters = new HashMap<>();
    for (int record = 0; record < labels.length; record++) {
      clusters.computeIfAbsent(labels[record], _ -> new ArrayList<>()).add(encodings[record]);
    }
    clusters.values().forEach(cluster -> addCluster(cluster, statistics));
    clustering.visitMerges((evidence, score, pairCount) -> {
      statistics.addCount(Counter.EXPECTED_FALSE_MERGES, toScaledProbability(-score));
      statistics.addCount(Counter.EXPECTED_FALSE_PAIRS, pairCount * toScaledProbability(-score));
      statistics.addCount(Counter.SINGLE_BLOCK_PAIRS, isFoundByChance(evidence) ? pairCount : 0);
      if (Evidence.FAMILY_NAME.getLevel(evidence) == Evidence.DIFFERENT) {
        statistics.addCount(Counter.FAMILY_CHANGE_PAIRS, pairCount);
      }
    });
    clustering.visitRejectedMerges((_, score, pairCount) ->
        statistics.addCount(Counter.EXPECTED_MISSED_PAIRS, pairCount * toScaledProbability(score)));
  }

  /** Returns the mask of the fields that are wrong or missing. */
  private static int findErrors(int evidence) {
    return (Evidence.GIVEN_NAME.getLevel(evidence) == Evidence.NAME_EQUAL ? 0 : GIVEN_ERROR)
        | (Evidence.FAMILY_NAME.getLevel(evidence) == Evidence.NAME_EQUAL ? 0 : FAMILY_ERROR)
        | (Evidence.BIRTH_DATE.getLevel(evidence) >= Evidence.DATE_BOTH_PARTIAL ? 0 : DATE_ERROR);
  }

  private static void addErrors(int evidence, LinkageStatistics statistics) {
    int rareGiven =
        Evidence.GIVEN_NAME.getValue(evidence) % NameFrequency.CLASS_COUNT >= MIN_RARE_CLASS
            ? 1
            : 0;
    int rareFamily =
        Evidence.FAMILY_NAME.getValue(evidence) % NameFrequency.CLASS_COUNT >= MIN_RARE_CLASS
            ? 1
            : 0;
    switch (findErrors(evidence)) {
      case 0 -> {
        statistics.addCount(Counter.EXACT_PAIRS, 1);
        statistics.addCount(Counter.RARE_FAMILY_EXACT_PAIRS, rareFamily);
        statistics.addCount(Counter.RARE_GIVEN_EXACT_PAIRS, rareGiven);
      }
      case GIVEN_ERROR -> statistics.addCount(Counter.GIVEN_ERROR_PAIRS, rareFamily);
      case DATE_ERROR -> statistics.addCount(Counter.DATE_ERROR_PAIRS, rareFamily);
      case FAMILY_ERROR -> statistics.addCount(Counter.FAMILY_ERROR_PAIRS, rareGiven);
      default -> {}
    }
  }

  /** A pair with errors in one field is in the block of the other two, whatever the error. */
  private static boolean isFoundByChance(int evidence) {
    return Integer.bitCount(findErrors(evidence)) > 1
        && Evidence.FURTHER_BLOCKS.getValue(evidence) == 0
        && Evidence.PATIENT_ID_BLOCK.getValue(evidence) == 0
        && Evidence.PERSONAL_IDENTIFIER_BLOCK.getValue(evidence) == 0;
  }

  private static void addCluster(List<byte[]> cluster, LinkageStatistics statistics) {
    int size = Math.min(cluster.size(), MAX_COUNTED_RECORDS);

    statistics.addCount(Counter.LINKED_PAIRS, size * (size - 1L) / 2);
    byte[][] members = new byte[size][];
    Arrays.setAll(members, index -> cluster.get(index * cluster.size() / size));
    int[] degrees = new int[size];
    long[] words = new long[2 * ENTRY_WORDS];
    for (int left = 1; left < size; left++) {
      for (int right = 0; right < left; right++) {
        if (Encodings.findCommonBlock(members[left], members[right], words, _ -> true)) {
          degrees[left]++;
          degrees[right]++;
          addErrors(EntryComparison.compareEntries(words, 0, ENTRY_WORDS), statistics);
          statistics.addCount(Counter.BLOCKED_PAIRS, 1);
          statistics.addCount(
              Counter.SPARSE_PAIRS, isSparse(members[left], members[right], words) ? 1 : 0);
        }
      }
    }
    for (int member = 0; member < size; member++) {
      int missingMask = getMissingMask(members[member]);
      statistics.addRecord(missingMask, size - 1);
      if (degrees[member] == 1 && missingMask == 0) {
        statistics.addCount(Counter.LEAF_PAIRS, size - 2);
      }
    }
  }

  /** {@code words} has the entries of one common block, and is overwritten. */
  private static boolean isSparse(byte[] left, byte[] right, long[] words) {
    return (SketchField.STREET_PREFIX.getValue(words, 0) == 0
            || SketchField.STREET_PREFIX.getValue(words, ENTRY_WORDS) == 0)
        && !Encodings.findCommonBlock(
            left,
            right,
            words,
            entries -> EntryComparison.getBlockFlag(entries, 0, ENTRY_WORDS) != 0);
  }

  /** Returns one bit for each of given name, family name and birth date that a record lacks. */
  private static int getMissingMask(byte[] encoding) {
    long[] words = new long[ENTRY_WORDS];
    if (Encodings.countEntries(encoding) > 0) {
      Encodings.copyEntry(encoding, 0, words, 0);
    }
    int mask = 0;
    for (SketchField field : SharedIdentities.IDENTITY_FIELDS) {
      mask = mask << 1 | (field.getValue(words, 0) == 0 ? 1 : 0);
    }
    return mask;
  }

  private static long toScaledProbability(int score) {
    return Math.round(LinkageStatistics.SCALE / (1 + Weights.toRatio(-score)));
  }
}
