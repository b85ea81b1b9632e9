package org.ruvale.mpc.circuit;

import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.ruvale.mpc.party.RowDigests;

/**
 * The non-linear operations on shares. Each predicts the {@link RowDigests} of its result, and
 * returns a non-zero word if it has read an operand that differs from its digests.
 */
final class CheckedKernels {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = SPECIES.length();
  private static final long[] LANE_DISTANCES = RowDigests.listLaneDistances();

  // One digest covers all operands. Their rotations differ, so that equal errors do not cancel.
  private static final int LEFT_PREVIOUS_DISTANCE = 13;
  private static final int RIGHT_OWN_DISTANCE = 30;
  private static final int RIGHT_PREVIOUS_DISTANCE = 47;

  /** A plane, and the digest that each of its rows has without a fault. */
  static final class Register {
    final long[] words;
    final long[] digests;

    Register(long[] words, long[] digests) {
      this.words = words;
      this.digests = digests;
    }
  }

  private CheckedKernels() {}

  /** Computes this party's additive share of the products (Araki et al., CCS 2016). */
  static long sumProducts(
      Register target,
      Register leftOwn,
      Register leftPrevious,
      Register rightOwn,
      Register rightPrevious,
      RowTerms terms,
      int wordCount) {
    if (!terms.isAssignment) {
      Arrays.fill(target.words, 0, terms.getRowCount() * wordCount, 0);
    }
    long keepMask = terms.isAssignment ? 0 : -1;
    long error = 0;
    int[] runs = terms.runs;
    for (int run = 0; run < runs.length; run += RowTerms.RUN_STRIDE) {
      for (int step = 0; step < runs[run + 3]; step++) {
        int left = runs[run + 1] + step;
        int right = runs[run + 2] + step;
        error |=
            combineOperands(
                    leftOwn.digests[left],
                    leftPrevious.digests[left],
                    rightOwn.digests[right],
                    rightPrevious.digests[right])
                ^ multiplyRow(
                    target,
                    runs[run] + step,
                    leftOwn.words,
                    leftPrevious.words,
                    left * wordCount,
                    rightOwn.words,
                    rightPrevious.words,
                    right * wordCount,
                    wordCount,
                    keepMask);
      }
    }
    return error;
  }

  /** Predicts the result of {@link PlaneKernels#sumAnds}, in a pass of its own. */
  static long predictAnds(
      long[] targetDigests, Register left, Register right, RowTerms terms, int wordCount) {
    long error = 0;
    int[] runs = terms.runs;
    for (int run = 0; run < runs.length; run += RowTerms.RUN_STRIDE) {
      for (int step = 0; step < runs[run + 3]; step++) {
        int leftRow = runs[run + 1] + step;
        int rightRow = runs[run + 2] + step;
        error |=
            combineOperands(left.digests[leftRow], 0, right.digests[rightRow], 0)
                ^ predictAndRow(
                    targetDigests,
                    runs[run] + step,
                    left.words,
                    leftRow * wordCount,
                    right.words,
                    rightRow * wordCount,
                    wordCount);
      }
    }
    return error;
  }

