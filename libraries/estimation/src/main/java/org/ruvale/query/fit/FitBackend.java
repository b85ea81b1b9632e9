package org.ruvale.query.fit;

import java.util.function.UnaryOperator;
import org.ruvale.query.plan.FitPass;

/** All that a model fit reads of the data, on shares or in plaintext. */
public interface FitBackend {
  /** Opens the words of the releases' output at {@code indexes}. */
  long[] openReleasedWords(int[] indexes);

  /** Returns the statistics of {@code pass} over the units, with their noise. */
  long[] evaluateOnUnits(FitPass pass);

  /**
   * Returns the statistics of {@code pass} over a table of covariate patterns, with their noise.
   *
   * @param computeTotals a linear map from the plan's totals to those of {@code pass}
   */
  long[] evaluateOnTotals(FitPass pass, UnaryOperator<long[]> computeTotals);
}
