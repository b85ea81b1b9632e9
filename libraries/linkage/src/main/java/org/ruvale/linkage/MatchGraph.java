package org.ruvale.linkage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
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
                pairs.add((long) leftRecord << 32 | rightRecord);
                evidences.add(evidence);
              }
            });
      }
    });
    return combineDuplicates(encodings.length, pairs, evidences, sharedIdentities.getRecords());
  }

  private static MatchGraph combineDuplicates(
      int recordCount, LongArrayList pairs, LongArrayList pairEvidences, BitSet sharedRecords) {
    LongArrays.quickSort(pairs.elements(), pairEvidences.elements(), 0, pairs.size());
    int[] lefts = new int[pairs.size()];
    int[] rights = new int[pairs.size()];
    int[] evidences = new int[pairs.size()];
    int edgeCount = 0;
    for (int index = 0; index < pairs.size(); index++) {
      long pair = pairs.getLong(index);
      int evidence = (int) pairEvidences.getLong(index);
      if (index > 0 && pair == pairs.getLong(index - 1)) {
        evidences[edgeCount - 1] = Evidence.combine(evidences[edgeCount - 1], evidence);
      } else {
        lefts[edgeCount] = (int) (pair >>> 32);
        rights[edgeCount] = (int) pair;
        evidences[edgeCount++] = evidence;
      }
    }
    return new MatchGraph(recordCount, edgeCount, lefts, rights, evidences, sharedRecords);
  }
}
