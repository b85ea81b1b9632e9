package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.remainder;
import static org.ruvale.query.expression.Expressions.step;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.PossibleValues;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.plan.Tabulation.Histogram;

/**
 * The noised statistics, sensitivities, shares of epsilon and thresholded counts of each measure.
 */
public final class MeasureStatistics {
  /** The largest range whose square, summed over 2^28 units, fits in a signed 64-bit integer. */
  private static final long MAX_BERNSTEIN_RANGE = 1 << 17;

  /** The count, mean and variance determine the count of each of this many values. */
  public static final int MOMENT_COUNT = 3;

  /** Times are summed in each cell as histograms of their digits in this base. */
  private static final int DIGIT_BASE = 4;

  private MeasureStatistics() {}

  static Section specifyMeasure(Measure measure) {
    return switch (measure) {
      case Measure.Count() -> thresholdTotal(countCells(List.of()), List.of());
      case Measure.Rate(Expression event) ->
          thresholdEventAndComplement(List.of(), event, List.of());
      case Measure.StandardizedRate rate ->
          thresholdEventAndComplement(rate.strata(), rate.event(), List.of());
      case Measure.Mean mean -> specifyMean(mean.value());
      case Measure.Quantiles x -> thresholdTotal(countCells(List.of(x.bin())), List.of());
      case Measure.Incidence(BoundedValue days, Expression event) -> {
        var vector = new StatisticVector("person time", days.getRadius(), 1);
        LinearForm centredTime = combineMoments(days, -days.getRadius(), days.getSlope(), 0);
        yield thresholdEventAndComplement(List.of(), event, List.of(new Row(vector, centredTime)));
      }
      case Measure.Survival survival -> specifySurvival(survival);
      case Measure.RiskCurve curve -> new CurveStatistics(curve).toSection();
      case Measure.WeightedMean mean -> WeightStatistics.specifyMean(mean);
      case Measure.SegmentRegression regression -> new SegmentStatistics(regression).toSection();
      case Measure.LinearRegression regression -> new RegressionMoments(regression).toSection();
      case Measure.NewtonRegression regression -> FitStatistics.specifyStart(regression);
      case Measure.PatternRegression(
              var model,
              var covariates,
              Expression event,
              FollowUp followUp) -> {
        List<Factor> factors = covariates.stream().map(RegressionTerm::toFactor).toList();
        yield followUp == null
            ? thresholdEventAndComplement(factors, event, List.of())
            : specifyFollowUp(factors, event, followUp, model == Measure.Model.COX);
      }
    };
  }

  /** Returns the values whose counts are the statistics of a mean, or none if moments are. */
  public static List<Long> listCountedValues(BoundedValue value) {
    List<Long> values = PossibleValues.listValues(value.steps());
    return values.size() < 2 ? List.of() : values;
  }

  /**
   * Returns the three statistics of a mean as coefficients of the sums of 1, u and u^2, for u from
   * 0 to R. The Bernstein polynomials (R-u)^2, 2u(R-u) and u^2 are non-negative and add up to R^2,
   * so count, mean and variance each use all of epsilon. Where their sums could overflow, the
   * statistics are R-u, u and the centred square, with epsilon split between the last and the rest.
   */
  public static long[][] getMeanCoefficients(BoundedValue value) {
    long range = value.range();
    if (range <= MAX_BERNSTEIN_RANGE) {
      return new long[][] {{range * range, -2 * range, 1}, {0, 2 * range, -2}, {0, 0, 1}};
    }
    long radius = Math.ceilDiv(range, 2);
    long square = Math.multiplyExact(radius, radius);
    return new long[][] {{range, -1, 0}, {0, 1, 0}, {square - square / 2, -2 * radius, 1}};
  }

