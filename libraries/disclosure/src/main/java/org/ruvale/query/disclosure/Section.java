package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * Statistics that are released together, and the counts that must all be large enough for that.
 *
 * @param flags further conjunctions of thresholds; a result shows a count of the rows only if it is
 *     among {@code thresholdedCounts} or its flag passed
 */
record Section(
    List<Row> rows, List<ThresholdedCount> thresholdedCounts, List<List<ThresholdedCount>> flags) {
  Section(List<Row> rows, List<ThresholdedCount> thresholdedCounts) {
    this(rows, thresholdedCounts, List.of());
  }

  /**
   * Statistics that share one part of epsilon. One unit changes them by at most {@code sensitivity}
   * in the L1 norm, over all groups. Vectors are compared by identity, because their names come
   * from the query and two equal names must not share one part of epsilon.
   */
  static final class StatisticVector {
    final String name;
    final long sensitivity;

    /** The vector's part of epsilon, relative to the section's other vectors. */
    final double weight;

    StatisticVector(String name, long sensitivity, double weight) {
      this.name = name;
      this.sensitivity = sensitivity;
      this.weight = weight;
    }
  }

  /** One statistic. */
  record Row(StatisticVector vector, LinearForm value) {}

  /**
   * The rows at {@code added} minus those at {@code subtracted}. Each unit adds from 0 to {@code
   * multiple} to that sum, so a large sum proves many units.
   *
   * @param table if not null, the sum is {@code multiple} times the units in {@code cell} of it
   */
  record ThresholdedCount(
      @Nullable List<Factor> table,
      int cell,
      List<Integer> added,
      List<Integer> subtracted,
      long multiple) {
    static ThresholdedCount ofRow(List<Factor> table, int cell, int row) {
      return new ThresholdedCount(table, cell, List.of(row), List.of(), 1);
    }

    static ThresholdedCount ofSum(List<Integer> rows, long multiple) {
      return new ThresholdedCount(null, 0, rows, List.of(), multiple);
    }

    private ThresholdedCount restrictTo(Expression condition) {
      return table == null
          ? this
          : new ThresholdedCount(
              LinearForm.appendCondition(table, condition),
              2 * cell + 1,
              added,
              subtracted,
              multiple);
    }
  }

  /** Returns the rows of the first vector. Each unit adds its sensitivity to their sum. */
  BitSet findGroupRows() {
    return IntStream.range(0, rows.size())
        .filter(index -> rows.get(index).vector.equals(rows.getFirst().vector))
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  Stream<ThresholdedCount> streamAllThresholdedCounts() {
    return Stream.concat(thresholdedCounts.stream(), flags.stream().flatMap(List::stream));
  }

  /** Returns this section over the units for which {@code condition} holds. */
  Section restrictTo(Expression condition) {
    if (condition.equals(TRUE)) {
      return this;
    }
    return new Section(
        rows.stream().map(row -> new Row(row.vector, row.value.restrictTo(condition))).toList(),
        thresholdedCounts.stream().map(count -> count.restrictTo(condition)).toList(),
        flags.stream()
            .map(flag -> flag.stream().map(count -> count.restrictTo(condition)).toList())
            .toList());
  }

  /**
   * Appends a row for the units with {@code condition}. It costs no epsilon, provided that those
   * units add nothing to the other rows.
   */
  Section appendDisjointCount(Expression condition) {
    StatisticVector vector = rows.getFirst().vector;
    var row =
        new Row(vector, LinearForm.UNIT_COUNT.restrictTo(condition).times(vector.sensitivity));
    return new Section(
        Stream.concat(rows.stream(), Stream.of(row)).toList(), thresholdedCounts, flags);
  }

  /**
   * Appends a flag for the sum of the last {@code rowCount} rows of {@link #appendDisjointCount}.
   */
  Section flagLastRows(int rowCount) {
    List<Integer> indexes = MeasureStatistics.listIndexes(rows.size() - rowCount, rows.size());
    List<ThresholdedCount> flag =
        List.of(ThresholdedCount.ofSum(indexes, rows.getFirst().vector.sensitivity));
    return new Section(
        rows, thresholdedCounts, Stream.concat(flags.stream(), Stream.of(flag)).toList());
  }
}
