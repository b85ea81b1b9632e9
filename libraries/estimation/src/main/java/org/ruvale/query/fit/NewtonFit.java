package org.ruvale.query.fit;

import static org.ruvale.query.fit.Matrices.computeQuadraticForm;
import static org.ruvale.query.fit.Matrices.invertMatrix;
import static org.ruvale.query.fit.Matrices.mapEigenvalues;
import static org.ruvale.query.fit.Matrices.square;
import static org.ruvale.query.fit.Matrices.transformMatrix;
import static org.ruvale.query.fit.PassRunner.computeDeviation;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.PassRunner.Measurement;
import org.ruvale.query.fit.PassRunner.Request;
import org.ruvale.query.fit.ScorePass.Model;
import org.ruvale.query.fit.ScorePass.Shares;
import org.ruvale.query.plan.ModelFit;

/**
 * Fits one model in one group. A search of damped Newton steps finds public coefficients and a
 * whitening. One last pass, with most of rho, then gives the estimate and its covariance by itself,
 * so a search that has not converged widens the intervals. The constants were chosen in the
 * simulations of journal/decisions/newton-fits.md.
 */
final class NewtonFit {
  /** The most passes of a search whose noise matters. */
  private static final int SEARCH_PASS_COUNT = 7;

  /** The same where the noise is far below the sampling error, which steps of 1 may need. */
  private static final int PRECISE_SEARCH_PASS_COUNT = 18;

  /** The further passes of a search that has not converged, although its noise is small. */
  private static final int EXTRA_PASS_COUNT = 3;

  /** A search has converged if no level's step, with its noise, is longer, */
  private static final double MAX_FINAL_STEP = 0.25;

  /** and if the noise of the whitened information has no larger eigenvalue. */
  private static final double MAX_NOISE_EDGE = 0.7;

  /** The shares of all search passes together. Those of passes that are left out go to the last. */
  private static final Shares SEARCH_SHARES = new Shares(0.18, 0.07, 0.015, 0);

  /** The shares of one more pass, if the bounds' product has grown by the factor below. */
  private static final Shares RAISED_SHARES = new Shares(0.08, 0.06, 0.001, 0);

  private static final double MIN_FACTOR_OF_RAISED_PASS = 3.4;

  /** If the weights remove more of the events, they hide whole directions of the information. */
  private static final double MAX_REMOVED_SHARE = 0.45;

  /** A search relies on its weights from this {@link #measureExcess} on. */
  private static final double MIN_EXCESS_OF_RELIANCE = 3;

  /** The last pass's parts of the remaining share. */
  private static final Shares LAST_SHARES = new Shares(0.61, 0.36, 0.03, 0);

  private static final double SANDWICH_PART = 0.04;

  /** The share of the last score if the search takes all its passes. */
  static final double MIN_SCORE_SHARE = 0.35;

  private static final double MIN_INFORMATION_SHARE = 0.25;

  /**
   * The noise of the last pass that bounds may cause, even if no unit is near them: in standard
   * errors for the score, and relative to the information in its spectral norm.
   */
  private static final Bounds MIN_NOISE = new Bounds(0.3, 0.06);

  /** The last pass raises its bounds only up to this noise. */
  private static final Bounds USUAL_NOISE = new Bounds(0.8, 0.14);

  private static final Bounds HIGH_NOISE = new Bounds(0.85, 0.28);

  /** No unit's leverage exceeds 1, so these bounds leave each weight at 1. */
  private static final Bounds MAX_BOUNDS = new Bounds(8, 64);

  /** The last pass admits rows of this multiple of the typical length, if the noise allows. */
  private static final double MIN_BOUNDS_FACTOR = 1.7;

  /** And rows of up to this multiple of those that the search admits. */
  private static final double MAX_BOUNDS_FACTOR = 4;

  /** A level's information counts as at least this, over the square of the score's bound. */
  private static final double LEVEL_FLOOR = 0.16;

  private static final double KNOT_FLOOR = 0.4;
  private static final double MIN_KNOT_SHARE = 0.7;
  private static final double INITIAL_INFORMATION_VARIANCE = 0.01;
  private static final double LEVEL_DAMPING = 0.4;
  private static final double MIN_SCORE_GAIN = 0.4;

