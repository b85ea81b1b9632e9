package org.ruvale.query.fit;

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
}
