package org.ruvale.query.result;

import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.BitSet;
import java.util.List;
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

  /** The inverse has a higher limit: an included unit with a late event counts as censored. */
  private static final double MAX_EVENT_ODDS_RATIO = 50;

  /** The standard deviations by which the excluded events must differ from the expected ones. */
  private static final double MIN_DEVIATIONS = 3;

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
      String warning = "time is null for some persons, who are left out";
      cell.put(
          "warning",
          cell.has("warning") ? cell.get("warning").asString() + "; " + warning : warning);
    }
    double nullNonEvents = coarsenCount(released.values()[firstRow] / unitWeight, released);
    double nullEvents = coarsenCount(released.values()[firstRow + 1] / unitWeight, released);
    double nullCount = nullNonEvents + nullEvents;
    BitSet rows = released.part().groupRows().get(0, firstRow);
    double count = Math.max(1, released.countUnits(rows));
    double events = Math.clamp(countEvents(entry.measure(), released), 1, count);
    double eventShare = events / count;
    double deficit = Math.abs(nullCount * eventShare - nullEvents);
    double ratio = nullCount / count;
    double variance =
        released.getDesignEffect() * nullCount * (1 + ratio) * eventShare * (1 - eventShare)
            + released.getCountVariance(1)
            + ratio * ratio * released.getCountVariance(rows.cardinality());
    boolean isMaterial =
        !nullTime.event().isConstant()
            && deficit > MIN_DEVIATIONS * Math.sqrt(variance)
            && deficit / (1 + ratio)
                > Math.max(
                    MIN_RELATIVE_BIAS * events,
                    MIN_BIAS_ERRORS * Math.sqrt(events * (1 - eventShare)));
    double oddsRatio = nullNonEvents * events / (nullEvents * (count - events));
    if (isMaterial
        && (oddsRatio > MAX_CENSORED_ODDS_RATIO || oddsRatio < 1 / MAX_EVENT_ODDS_RATIO)) {
      String reason =
          "the estimate is null, because time is null far more often "
              + (oddsRatio > 1 ? "without" : "with")
              + " the event, and leaving those persons out biases it; give them an end of follow-up"
              + " with COALESCE, or exclude them in cohort";
      withholdEstimate(entry.measure(), reason, cell);
    }
  }

  /** Gives all counts below the minimum cell size one value, so no result depends on them. */
  private static double coarsenCount(double count, Released released) {
    int minimum = released.thresholds().getMinCellSize();
    return count < minimum ? minimum / 2.0 : count;
  }

  private static double countEvents(Measure measure, Released released) {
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
      List.of("rate", "survival", "confidence_interval").stream()
          .filter(parent::has)
          .forEach(parent::putNull);
    }
    cell.put("warning", reason);
  }
}
