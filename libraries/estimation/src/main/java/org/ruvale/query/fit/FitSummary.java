package org.ruvale.query.fit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.PassBuilder.NoisySum;
import org.ruvale.query.plan.ModelFit;

/**
 * The last Newton step, and the errors of its result: sampling, the noise of the score and of the
 * information, the remaining distance to the optimum, the hazard cap, rounded numbers, and the
 * baseline's periods and ties.
 */
final class FitSummary {
  /** A coefficient's information must exceed its noise by this many standard deviations. */
  static final double MIN_SIGNAL_TO_NOISE = 3;

  /** The same for a number's sum of squares, before any other coefficient is shown. */
  private static final double MIN_NUMBER_SIGNAL_TO_NOISE = 2.5;

  /** From this variance inflation factor on, a number's instability is due to other columns. */
  private static final double MIN_COLLINEAR_INFLATION = 2;

  /** Only a negligible noise gives this factor, so it hides no variance. */
  private static final double EXACT_COLLINEAR_INFLATION = 1e4;

  /** A longer last step, as a log ratio across the column's spread, has not converged. */
  private static final double MAX_LAST_STEP = 0.75;

  /** A rounded number needs a standard deviation of this many steps. */
  private static final double MIN_DEVIATION_STEPS = 4;

  /** Allowances for the relative error of the information, by its weights. */
  private static final double EVENT_WEIGHT_ERROR = 0.07;

  private static final double MODEL_WEIGHT_ERROR = 0.05;

  /** The allowance for the share of the censored expected events that would not have occurred. */
  private static final double CENSORED_HAZARD_ERROR = 0.7;

  /** A coefficient whose information barely passes its test has often passed by chance. */
  private static final double INFORMATION_WIDENING = 2;

  /** Noise that raises a rare level's events also raises its information. */
  private static final double SCORE_WIDENING = 5;

  /** The allowance for the change of the log hazard within the intervals of the life table. */
  private static final double HAZARD_SHAPE_ERROR = 0.15;

  /** The allowance for the change of a column's mean while the risk set's log size falls by 1. */
  private static final double MAX_DRIFT = 0.3;

  private static final double MAX_DRIFT_DEVIATIONS = 1.8;

  /**
   * The standard error that allows for the worst order of censorings and {@link HazardPeaks},
   * relative to its first-order bias. Half would suffice if the score were linear.
   */
  private static final double PEAK_ERROR = 0.75;

  /** Bounds the estimated share of the predictor's variance that time explains. */
  private static final double MAX_TIME_SHARE = 0.5;

  /** Damped steps leave the periods' parameters too small, and with them that share. */
  private static final double TIME_SHARE_FACTOR = 1.5;

  /** The same for a share that follows from an attenuated slope, exponentially. */
  private static final double CENSORING_SHARE_FACTOR = 8;

  /** Relative to a slope that can be half of the true one. */
  private static final double MAX_CENSORING_ATTENUATION = 1.25;

  /** Noise alone rarely leaves a shrunk correlation with the periods this large. */
  private static final double MIN_CLEAR_CORRELATION = 0.2;

  /** From this noise variance on, the information does not show a correlation with time. */
  private static final double HIDDEN_CORRELATION_VARIANCE = 0.02;

  /** The assumed variance of a period's parameter; a noisier score leaves most of it unfitted. */
  private static final double PERIOD_VARIANCE = 0.015;

  /** The relative standard error of a slope whose whole information is in a censored tail. */
  private static final double MAX_TAIL_ATTENUATION = 0.6;

  /** That allowance is full from this product of a number's and the log size's variances on. */
  private static final double FULL_TAIL_TIME_SHARE = 0.1;

  /** Scales that allowance if each step measures the information. */
  private static final double MODEL_WEIGHT_TAIL_FACTOR = 0.4;

  /** Scales it for the other covariates, which an attenuated slope leaves partly unadjusted. */
  private static final double OTHER_SLOPE_TAIL_FACTOR = 0.2;

  /** The change of a level's correlations rises from 0 at this log ratio to 1 over that range. */
  private static final double MIN_CONFOUNDING_LOG_RATIO = 0.7;

  private static final double CONFOUNDING_LOG_RATIO_RANGE = 1.3;

