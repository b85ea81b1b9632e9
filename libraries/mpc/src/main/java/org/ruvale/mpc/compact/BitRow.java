package org.ruvale.mpc.compact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.circuit.PlaneKernels;

/**
 * One bit of each lane: {@code wordCount} words from {@code offset}, and zeros after them.
 *
 * @param addend is added to {@code words} when they are read
 */
record BitRow(long[] words, long @Nullable [] addend, int offset, int wordCount) {
  static List<BitRow> listRows(
      long[] plane, long @Nullable [] addend, int rowCount, int wordCount) {
    List<BitRow> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      rows.add(new BitRow(plane, addend, row * wordCount, wordCount));
    }
    return rows;
  }

  /** Writes {@code length} words, at least {@code wordCount}, to {@code target}. */
  void readWords(long[] target, int targetOffset, int length) {
    System.arraycopy(words, offset, target, targetOffset, wordCount);
    if (addend != null) {
      PlaneKernels.addRun(target, targetOffset, addend, offset, wordCount);
    }
    Arrays.fill(target, targetOffset + wordCount, targetOffset + length, 0);
  }

  /** Overwrites a row without an addend. */
  void writeWords(long[] source, int sourceOffset) {
    System.arraycopy(source, sourceOffset, words, offset, wordCount);
  }
}