  /** The longest step, as the root mean square of the change of the linear predictor. */
  private static final double MAX_PREDICTOR_STEP = 0.7;

  /** The last pass corrects the rounding errors of the search, which may be this much larger. */
  private static final double SEARCH_TOLERANCE_FACTOR = 8;

  /**
   * What a search pass shows.
   *
   * @param resolvesLevels whether the noise is small enough for the stopping test
   */
  private record Progress(
      boolean hasConverged, boolean resolvesLevels, ScorePass.NoisySum removal) {
    boolean needsAnotherStep() {
      return resolvesLevels && !hasConverged;
    }
  }

  private final Model model;
  private final Margins margins;
  private final int knotCount;
  private final int size;

  /** The sum of the units' weights in the information. */
  private final double totalWeight;

  /** The last score's noise if its bound is that of a typical row, in standard errors. */
  private final double typicalNoise;

  private final Precision precision;
  private final RealMatrix prior;

  /** Each knot's information without weights, from the life table. */
  private final double[] knotInformation;

  private final Bounds typicalBounds;
  private Bounds bounds;
  private RealVector coefficients;
  private RealMatrix information;

  /** The variance of an entry of the whitened {@link #information}. */
  private double informationVariance = INITIAL_INFORMATION_VARIANCE;

  /** Measures the margins. {@code counts} are the statistics of the fit's release. */
  NewtonFit(ModelFit fit, long[] counts, PassRunner runner) {
    ModelFit.Design design = fit.design();
    List<Column> columns = Column.listColumns(design);
    double nonEventCount = (double) Math.max(1, counts[0]);
    double eventCount = (double) Math.max(1, counts[1]);
    double unitCount = eventCount + nonEventCount;
    Request marginSums = Margins.requestSums(design);
    Baseline baseline;
    if (design.isCox()) {
      var table = new LifeTable(design);
      List<Measurement> results =
          runner.measureSums(
              List.of(),
              Stream.concat(Stream.of(marginSums), table.requestHistograms().stream()).toList());
      margins = new Margins(fit, columns, results.getFirst());
      Measurement totals =
          table.refineIntervals(results.get(1), results.get(2), eventCount, unitCount, runner);
      baseline =
          Baseline.createSpline(
              table.listSegments(totals, results.get(2)),
              table.listJumpTimes(results.get(2), unitCount),
              eventCount / computeDeviation(fit, 1),
              totals.deviation());
    } else {
      margins =
          new Margins(fit, columns, runner.measureSums(List.of(), List.of(marginSums)).getFirst());
      baseline =
          design.isLogistic()
              ? Baseline.createConstant(1, eventCount, nonEventCount)
              : Baseline.createConstant(
                  design.horizon(), eventCount, Math.max(1, Math.abs((double) counts[2])));
    }
    // Where most units have the event, the others reach more than 1 expected event.
    double hazard = Math.min(3, -StrictMath.log(nonEventCount / unitCount));
    model = new Model(fit, columns, baseline, hazard, runner);
    knotCount = baseline.getKnotCount();
    size = knotCount + columns.size();
    totalWeight = design.isLogistic() ? eventCount * nonEventCount / unitCount : eventCount;
    coefficients = new ArrayRealVector(Arrays.copyOf(baseline.getInitialKnots(), size));
    information = estimateInformation();
    knotInformation =
        IntStream.range(0, knotCount).mapToDouble(i -> information.getEntry(i, i)).toArray();
    prior = model.createPrior(Double.POSITIVE_INFINITY);

    double rowNorm = Math.sqrt(size / totalWeight);
    double maxResidual =
        design.isLogistic() ? Math.max(eventCount, nonEventCount) / unitCount : Math.max(1, hazard);
    double maxWeight =
        design.isLogistic()
            ? Math.min(0.25, 2 * totalWeight / unitCount)
            : Math.min(maxResidual, 2 * hazard);
    typicalBounds = new Bounds(rowNorm * maxResidual, square(rowNorm) * maxWeight);
    typicalNoise = typicalBounds.score() * computeDeviation(fit, MIN_SCORE_SHARE);
    bounds = typicalBounds.raiseTo(convertNoise(MIN_NOISE));
    precision = new Precision(unitCount, totalWeight, Math.clamp(typicalNoise, 2e-4, 0.02));
  }