  /** A level with less of the total weight is rare. */
  private static final double MAX_RARE_LEVEL_SHARE = 0.1;

  /** The last step of rare levels covers only about half of their distance to the optimum. */
  private static final double RARE_LEVELS_STEP_FACTOR = 2;

  private final ModelFit fit;
  private final List<Column> columns;
  private final Information information;
  private final Score score;
  private final BitSet levels;
  private final double[] levelWidenings;
  private final double[] spreads;
  private final RealMatrix inverse;
  private final RealVector step;
  private final double centreStep;

  /**
   * {@code levels} are those of {@link ModelFit.Design#listLevels} that may be shown, and {@code
   * levelWidenings} has a factor of the standard error for each.
   */
  FitSummary(
      ModelFit fit,
      List<Column> columns,
      Information information,
      Score score,
      BitSet levels,
      double[] levelWidenings) {
    this.levelWidenings = levelWidenings;
    this.levels = levels;
    this.fit = fit;
    this.columns = columns;
    this.information = information;
    this.score = score;
    spreads = listSpreads(columns, information);
    inverse = information.computeInverse(new double[columns.size()]);
    step = inverse.operate(score.centreColumns(information));
    centreStep = score.total().value() / information.getTotalWeight();
  }

  /** Returns each column's spread: 1 for an indicator, two standard deviations for a number. */
  static double[] listSpreads(List<Column> columns, Information information) {
    return IntStream.range(0, columns.size())
        .mapToDouble(i ->
            columns.get(i).isNumber()
                ? 2 * Math.sqrt(information.getSumOfSquares(i) / information.getTotalWeight())
                : 1)
        .toArray();
  }

  /**
   * Returns the output that {@link ModelFit} describes, in the terms' own units.
   *
   * @param intercept with {@code slopes}, the point at which the score was measured
   * @param dispersion the variance of the residuals and of the rounding, relative to the model's
   */
  double[] summarizeFit(
      double intercept,
      double[] slopes,
      double dispersion,
      NoisySum censoredHazard,
      double hazardCap,
      BaselineHazard baseline,
      FitSchedule.Method method) {
    double censoringBias =
        (method == FitSchedule.Method.RARE_EVENTS ? 1 : CENSORED_HAZARD_ERROR)
            * Math.max(0, censoredHazard.value() - Math.sqrt(censoredHazard.variance()) / 2);
    double relativeBias =
        baseline.tieBias()
            + Math.max(
                estimateAttenuation(slopes, baseline), estimateHiddenAttenuation(slopes, baseline));
    double samplingFactor = dispersion * fit.unitLimit();
    double[] errors =
        IntStream.range(0, columns.size())
            .mapToDouble(i ->
                computeScoreError(
                        i,
                        chooseRelativeError(
                            method, columns.get(i).interval() == 0 ? slopes[i] * spreads[i] : 0),
                        censoringBias * computeCensoringFactor(i, intercept, slopes, hazardCap))
                    + square(computeRoundingBias(i, slopes[i]))
                    + square(computeDriftBias(i, slopes, baseline)))
            .toArray();
    ModelFit.Design design = fit.design();
    double[] output = new double[2 + 2 * design.getCovariateCount()];
    Arrays.fill(output, Double.NaN);
    if (IntStream.range(0, design.getCovariateCount()).anyMatch(this::isUnadjustedNumber)) {
      return Arrays.copyOfRange(output, design.showsIntercept() ? 0 : 2, output.length);
    }
    // The position, relative to the columns' means, at which the intercept is reported.
    RealVector origin = new ArrayRealVector(columns.size());
    double originValue = intercept + centreStep - StrictMath.log(design.yearsPerStep());
    boolean hasIntercept = true;
    for (int column = 0; column < design.getCovariateCount(); column++) {
      ModelFit.Term term = design.terms().get(columns.get(column).termIndex());
      double width = term.isNumber() ? term.range() * term.stepSize() : 1;
      origin.setEntry(column, -term.origin() / width - information.getMean(column));
      originValue -= slopes[column] * term.origin() / width;
      boolean isShown = hasReference(column) && isSupported(column);
      hasIntercept &= term.isNumber() ? isShown : hasReference(column);
      if (isShown) {
        RealVector direction = new ArrayRealVector(columns.size());
        direction.setEntry(column, 1 / width);
        double coefficient = (slopes[column] + step.getEntry(column)) / width;
        double noise =
            score.contrasts().get(column).variance()
                / 2
                * square(spreads[column] / information.getSumOfSquares(column));
        double columnFactor = scaleDispersion(dispersion, column, slopes[column]) * fit.unitLimit();
        double variance =
            computeVariance(direction, 0, columnFactor, errors)
                    * square(computeWidening(direction, 0, noise))
                + (method == FitSchedule.Method.EVENT_WEIGHTS
                    ? (computeInteractionError(column) + computeConfoundingError(column, slopes))
                        / square(width)
                    : 0);
        if (method != FitSchedule.Method.MODEL_WEIGHTS) {
          variance += computeRareLevelsError(column) / square(width);
        }
        variance +=
            square(
                baseline
                    .orderingBias()
                    .computeAllowance(
                        coefficient, inverse.getEntry(column, column) / square(width)));
        output[2 * column + 2] = coefficient;
        output[2 * column + 3] =
            Math.max(levelWidenings[column], levelWidenings[getReferenceLevel(column)])
                * Math.sqrt(
                    variance
                        + square(
                            Math.max(
                                    Math.max(
                                        relativeBias,
                                        estimateTailAttenuation(column, slopes, baseline, method)),
                                    estimateCensoringAttenuation(column, slopes, baseline))
                                * coefficient));
      }
    }
    if (hasIntercept && isStable(origin, 1) && Math.abs(centreStep) <= MAX_LAST_STEP) {
      output[0] = originValue + origin.dotProduct(step);
      output[1] =
          computeWidening(origin, 1, 0)
              * Math.sqrt(
                  computeVariance(origin, 1, samplingFactor, errors)
                      + computeCentreError(chooseRelativeError(method, 0), censoringBias));
    }
    return Arrays.copyOfRange(output, design.showsIntercept() ? 0 : 2, output.length);
  }

