package org.ruvale.query.fit;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.query.fit.PassBuilder.BoundedSum;
import org.ruvale.query.fit.PassBuilder.NoisySum;
import org.ruvale.query.plan.ModelFit;

/** The steps of one model in one group, from the model without covariates to the last score. */
final class NewtonFit {
  /** The {@link Precision#tolerance} of the last step. */
  private static final double ROUNDING_TOLERANCE = 0.02;

  /** The tolerance falls to this where the noise is smaller, so rounding never dominates it. */
  private static final double MIN_ROUNDING_TOLERANCE = 2e-4;

  /** The typical noise of a last score at a unit's epsilon of 1, in events. */
  private static final double SCORE_NOISE_DEVIATION = 50;

  /** A step corrects the errors of the one before it, whose tolerance is larger by this factor. */
  private static final double TOLERANCE_RATIO = 8;

  private final ModelFit fit;
  private final ModelFit.Design design;
  private final BaselineHazard baseline;
  private final List<Column> columns;
  private final Function<Information.Correlation, FitSchedule> scheduleOfCorrelation;
  private final Information information;
  private final LevelEvidence evidence;
  private final HazardCap hazardCap;
  private final Precision precision;
  private final double unitEpsilon;
  private final Estimate estimate;
  private FitSchedule schedule;

  /** The latest vector of margins. */
  private List<NoisySum> margins = List.of();

  /** The vector of sums over the events, if the schedule measures them once. */
  private List<NoisySum> events = List.of();

  /** A Poisson model's latest sum of squared residuals. */
  private NoisySum squaredResiduals = NoisySum.ZERO;

  /** {@code counts} are the statistics of the fit's release, each with {@code noiseDeviation}. */
  NewtonFit(ModelFit fit, long[] counts, double noiseDeviation) {
    this.fit = fit;
    design = fit.design();
    unitEpsilon = fit.epsilon() / fit.unitLimit();
    double nonEventCount = (double) Math.max(1, sumCounts(design, counts, 0));
    double eventCount = (double) Math.max(1, sumCounts(design, counts, 1));
    double eventShare = eventCount / (eventCount + nonEventCount);
    boolean isLogistic = design.isLogistic();
    double rarerCount = isLogistic ? Math.min(eventCount, nonEventCount) : eventCount;
    double signal = unitEpsilon * rarerCount;
    baseline =
        design.isCox()
            ? BaselineHazard.readLifeTable(design.widths(), counts, noiseDeviation, signal)
            : BaselineHazard.createConstant(design.widths());
    columns = Column.listColumns(design, baseline.periodStarts().size());
    information = new Information(columns);
    int columnCount = columns.size();
    scheduleOfCorrelation =
        correlation ->
            FitSchedule.create(fit.design(), signal, eventShare, columnCount, correlation);
    schedule = scheduleOfCorrelation.apply(Information.Correlation.NONE);
    long maxRange = columns.stream().mapToLong(Column::range).max().orElseThrow();
    double tolerance =
        Math.clamp(
            SCORE_NOISE_DEVIATION / (unitEpsilon * Math.sqrt(rarerCount)),
            MIN_ROUNDING_TOLERANCE,
            ROUNDING_TOLERANCE);
    precision = new Precision(eventCount + nonEventCount, rarerCount, maxRange, tolerance);
    double intercept =
        design.isCox()
            ? 0
            : StrictMath.log(
                eventCount
                    / (isLogistic ? nonEventCount : Math.max(1, Math.abs((double) counts[2]))));
    estimate = new Estimate(columns, information, intercept);
    evidence = new LevelEvidence(fit, columns, schedule.countLevelVectors());
    hazardCap =
        new HazardCap(design, hasRareEvents(), eventShare, unitEpsilon * Math.sqrt(eventCount));
  }

