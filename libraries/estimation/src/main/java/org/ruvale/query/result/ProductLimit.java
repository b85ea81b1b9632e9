package org.ruvale.query.result;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.query.disclosure.CurveStatistics;
import org.ruvale.query.disclosure.CurveStatistics.Kind;

/**
 * The actuarial Aalen-Johansen estimate on the cells of {@link CurveStatistics}. If competing
 * events count as censorings, it is 1 minus the Kaplan-Meier estimate.
 */
final class ProductLimit {
  /** The change of a cell, in units, from which a derivative is computed. */
  private static final double DERIVATIVE_STEP = 0.01;

  /**
   * One of the query's intervals.
   *
   * @param widths the time steps of each subinterval
   * @param hiddenWeights for each kind that is pooled with later intervals, a bound of the pool
   */
  record Interval(List<Long> widths, Map<Kind, Double> hiddenWeights) {}

  /**
   * The probability of the event up to an edge. It is NaN if the noise empties an earlier risk set.
   *
   * @param min the lowest for any order within the subintervals and any hidden counts
   * @param samplingVariance as if each unit of weight were one person
   */
  record Estimate(
      double risk, double min, double max, double samplingVariance, double noiseVariance) {}

  /** The assumed order of the events, the censorings and the entries of a subinterval. */
  private enum Order {
    UNIFORM,
    LARGEST_RISK_SET,
    SMALLEST_RISK_SET
  }

  /** A subinterval's hazards, and the estimates before it. */
  private record Step(
      double atRisk, double hazard, double competingHazard, double survival, double risk) {
    double getFinalRisk() {
      return risk + survival * hazard;
    }
  }

  private final CurveStatistics layout;
  private final List<Interval> intervals;
  private final WeightedCells cells;
  private final List<Map<Kind, List<Integer>>> cellsByInterval;
  private final int[] lastStepCells;
  private final double[] weights;

  /** Whether enough units enter at the first edge, and before it, to count them apart. */
  private final boolean separatesFirstEntries;

  ProductLimit(CurveStatistics layout, List<Interval> intervals, WeightedCells cells) {
    this.layout = layout;
    this.intervals = intervals;
    this.cells = cells;
    cellsByInterval =
        IntStream.range(0, intervals.size())
            .<Map<Kind, List<Integer>>>mapToObj(
                x -> Maps.toMap(List.of(Kind.values()), kind -> layout.listCells(kind, x)))
            .toList();
    lastStepCells = IntStream.range(0, intervals.size()).map(layout::getLastStepCell).toArray();
    weights = IntStream.range(0, layout.countCells()).mapToDouble(cells::getWeight).toArray();
    List<Integer> entries =
        IntStream.range(layout.countExitCells(), layout.countCells()).boxed().toList();
    separatesFirstEntries =
        !entries.isEmpty()
            && cells.countUnits(List.of(layout.getFirstEntryCell())).provesMinimum()
            && cells
                .countUnits(IntStream.range(0, layout.countExitCells()).boxed().toList(), entries)
                .provesMinimum();
  }

  /** Returns the estimate at the end of each interval. */
  List<Estimate> estimateRisks(boolean competes) {
    List<Step> steps = listSteps(weights, Order.UNIFORM, competes);
    List<Step> lowest = listSteps(weights, Order.LARGEST_RISK_SET, competes);
    List<Step> highest = listSteps(weights, Order.SMALLEST_RISK_SET, competes);
    double[] noiseVariances = new double[steps.size()];
    for (int cell = 0; cell < weights.length; cell++) {
      double[] changed = weights.clone();
      changed[cell] += DERIVATIVE_STEP;
      List<Step> moved = listSteps(changed, Order.UNIFORM, competes);
      double variance = cells.getWeightVariance(cell);
      for (int index = 0; index < steps.size(); index++) {
        double slope =
            (moved.get(index).getFinalRisk() - steps.get(index).getFinalRisk()) / DERIVATIVE_STEP;
        noiseVariances[index] += slope * slope * variance;
      }
    }
    var estimates = new ArrayList<Estimate>();
    int last = -1;
    for (Interval interval : intervals) {
      last += 1 + interval.widths.size();
      double risk = steps.get(last).getFinalRisk();
      double low = lowest.get(last).getFinalRisk();
      double high = highest.get(last).getFinalRisk();
      estimates.add(
          new Estimate(
              risk,
              Double.isNaN(low) ? 0 : Math.max(0, Math.min(risk, low)),
              Double.isNaN(high) ? 1 : Math.min(1, Math.max(risk, high)),
              computeSamplingVariance(steps.subList(0, last + 1)),
              noiseVariances[last]));
    }
    return estimates;
  }