  /**
   * Returns a column's dispersion. Its excess over 1 is proportional to a unit's expected events,
   * so a level's is that of the side with the higher risk.
   */
  private double scaleDispersion(double dispersion, int column, double slope) {
    if (columns.get(column).isNumber()) {
      return dispersion;
    }
    double share = information.getMean(column);
    double ratio = StrictMath.exp(slope);
    return 1 + (dispersion - 1) * Math.max(1, ratio) / (share * ratio + 1 - share);
  }

  /**
   * Returns the distance of the capped units' mean from a Poisson model's column mean, in standard
   * deviations and at least 1. The cap binds for the highest risks, so a strong effect's level has
   * nearly all of those units: their odds are taken to grow with the square of its rate ratio. Each
   * unit's censored hazard counts only up to {@code hazardCap}, so the factor also grows if the
   * level's hazard over the longest follow-up exceeds that.
   */
  private double computeCensoringFactor(
      int column, double intercept, double[] slopes, double hazardCap) {
    if (fit.design().isCox() || fit.design().isLogistic() || columns.get(column).isNumber()) {
      return 1;
    }
    double share = information.getMean(column);
    double slope = slopes[column];
    double predictor = intercept + Math.max(0, slope) - share * slope;
    for (int other = 0; other < columns.size(); other++) {
      predictor += information.getMean(other) * slopes[other];
    }
    double fullHazard = StrictMath.exp(predictor) * fit.design().widths().getFirst();
    double cappedShare = share / (share + (1 - share) * StrictMath.exp(-2 * slope));
    return Math.max(1, Math.abs(cappedShare - share) / Math.sqrt(share * (1 - share)))
        * Math.sqrt(Math.max(1, fullHazard / hazardCap));
  }

  /**
   * Returns the allowance for the relative error of a column's information. With a strong effect,
   * the events overstate it: the cap censors some, and the column correlates with the intervals.
   */
  private static double chooseRelativeError(FitSchedule.Method method, double logRatio) {
    return method == FitSchedule.Method.EVENT_WEIGHTS
        ? EVENT_WEIGHT_ERROR * Math.max(1, square(logRatio))
        : MODEL_WEIGHT_ERROR;
  }