  private static long sumCounts(ModelFit.Design design, long[] counts, int eventValue) {
    return IntStream.rangeClosed(0, design.isCox() ? design.widths().size() : 0)
        .mapToLong(slot -> counts[2 * slot + eventValue])
        .sum();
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
      Score score = readScore(sums, isLast);
      NoisySum censored = sums.hasNext() ? sums.next() : NoisySum.ZERO;
      if (sums.hasNext()) {
        squaredResiduals = sums.next();
      }
      if (isLast) {
        double dispersion = squaredResiduals.value() / information.getTotalWeight();
        double roundingVariance =
            precision.computeRoundingVariance(precision.chooseFixedPoint(hazardCap.getValue()));
        // Only rare events are few enough to select a level by the sum that gives its estimate.
        double[] widenings =
            hasRareEvents()
                ? evidence.computeSelectionWidenings(events)
                : design.listLevels().stream().mapToDouble(_ -> 1).toArray();
        return new FitSummary(
                fit, columns, information, score, selectLevels(testExactly), widenings)
            .summarizeFit(
                estimate.getIntercept(),
                estimate.getSlopes(),
                Math.max(1, dispersion) + roundingVariance,
                censored,
                hazardCap.getValue(),
                baseline,
                schedule.method());
      }
      hazardCap.growIfBinding(censored);
      estimate.takeDampedStep(score);
      if (index == 0) {
        schedule = scheduleOfCorrelation.apply(information.findStrongCorrelation());
      }
    }
  }

  private boolean weighsByEvents(int stepIndex) {
    return stepIndex > 0 && schedule.method() == FitSchedule.Method.EVENT_WEIGHTS;
  }

  /**
   * The noise of each sum grows with the length of its vector. So where that noise matters, the
   * last score leaves out the intervals and the squared residuals, and the step before it supplies
   * them.
   */
  private boolean predictsLastScore() {
    return schedule.method() == FitSchedule.Method.EVENT_WEIGHTS;
  }

  private int countScoredColumns(boolean isLast) {
    return isLast && predictsLastScore() ? design.getCovariateCount() : columns.size();
  }

  private boolean hasRareEvents() {
    return schedule.method() == FitSchedule.Method.RARE_EVENTS;
  }

  private PassBuilder planPass(FitSchedule.Step step, int index, boolean isLast) {
    Precision stepPrecision =
        precision.scaleTolerance(
            StrictMath.pow(TOLERANCE_RATIO, schedule.steps().size() - 1 - index));
    var model =
        new UnitModel(
            design,
            baseline,
            columns,
            estimate.getIntercept(),
            estimate.getSlopes(),
            hazardCap.getValue(),
            stepPrecision);
    Weight eventWeight = UnitModel.weighEvents(design, baseline, design.event());
    Weight weight = weighsByEvents(index) ? eventWeight : model.weighInformation();
    var builder = new PassBuilder();
    if (step.margins() > 0) {
      builder.addVector(listMargins(weight, true), step.margins() * unitEpsilon);
    }
    if (step.pairs() > 0) {
      int end = step.periodPairs() > 0 ? design.getCovariateCount() : columns.size();
      builder.addVector(information.listPairs(weight, 0, end), step.pairs() * unitEpsilon);
      if (step.periodPairs() > 0) {
        builder.addVector(
            information.listPairs(weight, end, columns.size()), step.periodPairs() * unitEpsilon);
      }
    }
    if (step.events() > 0) {
      builder.addVector(listMargins(eventWeight, false), step.events() * unitEpsilon);
    }
    List<BoundedSum> sums = new ArrayList<>();
    for (Column column :
        Iterables.concat(
            List.of(Column.INTERCEPT), columns.subList(0, countScoredColumns(isLast)))) {
      sums.add(hasRareEvents() ? model.sumExpectedEvents(column) : model.sumScore(column));
    }
    if (hasRareEvents()) {
      sums.add(model.sumCensoredHazard());
    } else if (!design.isLogistic()) {
      sums.add(isLast ? model.sumCensoredHazard() : model.countCappedUnits());
      if (index == schedule.steps().size() - (predictsLastScore() ? 2 : 1) && !design.isCox()) {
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
      var pairs = new ArrayList<>(vectors.next());
      if (step.periodPairs() > 0) {
        pairs.addAll(vectors.next());
      }
      information.readPairs(pairs.iterator());
    } else if (step.margins() > 0 && schedule.method() == FitSchedule.Method.EVENT_WEIGHTS) {
      information.reusePairs();
    }
    if (step.events() > 0) {
      events = vectors.next();
      evidence.testLevels(events);
    }
  }

  private Score readScore(Iterator<NoisySum> sums, boolean isLast) {
    var residuals = new ArrayList<NoisySum>();
    for (int index = 0; index <= countScoredColumns(isLast); index++) {
      residuals.add(
          hasRareEvents()
              ? selectContrasts(events).get(index).subtractSum(sums.next())
              : sums.next());
    }
    var score = new Score(residuals.removeFirst(), residuals);
    return isLast && predictsLastScore()
        ? score.mergePredictions(estimate.getPredictedScores(), information)
        : score;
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
}
