package org.ruvale.mpc.noise;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.RingConversion;

/**
 * One party's shares of a secret number of dummies: {@code offset} plus discrete Laplace noise,
 * modulo 2^width. It is never negative, so a count plus its padding is an upper bound of the count.
 *
 * @param additiveShare of the number, modulo 2^64
 * @param ownBits with {@code previousBits}, the replicated shares of its binary digits
 */
public record Padding(int width, long additiveShare, long ownBits, long previousBits) {
  /**
   * Returns {@code count} independent paddings. They are a function of the arguments after {@code
   * party} alone.
   */
  public static List<Padding> sample(
      Party party, NoiseKeys noiseKeys, double scale, long offset, int width, int count) {
    long[] noise = DiscreteLaplace.sample(party, noiseKeys, new double[] {scale}, count)[0];
    Arrays.setAll(noise, lane -> noise[lane] + (party.getIndex() == 0 ? offset : 0));
    List<SharedPlane> digits = RingConversion.convertToPlanes(party, noise).subList(0, width);
    long[] numbers = RingConversion.convertToRing(party, 0, digits, count);
    return IntStream.range(0, count)
        .mapToObj(lane -> createPadding(digits, numbers[lane], lane))
        .toList();
  }

  public int countDummyWords() {
    return Math.ceilDiv(1 << width, Long.SIZE);
  }

  /** Returns 2^width lanes, of which as many as the padding are set: 2^b for its digit b. */
  public SharedPlane createDummyBits() {
    return new SharedPlane(expandDigits(ownBits), expandDigits(previousBits));
  }

  private static Padding createPadding(List<SharedPlane> digits, long additiveShare, int lane) {
    long ownBits = 0;
    long previousBits = 0;
    for (int digit = 0; digit < digits.size(); digit++) {
      ownBits |= RingConversion.getBit(digits.get(digit).own(), lane) << digit;
      previousBits |= RingConversion.getBit(digits.get(digit).previous(), lane) << digit;
    }
    return new Padding(digits.size(), additiveShare, ownBits, previousBits);
  }

  private long[] expandDigits(long digits) {
    long[] words = new long[countDummyWords()];
    for (int lane = 1; lane < 1 << width; lane++) {
      int digit = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(lane);
      words[lane / Long.SIZE] |= (digits >>> digit & 1) << lane;
    }
    return words;
  }
}
