package org.ruvale.mpc.sum;

import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Chains of full adders on replicated shares. The running sum bit is linear, so all carries of a
 * chain take one round. The carries are additive shares.
 */
final class CarryKernels {
  /** The number of independent chains of words. It is the same for every vector width. */
  static final int CHAIN_COUNT = 8;

  /** The words that one step of all chains consumes. */
  static final int STEP_WORDS = 2 * CHAIN_COUNT;

  private static final VectorSpecies<Long> SPECIES =
      LongVector.SPECIES_PREFERRED.length() <= CHAIN_COUNT
          ? LongVector.SPECIES_PREFERRED
          : LongVector.SPECIES_512;
  private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

  private CarryKernels() {}

  /**
   * Adds {@code length} words, a multiple of {@link #STEP_WORDS}, to the chains, and writes half as
   * many carries.
   *
   * @param sums from {@code sumIndex} on, the own and then the previous share of the chains' sums
   */
  static void addWords(
      SharedPlane words, int from, int length, long[] sums, int sumIndex, long[] carries, int to) {
    long[] own = words.own();
    long[] previous = words.previous();
    for (int step = 0; step < length; step += STEP_WORDS) {
      for (int chain = 0; chain < CHAIN_COUNT; chain += SPECIES.length()) {
        int first = from + step + chain;
        LongVector sumOwn = LongVector.fromArray(SPECIES, sums, sumIndex + chain);
        LongVector sumPrevious =
            LongVector.fromArray(SPECIES, sums, sumIndex + CHAIN_COUNT + chain);
        LongVector leftOwn = LongVector.fromArray(SPECIES, own, first).lanewise(XOR, sumOwn);
        LongVector leftPrevious =
            LongVector.fromArray(SPECIES, previous, first).lanewise(XOR, sumPrevious);
        LongVector secondOwn = LongVector.fromArray(SPECIES, own, first + CHAIN_COUNT);
        LongVector secondPrevious = LongVector.fromArray(SPECIES, previous, first + CHAIN_COUNT);
        LongVector rightOwn = secondOwn.lanewise(XOR, sumOwn);
        LongVector rightSum = secondPrevious.lanewise(XOR, sumPrevious).lanewise(XOR, rightOwn);
        leftOwn.lanewise(XOR, secondOwn).intoArray(sums, sumIndex + chain);
        leftPrevious.lanewise(XOR, secondPrevious).intoArray(sums, sumIndex + CHAIN_COUNT + chain);
        leftOwn
            .and(rightSum)
            .lanewise(XOR, leftPrevious.and(rightOwn))
            .lanewise(XOR, sumOwn)
            .intoArray(carries, to + step / 2 + chain);
      }
    }
  }

  /** Adds {@code length} words into their first word, and writes {@code length / 2} carries. */
  static void foldWords(SharedPlane words, int length, long[] carries, int to) {
    long[] own = words.own();
    long[] previous = words.previous();
    int first = length % 2;
    long sumOwn = first == 1 ? own[0] : 0;
    long sumPrevious = first == 1 ? previous[0] : 0;
    for (int word = first; word < length; word += 2) {
      long leftOwn = own[word] ^ sumOwn;
      long leftPrevious = previous[word] ^ sumPrevious;
      carries[to + word / 2] =
          multiply(leftOwn, leftPrevious, own[word + 1] ^ sumOwn, previous[word + 1] ^ sumPrevious)
              ^ sumOwn;
      sumOwn = leftOwn ^ own[word + 1];
      sumPrevious = leftPrevious ^ previous[word + 1];
    }
    own[0] = sumOwn;
    previous[0] = sumPrevious;
  }

  /** Returns the 32 carries of adding a word's bits. Adjacent bits never both cause a carry. */
  static long foldBits(long own, long previous) {
    long carries = multiply(own, previous, computePrefixParity(own), computePrefixParity(previous));
    return (carries ^ (carries >>> 1)) & EVEN_BITS;
  }

  /** Applies {@link ParitySet#getExtension} to rows of {@code width} words. */
  static void extendRows(long[] rows, int width, int[] pairs) {
    int word = 0;
    for (; word + STEP_WORDS <= width; word += STEP_WORDS) {
      extendVector(rows, width, word, pairs);
    }
    for (; word < width; word++) {
      for (int pair = 0; pair < pairs.length; pair += 2) {
        int target = pairs[pair] * width + word;
        int source = pairs[pair + 1];
        rows[target] =
            source < 0 ? rows[~source * width + word] : rows[target] ^ rows[source * width + word];
      }
    }
  }

  private static void extendVector(long[] rows, int width, int word, int[] pairs) {
    for (int pair = 0; pair < pairs.length; pair += 2) {
      int target = pairs[pair] * width + word;
      int source = pairs[pair + 1];
      if (source < 0) {
        copyVector(rows, ~source * width + word, target);
      } else {
        addVector(rows, source * width + word, target);
      }
    }
  }

  private static void copyVector(long[] words, int from, int to) {
    for (int word = 0; word < STEP_WORDS; word += SPECIES.length()) {
      LongVector.fromArray(SPECIES, words, from + word).intoArray(words, to + word);
    }
  }

  private static void addVector(long[] words, int from, int to) {
    for (int word = 0; word < STEP_WORDS; word += SPECIES.length()) {
      LongVector.fromArray(SPECIES, words, to + word)
          .lanewise(XOR, LongVector.fromArray(SPECIES, words, from + word))
          .intoArray(words, to + word);
    }
  }

  private static long multiply(long leftOwn, long leftPrevious, long rightOwn, long rightPrevious) {
    return (leftOwn & (rightOwn ^ rightPrevious)) ^ (leftPrevious & rightOwn);
  }

  /** Returns, for each bit, the parity of the lower bits. */
  private static long computePrefixParity(long word) {
    long parity = word << 1;
    for (int distance = 1; distance < Long.SIZE; distance *= 2) {
      parity ^= parity << distance;
    }
    return parity;
  }
}
