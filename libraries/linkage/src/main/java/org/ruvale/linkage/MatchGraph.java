package org.ruvale.linkage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * The edges among some records: one for each pair, in ascending order, with left &lt; right.
 *
 * @param sharedRecords those with {@link SharedIdentities shared identities}
 */
record MatchGraph(
    int recordCount,
    int edgeCount,
    int[] lefts,
    int[] rights,
    int[] evidences,
    BitSet sharedRecords) {
  /** Forms the blocks of the encodings and compares within each. */
  static MatchGraph build(byte[][] encodings, CandidateFilter filter) {
    BlockedEntries entries = BlockedEntries.sortEntries(encodings);
    var sharedIdentities = new SharedIdentities(entries, filter);
    var comparator = new BlockComparator(filter);
    var pairs = new LongArrayList();
    var evidences = new LongArrayList();
    entries.forEachBlock((start, end) -> {
      if (end - start > 1) {
        comparator.compare(
            entries.words(),
            start,
            end - start,
            (left, right, evidence) -> {
              int leftRecord = entries.getRecord(start + left);
              int rightRecord = entries.getRecord(start + right);
              // Two blocks of one record have the same token once in 2^40 times.
              if (leftRecord != rightRecord
                  && sharedIdentities.isTrusted(leftRecord, rightRecord, evidence)) {
                pairs.add((long) leftRecord * encodings.length + rightRecord);
                evidences.add(evidence);
              }
            });
      }
    });
    return combineDuplicates(entries.weights(), pairs, evidences, sharedIdentities.getRecords());
  }

  /** Combines the evidence of each pair, and repeats its edge for the omitted records. */
  private static MatchGraph combineDuplicates(
      int[] weights, LongArrayList pairs, LongArrayList pairEvidences, BitSet sharedRecords) {
    KeySort.sortPairs(pairs.elements(), pairEvidences.elements(), pairs.size());
    var lefts = new IntArrayList();
    var rights = new IntArrayList();
    var evidences = new IntArrayList();
    for (int start = 0, end; start < pairs.size(); start = end) {
      long pair = pairs.getLong(start);
      int evidence = (int) pairEvidences.getLong(start);
      for (end = start + 1; end < pairs.size() && pairs.getLong(end) == pair; end++) {
        evidence = Evidence.combine(evidence, (int) pairEvidences.getLong(end));
      }
      int left = (int) (pair / weights.length);
      int right = (int) (pair % weights.length);
      for (int record = right; record < right + weights[right]; record++) {
        lefts.add(left);
        rights.add(record);
        evidences.add(evidence);
      }
    }
    return new MatchGraph(
        weights.length,
        lefts.size(),
        lefts.elements(),
        rights.elements(),
        evidences.elements(),
        sharedRecords);
  }
}
