package org.ruvale.mpc.party;

import static jdk.incubator.vector.VectorOperators.ADD;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Detects accidental changes of replicated shares. Two parties hold each share, so they can compare
 * its checksum without learning anything. The three parties must add the same ranges in the same
 * order.
 */
public final class ShareChecksum {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  /** Any odd number: a change of one range's sum then always changes the checksum. */
  private static final long MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

  private long ownChecksum;
  private long previousChecksum;

  public void addWords(SharedPlane plane, int from, int to) {
    ownChecksum = ownChecksum * MULTIPLIER + sumWords(plane.own(), from, to);
    previousChecksum = previousChecksum * MULTIPLIER + sumWords(plane.previous(), from, to);
  }

  /**
   * Compares with the previous party, in one round.
   *
   * @throws CorruptShareException if the two hold different copies of their common share
   */
  public void verify(Party party) {
    long[] checksum = {ownChecksum};
    party.send(Peer.NEXT, checksum, 1);
    party.flush();
    party.receive(Peer.PREVIOUS, checksum, 1);
    if (checksum[0] != previousChecksum) {
      throw new CorruptShareException("two operators hold different copies of a share");
    }
  }

  /**
   * Compares opened {@code words} that determine the later messages, in one round. Parties that
   * disagreed on them after a fault could wait for each other without an error.
   *
   * @throws CorruptShareException on at least one party, if any two have different words
   */
  public static void verifyPublicWords(Party party, long[] words) {
    ShareChecksum checksum = new ShareChecksum();
    for (int index = 0; index < words.length; index++) {
      checksum.addWords(SharedPlane.wrapPublic(words), index, index + 1);
    }
    checksum.verify(party);
  }

  /** Returns the sum modulo 2^64 of the words from {@code from} to {@code to}, exclusive. */
  public static long sumWords(long[] words, int from, int to) {
    LongVector sums = LongVector.zero(SPECIES);
    int word = from;
    for (; word + SPECIES.length() <= to; word += SPECIES.length()) {
      sums = sums.add(LongVector.fromArray(SPECIES, words, word));
    }
    long sum = sums.reduceLanes(ADD);
    for (; word < to; word++) {
      sum += words[word];
    }
    return sum;
  }
}