  /**
   * Returns the output that {@link ModelFit} describes.
   *
   * @param testExactly returns those of the given levels that have enough persons
   */
  double[] fitModel(UnaryOperator<BitSet> testExactly) {
    int passCount = typicalNoise < 0.02 ? PRECISE_SEARCH_PASS_COUNT : SEARCH_PASS_COUNT;
    Progress progress = takeStep(computeSearchShares(0, passCount), false);
    for (int index = 1; index < passCount && !progress.hasConverged; index++) {
      progress = takeStep(computeSearchShares(index, passCount), false);
    }
    // A strong effect needs a step for each unit of its logarithm.
    for (int count = 0; count < EXTRA_PASS_COUNT && progress.needsAnotherStep(); count++) {
      progress = takeStep(computeSearchShares(passCount / 2, passCount), false);
    }
    double excess = measureExcess(progress.removal);
    double searchProduct = bounds.score() * bounds.information();
    boolean raisesFar =
        progress.hasConverged || progress.removal.value() > MAX_REMOVED_SHARE * totalWeight;
    raiseBounds(excess, raisesFar);
    if (raisesFar
        && bounds.score() * bounds.information() > MIN_FACTOR_OF_RAISED_PASS * searchProduct) {
      // The optimum of a wrong model moves with the weights, and a long last step is imprecise.
      var _ = takeStep(RAISED_SHARES, true);
    }
    double share = model.runner().getRemainingShare();
    ModelFit.Design design = model.fit().design();
    double sandwich = design.isLogistic() || design.isCox() ? 0 : SANDWICH_PART * share;
    share -= sandwich;
    var shares =
        new Shares(
            share * LAST_SHARES.score(),
            share * LAST_SHARES.information(),
            share * LAST_SHARES.removal(),
            sandwich);
    ScorePass pass =
        ScorePass.measurePass(
            model, coefficients, computeMetric(), bounds, precision, shares, true);
    boolean reliesOnWeights = progress.hasConverged && excess > MIN_EXCESS_OF_RELIANCE;
    return new FitSummary(model, pass, coefficients, precision, reliesOnWeights)
        .summarizeFit(testExactly.apply(margins.selectLargeLevels()));
  }

  /** The later scores get up to three times the share of the first. */
  private static Shares computeSearchShares(int index, int passCount) {
    return new Shares(
        SEARCH_SHARES.score() * (0.5 + index / (passCount - 1.0)) / passCount,
        SEARCH_SHARES.information() / passCount,
        SEARCH_SHARES.removal() / passCount,
        0);
  }

