package org.ruvale.query.fit;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;

/**
 * A public lower triangular matrix of integers. It maps a unit's integer row of the design to
 * coordinates in which the expected information is about the identity, so that equal noise in each
 * coordinate costs each direction alike. It is applied to the sums, which costs no gate.
 *
 * @param one the integer that represents a whitened coordinate of 1
 * @param matrix the same map exactly, from columns that range from 0 to 1 to real coordinates
 */
record Whitening(long[][] entries, double one, RealMatrix matrix) {
  /**
   * Rounds the inverse of the Cholesky factor of {@code metric}.
   *
   * @param ranges the integer that represents 1 in each column; the knots come first
   */
  static Whitening roundInverseFactor(RealMatrix metric, long[] ranges, int knotCount, double one) {
    int size = ranges.length;
    RealMatrix ideal = Matrices.invertMatrix(Matrices.factorMatrix(metric));
    double[] knotSums = new double[size];
    Arrays.setAll(knotSums, column -> Arrays.stream(metric.getRow(column), 0, knotCount).sum());
    double total = Arrays.stream(knotSums, 0, knotCount).sum();
    long[][] entries = new long[size][];
    RealMatrix matrix = MatrixUtils.createRealMatrix(size, size);
    for (int row = 0; row < size; row++) {
      entries[row] = new long[row + 1];
      // The knots' columns add up to 1, so they can undo the shift of the mean by the rounding.
      double shift = 0;
      for (int column = row; column >= 0; column--) {
        double value = ideal.getEntry(row, column) + (column < knotCount ? shift : 0);
        long entry = Math.round(value * one / ranges[column]);
        entries[row][column] = column == row ? Math.max(1, entry) : entry;
        matrix.setEntry(row, column, (double) entries[row][column] * ranges[column] / one);
        if (column >= knotCount) {
          shift += (value - matrix.getEntry(row, column)) * knotSums[column] / total;
        }
      }
    }
    return new Whitening(entries, one, matrix);
  }

  List<List<Long>> listRows() {
    return Arrays.stream(entries).map(row -> List.copyOf(Longs.asList(row))).toList();
  }

  /** Returns the image of a row that has {@code knotValues}, and 0 in each covariate. */
  double[] mapKnots(long[] knotValues) {
    double[] image = new double[entries.length];
    for (int row = 0; row < image.length; row++) {
      long sum = 0;
      for (int knot = 0; knot < Math.min(knotValues.length, row + 1); knot++) {
        sum += entries[row][knot] * knotValues[knot];
      }
      image[row] = (double) sum;
    }
    return image;
  }
}
