package org.ruvale.query.fit;

import static org.ruvale.query.fit.Matrices.computeQuadraticForm;
import static org.ruvale.query.fit.Matrices.createIdentity;
import static org.ruvale.query.fit.Matrices.invertMatrix;
import static org.ruvale.query.fit.Matrices.mapEigenvalues;
import static org.ruvale.query.fit.Matrices.square;
import static org.ruvale.query.fit.Matrices.transformMatrix;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.ScorePass.Model;
import org.ruvale.query.plan.ModelFit;

/**
 * The estimate and covariance from a fit's last pass. It solves {@code score = information * step}.
 * The noise of the information and the score's curvature add variances that grow with the step, so
 * an unconverged search or an unresolved direction widens the intervals.
 */
final class FitSummary {
  /**
   * The assumed distance of a level or knot from the optimum, where the last pass does not show it.
   * It limits what an empty or collinear level adds to the other coefficients' variance.
   */
  private static final double UNSEEN_STEP_DEVIATION = 1;

  /** The prior variance of an entry of the whitened sandwich minus the information. */
  private static final double SANDWICH_VARIANCE = 0.02;

  /**
   * The distance of the removed units' mean from a column's: in shares of a level, and in twice the
   * standard deviation of a number.
   */
  private static final double REMOVED_DISTANCE = 0.35;

  /** A level of under 1% of the information has few of the removed units. */
  private static final double MIN_LEVEL_VARIANCE = 0.01;

  /** An estimate is unresolved if it has this share of its prior variance, */
  private static final double MAX_PRIOR_VARIANCE_SHARE = 0.2;

  /** or if the priors of all coefficients explain this share of its variance. */
  private static final double MAX_PRIOR_SHARE = 0.8;

  /** The assumed step of each unresolved level, in the direction that adds up their leaks. */
  private static final double COHERENT_STEP = 2.2;

  /** The usual limit of the variance inflation factor. It only names the cause of a null. */
  private static final double MAX_VARIANCE_INFLATION = 10;

  private static final int MAX_ITERATION_COUNT = 100;

  private final Model model;
  private final ModelFit fit;
  private final ScorePass pass;
  private final ColumnInformation columnInformation;
  private final boolean reliesOnWeights;
  private final double totalWeight;
  private final int knotCount;
  private final int size;

  /** The whitened information, without the negative eigenvalues of its noise. */
  private final RealMatrix information;

  private final RealVector step;
  private final RealVector estimates;
  private final RealMatrix stepCovariance;

  private record Solution(RealVector step, RealMatrix covariance) {}

  /**
   * Reads {@code pass}, which was measured at {@code coefficients}.
   *
   * @param reliesOnWeights whether a converged search has found that the weights remove many
   *     events. The removed residuals then count in full, also if their noise could explain them.
   */
  FitSummary(
      Model model,
      ScorePass pass,
      RealVector coefficients,
      Precision precision,
      boolean reliesOnWeights) {
    this.model = model;
    this.pass = pass;
    this.reliesOnWeights = reliesOnWeights;
    fit = model.fit();
    totalWeight = precision.totalWeight();
    knotCount = model.baseline().getKnotCount();
    size = coefficients.getDimension();
    RealMatrix whitening = pass.whitening().matrix();
    columnInformation = new ColumnInformation(model, pass);
    information = mapEigenvalues(pass.information(), x -> Math.max(0, x));
    RealMatrix total =
        addStepVariance(
            computeScoreCovariance(precision.computeRoundingVariance()),
            transformMatrix(whitening, model.createPrior(UNSEEN_STEP_DEVIATION)));
    Solution solution =
        solveEquation(
            total, transformMatrix(whitening, model.createPrior(Double.POSITIVE_INFINITY)));
    step = whitening.preMultiply(solution.step);
    estimates = coefficients.add(step);
    stepCovariance = transformMatrix(whitening.transpose(), solution.covariance);
  }

