package org.ruvale.circuit.expression;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;

/** Comparisons of a secret value with public constants, arranged so that they share gates. */
final class ConstantComparisons {
  private ConstantComparisons() {}

  /**
   * Returns {@code value < bound} with fewer ANDs than bits. Each run of equal bits of {@code
   * bound} is one balanced tree, so a bound near a power of two needs few rounds.
   */
  static Bit lessThan(BitVector value, BitVector bound) {
    int width = Math.max(value.getWidth(), bound.getWidth());
    BitVector inverted = value.resize(width).map(Bit::not);
    Bit less = Bit.ZERO;
    for (int start = 0, end = 0; start < width; start = end) {
      while (end < width && bound.getBit(end).equals(bound.getBit(start))) {
        end++;
      }
      less =
          bound.getBit(start).equals(Bit.ONE)
              ? less.or(andRange(value, start, end).not())
              : less.and(andRange(inverted, start, end));
    }
    return less;
  }

  /**
   * Returns {@code value < bound} for each non-negative bound. The bounds share a trie of prefix
   * tests, so n evenly spread bounds cost little more than n ANDs.
   */
  static List<Bit> lessThanEach(BitVector value, List<Long> bounds) {
    // The key of a trie node is its prefix after a leading 1.
    Map<Long, Bit> extensionsByZero = new HashMap<>();
    var results = new ArrayList<Bit>();
    for (long bound : bounds) {
      if (OffsetVector.getBitLength(bound) > value.getWidth()) {
        results.add(Bit.ONE);
        continue;
      }
      Bit less = Bit.ZERO;
      Bit prefixMatches = Bit.ONE;
      long node = 1;
      for (int i = value.getWidth() - 1; i >= Long.numberOfTrailingZeros(bound); i--) {
        Bit extension = prefixMatches.and(value.getBit(i).not());
        Bit zero = extensionsByZero.computeIfAbsent(node, _ -> extension);
        long boundBit = (bound >>> i) & 1;
        less = boundBit == 1 ? less.xor(zero) : less;
        prefixMatches = boundBit == 1 ? prefixMatches.xor(zero) : zero;
        node = 2 * node + boundBit;
      }
      results.add(less);
    }
    return results;
  }

  /** Splits at aligned positions, so that overlapping ranges have equal subtrees. */
  private static Bit andRange(BitVector value, int start, int end) {
    if (end - start == 1) {
      return value.getBit(start);
    }
    int split = (end - 1) & -Integer.highestOneBit(start ^ (end - 1));
    return andRange(value, start, split).and(andRange(value, split, end));
  }
}
