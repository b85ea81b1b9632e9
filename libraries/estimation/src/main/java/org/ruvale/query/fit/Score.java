package org.ruvale.query.fit;

import java.util.ArrayList;
import java.util.List;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.PassBuilder.NoisySum;

/** The noisy sum of the residuals, and of the residuals times each column's contrast. */
record Score(NoisySum total, List<NoisySum> contrasts) {
  /** Returns the score of the columns minus their weighted means. */
  RealVector centreColumns(Information information) {
    RealVector centred = new ArrayRealVector(contrasts.size());
    for (int column = 0; column < contrasts.size(); column++) {
      centred.setEntry(
          column,
          contrasts.get(column).value() / 2 + (0.5 - information.getMean(column)) * total.value());
    }
    return centred;
  }

  /**
   * Returns the mean of each contrast and its prediction, weighted by their inverse variances.
   *
   * @param predictions of {@link #centreColumns}; they alone give the columns that this score lacks
   */
  Score mergePredictions(List<NoisySum> predictions, Information information) {
    var merged = new ArrayList<NoisySum>();
    double minWeight = 1;
    for (int column = 0; column < predictions.size(); column++) {
      double value =
          2 * predictions.get(column).value()
              - (1 - 2 * information.getMean(column)) * total.value();
      double variance = 4 * predictions.get(column).variance();
      if (column < contrasts.size()) {
        NoisySum measured = contrasts.get(column);
        double weight = measured.variance() / (measured.variance() + variance);
        value = weight * value + (1 - weight) * measured.value();
        variance *= weight;
        minWeight = Math.min(minWeight, weight);
      }
      merged.add(new NoisySum(value, variance, 0));
    }
    // The mean lowers the total's noise in each centred column too.
    return new Score(new NoisySum(total.value(), (1 - minWeight) * total.variance(), 0), merged);
  }
}