  /** {@code levels} are those of {@link ModelFit.Design#listLevels} with enough persons. */
  double[] summarizeFit(BitSet levels) {
    ModelFit.Design design = fit.design();
    List<Column> columns = model.columns();
    boolean hasCoarseNumber =
        IntStream.range(0, columns.size()).anyMatch(columnInformation::isTooCoarse);
    var outputs = new ArrayList<RealVector>();
    var failures = new ArrayList<Double>();
    RealVector intercept = columnInformation.createUnitVector(0);
    var shownColumns = new BitSet();
    boolean hasIntercept = true;
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      ModelFit.Term term = design.terms().get(column.termIndex());
      double width = term.isNumber() ? term.range() * term.stepSize() : 1;
      intercept.setEntry(knotCount + index, -term.origin() / width);
      boolean hasReference =
          levels.get(columns.size() + column.termIndex())
              && columnInformation.hasEnoughEvents(
                  columnInformation.createReference(column.termIndex()));
      boolean isLarge =
          hasReference
              && levels.get(index)
              && !columnInformation.hasRareValue(index)
              && columnInformation.hasEnoughEvents(
                  columnInformation.createUnitVector(knotCount + index));
      hasIntercept &= term.isNumber() ? isLarge : hasReference;
      shownColumns.set(index, isLarge);
      outputs.add(columnInformation.createUnitVector(knotCount + index).mapDivide(width));
      failures.add(isLarge ? 0 : ModelFit.RARE_LEVEL_VARIANCE);
    }
    if (design.showsIntercept()) {
      outputs.addFirst(intercept);
      failures.addFirst(hasIntercept ? 0 : ModelFit.RARE_LEVEL_VARIANCE);
    }
    RealMatrix prior = model.createPrior(Double.POSITIVE_INFINITY);
    prior.setSubMatrix(new double[knotCount][knotCount], 0, 0);
    RealMatrix priorPart = transformMatrix(stepCovariance, prior);
    for (int index = 0; index < outputs.size(); index++) {
      RealVector direction = outputs.get(index);
      double variance = computeQuadraticForm(stepCovariance, direction);
      boolean isIntercept = index == 0 && design.showsIntercept();
      double precision =
          computeQuadraticForm(prior, direction) / square(direction.dotProduct(direction));
      boolean isResolved =
          computeQuadraticForm(priorPart, direction) <= MAX_PRIOR_SHARE * variance
              && (isIntercept || variance * precision <= MAX_PRIOR_VARIANCE_SHARE);
      if (hasCoarseNumber) {
        failures.set(index, ModelFit.COARSE_NUMBER_VARIANCE);
      } else if (failures.get(index) == 0 && !isResolved) {
        failures.set(
            index,
            !isIntercept && isCollinear(direction)
                ? ModelFit.COLLINEAR_VARIANCE
                : ModelFit.UNRESOLVED_VARIANCE);
      }
    }
    boolean showsCovariance =
        !columnInformation.hasRarePair(shownColumns)
            && shownColumns.stream().noneMatch(columnInformation::revealsFourValues);
    return formatOutput(outputs, failures, showsCovariance);
  }

  private boolean isCollinear(RealVector direction) {
    RealVector column = direction.unitVector();
    return computeQuadraticForm(invertInformation(), column)
            * columnInformation.computeVariance(column)
            * totalWeight
        > MAX_VARIANCE_INFLATION;
  }

  /** Each of {@code failures} is 0, or the variance that stands for the cause of a null. */
  private double[] formatOutput(
      List<RealVector> outputs, List<Double> failures, boolean showsCovariance) {
    RealMatrix covariance = addBiases();
    DoubleStream.Builder output = DoubleStream.builder();
    for (int row = 0; row < outputs.size(); row++) {
      boolean isIntercept = row == 0 && fit.design().showsIntercept();
      double offset = isIntercept ? StrictMath.log(fit.design().yearsPerStep()) : 0;
      boolean isShown = failures.get(row) == 0;
      output.add(isShown ? outputs.get(row).dotProduct(estimates) - offset : Double.NaN);
      RealVector products = covariance.operate(outputs.get(row));
      for (int column = 0; column <= row; column++) {
        output.add(
            isShown && failures.get(column) == 0 && (showsCovariance || column == row)
                ? products.dotProduct(outputs.get(column))
                : column == row ? failures.get(row) : Double.NaN);
      }
    }
    return output.build().toArray();
  }

  /**
   * Weights of at most 1 make the information a bound of the model's variance. A Poisson model adds
   * any excess dispersion. The units of one person may be correlated in full.
   */
  private RealMatrix computeScoreCovariance(double roundingVariance) {
    double gain = SANDWICH_VARIANCE / (SANDWICH_VARIANCE + square(pass.sandwichDeviation()));
    RealMatrix dispersion =
        mapEigenvalues(pass.sandwich().subtract(pass.information()), x -> gain * Math.max(0, x));
    return information
        .scalarMultiply(1 + roundingVariance)
        .add(dispersion)
        .scalarMultiply(fit.unitLimit())
        .add(createIdentity(size, square(pass.scoreDeviation()) + 1e-12));
  }

  /** Adds the variances that grow with the step, and iterates them to a fixed point. */
  private RealMatrix addStepVariance(RealMatrix scoreCovariance, RealMatrix whitenedPrior) {
    double noiseVariance = square(pass.informationDeviation());
    RealMatrix total = scoreCovariance;
    for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
      Solution solution = solveEquation(total, whitenedPrior);
      RealMatrix secondMoment = solution.step.outerProduct(solution.step).add(solution.covariance);
      double curvature =
          square(computeQuadraticForm(information, solution.step)) / (2 * totalWeight * size);
      double previousTrace = total.getTrace();
      total =
          scoreCovariance
              .add(secondMoment.scalarMultiply(noiseVariance))
              .add(createIdentity(size, noiseVariance * secondMoment.getTrace() + curvature));
      if (Math.abs(total.getTrace() - previousTrace) < 0.001 * previousTrace) {
        break;
      }
    }
    return total;
  }

  /** Solves for the step in whitened coordinates, by generalized least squares. */
  private Solution solveEquation(RealMatrix scoreCovariance, RealMatrix whitenedPrior) {
    RealMatrix weighted = information.multiply(invertMatrix(scoreCovariance));
    RealMatrix covariance =
        invertMatrix(
            weighted.multiply(information).add(whitenedPrior).add(createIdentity(size, 1e-12)));
    return new Solution(covariance.operate(weighted.operate(pass.score())), covariance);
  }

  /**
   * Returns a diagonal matrix of each coefficient's shift by the weights, in standard errors. Only
   * a wrong model has one, and then the removed residuals exceed what noise, sampling and the step
   * explain.
   */
  private RealMatrix estimateShifts() {
    double count = Math.max(0, pass.removal().value());
    double levelStep =
        IntStream.range(knotCount, size)
            .filter(index -> !model.columns().get(index - knotCount).isNumber())
            .mapToDouble(index -> square(step.getEntry(index)))
            .average()
            .orElse(0);
    double explained =
        square(pass.removedResidual().deviation())
            + fit.unitLimit() * count
            + square(count) * levelStep;
    double excess =
        Math.max(0, square(pass.removedResidual().value()) - (reliesOnWeights ? 0 : 2 * explained));
    RealMatrix shift = createIdentity(size, 2 * REMOVED_DISTANCE * Math.sqrt(excess / totalWeight));
    for (int index = knotCount; index < size; index++) {
      if (!model.columns().get(index - knotCount).isNumber()) {
        double variance =
            columnInformation.computeVariance(columnInformation.createUnitVector(index));
        shift.multiplyEntry(
            index, index, 0.5 / Math.sqrt(Math.clamp(variance, MIN_LEVEL_VARIANCE, 0.25)));
      }
    }
    return shift;
  }

  /** Returns the covariance of the step, plus the mean squares of the remaining biases. */
  private RealMatrix addBiases() {
    RealMatrix covariance = stepCovariance.copy();
    RealMatrix inverse = invertInformation();
    RealVector slopes = estimates.copy();
    slopes.setSubVector(0, new ArrayRealVector(knotCount));
    for (int index = knotCount; index < size; index++) {
      Column column = model.columns().get(index - knotCount);
      if (column.mayBeRounded()) {
        // Rounding adds a twelfth of a squared step to a variance; twice that covers a skew.
        double score = slopes.getEntry(index) * totalWeight / (6 * square((double) column.range()));
        RealVector bias = inverse.getColumnVector(index).mapMultiply(score);
        covariance = covariance.add(bias.outerProduct(bias));
      } else if (!column.isNumber()) {
        // The second-order remainder of the link function.
        double moment = square(step.getEntry(index)) + stepCovariance.getEntry(index, index);
        covariance.addToEntry(index, index, square(moment) / 4);
      }
    }
    covariance = covariance.add(transformMatrix(estimateShifts(), inverse));
    if (fit.design().isCox()) {
      double tieBias = estimateTieBias(slopes);
      covariance = covariance.add(slopes.outerProduct(slopes).scalarMultiply(square(tieBias)));
    }
    addCoherentSteps(covariance);
    return covariance;
  }

  /**
   * A level's step that the pass does not resolve leaks into the other coefficients. The prior
   * makes those leaks independent, but a confounder's rare levels all leak in one direction.
   */
  private void addCoherentSteps(RealMatrix covariance) {
    RealMatrix leaks = stepCovariance.multiply(model.createPrior(Double.POSITIVE_INFINITY));
    for (int row = 0; row < size; row++) {
      double sum = 0;
      double squares = 0;
      for (int index = knotCount; index < size; index++) {
        if (index != row && !model.columns().get(index - knotCount).isNumber()) {
          sum += Math.abs(leaks.getEntry(row, index));
          squares += square(leaks.getEntry(row, index));
        }
      }
      covariance.addToEntry(row, row, square(COHERENT_STEP) * (square(sum) - squares));
    }
  }

  /** Returns the relative bias from ties, and from the unknown order of a segment's events. */
  private double estimateTieBias(RealVector slopes) {
    List<LifeTable.Segment> segments = model.baseline().segments;
    double[] events = segments.stream().mapToDouble(LifeTable.Segment::eventCount).toArray();
    double[] widths = segments.stream().mapToDouble(x -> (double) x.width()).toArray();
    // Those with an event have a higher risk than the risk set, by the predictor's variance.
    double riskRatio = StrictMath.exp(Math.min(2, columnInformation.computeVariance(slopes)));
    double[] hazards =
        segments.stream()
            .mapToDouble(x -> riskRatio * x.eventCount() * x.width() / x.exposure())
            .toArray();
    return BinningBias.estimateTieBias(widths, hazards, events);
  }

  /** Returns the inverse of the information, with the noise's eigenvalues raised. */
  private RealMatrix invertInformation() {
    double floor = Math.max(0.2, pass.informationDeviation());
    return transformMatrix(
        pass.whitening().matrix().transpose(),
        mapEigenvalues(pass.information(), x -> 1 / Math.max(floor, x)));
  }
}