  /**
   * Returns the variance of {@code direction} times the slopes plus {@code centreWeight} times the
   * predictor at the means.
   */
  private double computeVariance(
      RealVector direction, double centreWeight, double samplingFactor, double[] scoreErrors) {
    RealVector influence = inverse.operate(direction);
    double totalInfluence = centreWeight / information.getTotalWeight();
    double variance =
        samplingFactor * (influence.dotProduct(direction) + centreWeight * totalInfluence);
    for (int column = 0; column < columns.size(); column++) {
      variance += square(influence.getEntry(column)) * scoreErrors[column];
      totalInfluence += influence.getEntry(column) * (0.5 - information.getMean(column));
    }
    return variance + square(totalInfluence) * score.total().variance();
  }

  /** Returns the mean square of a column's exact score after the last step. */
  private double computeScoreError(int column, double relativeError, double censoringBias) {
    double change = Math.abs(computeChange(column));
    double deviation =
        Math.sqrt(information.getSumOfSquares(column) / information.getTotalWeight());
    double curvature = change * spreads[column] / 2 + Math.abs(centreStep);
    double variance =
        score.contrasts().get(column).variance() / 4
            + square(information.getSumOfSquares(column) * change)
                * (square(curvature) + square(relativeError))
            + square(centreStep) * information.getMarginVariance() / 2
            + square(censoringBias * deviation);
    for (int other = 0; other < columns.size(); other++) {
      variance +=
          information.getNoiseVariance(column, other)
              * (square(computeChange(other)) + computePeriodError(other));
    }
    return variance;
  }

  /** Returns the variance that the noise leaves in a period's parameter; 0 for a covariate. */
  private double computePeriodError(int column) {
    return columns.get(column).interval() == 0
        ? 0
        : score.contrasts().get(column).variance()
            / 4
            / square(information.getSumOfSquares(column));
  }

  /**
   * Returns the allowance for the score of a rounded number. Rounding adds a twelfth of a squared
   * step to its variance, which attenuates its slope; twice that covers a skewed distribution.
   */
  private double computeRoundingBias(int column, double slope) {
    double range = (double) columns.get(column).range();
    return columns.get(column).mayBeRounded()
        ? slope * information.getTotalWeight() / (6 * square(range))
        : 0;
  }

  /**
   * Returns the mean squared error that the other covariates' last steps leave in a slope. An
   * interaction that the model lacks correlates two columns among the events, but not in the true
   * information.
   */
  private double computeInteractionError(int column) {
    double error = 0;
    for (int other = 0; other < fit.design().getCovariateCount(); other++) {
      error +=
          square(information.getCorrelationDrift(column, other) * step.getEntry(other))
              * information.getSumOfSquares(other);
    }
    return error / information.getSumOfSquares(column);
  }

  /**
   * Returns the mean squared error that another term's level with an unconverged strong effect
   * leaves in a slope. Such an effect changes the weights, and with them the correlations that the
   * first step has measured, so its last step may belong to this column in full.
   */
  private double computeConfoundingError(int column, double[] slopes) {
    RealVector centredScore = score.centreColumns(information);
    double error = 0;
    for (int other = 0; other < fit.design().getCovariateCount(); other++) {
      double noise = square(MIN_SIGNAL_TO_NOISE) * score.contrasts().get(other).variance() / 4;
      double signal = square(centredScore.getEntry(other));
      if (signal > noise
          && !columns.get(other).isNumber()
          && columns.get(other).termIndex() != columns.get(column).termIndex()) {
        double excess = Math.abs(slopes[other] + step.getEntry(other)) - MIN_CONFOUNDING_LOG_RATIO;
        double correlation = Math.clamp(excess / CONFOUNDING_LOG_RATIO_RANGE, 0, 1);
        error +=
            square(correlation * (1 - noise / signal) * step.getEntry(other))
                * information.getSumOfSquares(other);
      }
    }
    return error / information.getSumOfSquares(column);
  }

