package org.ruvale.query.disclosure;

import java.util.HashMap;
import java.util.List;
import java.util.OptionalDouble;
import org.ruvale.query.measure.Excess;

/**
 * What a result may show of one value's {@link ExcessStatistics}.
 *
 * @param excesses the bounds that the value can exceed; not empty
 * @param unitCount the noisy number of units that the measure describes
 */
public record MeasuredExcess(
    Released released, int firstRow, List<Excess> excesses, double unitCount) {
  /**
   * An estimate is withheld if the mean excess at one bound is over this many standard deviations
   * of the clamped values. A tenth is the usual limit of a negligible standardized difference, and
   * the cap keeps about half of the excess of a lognormal tail.
   */
  private static final double MAX_STANDARDIZED_EXCESS = 0.05;

  /** The probability that noise alone withholds an estimate at one bound. */
  private static final double FALSE_POSITIVE_PROBABILITY = 1e-4;

  /** A sum that stays this many standard deviations under its limit is not selected by it. */
  private static final double SELECTION_DEVIATIONS = 2;

  /** Returns the row that follows this value's. */
  public int getEndRow() {
    return firstRow + 1 + excesses.size();
  }

  /**
   * Returns the share of the units that were clamped, if they pass the noisy half of a threshold.
   * Both counts are rounded, since no flag separates them from the result's other counts.
   */
  public OptionalDouble findShare() {
    Released.NoisyCount count = countClampedUnits();
    return count.provesMinimum()
        ? OptionalDouble.of(Math.min(1, roundCount(count.value()) / roundCount(unitCount)))
        : OptionalDouble.empty();
  }

  /** Returns the share from which {@link #findShare} is usually present. */
  public double getDetectionLimit() {
    Released.NoisyCount count = countClampedUnits();
    return (count.threshold() + SELECTION_DEVIATIONS * Math.sqrt(count.noiseVariance()))
        / roundCount(unitCount);
  }

  /** {@code deviation} is the standard deviation of the clamped values, in their own unit. */
  public List<Excess> listLargeExcesses(double deviation) {
    return excesses.stream().filter(x -> computeSlack(x, deviation) < 0).toList();
  }

  /**
   * Returns the share of the measured excess's standard deviation that is due to sampling, if the
   * excess is so near its limit that the released cohorts are those with few large values; else 0.
   * It is rounded up to quarters.
   */
  public double getSelectionStrength(Excess excess, double deviation) {
    // A unit adds at most 1 to the sum, so the sum bounds its own sampling variance.
    double samplingVariance = Math.max(0, sumExcess(excess)) * released.getDesignEffect();
    double weight = (double) getCapWeight(excess);
    double variance =
        samplingVariance + released.getNoiseVariance(getRow(excess)) / weight / weight;
    return computeSlack(excess, deviation) < SELECTION_DEVIATIONS * Math.sqrt(variance)
        ? Math.ceil(4 * Math.sqrt(samplingVariance / variance)) / 4
        : 0;
  }

  /** Returns the limit minus {@link #sumExcess}, or infinity if too few units were clamped. */
  private double computeSlack(Excess excess, double deviation) {
    if (countClampedUnits().value() < released.getMinUnitCount()) {
      return Double.POSITIVE_INFINITY;
    }
    long margin =
        NoiseTail.findMargin(
            NoiseTail.sortAddends(List.of(released.getNoise(getRow(excess)))),
            FALSE_POSITIVE_PROBABILITY);
    double cap = excess.stepCount() * excess.stepSize();
    return MAX_STANDARDIZED_EXCESS * deviation * unitCount / cap
        + (double) margin / getCapWeight(excess)
        - sumExcess(excess);
  }

  /** Returns the noisy sum in multiples of the cap. */
  private double sumExcess(Excess excess) {
    return (double) released.values()[getRow(excess)] / getCapWeight(excess);
  }

  private static long getCapWeight(Excess excess) {
    return ExcessStatistics.getStepWeight(excess) * excess.stepCount();
  }

  private int getRow(Excess excess) {
    return firstRow + 1 + excesses.indexOf(excess);
  }

  private Released.NoisyCount countClampedUnits() {
    var coefficients = new HashMap<Integer, Double>();
    for (int row = firstRow; row < getEndRow(); row++) {
      coefficients.put(row, 1.0 / ExcessStatistics.SENSITIVITY);
    }
    return released.combineStatistics(coefficients);
  }

  /** Rounds to a positive multiple of twice the minimum cell size. */
  private double roundCount(double count) {
    double unit = 2.0 * released.getMinUnitCount();
    return unit * Math.max(1, Math.floor(count / unit + 0.5));
  }
}
