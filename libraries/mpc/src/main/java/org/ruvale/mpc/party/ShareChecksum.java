package org.ruvale.mpc.party;

import static jdk.incubator.vector.VectorOperators.ADD;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Checksums of words that are stored, or that all three parties hold. */
public final class ShareChecksum {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  private ShareChecksum() {}

  /**
   * Compares opened {@code words} that determine the later messages, in one round. Parties that
   * disagreed on them after a fault could wait for each other without an error.
   *
   * @throws CorruptShareException on at least one party, if any two have different words
   */
  public static void verifyPublicWords(Party party, long[] words) {
    long digest = Arrays.stream(words).reduce(0, Syndrome::chainDigest);
    long[] message = {digest};
    party.send(Peer.NEXT, message, 1);
    party.flush();
    party.receive(Peer.PREVIOUS, message, 1);
    if (message[0] != digest) {
      throw new CorruptShareException("two operators hold different copies of an opened value");
    }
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
