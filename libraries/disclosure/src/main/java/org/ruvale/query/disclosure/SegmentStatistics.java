package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.select;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.measure.PersonTime;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.measure.Weight;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * The sufficient statistics of a {@link Measure.SegmentRegression}, as up to three vectors:
 *
 * <ol>
 *   <li>The events of each stratum and pattern, then the non-events: by pattern in a logistic
 *       model, else in one cell. A unit is in one of these cells, which are split by weight.
 *   <li>In a Cox model, the weighted events of each stratum and interval. A unit is in at most one.
 *   <li>The weighted time of each stratum, interval and pattern. A unit's segments are disjoint, so
 *       it adds at most the full weight of each interval, however its covariates change.
 * </ol>
 */
public record SegmentStatistics(Measure.SegmentRegression model) {
  public List<Factor> listFactors() {
    return model.covariates().stream().map(RegressionTerm::toFactor).toList();
  }

  public int countPatterns() {
    return Tabulation.countCells(listFactors());
  }

  public int countStrata() {
    return Tabulation.countCells(model.strata());
  }

  public int countIntervals() {
    return model.time() == null ? 0 : model.time().widths().size();
  }

  public int getEventCell(int stratum, int pattern) {
    return stratum * countPatterns() + pattern;
  }

  /** A model with times has only the cell of pattern 0. */
  public int getNonEventCell(int pattern) {
    return getEventCell(countStrata(), pattern);
  }

  public int countCells() {
    return getNonEventCell(model.time() == null ? countPatterns() : 1);
  }

  public int getIntervalEventRow(int stratum, int interval) {
    return countCells() * model.weight().getRowsPerCell() + stratum * countIntervals() + interval;
  }

  public int getTimeRow(int stratum, int interval, int pattern) {
    return getIntervalEventRow(model.model() == Model.COX ? countStrata() : 0, 0)
        + (stratum * countIntervals() + interval) * countPatterns()
        + pattern;
  }

  Section toSection() {
    Weight weight = model.weight();
    PersonTime time = model.time();
    var cells = new ArrayList<>(countByStratum(listFactors(), model.event()));
    int eventRowCount = cells.size() * weight.getRowsPerCell();
    cells.addAll(
        time == null
            ? countByStratum(listFactors(), not(model.event()))
            : List.of(LinearForm.UNIT_COUNT.restrictTo(not(model.event()))));
    var vector = new StatisticVector("events", weight.getRange(), 3);
    var rows = new ArrayList<>(WeightStatistics.splitCells(vector, cells, weight));
    var events =
        ThresholdedCount.ofSum(MeasureStatistics.listIndexes(0, eventRowCount), vector.sensitivity);
    if (time == null) {
      List<Integer> nonEventRows = MeasureStatistics.listIndexes(eventRowCount, rows.size());
      return new Section(
          rows, List.of(ThresholdedCount.ofSum(nonEventRows, vector.sensitivity), events));
    }
    if (model.model() == Model.COX) {
      var byInterval = new StatisticVector("events of each interval", weight.getRange(), 1);
      countByStratum(List.of(time.exitInterval()), model.event())
          .forEach(cell -> rows.add(new Row(byInterval, cell.multiplyBy(weight.steps()))));
    }
    addTimeRows(time, rows);
    return new Section(rows, List.of(events));
  }

  private List<LinearForm> countByStratum(List<Factor> factors, Expression condition) {
    return WeightStatistics.listCells(
            Stream.concat(model.strata().stream(), factors.stream()).toList())
        .stream()
        .map(cell -> cell.restrictTo(condition))
        .toList();
  }

  private void addTimeRows(PersonTime time, List<Row> rows) {
    long sensitivity = countIntervals() * time.getIntervalWeight() * model.weight().getRange();
    var vector = new StatisticVector("person time", sensitivity, 2);
    List<long[]> patterns = Tabulation.listCells(listFactors());
    for (long[] stratum : Tabulation.listCells(model.strata())) {
      Expression inStratum = selectCell(TRUE, model.strata(), stratum);
      for (int interval = 0; interval < countIntervals(); interval++) {
        for (long[] pattern : patterns) {
          LinearForm sum = LinearForm.ZERO;
          for (PersonTime.Segment segment : time.segments()) {
            Expression weight =
                select(
                    selectCell(inStratum, segment.levels(), pattern),
                    model.weight().steps(),
                    FALSE);
            sum =
                sum.plus(
                    LinearForm.sumProducts(weight, segment.steps().get(interval)),
                    time.getStepWeight(interval));
          }
          rows.add(new Row(vector, sum));
        }
      }
    }
  }

  /** Cells with the same first levels share the gates of that prefix. */
  private static Expression selectCell(Expression condition, List<Factor> factors, long[] levels) {
    Expression result = condition;
    for (int index = 0; index < levels.length; index++) {
      result = and(result, equal(factors.get(index).level(), constant(levels[index])));
    }
    return result;
  }
}
