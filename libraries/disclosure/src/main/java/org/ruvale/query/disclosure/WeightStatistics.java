package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.multiply;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Weight;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * The statistics of weighted units. With the weight u from 0 to R and q = u^2 / R, a cell is split
 * into the sums of R - 2u + q, 2(u - q) and q. They are non-negative and add up to R, so one vector
 * of sensitivity R gives each cell's units, weights and squared weights. Thresholds test the sum of
 * all three, which counts units whatever their weights.
 */
public final class WeightStatistics {
  /** The largest range of a mean's scaled value, unless its own is larger. */
  private static final long MAX_SCALED_RANGE = 1 << 22;

  private WeightStatistics() {}

  /** Returns {@link Weight#getRowsPerCell} rows for each of {@code cells}. */
  static List<Row> splitCells(StatisticVector vector, List<LinearForm> cells, Weight weight) {
    var rows = new ArrayList<Row>();
    for (LinearForm cell : cells) {
      LinearForm squares = cell.multiplyBy(weight.squares());
      if (weight.isPresent()) {
        LinearForm weights = cell.multiplyBy(weight.steps());
        rows.add(new Row(vector, cell.times(weight.getRange()).plus(weights, -2).plus(squares, 1)));
        rows.add(new Row(vector, weights.plus(squares, -1).times(2)));
      }
      rows.add(new Row(vector, squares));
    }
    return rows;
  }

  /** Returns the sum of one unit's cells of a weighted mean. */
  public static long getScaledRange(BoundedValue value) {
    return value.range() * Math.clamp(MAX_SCALED_RANGE / value.range(), 1, value.range());
  }

  /**
   * With the value y from 0 to 1, the cells are 1 - y, y - y^2 and y^2, times {@link
   * #getScaledRange}. A value of one step has no second cell. Both distances from the bounds are
   * thresholded, which for a rate are the non-events and the events.
   */
  static Section specifyMean(Measure.WeightedMean mean) {
    Expression value = mean.value().steps();
    long range = mean.value().range();
    long scaledRange = getScaledRange(mean.value());
    long factor = scaledRange / range;
    List<LinearForm> cells;
    if (range == 1) {
      cells = listCells(List.of(new Factor(value, 2)));
    } else {
      Expression square = multiply(value, value);
      if (factor < range) {
        square = divide(add(multiply(square, constant(factor)), constant(range / 2)), range);
      }
      LinearForm values = LinearForm.sumProducts(value, TRUE).times(factor);
      LinearForm squares = LinearForm.sumProducts(square, TRUE);
      cells =
          List.of(
              LinearForm.UNIT_COUNT.times(scaledRange).plus(values, -1),
              values.plus(squares, -1),
              squares);
    }
    var vector = new StatisticVector("weighted moments", scaledRange * mean.weight().getRange(), 1);
    List<Row> rows = splitCells(vector, cells, mean.weight());
    int end = mean.weight().getRowsPerCell();
    return new Section(
        rows,
        List.of(
            ThresholdedCount.ofSum(MeasureStatistics.listIndexes(0, end), vector.sensitivity),
            ThresholdedCount.ofSum(
                MeasureStatistics.listIndexes(end, rows.size()), vector.sensitivity)));
  }

  static List<LinearForm> listCells(List<Factor> factors) {
    return MeasureStatistics.countCells(factors).stream().map(Row::value).toList();
  }
}