  /**
   * If all but a few units are at one bound, the mean counts those few, so each side has a
   * threshold. The units at min add to a last row instead of the first, so that the other rows
   * count the units above min, however wide the bounds are.
   */
  private static Section specifyMean(BoundedValue value) {
    List<Long> values = listCountedValues(value);
    if (!values.isEmpty()) {
      return specifyDiscreteMean(value.steps(), values);
    }
    long[][] coefficients = getMeanCoefficients(value);
    boolean bernstein = value.range() <= MAX_BERNSTEIN_RANGE;
    var main = new StatisticVector(bernstein ? "moments" : "count and sum", coefficients[0][0], 3);
    StatisticVector square =
        bernstein ? main : new StatisticVector("sum of squares", coefficients[2][0], 1);
    var rows = new ArrayList<Row>();
    for (long[] row : coefficients) {
      rows.add(new Row(rows.size() < 2 ? main : square, combineMoments(value, row)));
    }
    LinearForm atMin =
        LinearForm.sumProducts(equal(value.steps(), FALSE), TRUE).times(main.sensitivity);
    rows.set(0, new Row(main, rows.getFirst().value().plus(atMin, -1)));
    rows.add(new Row(main, atMin));
    return new Section(
        rows,
        List.of(
            ThresholdedCount.ofSum(bernstein ? List.of(0, 1, 3) : List.of(0, 3), main.sensitivity),
            ThresholdedCount.ofSum(listIndexes(0, bernstein ? 3 : 2), main.sensitivity)));
  }

  /** Thresholds the units with each value if the result determines them, else those without it. */
  private static Section specifyDiscreteMean(Expression steps, List<Long> values) {
    int count = values.size();
    Expression level =
        step(steps, values.subList(1, count), LongStream.range(0, count).boxed().toList());
    List<Factor> table = List.of(new Factor(level, count));
    var thresholds = new ArrayList<ThresholdedCount>();
    for (Integer row : listIndexes(0, count)) {
      thresholds.add(
          count <= MOMENT_COUNT
              ? ThresholdedCount.ofRow(table, row, row)
              : ThresholdedCount.ofSum(
                  listIndexes(0, count).stream().filter(x -> !x.equals(row)).toList(), 1));
    }
    return new Section(countCells(table), thresholds);
  }

  /**
   * Rows of each interval: the events of each subinterval, the censorings of each subinterval, and
   * the censorings of the last time step. The last row has the units that outlast all intervals.
   * Flags: the events and the censorings of each interval.
   */
  private static Section specifySurvival(Measure.Survival survival) {
    List<Row> cells = countCells(List.of(survival.slot(), new Factor(survival.event(), 2)));
    var rows = new ArrayList<Row>();
    var flags = new ArrayList<List<ThresholdedCount>>();
    int slot = 0;
    for (List<Long> widths : survival.widths()) {
      int first = rows.size();
      int count = widths.size();
      for (int index = slot; index < slot + count; index++) {
        rows.add(cells.get(2 * index + 1));
      }
      rows.add(addRows(rows.removeLast(), cells.get(2 * (slot + count) + 1)));
      for (int index = slot; index <= slot + count; index++) {
        rows.add(cells.get(2 * index));
      }
      flags.add(List.of(ThresholdedCount.ofSum(listIndexes(first, first + count), 1)));
      flags.add(List.of(ThresholdedCount.ofSum(listIndexes(first + count, rows.size()), 1)));
      slot += count + 1;
    }
    rows.add(addRows(cells.get(2 * slot), cells.get(2 * slot + 1)));
    return thresholdTotal(rows, flags);
  }

