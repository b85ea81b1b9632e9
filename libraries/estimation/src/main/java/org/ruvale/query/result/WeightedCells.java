package org.ruvale.query.result;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Weight;

/**
 * Reads the cells of {@link org.ruvale.query.disclosure.WeightStatistics}.
 *
 * @param scale what a unit adds to its cells, before its weight
 */
record WeightedCells(Released released, Weight weight, double scale) {
  static final String EQUAL_WEIGHTS =
      "the weights vary too little for their max, so the estimate could count the few persons whose weight differs; lower max, or remove weight";

  private static final double SPREAD_MARGIN_DEVIATIONS = 3;

  /** Noisy sums over the units of some cells. */
  record Sums(double count, double weight, double square) {}

  Sums sumCells(Collection<Integer> cells) {
    double count = 0;
    double weights = 0;
    double squares = 0;
    for (int cell : cells) {
      int end = (cell + 1) * weight.getRowsPerCell();
      double last = (double) released.values()[end - 1];
      count += (double) released.sumValues(end - weight.getRowsPerCell(), end);
      weights += last + (weight.isPresent() ? released.values()[end - 2] / 2.0 : 0);
      squares += last;
    }
    double stepsPerOne = weight.stepsPerOne() * scale;
    return new Sums(
        count / weight.getRange() / scale,
        weights / stepsPerOne,
        squares * getMaxWeight() / stepsPerOne);
  }

  double getWeight(int cell) {
    return sumCells(List.of(cell)).weight;
  }

  /** Returns the noise variance of {@link #getWeight}. */
  double getWeightVariance(int cell) {
    return released.getNoiseVariance(cell * weight.getRowsPerCell())
        * (weight.isPresent() ? 1.25 : 1)
        / Math.pow(weight.stepsPerOne() * scale, 2);
  }

  double getMaxWeight() {
    return (double) weight.getRange() / weight.stepsPerOne();
  }

  Released.NoisyCount countUnits(Collection<Integer> cells) {
    return countUnits(cells, List.of());
  }

  /** Returns the units of {@code added} minus those of {@code subtracted}, with their threshold. */
  Released.NoisyCount countUnits(Collection<Integer> added, Collection<Integer> subtracted) {
    var coefficients = new HashMap<Integer, Double>();
    for (int sign : List.of(1, -1)) {
      for (int cell : sign > 0 ? added : subtracted) {
        for (int part = 0; part < weight.getRowsPerCell(); part++) {
          coefficients.put(cell * weight.getRowsPerCell() + part, sign / scale / weight.getRange());
        }
      }
    }
    return released.combineStatistics(coefficients);
  }

  /**
   * Returns the sum of the squared weights over the sum of the weights, by which the weights
   * multiply the variance of a count. It is at least that of the minimum cell size at the largest
   * weight, so that an interval cannot count fewer such persons.
   */
  double estimateVarianceFactor(Collection<Integer> cells) {
    Sums sums = sumCells(cells);
    double max = getMaxWeight();
    if (sums.count <= 0 || sums.weight <= 0) {
      return max;
    }
    double mean = Math.clamp(sums.weight / sums.count, 1, max);
    double floor = mean + released.getMinUnitCount() * (max - mean) * (max - mean) / sums.weight;
    return Math.min(max, Math.max(floor, sums.square / sums.weight));
  }

  /** Whether the weights of {@code cells} may all be equal, but for those of too few persons. */
  boolean hasFewOtherWeights(Collection<Integer> cells) {
    double span = getMaxWeight() - (double) weight.steps().getRange().min() / weight.stepsPerOne();
    Sums sums = sumCells(cells);
    double noiseVariance =
        released.getCountVariance(cells.size()) * Math.pow(getMaxWeight() / span, 2);
    // Each unit's square is rounded up by less than one step.
    double square = sums.square - sums.count * getMaxWeight() / weight.stepsPerOne();
    return span > 0
        && mayCountExceptions(
            (square - sums.weight * sums.weight / sums.count) / (span * span), noiseVariance);
  }

  /**
   * Whether too few exceptions from one value can make up {@code squareSum}, the squared deviations
   * of a value whose range is 1, and the noise would not hide their number.
   */
  boolean mayCountExceptions(double squareSum, double noiseVariance) {
    return !released.hidesSmallCount(noiseVariance)
        && squareSum
            < released.getMinUnitCount() + SPREAD_MARGIN_DEVIATIONS * Math.sqrt(noiseVariance);
  }
}
