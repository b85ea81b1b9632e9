package org.ruvale.mpc.circuit;

import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The local operations on planes. A plane is a row-major array of {@code wordCount} words a row.
 * Loops with one index vectorize by themselves; loops with offsets need the Vector API.
 */
public final class PlaneKernels {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  private PlaneKernels() {}

  static void computeXor(long[] target, long[] left, long[] right, int length) {
    for (int index = 0; index < length; index++) {
      target[index] = left[index] ^ right[index];
    }
  }

  static void computeNot(long[] target, long[] source, int length) {
    for (int index = 0; index < length; index++) {
      target[index] = ~source[index];
    }
  }

  static void sumRows(long[] target, long[] source, RowTerms terms, int wordCount) {
    clearUnlessAssigned(target, terms, wordCount);
    int[] runs = terms.runs;
    for (int run = 0; run < runs.length; run += RowTerms.RUN_STRIDE) {
      int to = runs[run] * wordCount;
      int from = runs[run + 1] * wordCount;
      int length = runs[run + 3] * wordCount;
      if (terms.isAssignment) {
        System.arraycopy(source, from, target, to, length);
      } else {
        addRun(target, to, source, from, length);
      }
    }
  }

  static void sumAnds(long[] target, long[] left, long[] right, RowTerms terms, int wordCount) {
    clearUnlessAssigned(target, terms, wordCount);
    long keepMask = terms.isAssignment ? 0 : -1;
    int[] runs = terms.runs;
    for (int run = 0; run < runs.length; run += RowTerms.RUN_STRIDE) {
      int to = runs[run] * wordCount;
      int leftFrom = runs[run + 1] * wordCount;
      int rightFrom = runs[run + 2] * wordCount;
      int length = runs[run + 3] * wordCount;
      int index = 0;
      for (int bound = SPECIES.loopBound(length); index < bound; index += SPECIES.length()) {
        LongVector.fromArray(SPECIES, left, leftFrom + index)
            .and(LongVector.fromArray(SPECIES, right, rightFrom + index))
            .lanewise(XOR, LongVector.fromArray(SPECIES, target, to + index).and(keepMask))
            .intoArray(target, to + index);
      }
      for (; index < length; index++) {
        target[to + index] =
            (target[to + index] & keepMask) ^ (left[leftFrom + index] & right[rightFrom + index]);
      }
    }
  }

  /** XORs {@code length} words of {@code source} into {@code target}. */
  public static void addRun(long[] target, int to, long[] source, int from, int length) {
    int index = 0;
    for (int bound = SPECIES.loopBound(length); index < bound; index += SPECIES.length()) {
      LongVector.fromArray(SPECIES, target, to + index)
          .lanewise(XOR, LongVector.fromArray(SPECIES, source, from + index))
          .intoArray(target, to + index);
    }
    for (; index < length; index++) {
      target[to + index] ^= source[from + index];
    }
  }

  private static void clearUnlessAssigned(long[] target, RowTerms terms, int wordCount) {
    if (!terms.isAssignment) {
      Arrays.fill(target, 0, terms.getRowCount() * wordCount, 0);
    }
  }
}