  /**
   * Returns the same for the other terms that have several rare levels. Noise hides each level's
   * score and damps its steps, but the sum of their scores shows that they have not converged.
   */
  private double computeRareLevelsError(int column) {
    RealVector centredScore = score.centreColumns(information);
    Map<Integer, List<Integer>> rareLevelsByTerm =
        IntStream.range(0, fit.design().getCovariateCount())
            .filter(other -> columns.get(other).termIndex() != columns.get(column).termIndex())
            .filter(other -> !columns.get(other).isNumber())
            .filter(
                other -> information.getMean(other) < MAX_RARE_LEVEL_SHARE || !levels.get(other))
            .boxed()
            .collect(groupingBy(other -> columns.get(other).termIndex(), TreeMap::new, toList()));
    double error = 0;
    for (List<Integer> rareLevels : rareLevelsByTerm.values()) {
      double signal = square(rareLevels.stream().mapToDouble(centredScore::getEntry).sum());
      double noise =
          rareLevels.stream().mapToDouble(i -> score.contrasts().get(i).variance() / 4).sum();
      if (rareLevels.size() > 1 && signal > square(MIN_SIGNAL_TO_NOISE) * noise) {
        error += signal / rareLevels.stream().mapToDouble(information::getSumOfSquares).sum();
      }
    }
    return square(RARE_LEVELS_STEP_FACTOR) * error / information.getSumOfSquares(column);
  }

  /** Returns a column's last step; for an interval, relative to the mean step of all intervals. */
  private double computeChange(int column) {
    double change = step.getEntry(column);
    int firstInterval = fit.design().getCovariateCount();
    for (int other = firstInterval; column >= firstInterval && other < columns.size(); other++) {
      change -= information.getMean(other) * step.getEntry(other);
    }
    return change;
  }

  /** Returns the mean squared error that the last step leaves in the predictor at the means. */
  private double computeCentreError(double relativeError, double censoringBias) {
    double total = information.getTotalWeight();
    double curvature = total * square(centreStep) / 2;
    double variance =
        square(censoringBias)
            + square(centreStep)
                * (square(relativeError * total) + information.getMarginVariance());
    for (int column = 0; column < columns.size(); column++) {
      curvature += information.getSumOfSquares(column) * square(step.getEntry(column)) / 2;
      variance += square(step.getEntry(column)) * information.getMarginVariance() / 2;
    }
    return (variance + square(curvature)) / square(total);
  }

  private boolean isSupported(int column) {
    RealVector direction = new ArrayRealVector(columns.size());
    direction.setEntry(column, 1);
    return levels.get(column)
        && isStable(direction, 0)
        && Math.abs(step.getEntry(column)) * spreads[column] <= MAX_LAST_STEP;
  }

  /**
   * Returns whether {@code column} is a number whose variance, alone or given the other columns,
   * the noise or the rounding hides. Its slope then stays near 0, and no sum bounds how much it
   * confounds the other coefficients.
   */
  private boolean isUnadjustedNumber(int column) {
    Column number = columns.get(column);
    boolean isTooCoarse =
        number.mayBeRounded() && spreads[column] / 2 * number.range() < MIN_DEVIATION_STEPS;
    double noiseDeviation = Math.sqrt(information.getNoiseVariance(column, column));
    double inflation = inverse.getEntry(column, column) * information.getSumOfSquares(column);
    RealVector direction = new ArrayRealVector(columns.size());
    direction.setEntry(column, 1);
    boolean isNearlyCollinear =
        inflation > MIN_COLLINEAR_INFLATION
            && inflation < EXACT_COLLINEAR_INFLATION
            && !isStable(direction, 0);
    return number.isNumber()
        && (isTooCoarse
            || isNearlyCollinear
            || information.computePooledSumOfSquares(column)
                < MIN_NUMBER_SIGNAL_TO_NOISE * noiseDeviation);
  }

  private boolean isStable(RealVector direction, double centreWeight) {
    return MIN_SIGNAL_TO_NOISE * computeRelativeNoise(direction, centreWeight) < 1;
  }

  /** Returns the standard deviation of the noise in an estimate's information, relative to it. */
  private double computeRelativeNoise(RealVector direction, double centreWeight) {
    RealVector influence = inverse.operate(direction);
    return information.computeNoiseDeviation(influence)
        / (influence.dotProduct(direction) + centreWeight / information.getTotalWeight());
  }

