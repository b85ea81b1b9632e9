package org.ruvale.query.privacy;

import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * Statistics that are released together, and the counts that must all be large enough for that.
 *
 * @param flags further conjunctions of gates; a result shows a count of the rows only if it is
 *     among {@code gatedCounts} or its flag passed
 */
record Section(List<Row> rows, List<GatedCount> gatedCounts, List<List<GatedCount>> flags) {
  Section(List<Row> rows, List<GatedCount> gatedCounts) {
    this(rows, gatedCounts, List.of());
  }

  /**
   * Statistics that share one part of epsilon. One unit changes them by at most {@code sensitivity}
   * in the L1 norm, over all groups. Blocks are compared by identity, because their names come from
   * the query and two equal names must not share one part of epsilon.
   */
  static final class Block {
    final String name;
    final long sensitivity;

    /** The block's part of epsilon, relative to the section's other blocks. */
    final double weight;

    Block(String name, long sensitivity, double weight) {
      this.name = name;
      this.sensitivity = sensitivity;
      this.weight = weight;
    }
  }

  /** One statistic. */
  record Row(Block block, LinearForm value) {}

  /**
   * The rows at {@code added} minus those at {@code subtracted}. Each unit adds from 0 to {@code
   * multiple} to that sum, so a large sum proves many units.
   *
   * @param table if not null, the sum is {@code multiple} times the units in {@code cell} of it
   */
  record GatedCount(
      @Nullable List<Factor> table,
      int cell,
      List<Integer> added,
      List<Integer> subtracted,
      long multiple) {
    static GatedCount ofRow(List<Factor> table, int cell, int row) {
      return new GatedCount(table, cell, List.of(row), List.of(), 1);
    }

    static GatedCount ofSum(List<Integer> rows, long multiple) {
      return new GatedCount(null, 0, rows, List.of(), multiple);
    }

    private GatedCount restrictTo(Expression condition) {
      return table == null
          ? this
          : new GatedCount(
              LinearForm.appendCondition(table, condition),
              2 * cell + 1,
              added,
              subtracted,
              multiple);
    }
  }

  Stream<GatedCount> streamAllGatedCounts() {
    return Stream.concat(gatedCounts.stream(), flags.stream().flatMap(List::stream));
  }

  /** Returns this section over the units for which {@code condition} holds. */
  Section restrictTo(Expression condition) {
    if (condition.equals(TRUE)) {
      return this;
    }
    return new Section(
        rows.stream().map(row -> new Row(row.block, row.value.restrictTo(condition))).toList(),
        gatedCounts.stream().map(count -> count.restrictTo(condition)).toList(),
        flags.stream()
            .map(flag -> flag.stream().map(count -> count.restrictTo(condition)).toList())
            .toList());
  }

  /**
   * Appends a row and a flag for the units with {@code condition}. It costs no epsilon, provided
   * that those units add nothing to the other rows.
   */
  Section appendDisjointCount(Expression condition) {
    Block block = rows.getFirst().block;
    var row = new Row(block, LinearForm.UNIT_COUNT.restrictTo(condition).times(block.sensitivity));
    List<GatedCount> flag = List.of(GatedCount.ofSum(List.of(rows.size()), block.sensitivity));
    return new Section(
        Stream.concat(rows.stream(), Stream.of(row)).toList(),
        gatedCounts,
        Stream.concat(flags.stream(), Stream.of(flag)).toList());
  }
}
