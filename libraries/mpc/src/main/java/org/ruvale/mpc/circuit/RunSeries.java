package org.ruvale.mpc.circuit;

import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive runs of {@link RowTerms} that have one length and are equally spaced. Each stride is
 * zero, which repeats the same rows, or at least {@code length}.
 */
record RunSeries(
    int target,
    int left,
    int right,
    int length,
    int count,
    int targetStride,
    int leftStride,
    int rightStride) {
  private static final int LENGTH = RowTerms.RUN_STRIDE - 1;

  static List<RunSeries> joinRuns(int[] runs) {
    List<RunSeries> series = new ArrayList<>();
    for (int first = 0, end; first < runs.length; first = end) {
      end = first + RowTerms.RUN_STRIDE;
      while (end < runs.length && continuesSeries(runs, first, end)) {
        end += RowTerms.RUN_STRIDE;
      }
      int count = (end - first) / RowTerms.RUN_STRIDE;
      int second = count == 1 ? first : first + RowTerms.RUN_STRIDE;
      series.add(
          new RunSeries(
              runs[first],
              runs[first + 1],
              runs[first + 2],
              runs[first + LENGTH],
              count,
              runs[second] - runs[first],
              runs[second + 1] - runs[first + 1],
              runs[second + 2] - runs[first + 2]));
    }
    return List.copyOf(series);
  }

  private static boolean continuesSeries(int[] runs, int first, int next) {
    int length = runs[first + LENGTH];
    for (int field = 0; field < LENGTH; field++) {
      int stride = runs[first + RowTerms.RUN_STRIDE + field] - runs[first + field];
      if ((stride != 0 && stride < length)
          || runs[next + field] - runs[next - RowTerms.RUN_STRIDE + field] != stride) {
        return false;
      }
    }
    return runs[next + LENGTH] == length;
  }
}