  /**
   * Stores {@code a(c + d) + bc}, and digests the equal {@code (a + b)c + ad}, which has no
   * intermediate value in common with it. Returns the digest of the operands.
   */
  private static long multiplyRow(
      Register target,
      int targetRow,
      long[] leftOwn,
      long[] leftPrevious,
      int leftFrom,
      long[] rightOwn,
      long[] rightPrevious,
      int rightFrom,
      int wordCount,
      long keepMask) {
    long[] words = target.words;
    int to = targetRow * wordCount;
    int word = 0;
    long productDigest = 0;
    long operandDigest = 0;
    if (wordCount >= LANE_COUNT) {
      LongVector products = LongVector.zero(SPECIES);
      LongVector operands = LongVector.zero(SPECIES);
      for (int bound = SPECIES.loopBound(wordCount); word < bound; word += LANE_COUNT) {
        LongVector a = LongVector.fromArray(SPECIES, leftOwn, leftFrom + word);
        LongVector b = LongVector.fromArray(SPECIES, leftPrevious, leftFrom + word);
        LongVector c = LongVector.fromArray(SPECIES, rightOwn, rightFrom + word);
        LongVector d = LongVector.fromArray(SPECIES, rightPrevious, rightFrom + word);
        a.and(c.lanewise(XOR, d))
            .lanewise(XOR, b.and(c))
            .lanewise(XOR, LongVector.fromArray(SPECIES, words, to + word).and(keepMask))
            .intoArray(words, to + word);
        products =
            products
                .lanewise(ROL, LANE_COUNT)
                .lanewise(XOR, a.lanewise(XOR, b).and(c).lanewise(XOR, a.and(d)));
        operands =
            operands
                .lanewise(ROL, LANE_COUNT)
                .lanewise(
                    XOR,
                    a.lanewise(XOR, b.lanewise(ROL, LEFT_PREVIOUS_DISTANCE))
                        .lanewise(XOR, c.lanewise(ROL, RIGHT_OWN_DISTANCE))
                        .lanewise(XOR, d.lanewise(ROL, RIGHT_PREVIOUS_DISTANCE)));
      }
      LongVector distances = LongVector.fromArray(SPECIES, LANE_DISTANCES, 0);
      productDigest = products.lanewise(ROL, distances).reduceLanes(XOR);
      operandDigest = operands.lanewise(ROL, distances).reduceLanes(XOR);
    }
    for (; word < wordCount; word++) {
      long a = leftOwn[leftFrom + word];
      long b = leftPrevious[leftFrom + word];
      long c = rightOwn[rightFrom + word];
      long d = rightPrevious[rightFrom + word];
      words[to + word] = (words[to + word] & keepMask) ^ (a & (c ^ d)) ^ (b & c);
      productDigest = Long.rotateLeft(productDigest, 1) ^ ((a ^ b) & c) ^ (a & d);
      operandDigest = Long.rotateLeft(operandDigest, 1) ^ combineOperands(a, b, c, d);
    }
    target.digests[targetRow] ^= productDigest;
    return operandDigest;
  }

  /** Returns the digest of the operands. */
  private static long predictAndRow(
      long[] targetDigests,
      int targetRow,
      long[] left,
      int leftFrom,
      long[] right,
      int rightFrom,
      int wordCount) {
    int word = 0;
    long productDigest = 0;
    long operandDigest = 0;
    if (wordCount >= LANE_COUNT) {
      LongVector products = LongVector.zero(SPECIES);
      LongVector operands = LongVector.zero(SPECIES);
      for (int bound = SPECIES.loopBound(wordCount); word < bound; word += LANE_COUNT) {
        LongVector a = LongVector.fromArray(SPECIES, left, leftFrom + word);
        LongVector c = LongVector.fromArray(SPECIES, right, rightFrom + word);
        products = products.lanewise(ROL, LANE_COUNT).lanewise(XOR, a.and(c));
        operands =
            operands
                .lanewise(ROL, LANE_COUNT)
                .lanewise(XOR, a.lanewise(XOR, c.lanewise(ROL, RIGHT_OWN_DISTANCE)));
      }
      LongVector distances = LongVector.fromArray(SPECIES, LANE_DISTANCES, 0);
      productDigest = products.lanewise(ROL, distances).reduceLanes(XOR);
      operandDigest = operands.lanewise(ROL, distances).reduceLanes(XOR);
    }
    for (; word < wordCount; word++) {
      long a = left[leftFrom + word];
      long c = right[rightFrom + word];
      productDigest = Long.rotateLeft(productDigest, 1) ^ (a & c);
      operandDigest = Long.rotateLeft(operandDigest, 1) ^ combineOperands(a, 0, c, 0);
    }
    targetDigests[targetRow] ^= productDigest;
    return operandDigest;
  }

  private static long combineOperands(
      long leftOwn, long leftPrevious, long rightOwn, long rightPrevious) {
    return leftOwn
        ^ Long.rotateLeft(leftPrevious, LEFT_PREVIOUS_DISTANCE)
        ^ Long.rotateLeft(rightOwn, RIGHT_OWN_DISTANCE)
        ^ Long.rotateLeft(rightPrevious, RIGHT_PREVIOUS_DISTANCE);
  }
}
