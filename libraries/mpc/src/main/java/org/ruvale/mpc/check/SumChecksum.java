package org.ruvale.mpc.check;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.ruvale.mpc.party.CorruptShareException;

/**
 * Protects additive shares modulo 2^64, which have one holder, by a last word that is a linear
 * function of the others. So the elementwise sum of such arrays has a valid checksum too.
 */
public final class SumChecksum {
  public static final int WORD_COUNT = 1;

  /** Any odd number: a change of one share then always changes the checksum. */
  private static final long MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

  private SumChecksum() {}

  /** Returns {@code shares} and their checksum. */
  public static long[] appendChecksum(long[] shares) {
    long[] words = Arrays.copyOf(shares, shares.length + WORD_COUNT);
    words[shares.length] = computeChecksum(shares);
    return words;
  }

  /**
   * Returns the shares without their checksum.
   *
   * @throws CorruptShareException if they do not match it
   */
  public static long[] removeChecksum(long[] words) {
    long[] shares = Arrays.copyOf(words, words.length - WORD_COUNT);
    if (computeChecksum(shares) != words[shares.length]) {
      throw new CorruptShareException("additive shares differ from their checksum");
    }
    return shares;
  }

  /**
   * Applies a linear {@code function} to shares with a checksum, and returns its result with one.
   *
   * @throws CorruptShareException unless {@code f(x) = f(x + r) - f(r)} for a random r
   */
  public static long[] mapLinearly(long[] words, UnaryOperator<long[]> function) {
    long[] result = appendChecksum(function.apply(removeChecksum(words)));
    long[] shifted = removeChecksum(words);
    long[] offsets = new SplittableRandom().longs(shifted.length).toArray();
    addInto(shifted, offsets);
    long difference =
        computeChecksum(function.apply(shifted)) - computeChecksum(function.apply(offsets));
    if (difference != result[result.length - 1]) {
      throw new CorruptShareException("two computations of a linear map of shares differ");
    }
    return result;
  }

  /** Adds {@code addends} to {@code sums}, of the same length. */
  public static void addInto(long[] sums, long[] addends) {
    Arrays.setAll(sums, index -> sums[index] + addends[index]);
  }

  private static long computeChecksum(long[] shares) {
    long checksum = 0;
    for (long share : shares) {
      checksum = (checksum + share) * MULTIPLIER;
    }
    return checksum;
  }
}
