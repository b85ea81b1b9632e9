package org.ruvale.query.result;

import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.BitSet;
import java.util.List;
import org.ruvale.query.disclosure.CurveStatistics;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import tools.jackson.databind.node.ObjectNode;

/**
 * Withholds a time-to-event estimate if the data show that a null {@code time} selects the units by
 * their event. The compiler refuses the queries whose text shows that.
 */
final class NullTimeSelection {
  /** The odds ratio of a null time, without against with the event, from which it selects. */
  private static final double MAX_CENSORED_ODDS_RATIO = 3;

  /** The inverse has a higher limit: the units that exit before the first edge are not counted. */
  private static final double MAX_EVENT_ODDS_RATIO = 50;

  /** The standard deviations by which the excluded events must differ from the expected ones. */
  private static final double MIN_DEVIATIONS = 3;

  /** The margin of the events at any time, in standard deviations of their noise. */
  private static final double EVENT_MARGIN_DEVIATIONS = 2;

  /** A smaller change of the share of events, relative to itself, is immaterial. */
  private static final double MIN_RELATIVE_BIAS = 0.01;

  /** So is one of fewer standard errors. */
  private static final double MIN_BIAS_ERRORS = 0.5;

  private NullTimeSelection() {}

  /** Adjusts a {@code cell} that is not suppressed. */
  static void adjustCell(Study.Entry entry, Released released, ObjectNode cell) {
    Study.NullTime nullTime = entry.nullTime();
    int firstRow = released.part().statisticCount() - entry.countExcludedRows();
    double unitWeight = (double) released.part().unitWeight();
    if (nullTime == null
        || !released.provesMinimum(released.sumValues(firstRow, firstRow + 2) / unitWeight, 2)) {
      return;
    }
    if (entry.complete().equals(TRUE)) {
      Estimates.appendText(cell, "warning", "time is null for some persons, who are left out");
    }
    if (nullTime.event().isConstant()) {
      return;
    }
    // Each direction takes the plausible count of events at any time that selects least. The events
    // within the follow-up are a lower bound of it, with less noise.
    double observedEvents = countEvents(entry.measure(), released);
    double events = (double) released.values()[firstRow - 1];
    double margin = EVENT_MARGIN_DEVIATIONS * Math.sqrt(released.getNoiseVariance(firstRow - 1));
    boolean excludesCensored =
        estimateOddsRatio(released, firstRow, Math.max(observedEvents, events - margin))
            > MAX_CENSORED_ODDS_RATIO;
    boolean excludesEvents =
        estimateOddsRatio(released, firstRow, Math.max(observedEvents, events + margin))
            < 1 / MAX_EVENT_ODDS_RATIO;
    if (excludesCensored || excludesEvents) {
      String reason =
          "the estimate is null, because time is null far more often "
              + (excludesCensored ? "without" : "with")
              + " the event, and leaving those persons out biases it; give them an end of follow-up"
              + " with COALESCE, or exclude them in cohort";
      withholdEstimate(entry.measure(), reason, cell);
    }
  }

  /**
   * Returns the odds ratio of a null time, without against with the event, or 1 if the selection is
   * immaterial or within chance.
   *
   * @param firstRow the statistic of the units with a null time and no event
   * @param eventCount the included units with the event
   */
  private static double estimateOddsRatio(Released released, int firstRow, double eventCount) {
    double unitWeight = (double) released.part().unitWeight();
    BitSet rows = released.part().groupRows().get(0, firstRow);
    double count = Math.max(1, released.countUnits(rows));
    double events = Math.clamp(eventCount, 1, count);
    double eventShare = events / count;
    double nullNonEvents = released.values()[firstRow] / unitWeight;
    double nullEvents = released.values()[firstRow + 1] / unitWeight;
    // No result may depend on a count below the minimum, so it gets the value that selects least.
    int minimum = released.thresholds().getMinCellSize();
    double eventOdds = events / (count - events);
    if (Math.max(nullNonEvents, nullEvents) < minimum) {
      return 1;
    } else if (nullNonEvents < minimum) {
      nullNonEvents = Math.min(minimum, nullEvents / eventOdds);
    } else if (nullEvents < minimum) {
      nullEvents = Math.min(minimum, nullNonEvents * eventOdds);
    }
    double nullCount = nullNonEvents + nullEvents;
    double deficit = Math.abs(nullCount * eventShare - nullEvents);
    double ratio = nullCount / count;
    double variance =
        released.getDesignEffect() * nullCount * (1 + ratio) * eventShare * (1 - eventShare)
            + released.getCountVariance(1)
            + ratio * ratio * released.getCountVariance(rows.cardinality());
    boolean isMaterial =
        deficit > MIN_DEVIATIONS * Math.sqrt(variance)
            && deficit / (1 + ratio)
                > Math.max(
                    MIN_RELATIVE_BIAS * events,
                    MIN_BIAS_ERRORS * Math.sqrt(events * (1 - eventShare)));
    return isMaterial ? nullNonEvents * eventOdds / nullEvents : 1;
  }

  private static double countEvents(Measure measure, Released released) {
    if (measure instanceof Measure.RiskCurve curve) {
      var layout = new CurveStatistics(curve);
      return new WeightedCells(released, curve.weight(), 1)
          .sumCells(layout.listEventCells(layout.getIntervalCount()))
          .count();
    }
    if (!(measure instanceof Measure.Survival survival)) {
      return released.getThresholdedCount(released.release().thresholds().size() - 1);
    }
    long count = 0;
    int row = 0;
    for (List<Long> widths : survival.widths()) {
      count += released.sumValues(row, row + widths.size());
      row += 2 * widths.size() + 1;
    }
    return (double) count;
  }

  private static void withholdEstimate(Measure measure, String reason, ObjectNode cell) {
    if (measure instanceof Measure.EventRegression regression) {
      RegressionFit.writeNoFit(cell, RegressionFit.getRatioField(regression.model()), reason);
      return;
    }
    for (ObjectNode parent : CohortTables.listCellAndIntervals(cell)) {
      List.of(
              "rate",
              "survival",
              "confidence_interval",
              "cumulative_incidence",
              "cumulative_incidence_interval")
          .stream()
          .filter(parent::has)
          .forEach(parent::putNull);
      parent.remove("warning");
    }
    cell.put("warning", reason);
  }
}