  /** The delta method on each subinterval's trinomial distribution. */
  private static double computeSamplingVariance(List<Step> steps) {
    double variance = 0;
    for (Step step : steps) {
      double laterRisk = steps.getLast().getFinalRisk() - step.getFinalRisk();
      double competingSlope = -laterRisk / (1 - step.hazard - step.competingHazard);
      double slope = step.survival + competingSlope;
      double mean = slope * step.hazard + competingSlope * step.competingHazard;
      variance +=
          (slope * slope * step.hazard
                  + competingSlope * competingSlope * step.competingHazard
                  - mean * mean)
              / step.atRisk;
    }
    return Math.max(0, variance);
  }

  /** An interval's first step has the pools of earlier intervals that it completes. */
  private List<Step> listSteps(double[] cellValues, Order order, boolean competes) {
    double[] values = cellValues.clone();
    double firstEntries = separatesFirstEntries ? values[layout.getFirstEntryCell()] : 0;
    if (values.length > layout.getFirstEntryCell()) {
      values[layout.getFirstEntryCell()] = 0;
    }
    int exitCount = layout.countExitCells();
    double atRisk =
        Arrays.stream(values, 0, exitCount).sum()
            - Arrays.stream(values, exitCount, values.length).sum();
    Map<Kind, Double> pools = new EnumMap<>(Kind.class);
    var steps = new ArrayList<Step>();
    for (int index = 0; index < intervals.size(); index++) {
      Interval interval = intervals.get(index);
      for (int part = -1; part < interval.widths.size(); part++) {
        Map<Kind, Double> changes = new EnumMap<>(Kind.class);
        for (var entry : cellsByInterval.get(index).entrySet()) {
          Kind kind = entry.getKey();
          double value =
              part < 0 || entry.getValue().isEmpty() ? 0 : values[entry.getValue().get(part)];
          double pool = value + pools.getOrDefault(kind, 0.0);
          boolean isHidden = kind != Kind.EVENT && interval.hiddenWeights.containsKey(kind);
          pools.put(kind, isHidden ? pool : 0);
          changes.put(kind, isHidden ? 0 : pool);
        }
        double events = changes.getOrDefault(Kind.EVENT, 0.0);
        double competing = changes.getOrDefault(Kind.COMPETING_EVENT, 0.0);
        double losses = changes.getOrDefault(Kind.CENSORING, 0.0) + (competes ? 0 : competing);
        double entries = changes.getOrDefault(Kind.ENTRY, 0.0);
        long width = part < 0 ? 1 : interval.widths.get(part);
        double size =
            atRisk
                + computeRiskSetChange(order, width, losses, entries)
                + boundHiddenChange(order, interval, competes);
        size -= index == 0 && part == 0 ? firstEntries : 0;
        double ending = competes ? competing : 0;
        steps.add(
            createStep(
                steps, size > Math.max(0, events + ending) ? size : Double.NaN, events, ending));
        atRisk += entries - losses - events - ending;
      }
      if (interval.hiddenWeights.containsKey(Kind.CENSORING)) {
        pools.merge(Kind.CENSORING, values[lastStepCells[index]], Double::sum);
      } else {
        atRisk -= values[lastStepCells[index]];
      }
    }
    return steps;
  }

  private static Step createStep(
      List<Step> earlier, double atRisk, double events, double competing) {
    Step previous = earlier.isEmpty() ? new Step(1, 0, 0, 1, 0) : earlier.getLast();
    return new Step(
        atRisk,
        events / atRisk,
        competing / atRisk,
        previous.survival * (1 - previous.hazard - previous.competingHazard),
        previous.getFinalRisk());
  }

  /** A unit is at risk in the time step in which it is censored, and in its first one. */
  private static double computeRiskSetChange(
      Order order, long width, double losses, double entries) {
    double absentShare =
        switch (order) {
          case UNIFORM -> (width - 1.0) / (2 * width);
          case LARGEST_RISK_SET -> 0;
          case SMALLEST_RISK_SET -> width > 1 ? 1 : 0;
        };
    return entries - absentShare * (losses + entries);
  }

  /**
   * A hidden competing event keeps its unit in the risk set, which leaves the incidence as it is.
   */
  private static double boundHiddenChange(Order order, Interval interval, boolean competes) {
    Map<Kind, Double> hidden = interval.hiddenWeights;
    return switch (order) {
      case UNIFORM -> 0;
      case LARGEST_RISK_SET -> hidden.getOrDefault(Kind.ENTRY, 0.0);
      case SMALLEST_RISK_SET ->
          -hidden.getOrDefault(Kind.CENSORING, 0.0)
              - (competes ? 0 : hidden.getOrDefault(Kind.COMPETING_EVENT, 0.0));
    };
  }
}