  private Progress takeStep(Shares shares, boolean hasRaisedBounds) {
    RealMatrix metric = computeMetric();
    ScorePass pass =
        ScorePass.measurePass(
            model,
            coefficients,
            metric,
            bounds,
            precision.scaleTolerance(SEARCH_TOLERANCE_FACTOR),
            shares,
            false);
    RealMatrix whitening = pass.whitening().matrix();
    RealMatrix factor = invertMatrix(whitening);
    if (hasRaisedBounds) {
      // The larger weights raise the whole information, which its trace shows with little noise.
      double ratio =
          pass.information().getTrace() / transformMatrix(whitening, information).getTrace();
      information = information.scalarMultiply(Math.clamp(ratio, 1, 4));
      informationVariance += INITIAL_INFORMATION_VARIANCE;
    }
    RealMatrix previous = information;
    double gain = informationVariance / (informationVariance + square(pass.informationDeviation()));
    information =
        transformMatrix(
            factor, updateInformation(transformMatrix(whitening, previous), pass, gain));

    double noiseShare =
        size * square(pass.scoreDeviation()) / Math.max(1e-300, square(pass.score().getNorm()));
    // Without noise, the prior must not shift the optimum.
    RealVector score =
        factor
            .operate(pass.score())
            .subtract(prior.operate(coefficients).mapMultiply(Math.min(1, 10 * typicalNoise)))
            .mapMultiply(Math.max(MIN_SCORE_GAIN, 1 - noiseShare));
    RealMatrix levels = listLevelContrasts();
    RealVector step =
        computeBoundedStep(score, levels, LEVEL_DAMPING * pass.scoreDeviation() / bounds.score());
    double length =
        Math.sqrt(
            Math.max(computeQuadraticForm(information, step), computeQuadraticForm(previous, step))
                / totalWeight);
    step = step.mapDivide(Math.max(1, length / MAX_PREDICTOR_STEP));
    coefficients = coefficients.add(step);
    informationVariance =
        (1 - gain) * informationVariance
            + square(0.02)
            + computeQuadraticForm(information, step) / totalWeight / size / 4;

    // The noise can hide a rare level's distance from its optimum.
    RealMatrix variances = transformMatrix(levels, invertMatrix(information.add(prior)));
    double longestStep = length;
    double maxNoise = 0;
    for (int level = 0; level < size; level++) {
      double noise = pass.scoreDeviation() * Math.sqrt(variances.getEntry(level, level));
      maxNoise = Math.max(maxNoise, noise);
      longestStep =
          Math.max(
              longestStep, StrictMath.hypot(levels.getRowVector(level).dotProduct(step), noise));
    }
    boolean hasConverged =
        longestStep <= Math.clamp(typicalNoise, 0.02, MAX_FINAL_STEP)
            && square(length) * Math.sqrt(totalWeight) <= 1
            && isWhitened(metric, pass);
    return new Progress(
        hasConverged,
        maxNoise <= MAX_FINAL_STEP / 2 && computeNoiseEdge(pass) <= MAX_NOISE_EDGE,
        pass.removal());
  }

  /** Whether the pass resolves each direction, and has changed its information by little. */
  private boolean isWhitened(RealMatrix metric, ScorePass pass) {
    RealMatrix whitening = invertMatrix(Matrices.factorMatrix(metric));
    return computeNoiseEdge(pass) <= MAX_NOISE_EDGE
        && Arrays.stream(Matrices.listEigenvalues(transformMatrix(whitening, computeMetric())))
            .allMatch(value -> value > 0.6 && value < 1.6);
  }

  /** Returns the removed events, relative to the sampling error of the events or to the noise. */
  private double measureExcess(ScorePass.NoisySum removal) {
    return Math.max(0, removal.value()) / Math.max(Math.sqrt(totalWeight), 2 * removal.deviation());
  }

  /**
   * Raises the bounds for the last pass, whose larger share affords it. It raises them far if the
   * search has converged, so that the last step is short, or if the weights remove too much.
   */
  private void raiseBounds(double excess, boolean raisesFar) {
    // The removed events fall about with the cube of the bounds.
    double factor = Math.clamp(1.6 * StrictMath.cbrt(excess), 1, MAX_BOUNDS_FACTOR);
    Bounds limits = convertNoise(raisesFar ? HIGH_NOISE : USUAL_NOISE);
    bounds =
        bounds.raiseTo(
            bounds
                .scaleRows(factor)
                .raiseTo(typicalBounds.scaleRows(MIN_BOUNDS_FACTOR))
                .lowerTo(limits));
  }

  /** A Kalman update. The eigenvalues of the innovation beyond the noise pass almost in full. */
  private RealMatrix updateInformation(RealMatrix predicted, ScorePass pass, double gain) {
    double edge = computeNoiseEdge(pass);
    RealMatrix change =
        mapEigenvalues(
            pass.information().subtract(predicted),
            x ->
                Math.copySign(
                    Math.max(gain * Math.abs(x), Math.sqrt(Math.max(0, x * x - edge * edge))), x));
    double floor = Math.clamp(pass.informationDeviation(), 0.01, 0.3);
    return mapEigenvalues(predicted.add(change), x -> Math.max(x, floor));
  }

