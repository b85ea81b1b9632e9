package org.ruvale.query.fit;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.PassBuilder.NoisySum;

/** The coefficients at which the next score is measured, and the damped steps that move them. */
final class Estimate {
  /** The most by which one step changes a log ratio across its column's spread. */
  private static final double MAX_STEP = 2;

  private static final double MAX_COEFFICIENT = 200;
  private static final int MAX_DAMPING_ROUNDS = 20;

  /** The prior variance of a log ratio's remaining error damps steps on a noisy score. */
  private static final double INITIAL_PRIOR_VARIANCE = 0.7;

  private static final double PRIOR_VARIANCE_DECAY = 0.5;

  /** The allowance for the share of a score that remains after a short step. */
  private static final double RELATIVE_STEP_ERROR = 0.12;

  private final List<Column> columns;
  private final Information information;
  private final double[] slopes;
  private double intercept;
  private double priorVariance = INITIAL_PRIOR_VARIANCE;
  private List<NoisySum> predictedScores = List.of();

  Estimate(List<Column> columns, Information information, double intercept) {
    this.columns = columns;
    this.information = information;
    this.intercept = intercept;
    slopes = new double[columns.size()];
  }

  double getIntercept() {
    return intercept;
  }

  double[] getSlopes() {
    return slopes.clone();
  }

  /** Returns the score of each centred column that the latest step is expected to leave. */
  List<NoisySum> getPredictedScores() {
    return predictedScores;
  }

  /** Sets a slope, and keeps the predictor at the columns' means. */
  void setSlope(int column, double slope) {
    double next = Math.clamp(slope, -MAX_COEFFICIENT, MAX_COEFFICIENT);
    intercept -= information.getMean(column) * (next - slopes[column]);
    slopes[column] = next;
  }

  /** Damps each column by itself, so that a rare level does not slow the others. */
  void takeDampedStep(Score score) {
    double[] spreads = FitSummary.listSpreads(columns, information);
    double[] ridges = new double[slopes.length];
    Arrays.setAll(
        ridges,
        i ->
            score.contrasts().get(i).variance()
                    / 2
                    * spreads[i]
                    * spreads[i]
                    / (computePriorVariance(slopes[i] * spreads[i])
                        * information.getSumOfSquares(i))
                + information.computeRowNoise(i));
    RealVector centred = score.centreColumns(information);
    RealVector step = findShortStep(centred, spreads, ridges);
    intercept +=
        Math.clamp(score.total().value() / information.getTotalWeight(), -MAX_STEP, MAX_STEP);
    for (int column = 0; column < slopes.length; column++) {
      double limit = MAX_STEP / spreads[column];
      setSlope(column, slopes[column] + Math.clamp(step.getEntry(column), -limit, limit));
    }
    priorVariance *= PRIOR_VARIANCE_DECAY;
    predictedScores =
        IntStream.range(0, slopes.length)
            .mapToObj(i -> {
              double error =
                  centred.getEntry(i) * (RELATIVE_STEP_ERROR + Math.abs(step.getEntry(i)) / 2);
              double variance = score.contrasts().get(i).variance() / 4 + error * error;
              return new NoisySum(ridges[i] * step.getEntry(i), variance, 0);
            })
            .toList();
  }

  /** Steps approach a strong effect from below, so more of it remains. */
  private double computePriorVariance(double logRatio) {
    return priorVariance * Math.max(1, 4 * logRatio * logRatio);
  }

  /** Raises the {@code ridges} of the columns whose step exceeds {@link #MAX_STEP}. */
  private RealVector findShortStep(RealVector centredScore, double[] spreads, double[] ridges) {
    RealVector step;
    boolean isTooLong;
    int round = 0;
    do {
      step = information.computeInverse(ridges).operate(centredScore);
      isTooLong = false;
      for (int column = 0; column < slopes.length; column++) {
        if (Math.abs(step.getEntry(column)) * spreads[column] > MAX_STEP) {
          ridges[column] = 1.5 * ridges[column] + 0.1 * information.getSumOfSquares(column);
          isTooLong = true;
        }
      }
    } while (isTooLong && ++round < MAX_DAMPING_ROUNDS);
    return step;
  }
}