  /**
   * Returns the factor by which a standard error allows for overestimated information.
   *
   * @param logRatioNoise the variance that the noise of its own score gives a log ratio
   */
  private double computeWidening(RealVector direction, double centreWeight, double logRatioNoise) {
    return 1
        + INFORMATION_WIDENING * square(computeRelativeNoise(direction, centreWeight))
        + Math.min(1, SCORE_WIDENING * logRatioNoise);
  }

  /** Whether the term's first level, or a number's distance from its max, may be shown. */
  private boolean hasReference(int column) {
    return levels.get(getReferenceLevel(column));
  }

  private int getReferenceLevel(int column) {
    return fit.design().getCovariateCount() + columns.get(column).termIndex();
  }

  /**
   * Returns the allowance for the score of a covariate whose mean in the risk set drifts within a
   * period, as the period's parameter would. Both drifts are those between the adjacent periods.
   * The drift within an interval is not measured, and counts as near its bound. Of the hazard's
   * slope and its peaks within intervals, the larger allowance applies.
   */
  private double computeDriftBias(int column, double[] slopes, BaselineHazard baseline) {
    int first = fit.design().getCovariateCount();
    int count = column < first ? 1 + columns.size() - first : 1;
    double[] weights = new double[count];
    double[] products = new double[count];
    double[] logRatios = new double[count];
    weights[0] = information.getTotalWeight();
    for (int period = 1; period < count; period++) {
      int other = first + period - 1;
      weights[period] = information.getTotalWeight() * information.getMean(other);
      products[period] = information.getSumOfProducts(column, other);
      logRatios[period] = slopes[other] + step.getEntry(other);
      weights[0] -= weights[period];
      products[0] -= products[period];
    }
    weights[0] = Math.max(weights[0], information.getTotalWeight() / (3 * count));
    double covariance = 0;
    double bias = 0;
    for (int period = 0; period < count; period++) {
      int before = Math.max(0, period - 1);
      int after = Math.min(count - 1, period + 1);
      bias +=
          weights[period]
              * Math.abs(products[after] / weights[after] - products[before] / weights[before])
              * Math.hypot(logRatios[after] - logRatios[before], HAZARD_SHAPE_ERROR)
              / 12;
      covariance += products[period] * logRatios[period];
    }
    double deviation =
        Math.sqrt(information.getSumOfSquares(column) / information.getTotalWeight());
    double maxDrift = column < first ? Math.min(MAX_DRIFT, MAX_DRIFT_DEVIATIONS * deviation) : 0;
    if (column < first) {
      double slope = slopes[column] + step.getEntry(column);
      maxDrift = Math.max(maxDrift, estimateEventDrift(column, slope));
    }
    // Each censored unit moves the mean at a peak by at most its own distance from that mean.
    double distance = Math.max(information.getMean(column), 1 - information.getMean(column));
    double peakDrift =
        column < first ? Math.min(PEAK_ERROR * distance, MAX_DRIFT_DEVIATIONS * deviation) : 0;
    return Math.hypot(
        Math.max(bias, Math.abs(covariance) * baseline.unexplainedDrift()),
        Math.max(maxDrift * baseline.shapeBias(), peakDrift * baseline.peakLoss()));
  }

  /**
   * Returns the change of a column's mean in the risk set while events lower its log size by 1.
   * Those at a higher risk leave first. A number counts as two values, one deviation from its mean.
   */
  private double estimateEventDrift(int column, double slope) {
    double share =
        columns.get(column).isNumber() ? 0.5 : Math.clamp(information.getMean(column), 0, 1);
    double ratio = StrictMath.exp(slope * spreads[column]);
    return spreads[column]
        * share
        * (1 - share)
        * Math.abs(ratio - 1)
        * (share / ratio + 1 - share);
  }