  /**
   * Rows of each pattern, interval of exit and event value: the unit weight minus the elapsed time,
   * and the elapsed time. They add up to the unit weight, so events and times share all of epsilon.
   * With {@code separatesCompleted}, the units that are followed to the end of the last interval
   * add their weight to a further row of their pattern instead.
   */
  private static Section specifyFollowUp(
      List<Factor> factors, Expression event, FollowUp followUp, boolean separatesCompleted) {
    var table = new ArrayList<>(factors);
    table.addAll(List.of(followUp.interval(), new Factor(event, 2)));
    var digits = new ArrayList<Histogram>();
    for (long place = 1;
        place == 1 || place <= followUp.offset().getRange().max();
        place *= DIGIT_BASE) {
      var digit = new Factor(remainder(divide(followUp.offset(), place), DIGIT_BASE), DIGIT_BASE);
      digits.add(new Histogram(Stream.concat(table.stream(), Stream.of(digit)).toList(), false));
    }
    var vector = new StatisticVector("events and person time", followUp.getUnitWeight(), 1);
    var rows = new ArrayList<Row>();
    var eventRows = new ArrayList<Integer>();
    for (int cell = 0, cellCount = Tabulation.countCells(table); cell < cellCount; cell++) {
      LinearForm weight = LinearForm.ZERO;
      LinearForm elapsed = LinearForm.ZERO;
      for (int value = 0; value < DIGIT_BASE; value++) {
        int digitCell = cell * DIGIT_BASE + value;
        weight = weight.plus(LinearForm.of(digits.getFirst(), digitCell), vector.sensitivity);
        long coefficient = value * followUp.getStepWeight(cell / 2 % followUp.widths().size());
        for (Histogram digit : digits) {
          elapsed = elapsed.plus(LinearForm.of(digit, digitCell), coefficient);
          coefficient *= DIGIT_BASE;
        }
      }
      rows.addAll(List.of(new Row(vector, weight.plus(elapsed, -1)), new Row(vector, elapsed)));
      if (cell % 2 == 1) {
        eventRows.addAll(listIndexes(rows.size() - 2, rows.size()));
      }
    }
    if (separatesCompleted) {
      moveCompletedUnits(factors, event, followUp, rows);
    }
    return new Section(rows, List.of(ThresholdedCount.ofSum(eventRows, vector.sensitivity)));
  }

  private static void moveCompletedUnits(
      List<Factor> factors, Expression event, FollowUp followUp, List<Row> rows) {
    int last = followUp.widths().size() - 1;
    long width = followUp.widths().get(last);
    var table =
        new Histogram(LinearForm.appendCondition(factors, followUp.isCompleted(event)), false);
    StatisticVector vector = rows.getFirst().vector();
    long elapsed = width * followUp.getStepWeight(last);
    for (int pattern = 0; pattern < Tabulation.countCells(factors); pattern++) {
      LinearForm count = LinearForm.of(table, 2 * pattern + 1);
      int row = 4 * (pattern * (last + 1) + last);
      rows.set(
          row, new Row(vector, rows.get(row).value().plus(count, elapsed - vector.sensitivity)));
      rows.set(row + 1, new Row(vector, rows.get(row + 1).value().plus(count, -elapsed)));
      rows.add(new Row(vector, count.times(vector.sensitivity)));
    }
  }

  private static Section thresholdTotal(List<Row> rows, List<List<ThresholdedCount>> flags) {
    var total = new ThresholdedCount(List.of(), 0, listIndexes(0, rows.size()), List.of(), 1);
    return new Section(rows, List.of(total), flags);
  }

  /** Rows: the non-events and the events of each stratum, then {@code extraRows}. */
  static Section thresholdEventAndComplement(
      List<Factor> strata, Expression event, List<Row> extraRows) {
    List<Row> cells = countCells(LinearForm.appendCondition(strata, event));
    var thresholds = new ArrayList<ThresholdedCount>();
    for (int value = 0; value < 2; value++) {
      List<Integer> rows =
          IntStream.iterate(value, x -> x < cells.size(), x -> x + 2).boxed().toList();
      thresholds.add(
          new ThresholdedCount(List.of(new Factor(event, 2)), value, rows, List.of(), 1));
    }
    return new Section(Stream.concat(cells.stream(), extraRows.stream()).toList(), thresholds);
  }

  static List<Row> countCells(List<Factor> table) {
    var histogram = new Histogram(table, false);
    var vector = new StatisticVector("counts", 1, 3);
    return IntStream.range(0, histogram.getCellCount())
        .mapToObj(cell -> new Row(vector, LinearForm.of(histogram, cell)))
        .toList();
  }

  static List<Integer> listIndexes(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  private static Row addRows(Row left, Row right) {
    return new Row(left.vector(), left.value().plus(right.value(), 1));
  }

  private static LinearForm combineMoments(BoundedValue value, long... coefficients) {
    return LinearForm.UNIT_COUNT
        .times(coefficients[0])
        .plus(LinearForm.sumProducts(value.steps(), TRUE), coefficients[1])
        .plus(LinearForm.sumProducts(value.steps(), value.steps()), coefficients[2]);
  }
}
