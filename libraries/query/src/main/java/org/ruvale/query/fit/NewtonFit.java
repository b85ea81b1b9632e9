package org.ruvale.query.fit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.PassBuilder.BoundedSum;
import org.ruvale.query.fit.PassBuilder.NoisySum;
import org.ruvale.query.plan.ModelFit;

/** The steps of one model in one group, from the model without covariates to the last score. */
final class NewtonFit {
  /** The most by which one step changes a log ratio across its column's spread. */
  private static final double MAX_STEP = 2;

  private static final double MAX_COEFFICIENT = 200;
  private static final int MAX_DAMPING_ROUNDS = 20;

  /** The prior variance of a log ratio's remaining error, which damps steps on a noisy score. */
  private static final double STEP_PRIOR_VARIANCE = 0.5;

  private static final double MAX_HAZARD_CAP = 16;
  private static final double HAZARD_CAP_GROWTH = 1.5;

  /** The cap grows if the capped units exceed this many standard deviations of their noise. */
  private static final double CAPPED_UNIT_DEVIATIONS = 2.5;

  private final ModelFit fit;
  private final ModelFit.Design design;
  private final List<Column> columns;
  private final FitSchedule schedule;
  private final Information information;
  private final double unitEpsilon;
  private final double[] slopes;
  private double intercept;
  private double hazardCap = 1;

  /** {@code counts} are the noisy statistics of the fit's release. */
  NewtonFit(ModelFit fit, long[] counts) {
    this.fit = fit;
    design = fit.design();
    columns = Column.listColumns(design);
    information = new Information(columns);
    slopes = new double[columns.size()];
    unitEpsilon = fit.epsilon() / fit.unitLimit();
    double nonEventCount = (double) Math.max(1, counts[0]);
    double eventCount = (double) Math.max(1, counts[1]);
    if (design.isLogistic()) {
      schedule = FitSchedule.create(true, unitEpsilon * Math.min(eventCount, nonEventCount));
      intercept = StrictMath.log(eventCount / nonEventCount);
    } else {
      schedule = FitSchedule.create(false, unitEpsilon * eventCount);
      intercept = StrictMath.log(eventCount / Math.max(1, Math.abs((double) counts[2])));
      // Frequent events need a higher cap, and a cohort whose noise is negligible affords one.
      double required = 0.4 + 4 * eventCount / (eventCount + nonEventCount);
      double affordable = unitEpsilon * Math.sqrt(eventCount) / 300;
      hazardCap = Math.clamp(Math.max(required, affordable), 1, MAX_HAZARD_CAP);
    }
  }

  /**
   * Returns the output that {@link ModelFit} describes.
   *
   * @param measurePass returns the noisy sums of a step, given its index
   */
  double[] fitModel(BiFunction<Integer, PassBuilder, List<NoisySum>> measurePass) {
    for (int index = 0; ; index++) {
      FitSchedule.Step step = schedule.steps().get(index);
      boolean isLast = index == schedule.steps().size() - 1;
      Iterator<NoisySum> sums = measurePass.apply(index, planPass(step, isLast)).iterator();
      if (step.margins() > 0) {
        information.readMargins(sums);
      }
      if (step.pairs() > 0) {
        information.readPairs(sums);
      }
      var score = new Score(sums.next(), columns.stream().map(_ -> sums.next()).toList());
      NoisySum censored = sums.hasNext() ? sums.next() : new NoisySum(0, 0);
      if (isLast) {
        double dispersion = sums.hasNext() ? sums.next().value() / information.getTotalWeight() : 1;
        return new FitSummary(fit, columns, information, score)
            .summarizeFit(
                intercept, slopes, Math.max(1, dispersion), censored, schedule.weighsByEvents());
      }
      if (censored.value() > CAPPED_UNIT_DEVIATIONS * Math.sqrt(censored.variance())) {
        hazardCap = Math.min(MAX_HAZARD_CAP, HAZARD_CAP_GROWTH * hazardCap);
      }
      takeDampedStep(score);
    }
  }

  private PassBuilder planPass(FitSchedule.Step step, boolean isLast) {
    var model = new UnitModel(design, columns, intercept, slopes, hazardCap);
    Weight weight =
        schedule.weighsByEvents()
            ? UnitModel.weighEvents(design, design.event())
            : model.weighInformation();
    var builder = new PassBuilder();
    if (step.margins() > 0) {
      builder.addVector(information.listMargins(weight), step.margins() * unitEpsilon);
    }
    if (step.pairs() > 0) {
      builder.addVector(information.listPairs(weight), step.pairs() * unitEpsilon);
    }
    List<BoundedSum> sums = new ArrayList<>(List.of(model.sumScore(Column.INTERCEPT)));
    columns.forEach(column -> sums.add(model.sumScore(column)));
    if (!design.isLogistic()) {
      sums.add(isLast ? model.sumCensoredHazard() : model.countCappedUnits());
      if (isLast && design.widths().size() == 1) {
        sums.add(model.sumSquaredResiduals());
      }
    }
    builder.addVector(sums, step.score() * unitEpsilon);
    return builder;
  }

  /** Damps each column by itself, so that a rare level does not slow the others. */
  private void takeDampedStep(Score score) {
    double[] spreads = FitSummary.listSpreads(columns, information);
    double[] ridges = new double[slopes.length];
    Arrays.setAll(
        ridges,
        i ->
            score.contrasts().get(i).variance()
                    / 2
                    * spreads[i]
                    * spreads[i]
                    / (STEP_PRIOR_VARIANCE * information.getSumOfSquares(i))
                + information.computeRowNoise(i));
    RealVector centred = score.centreColumns(information);
    RealVector step;
    boolean isTooLong;
    int round = 0;
    do {
      step = information.computeInverse(ridges).operate(centred);
      isTooLong = false;
      for (int column = 0; column < slopes.length; column++) {
        if (Math.abs(step.getEntry(column)) * spreads[column] > MAX_STEP) {
          ridges[column] = 1.5 * ridges[column] + 0.1 * information.getSumOfSquares(column);
          isTooLong = true;
        }
      }
    } while (isTooLong && ++round < MAX_DAMPING_ROUNDS);
    intercept +=
        Math.clamp(score.total().value() / information.getTotalWeight(), -MAX_STEP, MAX_STEP);
    for (int column = 0; column < slopes.length; column++) {
      double limit = MAX_STEP / spreads[column];
      double next =
          Math.clamp(
              slopes[column] + Math.clamp(step.getEntry(column), -limit, limit),
              -MAX_COEFFICIENT,
              MAX_COEFFICIENT);
      intercept -= information.getMean(column) * (next - slopes[column]);
      slopes[column] = next;
    }
  }
}
