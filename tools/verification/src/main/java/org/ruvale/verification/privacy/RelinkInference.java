package org.ruvale.verification.privacy;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Guesses the records that a relink under a new salt has added. Tokens and mixes of the two
 * generations are unrelated, so the linker matches clusters by a fingerprint that no key changes:
 * the traits of their records, grouped by {@code patient_id}. A block is suspect if its cluster's
 * fingerprint became more frequent, and the fingerprint without that block less frequent.
 */
final class RelinkInference {
  private RelinkInference() {}

  /**
   * Attacks the late first load of one site.
   *
   * @param blocks for each record, the index of one record of its {@code patient_id} block
   * @param clusters likewise, of its cluster
   * @param isAdded selects the site's records
   */
  static MixInference.Result inferAddedRecords(
      int[] blocks, int[] clusters, IntUnaryOperator getTraits, IntPredicate isAdded) {
    // A fingerprint is a sum of hashes, so that removing a block is a subtraction.
    long[] blockHashes = new long[blocks.length];
    IntStream.range(0, blocks.length)
        .forEach(record -> blockHashes[blocks[record]] += hashValue(getTraits.applyAsInt(record)));
    long[] before = new long[blocks.length];
    long[] after = new long[blocks.length];
    int[] blockRoots =
        IntStream.range(0, blocks.length).filter(record -> blocks[record] == record).toArray();
    for (int block : blockRoots) {
      blockHashes[block] = hashValue(blockHashes[block]);
      after[clusters[block]] += blockHashes[block];
      before[clusters[block]] += isAdded.test(block) ? 0 : blockHashes[block];
    }
    Long2IntOpenHashMap countsBefore = countFingerprints(before);
    Long2IntOpenHashMap countsAfter = countFingerprints(after);

    double[] blockScores = new double[blocks.length];
    int[] suspectCounts = new int[blocks.length];
    for (int block : blockRoots) {
      long fingerprint = after[clusters[block]];
      long remainder = fingerprint - blockHashes[block];
      int surplus = countsAfter.get(fingerprint) - countsBefore.get(fingerprint);
      int deficit =
          remainder == 0 ? surplus : countsBefore.get(remainder) - countsAfter.get(remainder);
      if (surplus > 0 && deficit > 0) {
        blockScores[block] = (double) Math.min(surplus, deficit) / countsAfter.get(fingerprint);
        suspectCounts[clusters[block]]++;
      }
    }
    double[] scores = new double[blocks.length];
    Arrays.setAll(
        scores,
        record -> blockScores[blocks[record]] / Math.max(1, suspectCounts[clusters[record]]));
    return MixInference.rankRecords(scores, isAdded);
  }

  private static Long2IntOpenHashMap countFingerprints(long[] fingerprints) {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    Arrays.stream(fingerprints)
        .filter(value -> value != 0)
        .forEach(value -> counts.addTo(value, 1));
    return counts;
  }

  private static long hashValue(long value) {
    return Hashing.murmur3_128().hashLong(value).asLong();
  }
}
