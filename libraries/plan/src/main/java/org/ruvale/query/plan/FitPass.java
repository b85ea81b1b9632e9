package org.ruvale.query.plan;

import com.google.common.hash.HashCode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.ruvale.query.plan.Release.Term;

/**
 * The noisy sums of one pass of a model fit.
 *
 * @param position the indexes of the group, the fit and the pass
 * @param tabulation product sums in one group; {@code VariableValue(i)} is the unit's value of
 *     {@link Tabulation#listFitColumns} at index i, or its level of a pattern table's factor i
 * @param whitening the rows of a lower triangular matrix W, each up to the diagonal
 */
public record FitPass(
    List<Integer> position,
    Tabulation tabulation,
    List<List<Long>> whitening,
    List<StatisticVector> vectors) {
  /** How a vector's statistics follow from its sums. */
  public enum Shape {
    /** They are the sums. */
    PLAIN,
    /** They are W times the sums. */
    VECTOR,
    /**
     * The sums are the lower triangle of a symmetric matrix M, by rows, and the statistics that of
     * W M W'. An entry outside the diagonal counts twice in the norm, so it gets half the variance.
     */
    MATRIX
  }

  /**
   * Statistics that each get discrete Gaussian noise of {@code sigma}.
   *
   * @param sums linear combinations of the totals
   * @param sensitivity bounds the L2 or Frobenius norm of one unit's statistics
   */
  public record StatisticVector(
      Shape shape, List<List<Term>> sums, double sensitivity, double sigma) {}

  /** Returns the seed of the noise, so that two different passes never share noise. */
  public HashCode computeDigest() {
    return PlanDigest.hashFitPass(this);
  }

  public int countStatistics() {
    return vectors.stream().mapToInt(vector -> vector.sums.size()).sum();
  }

  /** Returns the sigma of each statistic's noise. */
  public double[] listSigmas() {
    DoubleStream.Builder sigmas = DoubleStream.builder();
    for (StatisticVector vector : vectors) {
      for (int index = 0, row = 0; index < vector.sums.size(); index++) {
        boolean isDiagonal = index == getTriangleIndex(row, row);
        row += isDiagonal ? 1 : 0;
        sigmas.add(
            vector.shape != Shape.MATRIX || isDiagonal
                ? vector.sigma
                : vector.sigma / Math.sqrt(2));
      }
    }
    return sigmas.build().toArray();
  }

  /**
   * Returns the statistics of all vectors in order. It is linear modulo 2^64, so it applies to
   * shares too.
   */
  public long[] computeStatistics(long[] totals) {
    return vectors.stream()
        .map(vector -> computeVector(vector, totals))
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  private long[] computeVector(StatisticVector vector, long[] totals) {
    long[] sums =
        vector.sums.stream()
            .mapToLong(terms ->
                terms.stream().mapToLong(x -> x.coefficient() * totals[x.totalIndex()]).sum())
            .toArray();
    return switch (vector.shape) {
      case PLAIN -> sums;
      case VECTOR -> whitenVector(sums);
      case MATRIX -> whitenMatrix(sums);
    };
  }

  private long[] whitenVector(long[] values) {
    long[] image = new long[values.length];
    for (int row = 0; row < image.length; row++) {
      for (int column = 0; column <= row; column++) {
        image[row] += whitening.get(row).get(column) * values[column];
      }
    }
    return image;
  }

  private long[] whitenMatrix(long[] triangle) {
    int size = whitening.size();
    long[][] columns = new long[size][size];
    for (int index = 0; index < size; index++) {
      int column = index;
      Arrays.setAll(columns[column], row -> triangle[getTriangleIndex(row, column)]);
      columns[column] = whitenVector(columns[column]);
    }
    long[] image = new long[triangle.length];
    for (int index = 0; index < size; index++) {
      int row = index;
      long[] values = Arrays.stream(columns, 0, row + 1).mapToLong(x -> x[row]).toArray();
      System.arraycopy(whitenVector(values), 0, image, getTriangleIndex(row, 0), row + 1);
    }
    return image;
  }

  private static int getTriangleIndex(int row, int column) {
    int longer = Math.max(row, column);
    return longer * (longer + 1) / 2 + Math.min(row, column);
  }
}
