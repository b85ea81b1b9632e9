package org.ruvale.query.result;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.disclosure.SegmentStatistics;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.measure.PersonTime;

/** The weighted score equations of a {@link Measure.SegmentRegression}, on some of its patterns. */
final class SegmentTable {
  /** A risk set's time must exceed its noise by this many standard deviations. */
  private static final double MIN_SIGNAL_TO_NOISE = 5;

  /**
   * A pattern of the covariates.
   *
   * @param eventFactor the {@link WeightedCells#estimateVarianceFactor} of its events
   * @param nonEventFactor that of its non-events, in a logistic model
   */
  record Pattern(int index, RealVector design, double eventFactor, double nonEventFactor) {}

  /** Consecutive intervals of one stratum: the noisy events, and each pattern's time in years. */
  private record RiskSet(
      double events, double eventVariance, RealVector times, double timeVariance) {
    RiskSet merge(RiskSet other) {
      return new RiskSet(
          events + other.events,
          eventVariance + other.eventVariance,
          times.add(other.times),
          timeVariance + other.timeVariance);
    }

    double sumTimes() {
      return Arrays.stream(times.toArray()).sum();
    }
  }

  private final Measure.SegmentRegression measure;
  private final SegmentStatistics layout;
  private final WeightedCells cells;
  private final List<Pattern> patterns;
  private final List<List<RiskSet>> riskSetsByStratum;

  SegmentTable(Measure.SegmentRegression measure, WeightedCells cells, List<Pattern> patterns) {
    this.measure = measure;
    this.layout = new SegmentStatistics(measure);
    this.cells = cells;
    this.patterns = patterns;
    this.riskSetsByStratum =
        IntStream.range(0, layout.countStrata()).mapToObj(this::listRiskSets).toList();
  }

  Optional<EstimatingEquations.Root> fitModel() {
    return findRoot(riskSetsByStratum);
  }

  /** Fits a Cox model whose baseline is constant in each pair of adjacent risk sets. */
  Optional<EstimatingEquations.Root> fitCoarseModel() {
    return findRoot(riskSetsByStratum.stream().map(SegmentTable::mergePairs).toList());
  }

  private Optional<EstimatingEquations.Root> findRoot(List<List<RiskSet>> riskSets) {
    int size = patterns.getFirst().design.getDimension();
    return EstimatingEquations.findRoot(
        size,
        coefficients -> {
          EstimatingEquations equations = EstimatingEquations.createEmpty(size);
          double[] risks =
              patterns.stream()
                  .mapToDouble(x -> StrictMath.exp(x.design.dotProduct(coefficients)))
                  .toArray();
          switch (measure.model()) {
            case LOGISTIC -> addLogistic(risks, equations);
            case POISSON -> riskSets.getFirst().forEach(x -> addPoisson(risks, x, equations));
            case COX ->
                IntStream.range(0, riskSets.size())
                    .forEach(x -> addStratum(risks, x, riskSets.get(x), equations));
          }
          return equations;
        });
  }

  /**
   * Returns the event cells of the strata that are left out, because the noise hides their time.
   */
  List<Integer> listUnfollowedCells() {
    return measure.time() == null ? List.of() : listEventCells(0);
  }

  /**
   * Returns the event cells of the strata whose intervals form one risk set. The coarse fit equals
   * the fine one there, so it does not bound their bias.
   */
  List<Integer> listSingleRiskSetCells() {
    return layout.countIntervals() > 1 ? listEventCells(1) : List.of();
  }

  private List<Integer> listEventCells(int riskSetCount) {
    return IntStream.range(0, layout.countStrata())
        .filter(stratum -> riskSetsByStratum.get(stratum).size() == riskSetCount)
        .boxed()
        .flatMap(stratum -> patterns.stream().map(x -> layout.getEventCell(stratum, x.index)))
        .toList();
  }

  private void addLogistic(double[] odds, EstimatingEquations equations) {
    for (int index = 0; index < odds.length; index++) {
      Pattern pattern = patterns.get(index);
      int eventCell = layout.getEventCell(0, pattern.index);
      int nonEventCell = layout.getNonEventCell(pattern.index);
      double mean = odds[index] / (1 + odds[index]);
      double total = cells.getWeight(eventCell) + cells.getWeight(nonEventCell);
      equations.addScore(pattern.design, cells.getWeight(eventCell) - total * mean);
      equations.addInformation(
          pattern.design,
          total * mean * (1 - mean),
          (1 - mean) * pattern.eventFactor + mean * pattern.nonEventFactor);
      equations.addNoise(
          pattern.design,
          cells.getWeightVariance(eventCell) * (mean * mean + (1 - mean) * (1 - mean)));
    }
  }

  private void addPoisson(double[] rates, RiskSet riskSet, EstimatingEquations equations) {
    for (int index = 0; index < rates.length; index++) {
      Pattern pattern = patterns.get(index);
      int cell = layout.getEventCell(0, pattern.index);
      double expected = rates[index] * riskSet.times.getEntry(index);
      equations.addScore(pattern.design, cells.getWeight(cell) - expected);
      equations.addInformation(pattern.design, expected, pattern.eventFactor);
      equations.addNoise(
          pattern.design,
          cells.getWeightVariance(cell) + rates[index] * rates[index] * riskSet.timeVariance);
    }
  }

