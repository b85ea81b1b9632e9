package org.ruvale.query.fit;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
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

  /**
   * The prior variance of a log ratio's remaining error damps steps on a noisy score. It starts at
   * 1, and each step multiplies it by this factor.
   */
  private static final double PRIOR_VARIANCE_DECAY = 0.55;

  /** The multiple of {@link Information#computeRowNoise} that damps each step. */
  private static final double ROW_NOISE_RIDGE = 0.8;

  /** The {@link Precision#tolerance} of the last step. */
  private static final double ROUNDING_TOLERANCE = 0.02;

  /** A step corrects the errors of the one before it, whose tolerance is larger by this factor. */
  private static final double TOLERANCE_RATIO = 8;

  private final ModelFit fit;
  private final ModelFit.Design design;
  private final List<Column> columns;
  private final FitSchedule schedule;
  private final Information information;
  private final LevelEvidence evidence;
  private final HazardCap hazardCap;
  private final Precision precision;
  private final double unitEpsilon;
  private final double[] slopes;
  private double intercept;

  /** The latest vector of margins. */
  private List<NoisySum> margins = List.of();

  /** The vector of sums over the events, if the schedule measures them once. */
  private List<NoisySum> events = List.of();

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
    double eventShare = eventCount / (eventCount + nonEventCount);
    boolean isLogistic = design.isLogistic();
    double rarerCount = isLogistic ? Math.min(eventCount, nonEventCount) : eventCount;
    schedule = FitSchedule.create(isLogistic, unitEpsilon * rarerCount, eventShare, columns.size());
    long maxRange = columns.stream().mapToLong(Column::range).max().orElseThrow();
    precision = new Precision(eventCount + nonEventCount, rarerCount, maxRange, ROUNDING_TOLERANCE);
    intercept =
        StrictMath.log(
            eventCount / (isLogistic ? nonEventCount : Math.max(1, Math.abs((double) counts[2]))));
    evidence = new LevelEvidence(fit, columns, schedule.countLevelVectors());
    hazardCap =
        new HazardCap(isLogistic, hasRareEvents(), eventShare, unitEpsilon * Math.sqrt(eventCount));
  }

  /**
   * Returns the output that {@link ModelFit} describes.
   *
   * @param measurePass returns the noisy vectors of a step, given its index
   * @param testExactly returns those of the given levels that have enough persons
   */
  double[] fitModel(
      BiFunction<Integer, PassBuilder, List<List<NoisySum>>> measurePass,
      UnaryOperator<BitSet> testExactly) {
    for (int index = 0; ; index++) {
      FitSchedule.Step step = schedule.steps().get(index);
      boolean isLast = index == schedule.steps().size() - 1;
      List<List<NoisySum>> vectors = measurePass.apply(index, planPass(step, index, isLast));
      readWeights(step, vectors.iterator());
      Iterator<NoisySum> sums = vectors.getLast().iterator();
      Score score = readScore(sums);
      NoisySum censored = sums.hasNext() ? sums.next() : NoisySum.ZERO;
      if (isLast) {
        double dispersion = sums.hasNext() ? sums.next().value() / information.getTotalWeight() : 1;
        double roundingVariance = precision.computeRoundingVariance(precision.chooseFixedPoint(hazardCap.getValue()));
        return new FitSummary(fit, columns, information, score, selectLevels(testExactly))
            .summarizeFit(intercept, slopes, Math.max(1, dispersion) + roundingVariance, censored, schedule.method());
      }
      hazardCap.growIfBinding(censored);
      takeDampedStep(score, StrictMath.pow(PRIOR_VARIANCE_DECAY, index));
    }
  }

  private boolean weighsByEvents(int stepIndex) {
    return stepIndex > 0 && schedule.method() == FitSchedule.Method.EVENT_WEIGHTS;
  }

  private boolean hasRareEvents() {
    return schedule.method() == FitSchedule.Method.RARE_EVENTS;
  }

  private PassBuilder planPass(FitSchedule.Step step, int index, boolean isLast) {
    Precision stepPrecision = precision.scaleTolerance(StrictMath.pow(TOLERANCE_RATIO, schedule.steps().size() - 1 - index));
    var model = new UnitModel(design, columns, intercept, slopes, hazardCap.getValue(), stepPrecision);
    Weight eventWeight = UnitModel.weighEvents(design, design.event());
    Weight weight = weighsByEvents(index) ? eventWeight : model.weighInformation();
    var builder = new PassBuilder();
    if (step.margins() > 0) {
      builder.addVector(listMargins(weight, true), step.margins() * unitEpsilon);
    }
    if (step.pairs() > 0) {
      builder.addVector(information.listPairs(weight), step.pairs() * unitEpsilon);
    }
    if (step.events() > 0) {
      builder.addVector(listMargins(eventWeight, false), step.events() * unitEpsilon);
    }
    List<BoundedSum> sums = new ArrayList<>();
    for (Column column : Iterables.concat(List.of(Column.INTERCEPT), columns)) {
      sums.add(hasRareEvents() ? model.sumExpectedEvents(column) : model.sumScore(column));
    }
    if (hasRareEvents()) {
      sums.add(model.sumCensoredHazard());
    } else if (!design.isLogistic()) {
      sums.add(isLast ? model.sumCensoredHazard() : model.countCappedUnits());
      if (isLast && design.widths().size() == 1) {
        sums.add(model.sumSquaredResiduals());
      }
    }
    builder.addVector(sums, step.score() * unitEpsilon);
    return builder;
  }

  /** Returns the sums of the levels, of the intervals, and optionally of the numbers' squares. */
  private List<BoundedSum> listMargins(Weight weight, boolean hasSquares) {
    var sums = new ArrayList<>(evidence.listSums(weight));
    for (Column column : columns.subList(design.getCovariateCount(), columns.size())) {
      sums.add(weight.sumContrasts(column, Column.INTERCEPT));
    }
    columns.stream()
        .filter(column -> hasSquares && column.isNumber())
        .forEach(column -> sums.add(weight.sumContrasts(column, column)));
    return sums;
  }

  /** Returns the total and each column's contrast, from the sums of {@link #listMargins}. */
  private List<NoisySum> selectContrasts(List<NoisySum> sums) {
    var contrasts = new ArrayList<>(sums.subList(0, 1 + design.getCovariateCount()));
    contrasts.addAll(sums.subList(evidence.countSums(), findFirstSquare()));
    return contrasts;
  }

  private int findFirstSquare() {
    return evidence.countSums() + columns.size() - design.getCovariateCount();
  }

  /** Takes the vectors of {@link #planPass} before the score. */
  private void readWeights(FitSchedule.Step step, Iterator<List<NoisySum>> vectors) {
    if (step.margins() > 0) {
      margins = vectors.next();
      evidence.testLevels(margins);
      information.readMargins(selectContrasts(margins), margins.listIterator(findFirstSquare()));
    }
    if (step.pairs() > 0) {
      information.readPairs(vectors.next().iterator());
    }
    if (step.events() > 0) {
      events = vectors.next();
      evidence.testLevels(events);
    }
  }

  private Score readScore(Iterator<NoisySum> sums) {
    var residuals = new ArrayList<NoisySum>();
    for (int index = 0; index <= columns.size(); index++) {
      residuals.add(
          hasRareEvents()
              ? selectContrasts(events).get(index).subtractSum(sums.next())
              : sums.next());
    }
    return new Score(residuals.removeFirst(), residuals);
  }

  /**
   * Returns the levels that have enough persons and enough weight. At the optimum a level's weight
   * is at most its events, and in a logistic model its non-events.
   */
  private BitSet selectLevels(UnaryOperator<BitSet> testExactly) {
    BitSet levels = testExactly.apply(evidence.getPassedLevels());
    levels.and(evidence.selectEstimableLevels(margins));
    if (hasRareEvents()) {
      levels.and(evidence.selectEstimableLevels(events));
    }
    return levels;
  }

  /** Damps each column by itself, so that a rare level does not slow the others. */
  private void takeDampedStep(Score score, double priorVariance) {
    double[] spreads = FitSummary.listSpreads(columns, information);
    double[] ridges = new double[slopes.length];
    Arrays.setAll(
        ridges,
        i ->
            score.contrasts().get(i).variance()
                    / 2
                    * spreads[i]
                    * spreads[i]
                    / (priorVariance * information.getSumOfSquares(i))
                + ROW_NOISE_RIDGE * information.computeRowNoise(i));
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
