package org.ruvale.query.result;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.ruvale.query.disclosure.CurveStatistics;
import org.ruvale.query.disclosure.CurveStatistics.Kind;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Measure;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The life table of a {@link Measure.RiskCurve}. As in {@link SurvivalEstimator}, each kind of
 * change of the risk set is pooled over intervals until it has enough persons. Until then an event
 * has no estimate, and any other kind does not reach the estimates, whose intervals allow for that.
 */
final class RiskCurveEstimator {
  private static final Map<Kind, String> COUNT_FIELDS =
      ImmutableMap.of(
          Kind.EVENT,
          "events",
          Kind.CENSORING,
          "censored",
          Kind.COMPETING_EVENT,
          "competing_events",
          Kind.ENTRY,
          "entered");

  private static final String FEW_AT_RISK =
      "survival is null: too few persons are at risk; use a later first edge, an earlier last edge or a larger epsilon";

  private final Measure.RiskCurve measure;
  private final Released released;
  private final CurveStatistics layout;
  private final WeightedCells cells;
  private final List<Integer> exitCells;

  /** The cells of each kind that have not yet had enough persons together. */
  private final Map<Kind, List<Integer>> pools = new EnumMap<>(Kind.class);

  /** The cells whose units are at risk, or will be; and the entries that are still to come. */
  private final Set<Integer> remainingExits = new TreeSet<>();

  private final Set<Integer> remainingEntries = new TreeSet<>();

  private final List<ProductLimit.Interval> steps = new ArrayList<>();
  private final Map<Integer, Released.NoisyCount> eventsByEstimate = new TreeMap<>();
  private boolean hasFollowUp = true;
  private int suppressedCount;

  RiskCurveEstimator(Measure.RiskCurve measure, Released released) {
    this.measure = measure;
    this.released = released;
    layout = new CurveStatistics(measure);
    cells = new WeightedCells(released, measure.weight(), 1);
    exitCells = IntStream.range(0, layout.countExitCells()).boxed().toList();
    remainingExits.addAll(exitCells);
    IntStream.range(layout.getFirstEntryCell() + 1, layout.countCells())
        .forEach(remainingEntries::add);
  }

  void writeCell(ObjectNode cell) {
    boolean isWeighted = measure.weight().isPresent();
    if (isWeighted) {
      cell.put("count", Math.round(cells.sumCells(exitCells).count()));
    }
    ArrayNode intervals = cell.putArray("intervals");
    for (int index = 0; index < layout.getIntervalCount(); index++) {
      writeCounts(index, intervals.addObject());
    }
    if (!isWeighted) {
      cell.put("suppressed_counts", suppressedCount);
    }
    if (cells.hasFewOtherWeights(exitCells)) {
      intervals.forEach(
          interval -> interval.asObject().put("warning", WeightedCells.EQUAL_WEIGHTS));
    } else {
      writeEstimates(intervals);
    }
  }

  private void writeCounts(int index, ObjectNode interval) {
    interval.set("from", Estimates.formatExact(measure.table().edges().get(index)));
    interval.set("to", Estimates.formatExact(measure.table().edges().get(index + 1)));
    Released.NoisyCount atRisk = cells.countUnits(remainingExits, remainingEntries);
    Map<Kind, Released.NoisyCount> complete = new EnumMap<>(Kind.class);
    Map<Kind, Double> hiddenWeights = new EnumMap<>(Kind.class);
    Set<Kind> ownCounts = EnumSet.noneOf(Kind.class);

    for (Kind kind : listKinds()) {
      List<Integer> pool = pools.computeIfAbsent(kind, _ -> new ArrayList<>());
      if (pool.isEmpty()) {
        ownCounts.add(kind);
      }
      pool.addAll(layout.listCells(kind, index));
      pool.removeIf(cell -> cell == layout.getFirstEntryCell());
      if (kind == Kind.CENSORING) {
        pool.add(layout.getLastStepCell(index));
      }
      Released.NoisyCount count = cells.countUnits(pool);
      if (count.provesMinimum()) {
        complete.put(kind, count);
        pool.forEach(kind == Kind.ENTRY ? remainingEntries::remove : remainingExits::remove);

        pool.clear();
      } else {
        hiddenWeights.put(kind, count.threshold() * getMeanWeight());
      }
    }
    steps.add(new ProductLimit.Interval(measure.table().widths().get(index), hiddenWeights));
    // The units that are censored in the last time step are at risk throughout.
    Set<Integer> exits = Sets.union(remainingExits, Set.of(layout.getLastStepCell(index)));
    hasFollowUp &=
        atRisk.provesMinimum() && cells.countUnits(exits, remainingEntries).provesMinimum();
    if (hasFollowUp && complete.containsKey(Kind.EVENT)) {
      eventsByEstimate.put(index, complete.get(Kind.EVENT));
    }
    interval.put("suppressed", true);
    if (!measure.weight().isPresent()) {
      boolean hasRemainder = cells.countUnits(remainingExits, remainingEntries).provesMinimum();
      interval.put(
          "at_risk",
          suppressedCount == 0 && atRisk.provesMinimum()
              ? (Long) Math.round(atRisk.value())
              : null);
      for (Kind kind : listKinds()) {
        Released.NoisyCount count = complete.get(kind);
        interval.putNull(COUNT_FIELDS.get(kind));
        if (count != null
            && ownCounts.contains(kind)
            && hasFollowUp
            && (hasRemainder || kind != Kind.CENSORING)) {
          interval.put(COUNT_FIELDS.get(kind), Math.round(count.value())).put("suppressed", false);
        } else {
          suppressedCount++;
        }
      }
    }
    interval.putNull("survival").putNull("confidence_interval");
    if (measure.competingEvent() != null) {
      interval.putNull("cumulative_incidence").putNull("cumulative_incidence_interval");
    }
    interval.put("warning", hasFollowUp ? SurvivalEstimator.FEW_EVENTS : FEW_AT_RISK);
  }

