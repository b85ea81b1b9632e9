package org.ruvale.mpc.sum;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Kernels on a tile: an {@code int[]} with one ring element for each of {@link #SIZE} lanes. The
 * bits of an element above its ring's width are arbitrary.
 *
 * <p>No kernel of this module calls a method of its own that returns a vector. Inside a large
 * caller the JIT may not inline it, and then allocates every vector.
 */
final class Tile {
  /** Element i belongs to stripe {@code i % STRIPE_COUNT}. */
  static final int STRIPE_COUNT = 16;

  /** Below 128, so that a stripe's sum needs 7 more bits than a product. */
  static final int STRIPE_SIZE = 124;

  static final int SIZE = STRIPE_COUNT * STRIPE_SIZE;
  static final int WORD_COUNT = SIZE / Long.SIZE;

  /** A vector may not be wider than one element of each stripe. */
  static final VectorSpecies<Integer> SPECIES =
      IntVector.SPECIES_PREFERRED.length() <= STRIPE_COUNT
          ? IntVector.SPECIES_PREFERRED
          : IntVector.SPECIES_512;

  /** Moves bit i of a broadcast integer to the sign of lane i. */
  private static final IntVector SIGN_SHIFTS =
      IntVector.broadcast(SPECIES, 31).sub(IntVector.zero(SPECIES).addIndex(1));

  private Tile() {}

  /** Adds {@code weight} to each element whose bit of {@code words} is set. */
  static void addBits(int[] sums, long[] words, int weight) {
    for (int index = 0; index < SIZE; index += SPECIES.length()) {
      IntVector.broadcast(SPECIES, (int) (words[index >>> 6] >>> index))
          .lanewise(LSHL, SIGN_SHIFTS)
          .lanewise(ASHR, 31)
          .and(weight)
          .add(IntVector.fromArray(SPECIES, sums, index))
          .intoArray(sums, index);
    }
  }

  /**
   * Adds {@code (1 - 2c) * dealt << shift} to {@code sums}, and {@code c << shift} too if {@code
   * addsBit}; c is the bit of {@code words}.
   */
  static void addSigned(int[] sums, int[] dealt, long[] words, int shift, boolean addsBit) {
    int increment = addsBit ? 2 : 1;
    for (int index = 0; index < SIZE; index += SPECIES.length()) {
      IntVector mask =
          IntVector.broadcast(SPECIES, (int) (words[index >>> 6] >>> index))
              .lanewise(LSHL, SIGN_SHIFTS)
              .lanewise(ASHR, 31);
      IntVector.fromArray(SPECIES, dealt, index)
          .lanewise(XOR, mask)
          .add(mask.and(increment))
          .lanewise(LSHL, shift)
          .add(IntVector.fromArray(SPECIES, sums, index))
          .intoArray(sums, index);
    }
  }

  static void addMultiple(int[] target, int[] source, int factor) {
    for (int index = 0; index < SIZE; index++) {
      target[index] += factor * source[index];
    }
  }

  /**
   * With v = part - subtrahend, turns {@code part} into v - mask and {@code mask} into v + mask.
   */
  static void combineParts(int[] part, int[] subtrahend, int[] mask) {
    for (int index = 0; index < SIZE; index++) {
      int value = part[index] - subtrahend[index];
      part[index] = value - mask[index];
      mask[index] += value;
    }
  }

  /** Writes, for each stripe, {@code factor} times the sum of its products. */
  static void sumProducts(int[] left, int[] right, int factor, int[] sums, int offset) {
    for (int stripe = 0; stripe < STRIPE_COUNT; stripe += SPECIES.length()) {
      IntVector even = IntVector.zero(SPECIES);
      IntVector odd = IntVector.zero(SPECIES);
      for (int index = stripe; index < SIZE; index += 2 * STRIPE_COUNT) {
        even =
            even.add(
                IntVector.fromArray(SPECIES, left, index)
                    .mul(IntVector.fromArray(SPECIES, right, index)));
        odd =
            odd.add(
                IntVector.fromArray(SPECIES, left, index + STRIPE_COUNT)
                    .mul(IntVector.fromArray(SPECIES, right, index + STRIPE_COUNT)));
      }
      even.add(odd).mul(factor).intoArray(sums, offset + stripe);
    }
  }
}
