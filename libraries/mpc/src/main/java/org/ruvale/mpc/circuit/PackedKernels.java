package org.ruvale.mpc.circuit;

import java.util.Arrays;

/**
 * The operations on rows of planes with fewer than 64 lanes. Row r of such a plane is the bits from
 * {@code r * laneCount}, so a word holds several rows. Each step takes as many equally spaced runs
 * as fit into a word.
 */
final class PackedKernels {
  /** By stride: the word with a set bit at each multiple of it. */
  private static final long[] REPETITIONS = new long[Long.SIZE + 1];

  static {
    for (int stride = 1; stride <= Long.SIZE; stride++) {
      for (int bit = 0; bit < Long.SIZE; bit += stride) {
        REPETITIONS[stride] |= 1L << bit;
      }
    }
  }

  private PackedKernels() {}

  /**
   * Stores the sums of {@code terms} in {@code target}.
   *
   * @param operands those of a SUM, AND or MULTIPLY instruction: the left ones, then the right ones
   */
  static void sumTerms(long[] target, long[][] operands, RowTerms terms, int laneCount) {
    Arrays.fill(target, 0, Math.ceilDiv(terms.getRowCount() * laneCount, Long.SIZE), 0);
    for (RunSeries series : terms.listSeries()) {
      int runBits = series.length() * laneCount;
      int targetStride = series.targetStride() * laneCount;
      int leftStride = series.leftStride() * laneCount;
      int rightStride = series.rightStride() * laneCount;
      int maxStride = Math.max(Math.max(runBits, targetStride), Math.max(leftStride, rightStride));
      int runsPerStep = Math.max(1, Long.SIZE / maxStride);
      for (int run = 0; run < series.count(); run += runsPerStep) {
        int count = Math.min(runsPerStep, series.count() - run);
        for (int bit = 0; bit < runBits; bit += Long.SIZE) {
          int width = Math.min(Long.SIZE, runBits - bit);
          int left = series.left() * laneCount + run * leftStride + bit;
          int right = series.right() * laneCount + run * rightStride + bit;
          long value = gatherFields(operands[0], left, leftStride, width, count);
          if (operands.length == 2) {
            value &= gatherFields(operands[1], right, rightStride, width, count);
          } else if (operands.length == 4) {
            long leftPrevious = gatherFields(operands[1], left, leftStride, width, count);
            long rightOwn = gatherFields(operands[2], right, rightStride, width, count);
            long rightPrevious = gatherFields(operands[3], right, rightStride, width, count);
            value = (value & (rightOwn ^ rightPrevious)) ^ (leftPrevious & rightOwn);
          }
          int position = series.target() * laneCount + run * targetStride + bit;
          addFields(target, position, targetStride, width, count, value);
        }
      }
    }
  }

  /** Returns the {@code length} bits from {@code position}; {@code length} is 1 to 64. */
  static long readBits(long[] words, int position, int length) {
    long low = words[position >>> 6] >>> position;
    long high = words[(position + length - 1) >>> 6] << 1 << ~position;
    return (low | high) & createMask(length);
  }

  /** XORs {@code bits}, which is below 2^{@code length}, into the bits from {@code position}. */
  static void addBits(long[] words, int position, int length, long bits) {
    words[position >>> 6] ^= bits << position;
    words[(position + length - 1) >>> 6] ^= bits >>> 1 >>> ~position;
  }

  /** Concatenates {@code count} fields of {@code width} bits that start {@code stride} apart. */
  private static long gatherFields(long[] words, int position, int stride, int width, int count) {
    long bits = readBits(words, position, (count - 1) * stride + width);
    if (count == 1) {
      return bits;
    }
    return stride == 0
        ? (bits * REPETITIONS[width]) & createMask(count * width)
        : Long.compress(bits, createMask(width) * REPETITIONS[stride]);
  }

  /**
   * XORs each of the concatenated {@code fields} into the bits that {@link #gatherFields} reads.
   */
  private static void addFields(
      long[] words, int position, int stride, int width, int count, long fields) {
    long bits = fields;
    if (count > 1 && stride == 0) {
      for (int distance = width; distance < count * width; distance *= 2) {
        bits ^= bits >>> distance;
      }
      bits &= createMask(width);
    } else if (count > 1) {
      bits = Long.expand(fields, createMask(width) * REPETITIONS[stride]);
    }
    addBits(words, position, (count - 1) * stride + width, bits);
  }

  private static long createMask(int length) {
    return -1L >>> -length;
  }
}