  /**
   * Returns the relative bias of a Cox model's coefficients from their correlation with time, where
   * the noise hides it in the information. The periods' parameters show it too: their variance is
   * the part of the predictor's variance that the changing risk set explains.
   */
  private double estimateAttenuation(double[] slopes, BaselineHazard baseline) {
    double predictorSquares = 0;
    double periodMean = 0;
    double periodSquare = 0;
    for (int column = 0; column < columns.size(); column++) {
      double slope = slopes[column] + step.getEntry(column);
      if (columns.get(column).interval() == 0) {
        predictorSquares += square(slope) * information.getSumOfSquares(column);
      } else {
        periodMean += information.getMean(column) * slope;
        periodSquare += information.getMean(column) * square(slope);
      }
    }
    double periodSquares = information.getTotalWeight() * (periodSquare - square(periodMean));
    if (periodSquares <= 0) {
      return 0;
    }
    double share = Math.min(MAX_TIME_SHARE, TIME_SHARE_FACTOR * periodSquares / predictorSquares);
    int last = columns.size() - 1;
    double correlationNoise =
        information.getNoiseVariance(last, 0)
            / (information.getSumOfSquares(last) * information.getSumOfSquares(0));
    return Math.min(1, correlationNoise / HIDDEN_CORRELATION_VARIANCE)
        * (baseline.unexplainedDrift() + share)
        * share
        / (1 - share);
  }

  /**
   * Returns the allowance for that bias where the noise also hides the periods' parameters. Damped
   * steps then leave them near 0, so {@link #estimateAttenuation} is smallest where the bias is
   * largest. As the risk set's log size falls by 1, its mean predictor can change by the
   * predictor's variance; both factors are measured far more precisely than the periods.
   */
  private double estimateHiddenAttenuation(double[] slopes, BaselineHazard baseline) {
    double predictorSquares = 0;
    double periodError = 0;
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).interval() == 0) {
        predictorSquares +=
            square(slopes[column] + step.getEntry(column)) * information.getSumOfSquares(column);
      }
      periodError = Math.max(periodError, computePeriodError(column));
    }
    double share = predictorSquares / information.getTotalWeight() * baseline.logSizeVariance();
    return Math.min(MAX_TIME_SHARE, TIME_SHARE_FACTOR * share)
        * periodError
        / (periodError + PERIOD_VARIANCE);
  }

  /**
   * Returns the allowance for that bias in a strong effect whose column correlates with the periods
   * through censoring. Its mean in the risk set then changes by {@link #estimateEventDrift}, which
   * grows exponentially with the effect, and noisy periods leave that change unfitted.
   */
  private double estimateCensoringAttenuation(
      int column, double[] slopes, BaselineHazard baseline) {
    double share =
        square(estimateEventDrift(column, slopes[column] + step.getEntry(column)))
            * baseline.logSizeVariance()
            * information.getTotalWeight()
            / information.getSumOfSquares(column);
    double periodError = 0;
    double squaredCorrelation = 0;
    for (int period = fit.design().getCovariateCount(); period < columns.size(); period++) {
      periodError = Math.max(periodError, computePeriodError(period));
      squaredCorrelation +=
          square(information.getSumOfProducts(column, period))
              / (information.getSumOfSquares(column) * information.getSumOfSquares(period));
    }
    return Math.min(MAX_CENSORING_ATTENUATION, CENSORING_SHARE_FACTOR * share)
        * Math.min(1, squaredCorrelation / square(MIN_CLEAR_CORRELATION))
        * baseline.censoredShare()
        * periodError
        / (periodError + PERIOD_VARIANCE);
  }

  /**
   * Returns the allowance for that bias from a number with a long tail. If the tail is censored
   * early, it raises the life table's first hazards, which have too few events for a period of
   * their own. So this bias remains where the periods have little noise.
   */
  private double estimateTailAttenuation(
      int column, double[] slopes, BaselineHazard baseline, FitSchedule.Method method) {
    double ownFactor = method == FitSchedule.Method.MODEL_WEIGHTS ? MODEL_WEIGHT_TAIL_FACTOR : 1;
    double attenuation = 0;
    for (int other = 0; other < fit.design().getCovariateCount(); other++) {
      if (columns.get(other).isNumber()) {
        double share =
            square((slopes[other] + step.getEntry(other)) * spreads[other] / 2)
                * baseline.logSizeVariance();
        attenuation =
            Math.max(
                attenuation,
                (other == column ? ownFactor : OTHER_SLOPE_TAIL_FACTOR)
                    * Math.min(1, share / FULL_TAIL_TIME_SHARE)
                    * square(information.computeTailShare(other)));
      }
    }
    return MAX_TAIL_ATTENUATION * baseline.censoredShare() * attenuation;
  }

  private static double square(double value) {
    return value * value;
  }
}
