package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.equal;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.special.Gamma;
import org.ruvale.query.fit.PassBuilder.BoundedSum;
import org.ruvale.query.fit.PassBuilder.NoisySum;
import org.ruvale.query.plan.ModelFit;

/**
 * The noisy half of the threshold of each of {@link ModelFit.Design#listLevels}. A level passes if
 * a noisy sum of weights exceeds what {@code minCellSize} persons can add, by a margin that its
 * noise reaches with a probability of at most {@link ModelFit#levelDelta} over all sums. Only then
 * may the level's exact flag be opened.
 */
final class LevelEvidence {
  /** The contrast at {@code sumIndex}, times {@code sign}, is 1 in the level and -1 outside it. */
  private record Level(int sumIndex, int sign) {}

  private final ModelFit fit;
  private final double probability;
  private final List<Column> contrasts = new ArrayList<>(List.of(Column.INTERCEPT));
  private final List<Level> levels = new ArrayList<>();
  private final BitSet passedLevels = new BitSet();

  /** The margin of the latest test, as a weight. */
  private double latestMargin;

  /** {@code maxVectorCount} bounds the calls of {@link #testLevels}. */
  LevelEvidence(ModelFit fit, List<Column> columns, int maxVectorCount) {
    this.fit = fit;
    probability = fit.levelDelta() / maxVectorCount;
    for (Column column : columns.subList(0, fit.design().getCovariateCount())) {
      levels.add(new Level(contrasts.size(), 1));
      contrasts.add(column);
    }
    int firstSumIndex = 1;
    for (ModelFit.Term term : fit.design().terms()) {
      if (term.getCoefficientCount() == 1) {
        levels.add(new Level(firstSumIndex, -1));
      } else {
        levels.add(new Level(contrasts.size(), 1));
        contrasts.add(new Column(-1, equal(term.steps(), FALSE), 1, false, 0));
      }
      firstSumIndex += term.getCoefficientCount();
    }
  }

  /** Returns the sums of the total, each covariate's column, and each multilevel reference. */
  List<BoundedSum> listSums(Weight weight) {
    return contrasts.stream().map(x -> weight.sumContrasts(x, Column.INTERCEPT)).toList();
  }

  int countSums() {
    return contrasts.size();
  }

  BitSet getPassedLevels() {
    return passedLevels;
  }

  /** Returns the levels whose weight in {@code vector} is distinguishable from too few persons'. */
  BitSet selectEstimableLevels(List<NoisySum> vector) {
    double minWeight =
        (double) fit.minCellSize() * fit.unitLimit()
            + FitSummary.MIN_SIGNAL_TO_NOISE * Math.sqrt(vector.getFirst().variance() / 2);
    return selectLevelsAbove(minWeight, vector);
  }

  /**
   * Returns, for each level, the factor by which a standard error allows for the level's selection:
   * events near the margin have often passed it only because chance raised them.
   */
  double[] computeSelectionWidenings(List<NoisySum> events) {
    return IntStream.range(0, levels.size())
        .mapToDouble(index -> Math.min(1, latestMargin / Math.max(1, computeWeight(index, events))))
        .map(ratio -> 1 + ratio * ratio * ratio)
        .toArray();
  }

  private BitSet selectLevelsAbove(double minWeight, List<NoisySum> vector) {
    var selected = new BitSet();
    for (int index = 0; index < levels.size(); index++) {
      selected.set(index, computeWeight(index, vector) > minWeight);
    }
    return selected;
  }

  private double computeWeight(int levelIndex, List<NoisySum> sums) {
    Level level = levels.get(levelIndex);
    return (sums.getFirst().value() + level.sign * sums.get(level.sumIndex).value()) / 2;
  }

  /** {@code vector} is all sums that share one cube, and starts with those of {@link #listSums}. */
  void testLevels(List<NoisySum> vector) {
    double variance =
        vector.stream().limit(countSums()).mapToDouble(NoisySum::variance).max().orElseThrow();
    double scale = Math.sqrt(variance / PassBuilder.computeVariance(vector.size(), 1));
    latestMargin = scale * findPairMargin(vector.size(), probability) / 2;
    double threshold =
        vector.getFirst().unitBound() * fit.minCellSize() * fit.unitLimit() + latestMargin;
    passedLevels.or(selectLevelsAbove(threshold, vector));
  }

  /**
   * Returns a margin t, in noise scales, that the sum of two coordinates of cube noise exceeds with
   * at most {@code probability}. For a side r that happens with probability {@code (r - t)^2 / (2
   * r^2)}, and r has the gamma distribution with shape {@code dimension + 1}.
   */
  static double findPairMargin(int dimension, double probability) {
    int power = dimension - 2;
    double limit = StrictMath.log(probability) + Gamma.logGamma(dimension + 1.0);
    double margin = dimension;
    while (power * StrictMath.log(margin) - margin - 3 * StrictMath.log1p(-power / margin)
        > limit) {
      margin++;
    }
    return margin;
  }
}
