package org.ruvale.query.fit;

import java.util.Arrays;

/**
 * The knots' integer part of a unit's row of the design, for each cell in which it can exit. A
 * unit's expected events are spread over its follow-up, so they need means of the hat functions
 * over the hazard. Each row adds up to {@link Baseline#getBasisOne}.
 *
 * @param atExit the hat functions in the cell
 * @param beforeExit their mean up to the cell's start
 * @param means their mean up to the cell's middle
 * @param covariances their covariance up to there
 */
record TimeRows(long[][] atExit, long[][] beforeExit, long[][] means, long[][][] covariances) {
  /** {@code rates} are those of {@link Baseline#computeRates}. */
  static TimeRows computeRows(Baseline baseline, double[] rates) {
    long[][] basis = baseline.getBasis();
    int knotCount = baseline.getKnotCount();
    double[] hazards = new double[basis.length];
    for (int index = 0; index < rates.length; index++) {
      Baseline.Piece piece = baseline.pieces.get(index);
      hazards[piece.cell()] += rates[index] * piece.width();
    }
    var rows =
        new TimeRows(
            basis,
            new long[basis.length][],
            new long[basis.length][],
            new long[basis.length][knotCount][knotCount]);
    // The moments are of cumulative sums of the hats, so that rounding keeps each row's total.
    double total = 0;
    double[] sums = new double[knotCount + 1];
    double[][] products = new double[knotCount + 1][knotCount + 1];
    for (int cell = 0; cell < basis.length; cell++) {
      rows.beforeExit[cell] = total == 0 ? basis[cell] : roundMeans(sums, total);
      total += addMoments(basis[cell], hazards[cell] / 2, sums, products);
      rows.means[cell] = roundMeans(sums, total);
      for (int row = 1; row < knotCount; row++) {
        for (int column = 1; column < knotCount; column++) {
          long value =
              Math.round(
                  products[row][column] / total - sums[row] / total * (sums[column] / total));
          long[][] covariance = rows.covariances[cell];
          covariance[row - 1][column - 1] += value;
          covariance[row - 1][column] -= value;
          covariance[row][column - 1] -= value;
          covariance[row][column] += value;
        }
      }
      total += addMoments(basis[cell], hazards[cell] / 2, sums, products);
    }
    return rows;
  }

  /** Returns {@code weight}. */
  private static double addMoments(long[] hats, double weight, double[] sums, double[][] products) {
    long[] cumulative = new long[hats.length + 1];
    for (int knot = 0; knot < hats.length; knot++) {
      cumulative[knot + 1] = cumulative[knot] + hats[knot];
    }
    for (int row = 0; row < sums.length; row++) {
      sums[row] += weight * cumulative[row];
      for (int column = 0; column < sums.length; column++) {
        products[row][column] += weight * (cumulative[row] * cumulative[column]);
      }
    }
    return weight;
  }

  private static long[] roundMeans(double[] sums, double total) {
    long[] means = new long[sums.length - 1];
    Arrays.setAll(
        means, knot -> Math.round(sums[knot + 1] / total) - Math.round(sums[knot] / total));
    return means;
  }
}
