package org.ruvale.mpc.party;

import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The digest {@code d = rotateLeft(d, 1) ^ word} of a row of words. It is linear over GF(2),
 * commutes with a rotation of every word, and does not depend on the vector width.
 */
public final class RowDigests {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = SPECIES.length();
  private static final long[] LANE_DISTANCES = listLaneDistances();

  private RowDigests() {}

  /** Returns the rotation of each vector lane's digest in the digest of their row. */
  public static long[] listLaneDistances() {
    return LongStream.range(0, LANE_COUNT).map(lane -> LANE_COUNT - 1 - lane).toArray();
  }

  /** Returns the digest of each of the first {@code rowCount} rows of {@code plane}. */
  public static long[] digestRows(long[] plane, int rowCount, int wordCount) {
    long[] digests = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      digests[row] = digestRow(plane, row * wordCount, wordCount);
    }
    return digests;
  }

  /** Returns the digest of {@code wordCount} words from index {@code from}. */
  public static long digestRow(long[] plane, int from, int wordCount) {
    int word = 0;
    long digest = 0;
    if (wordCount >= LANE_COUNT) {
      LongVector sums = LongVector.zero(SPECIES);
      for (int bound = SPECIES.loopBound(wordCount); word < bound; word += LANE_COUNT) {
        sums =
            sums.lanewise(ROL, LANE_COUNT)
                .lanewise(XOR, LongVector.fromArray(SPECIES, plane, from + word));
      }
      digest =
          sums.lanewise(ROL, LongVector.fromArray(SPECIES, LANE_DISTANCES, 0)).reduceLanes(XOR);
    }
    for (; word < wordCount; word++) {
      digest = Long.rotateLeft(digest, 1) ^ plane[from + word];
    }
    return digest;
  }
}
