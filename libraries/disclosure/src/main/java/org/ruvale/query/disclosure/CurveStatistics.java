package org.ruvale.query.disclosure;

import static java.util.Objects.requireNonNullElse;
import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.select;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Weight;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * The cells of a {@link Measure.RiskCurve}. A unit is in one cell of the exits, and in at most one
 * of the entries, which are a second vector. The cells are in this order: for each of {@link
 * #listExitKinds}, one for each subinterval; the censorings of each interval's last time step; the
 * units that outlast all intervals; and any entries of each subinterval.
 */
public record CurveStatistics(Measure.RiskCurve curve) {
  /** What changes the risk set. */
  public enum Kind {
    CENSORING,
    EVENT,
    COMPETING_EVENT,
    ENTRY
  }

  public List<Kind> listExitKinds() {
    return curve.competingEvent() == null
        ? List.of(Kind.CENSORING, Kind.EVENT)
        : List.of(Kind.CENSORING, Kind.EVENT, Kind.COMPETING_EVENT);
  }

  /** Returns the cell of each subinterval of {@code interval}; none if the curve lacks the kind. */
  public List<Integer> listCells(Kind kind, int interval) {
    boolean isEntry = kind == Kind.ENTRY;
    if (isEntry ? curve.entry() == null : !listExitKinds().contains(kind)) {
      return List.of();
    }
    int first =
        isEntry
            ? countExitCells()
            : listExitKinds().indexOf(kind) * countSubintervals(getIntervalCount());
    return MeasureStatistics.listIndexes(
        first + countSubintervals(interval), first + countSubintervals(interval + 1));
  }

  /** Returns the cells of the events in the first {@code intervalCount} intervals. */
  public List<Integer> listEventCells(int intervalCount) {
    int first = listCells(Kind.EVENT, 0).getFirst();
    return MeasureStatistics.listIndexes(first, first + countSubintervals(intervalCount));
  }

  public int getLastStepCell(int interval) {
    return listExitKinds().size() * countSubintervals(getIntervalCount()) + interval;
  }

  /** Returns the cell of the entries at the first edge, which miss only the events of that time. */
  public int getFirstEntryCell() {
    return countExitCells();
  }

  public int countExitCells() {
    return getLastStepCell(getIntervalCount()) + 1;
  }

  public int countCells() {
    return countExitCells() + (curve.entry() == null ? 0 : countSubintervals(getIntervalCount()));
  }

  public int getIntervalCount() {
    return curve.table().widths().size();
  }

  private int countSubintervals(int intervalCount) {
    return curve.table().widths().stream().limit(intervalCount).mapToInt(List::size).sum();
  }

  Section toSection() {
    Measure.Survival table = curve.table();
    int kindCount = listExitKinds().size();
    Expression competes = requireNonNullElse(curve.competingEvent(), FALSE);
    Expression kind = select(table.event(), TRUE, select(competes, constant(2), FALSE));
    List<LinearForm> counts =
        WeightStatistics.listCells(List.of(table.slot(), new Factor(kind, kindCount)));
    var exits = new ArrayList<>(Collections.nCopies(countExitCells(), LinearForm.ZERO));
    for (int index = 0; index < counts.size(); index++) {
      int cell = findExitCell(index / kindCount, listExitKinds().get(index % kindCount));
      exits.set(cell, exits.get(cell).plus(counts.get(index), 1));
    }
    Weight weight = curve.weight();
    var exitVector = new StatisticVector("exits", weight.getRange(), 2);
    var rows = new ArrayList<>(WeightStatistics.splitCells(exitVector, exits, weight));
    var total =
        ThresholdedCount.ofSum(MeasureStatistics.listIndexes(0, rows.size()), weight.getRange());
    if (curve.entry() != null) {
      List<LinearForm> entries = WeightStatistics.listCells(List.of(curve.entry()));
      var entryVector = new StatisticVector("entries", weight.getRange(), 1);
      rows.addAll(
          WeightStatistics.splitCells(entryVector, entries.subList(1, entries.size()), weight));
    }
    return new Section(rows, List.of(total));
  }

  /** An event of an interval's last time step belongs to its last subinterval. */
  private int findExitCell(int slot, Kind kind) {
    int offset = slot;
    for (int interval = 0; interval < getIntervalCount(); interval++) {
      int size = curve.table().widths().get(interval).size();
      if (offset <= size) {
        return offset == size && kind == Kind.CENSORING
            ? getLastStepCell(interval)
            : listCells(kind, interval).get(Math.min(offset, size - 1));
      }
      offset -= size + 1;
    }
    return countExitCells() - 1;
  }
}