  /**
   * The events of the risk sets are shifted, in proportion to their times, until they add up to
   * those of the patterns. Their noise then matters only as far as the risk sets' mean rows differ.
   */
  private void addStratum(
      double[] risks, int stratum, List<RiskSet> riskSets, EstimatingEquations equations) {
    if (riskSets.isEmpty()) {
      return;
    }
    RiskSet total = riskSets.stream().reduce(RiskSet::merge).orElseThrow();
    List<RealVector> means = riskSets.stream().map(x -> computeMeanRow(risks, x)).toList();
    RealVector centre = new ArrayRealVector(equations.score().getDimension());
    for (int index = 0; index < means.size(); index++) {
      centre.combineToSelf(1, riskSets.get(index).sumTimes() / total.sumTimes(), means.get(index));
    }
    double surplus = -total.events;
    for (Pattern pattern : patterns) {
      int cell = layout.getEventCell(stratum, pattern.index);
      surplus += cells.getWeight(cell);
      equations.addScore(pattern.design, cells.getWeight(cell));
      equations.addNoise(pattern.design.subtract(centre), cells.getWeightVariance(cell));
    }
    for (int setIndex = 0; setIndex < means.size(); setIndex++) {
      RiskSet riskSet = riskSets.get(setIndex);
      RealVector mean = means.get(setIndex);
      double events = riskSet.events + surplus * riskSet.sumTimes() / total.sumTimes();
      double hazard = events / riskSet.times.dotProduct(new ArrayRealVector(risks, false));
      equations.addScore(mean, -events);
      equations.addNoise(mean.subtract(centre), riskSet.eventVariance);
      for (int index = 0; index < risks.length; index++) {
        RealVector centred = patterns.get(index).design.subtract(mean);
        double rate = hazard * risks[index];
        equations.addInformation(
            centred, rate * riskSet.times.getEntry(index), patterns.get(index).eventFactor);
        equations.addNoise(centred, rate * rate * riskSet.timeVariance);
      }
    }
  }

  /** The mean is NaN if the noise leaves {@code riskSet} without a positive weight. */
  private RealVector computeMeanRow(double[] risks, RiskSet riskSet) {
    RealVector sum = new ArrayRealVector(patterns.getFirst().design.getDimension());
    double total = 0;
    for (int index = 0; index < risks.length; index++) {
      double weight = risks[index] * riskSet.times.getEntry(index);
      sum.combineToSelf(1, weight, patterns.get(index).design);
      total += weight;
    }
    return sum.mapDivide(total > 0 ? total : Double.NaN);
  }

  /**
   * Merges intervals until their time exceeds its noise. Any last ones join the risk set before.
   */
  private List<RiskSet> listRiskSets(int stratum) {
    var riskSets = new ArrayList<RiskSet>();
    var pending = new ArrayList<RiskSet>();
    for (int interval = 0; interval < layout.countIntervals(); interval++) {
      pending.add(readInterval(stratum, interval));
      RiskSet merged = pending.stream().reduce(RiskSet::merge).orElseThrow();
      boolean isLast = interval == layout.countIntervals() - 1;
      double noise = Math.sqrt(merged.timeVariance * patterns.size());
      if (merged.sumTimes() > MIN_SIGNAL_TO_NOISE * noise) {
        riskSets.add(merged);
        pending.clear();
      } else if (isLast && !riskSets.isEmpty()) {
        riskSets.add(riskSets.removeLast().merge(merged));
      }
    }
    return riskSets;
  }

  /** The last of an odd number joins the pair before it. */
  private static List<RiskSet> mergePairs(List<RiskSet> riskSets) {
    var merged = new ArrayList<RiskSet>();
    for (int index = 0; index < riskSets.size(); index++) {
      RiskSet next = riskSets.get(index);
      boolean startsPair = index == 0 || (index % 2 == 0 && index < riskSets.size() - 1);
      merged.add(startsPair ? next : merged.removeLast().merge(next));
    }
    return merged;
  }

  private RiskSet readInterval(int stratum, int interval) {
    PersonTime time = requireNonNull(measure.time());
    Released released = cells.released();
    double stepsPerOne = (double) measure.weight().stepsPerOne();
    double yearsPerValue =
        time.daysPerStep() / FollowUp.DAYS_PER_YEAR / time.getStepWeight(interval) / stepsPerOne;
    int firstRow = layout.getTimeRow(stratum, interval, 0);
    int eventRow = layout.getIntervalEventRow(stratum, interval);
    boolean isCox = measure.model() == Model.COX;
    return new RiskSet(
        isCox ? released.values()[eventRow] / stepsPerOne : 0,
        isCox ? released.getNoiseVariance(eventRow) / (stepsPerOne * stepsPerOne) : 0,
        new ArrayRealVector(
            patterns.stream()
                .mapToDouble(x -> released.values()[firstRow + x.index] * yearsPerValue)
                .toArray()),
        released.getNoiseVariance(firstRow) * yearsPerValue * yearsPerValue);
  }
}
