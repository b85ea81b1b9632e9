package org.ruvale.query.disclosure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.ruvale.query.disclosure.RegressionMoments.Contrast;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.Tabulation;

/**
 * The size from which each level of a regression's covariates passes its threshold in 95% of runs.
 */
public final class LikelyLevels {
  /** The 95% quantile of the normal distribution. That of Laplace noise is 1.63. */
  private static final double NOISE_DEVIATIONS = 1.645;

  private LikelyLevels() {}

  /**
   * Returns the persons of a linear model's level, or the events of a level in a table of patterns.
   *
   * @param released only its noise is read
   */
  public static OptionalLong findLikelyCount(Measure measure, Released released) {
    var counts = new ArrayList<Released.NoisyCount>();
    if (measure instanceof Measure.LinearRegression regression) {
      var moments = new RegressionMoments(regression);
      for (int index = 0; index < regression.covariates().size(); index++) {
        RegressionTerm term = regression.covariates().get(index);
        int row = moments.getRowIndex(new Contrast(0, 0), new Contrast(1 + index, 0));
        counts.add(
            released.combineStatistics(
                term.isMultilevel()
                    ? Map.of(row, 1.0)
                    : Map.of(0, 0.5, row, 0.5 / term.value().getRadius())));
      }
    } else if (measure instanceof Measure.PatternRegression regression) {
      List<Tabulation.Factor> factors =
          regression.covariates().stream().map(RegressionTerm::toFactor).toList();
      FollowUp followUp = regression.followUp();
      int eventRowCount =
          Tabulation.countCells(factors) * (followUp == null ? 1 : 2 * followUp.widths().size());
      for (Tabulation.Factor factor : factors) {
        int termCount = eventRowCount / factor.levelCount();
        counts.add(
            new Released.NoisyCount(
                0, released.getCountVariance(termCount), released.getThreshold(termCount)));
      }
    }
    return counts.stream()
        .mapToDouble(x -> x.threshold() + NOISE_DEVIATIONS * Math.sqrt(x.noiseVariance()))
        .mapToLong(x -> (long) Math.ceil(x))
        .max();
  }
}