  private List<Kind> listKinds() {
    return COUNT_FIELDS.keySet().stream()
        .filter(kind -> !layout.listCells(kind, 0).isEmpty())
        .toList();
  }

  private double getMeanWeight() {
    WeightedCells.Sums sums = cells.sumCells(exitCells);
    return Math.clamp(sums.weight() / sums.count(), 1, cells.getMaxWeight());
  }

  private void writeEstimates(ArrayNode intervals) {
    var estimator = new ProductLimit(layout, steps, cells);
    List<ProductLimit.Estimate> risks = estimator.estimateRisks(false);
    List<ProductLimit.Estimate> incidences =
        measure.competingEvent() == null ? risks : estimator.estimateRisks(true);
    double shownRisk = 0;
    for (var entry : eventsByEstimate.entrySet()) {
      int index = entry.getKey();
      ObjectNode interval = intervals.get(index).asObject();
      double risk = risks.get(index).risk();
      double incidence = incidences.get(index).risk();
      if (!(risk > shownRisk && risk < 1 && incidence > 0 && incidence < 1)) {
        continue;
      }
      double selection =
          1
              - (1 - ThresholdSelection.getSelectionFactor(released, entry.getValue()))
                  * (1 - shownRisk / risk);
      shownRisk = risk;
      double[] bounds = computeBounds(risks.get(index), index, selection);
      writeEstimate(
          interval, "survival", "confidence_interval", 1 - risk, 1 - bounds[1], 1 - bounds[0]);
      if (measure.competingEvent() != null) {
        bounds = computeBounds(incidences.get(index), index, selection);
        writeEstimate(
            interval,
            "cumulative_incidence",
            "cumulative_incidence_interval",
            incidence,
            bounds[0],
            bounds[1]);
      }
      interval.put("suppressed", false).remove("warning");
    }
  }

  /** The bounds are symmetric on the scale of the logarithm of the cumulative hazard. */
  private double[] computeBounds(ProductLimit.Estimate estimate, int index, double selection) {
    List<Integer> events = layout.listEventCells(index + 1);
    List<Integer> others = exitCells.stream().filter(cell -> !events.contains(cell)).toList();
    double risk = estimate.risk();
    // Without censoring, this mixture gives the sandwich variance.
    double varianceFactor =
        (1 - risk) * cells.estimateVarianceFactor(events)
            + risk * cells.estimateVarianceFactor(others);
    double halfWidth =
        Estimates.computeHalfWidth(
            released,
            estimate.samplingVariance() * varianceFactor * released.getDesignEffect(),
            estimate.noiseVariance());
    double factor = StrictMath.exp(halfWidth / ((risk - 1) * StrictMath.log1p(-risk)));
    return new double[] {
      1 - StrictMath.pow(1 - estimate.min(), selection / factor),
      1 - StrictMath.pow(1 - estimate.max(), factor)
    };
  }

  private void writeEstimate(
      ObjectNode interval,
      String field,
      String intervalField,
      double value,
      double lower,
      double upper) {
    if (measure.weight().isPresent()) {
      Estimates.writeRounded(interval, field, intervalField, value, lower, upper);
    } else {
      interval
          .set(field, Estimates.formatNumber(value))
          .set(intervalField, Estimates.formatNumbers(lower, upper));
    }
  }
}
