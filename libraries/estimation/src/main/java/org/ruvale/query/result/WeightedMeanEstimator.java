package org.ruvale.query.result;

import java.util.List;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.disclosure.WeightStatistics;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import tools.jackson.databind.node.ObjectNode;

/**
 * The ratio of two weighted sums, with its sandwich variance. The weights count as known, which is
 * conservative for a fitted score. No cell shows a sum of weights or an unweighted part of {@code
 * count}, since their difference would count the units with one weight.
 */
final class WeightedMeanEstimator {
  private final Measure.WeightedMean measure;
  private final Released released;
  private final WeightedCells cells;
  private final List<Integer> allCells;
  private final double totalWeight;

  /** The weighted mean of the value, mapped to 0 to 1. */
  private final double mean;

  WeightedMeanEstimator(Measure.WeightedMean measure, Released released) {
    this.measure = measure;
    this.released = released;
    cells =
        new WeightedCells(
            released, measure.weight(), (double) WeightStatistics.getScaledRange(measure.value()));
    allCells = isBinary() ? List.of(0, 1) : List.of(0, 1, 2);
    totalWeight = cells.sumCells(allCells).weight();
    mean = 1 - cells.getWeight(0) / totalWeight;
  }

  void writeCell(ObjectNode cell) {
    String field = measure.isRate() ? "rate" : "mean";
    cell.put("count", Math.round(cells.sumCells(allCells).count()));
    cell.putNull(field).putNull("confidence_interval");
    if (!(totalWeight > 0 && mean > 0 && mean < 1)) {
      cell.put(
          "warning", "the noise hides the weighted sums; lower the weight's max, or raise epsilon");
    } else if (cells.hasFewOtherWeights(allCells)) {
      cell.put("warning", WeightedCells.EQUAL_WEIGHTS);
    } else if (!isBinary() && hasFewOtherValues()) {
      cell.put(
          "warning",
          "the values vary too little for their min and max, so the mean could count the few persons whose value differs; narrow min and max");
    } else {
      double noise =
          cells.getWeightVariance(0)
              * (mean * mean + (allCells.size() - 1) * (1 - mean) * (1 - mean));
      double sampling = released.getDesignEffect() * sumSquaredResiduals();
      double[] bounds =
          computeBounds(Estimates.computeHalfWidth(released, sampling, noise) / totalWeight);
      Estimates.writeRounded(
          cell,
          field,
          "confidence_interval",
          toValue(mean),
          toValue(bounds[0]),
          toValue(bounds[1]));
    }
  }

  private boolean isBinary() {
    return measure.value().range() == 1;
  }

  private boolean hasFewOtherValues() {
    double sum = cells.sumCells(List.of(1, 2)).count();
    double squareSum =
        cells.sumCells(List.of(2)).count() - sum * sum / cells.sumCells(allCells).count();
    return cells.mayCountExceptions(squareSum, cells.countUnits(List.of(2)).noiseVariance());
  }

  /** A number's sum is a small difference of large ones, so it gains one deviation of its noise. */
  private double sumSquaredResiduals() {
    double[] factors =
        isBinary()
            ? new double[] {mean * mean, (1 - mean) * (1 - mean)}
            : new double[] {mean * mean, mean * (mean - 2), (1 - mean) * (1 - mean)};
    double sum = 0;
    double noiseVariance = 0;
    for (int cell : allCells) {
      List<Integer> single = List.of(cell);
      sum +=
          factors[cell]
              * (isBinary()
                  ? cells.estimateVarianceFactor(single) * cells.getWeight(cell)
                  : cells.sumCells(single).square());
      noiseVariance +=
          Math.pow(factors[cell] * cells.getMaxWeight(), 2) * cells.getWeightVariance(cell);
    }
    return Math.max(0, sum) + (isBinary() ? 0 : Math.sqrt(noiseVariance));
  }

  /** The bounds are symmetric on the logit scale, and allow for the selection by the thresholds. */
  private double[] computeBounds(double halfWidth) {
    double factor = StrictMath.exp(halfWidth / (mean * (1 - mean)));
    double inverseOdds = (1 - mean) / mean;
    return new double[] {
      1 / (1 + inverseOdds * factor / ThresholdSelection.getSelectionFactor(released, 1)),
      1 / (1 + inverseOdds / factor * ThresholdSelection.getSelectionFactor(released, 0))
    };
  }

  private double toValue(double fraction) {
    BoundedValue value = measure.value();
    return (value.offset() + fraction * value.range()) * value.getStepSize();
  }
}
