package org.ruvale.synthetic;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Independent random streams addressed by (seed, purpose, index), and small sampling helpers. */
final class Randomness {
  private static final long IDENTIFIER_MASK = (1L << 40) - 1;

  /** Separates the streams that share a seed and an index. */
  enum Purpose {
    HOUSEHOLD_GROUP,
    HISTORY,
    ROW_ORDER,
    DAILY_BATCH,
    PERSON_VARIANTS,
    HOUSEHOLD_VARIANTS,
    TWIN_NAMES,
    CANCER_COURSE
  }

  private Randomness() {}

  static SplittableRandom createStream(long seed, Purpose purpose, long index) {
    long purposeSeed = new SplittableRandom(seed).nextLong() + purpose.ordinal();
    long indexSeed = new SplittableRandom(purposeSeed).nextLong() + index;
    return new SplittableRandom(new SplittableRandom(indexSeed).nextLong());
  }

  static boolean drawBernoulli(RandomGenerator random, double probability) {
    return random.nextDouble() < probability;
  }

  static <T> T pickElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Maps a 40-bit serial number bijectively to an identifier whose order reveals nothing. */
  static String formatIdentifier(char prefix, long serialNumber) {
    long value = serialNumber;
    for (int round = 0; round < 3; round++) {
      value = (value * 0x9E3779B97FL + prefix) & IDENTIFIER_MASK;
      value ^= value >>> 19;
    }
    return prefix + HexFormat.of().toHexDigits(value).substring(6);
  }
}
