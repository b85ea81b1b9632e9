package org.ruvale.mpc.compact;

import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.ruvale.mpc.compact.Grouping.InputRow;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.RowDigests;

/**
 * The first reading of an {@link Extraction}'s rows. Four streams use the memory better than one.
 */
final class ParityKernel {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final long[] LANE_DISTANCES = RowDigests.listLaneDistances();

  // One digest covers all rows. Their rotations differ, so that equal errors do not cancel.
  private static final int SECOND_DISTANCE = 13;
  private static final int THIRD_DISTANCE = 30;
  private static final int FOURTH_DISTANCE = 47;

  private ParityKernel() {}

  /**
   * Adds the words from {@code from} to {@code to} of the first {@code rowCount} of four {@code
   * rows} to {@code parity}, and returns their digest.
   *
   * @param peer holds the share that is read, too
   */
  static long addRows(
      InputRow[] rows, int rowCount, Peer peer, int from, int to, long[] parity, int parityOffset) {
    long[] share0 = rows[0].getCommonShare(peer);
    long[] share1 = rows[1].getCommonShare(peer);
    long[] share2 = rows[2].getCommonShare(peer);
    long[] share3 = rows[3].getCommonShare(peer);
    int offset0 = rows[0].offset();
    int offset1 = rows[1].offset();
    int offset2 = rows[2].offset();
    int offset3 = rows[3].offset();
    long mask0 = rowCount > 0 ? -1 : 0;
    long mask1 = rowCount > 1 ? -1 : 0;
    long mask2 = rowCount > 2 ? -1 : 0;
    long mask3 = rowCount > 3 ? -1 : 0;

    LongVector digests = LongVector.zero(SPECIES);
    int word = from;
    for (int end = from + SPECIES.loopBound(to - from); word < end; word += SPECIES.length()) {
      LongVector a = LongVector.fromArray(SPECIES, share0, offset0 + word).and(mask0);
      LongVector b = LongVector.fromArray(SPECIES, share1, offset1 + word).and(mask1);
      LongVector c = LongVector.fromArray(SPECIES, share2, offset2 + word).and(mask2);
      LongVector d = LongVector.fromArray(SPECIES, share3, offset3 + word).and(mask3);
      LongVector.fromArray(SPECIES, parity, parityOffset + word)
          .lanewise(XOR, a.lanewise(XOR, b).lanewise(XOR, c).lanewise(XOR, d))
          .intoArray(parity, parityOffset + word);
      digests =
          digests
              .lanewise(ROL, SPECIES.length())
              .lanewise(XOR, a.lanewise(XOR, b.lanewise(ROL, SECOND_DISTANCE)))
              .lanewise(XOR, c.lanewise(ROL, THIRD_DISTANCE))
              .lanewise(XOR, d.lanewise(ROL, FOURTH_DISTANCE));
    }
    long digest =
        digests.lanewise(ROL, LongVector.fromArray(SPECIES, LANE_DISTANCES, 0)).reduceLanes(XOR);
    for (; word < to; word++) {
      long a = share0[offset0 + word] & mask0;
      long b = share1[offset1 + word] & mask1;
      long c = share2[offset2 + word] & mask2;
      long d = share3[offset3 + word] & mask3;
      parity[parityOffset + word] ^= a ^ b ^ c ^ d;
      digest =
          Long.rotateLeft(digest, 1)
              ^ a
              ^ Long.rotateLeft(b, SECOND_DISTANCE)
              ^ Long.rotateLeft(c, THIRD_DISTANCE)
              ^ Long.rotateLeft(d, FOURTH_DISTANCE);
    }
    return digest;
  }
}