  /** Returns about the largest eigenvalue of the information's noise. */
  private double computeNoiseEdge(ScorePass pass) {
    return 2 * pass.informationDeviation() * Math.sqrt(size);
  }

  /** Returns a Newton step that changes each of {@code levels} by at most about 1. */
  private RealVector computeBoundedStep(RealVector score, RealMatrix levels, double minDamping) {
    double[] dampings = new double[size];
    Arrays.fill(dampings, minDamping);
    for (int iteration = 0; ; iteration++) {
      RealMatrix inverse = invertMatrix(addLevelPrecisions(levels, dampings));
      RealVector step = inverse.operate(score);
      RealVector changes = levels.operate(step);
      if (changes.getLInfNorm() <= 1.05 || iteration == 20) {
        return step;
      }
      for (int level = 0; level < size; level++) {
        double excess = Math.abs(changes.getEntry(level)) - 1;
        if (excess > 0) {
          dampings[level] += excess / computeQuadraticForm(inverse, levels.getRowVector(level));
        }
      }
    }
  }

  /** The floors keep a rare level's rows near the score's bound, instead of far above it. */
  private RealMatrix computeMetric() {
    double[] floors = new double[size];
    Arrays.setAll(floors, i -> (i < knotCount ? KNOT_FLOOR : LEVEL_FLOOR) / square(bounds.score()));
    for (int knot = 0; knot < knotCount; knot++) {
      // Stops can empty a late knot. Its rows would then lengthen, and stop each unit even earlier.
      double missing = MIN_KNOT_SHARE * knotInformation[knot] - information.getEntry(knot, knot);
      floors[knot] = Math.max(floors[knot], missing);
    }
    return addLevelPrecisions(listLevelContrasts(), floors);
  }

  private RealMatrix addLevelPrecisions(RealMatrix levels, double[] precisions) {
    return information
        .add(prior)
        .add(transformMatrix(levels.transpose(), MatrixUtils.createRealDiagonalMatrix(precisions)));
  }

  /**
   * Returns a row for each level's coefficient, and for each of several knots at the covariates'
   * means. The rows of numbers and of an intercept are zero.
   */
  private RealMatrix listLevelContrasts() {
    double[] sums = new double[size];
    Arrays.setAll(sums, column -> Arrays.stream(information.getRow(column), 0, knotCount).sum());
    double total = Arrays.stream(sums, 0, knotCount).sum();
    RealMatrix levels = MatrixUtils.createRealMatrix(size, size);
    for (int column = knotCount; column < size; column++) {
      levels.setEntry(column, column, model.columns().get(column - knotCount).isNumber() ? 0 : 1);
      for (int knot = 0; knotCount > 1 && knot < knotCount; knot++) {
        levels.setEntry(knot, knot, 1);
        levels.setEntry(knot, column, sums[column] / total);
      }
    }
    return levels;
  }

  /** Returns the information of independent covariates without effects. */
  private RealMatrix estimateInformation() {
    RealMatrix knotMoments = model.baseline().computeMoments();
    double[] means = new double[size];
    Arrays.setAll(
        means,
        i ->
            i < knotCount
                ? Arrays.stream(knotMoments.getRow(i)).sum()
                : margins.getMean(i - knotCount));
    RealMatrix moments = new ArrayRealVector(means).outerProduct(new ArrayRealVector(means));
    moments.setSubMatrix(knotMoments.getData(), 0, 0);
    for (int column = knotCount; column < size; column++) {
      moments.addToEntry(column, column, margins.getVariance(column - knotCount));
    }
    return moments.scalarMultiply(totalWeight);
  }

  /**
   * Returns the bounds that give the last pass {@code noise}. The information's spectral norm
   * counts for 12 to 22 columns: fewer need a small noise in each entry, and more need their
   * weights.
   */
  private Bounds convertNoise(Bounds noise) {
    return new Bounds(
            noise.score() / computeDeviation(model.fit(), MIN_SCORE_SHARE),
            noise.information()
                / computeDeviation(model.fit(), MIN_INFORMATION_SHARE)
                / Math.sqrt(Math.clamp(size, 12, 22)))
        .lowerTo(MAX_BOUNDS);
  }
}
