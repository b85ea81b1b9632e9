package org.ruvale.query.disclosure;

import static org.ruvale.query.disclosure.CountedSet.MISSING_POINTER;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.not;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;

/** Lists the {@link CountedSet}s of one measure, on the rows of {@link MeasureStatistics}. */
final class CountedSets {
  private final Expression complete;
  private final BitSet groupRows;
  private final BitSet completeRows;
  private final Map<Expression, CountedSet> sets = new LinkedHashMap<>();

  private CountedSets(Study.Entry entry, Section section) {
    complete = entry.complete();
    groupRows = section.findGroupRows();
    completeRows = groupRows.get(0, section.rows().size() - entry.countExcludedRows());
  }

  static List<CountedSet> listSets(Study.Entry entry, Section section) {
    var builder = new CountedSets(entry, section);
    builder.addSet(TRUE, builder.completeRows, MISSING_POINTER);
    switch (entry.measure()) {
      case Measure.Rate rate -> builder.addEventSets(rate.event());
      case Measure.StandardizedRate rate -> builder.addEventSets(rate.event());
      case Measure.Incidence incidence -> builder.addEventSets(incidence.event());
      case Measure.Mean mean -> builder.addValueSets(mean);
      case Measure.Survival survival -> builder.addLifeTableSets(survival);
      case Measure.WeightedMean mean -> builder.addWeightedSets(mean);
      case Measure.Count _,
          Measure.RiskCurve _,
          Measure.Quantiles _,
          Measure.LinearRegression _,
          Measure.EventRegression _ -> {}
    }
    return List.copyOf(builder.sets.values());
  }

  private void addEventSets(Expression event) {
    addSet(event, selectAlternateRows(1), "/events");
    addSet(not(event), selectAlternateRows(0), CountedSet.NON_EVENTS_POINTER);
  }

  private void addValueSets(Measure.Mean mean) {
    List<Long> values = MeasureStatistics.listCountedValues(mean.value());
    if (values.size() <= MeasureStatistics.MOMENT_COUNT) {
      for (int row = 0; row < values.size(); row++) {
        Expression hasValue = equal(mean.value().steps(), constant(values.get(row)));
        addSet(hasValue, selectRows(row, row + 1), "/mean");
      }
    }
  }

  /** The weights of some units may be known, so the estimate counts as showing its events. */
  private void addWeightedSets(Measure.WeightedMean mean) {
    if (mean.value().range() == 1) {
      int end = mean.weight().getRowsPerCell();
      String pointer = mean.isRate() ? "/rate" : "/mean";
      addSet(mean.value().steps(), selectRows(end, 2 * end), pointer);
      addSet(not(mean.value().steps()), selectRows(0, end), pointer);
    }
  }

  private void addLifeTableSets(Measure.Survival survival) {
    int slot = 0;
    int row = 0;
    var eventRows = new BitSet();
    for (int index = 0; index < survival.widths().size(); index++) {
      int size = survival.widths().get(index).size();
      int endRow = row + 2 * size + 1;
      String prefix = "/intervals/" + index;
      Expression hasExited = less(survival.slot().level(), constant(slot));
      slot += size + 1;
      Expression exits = and(not(hasExited), less(survival.slot().level(), constant(slot)));
      addSet(not(hasExited), selectRows(row, completeRows.length()), prefix + "/at_risk");
      addSet(hasExited, selectRows(0, row), prefix + "/at_risk");
      addSet(and(exits, survival.event()), selectRows(row, row + size), prefix + "/events");
      addSet(
          and(exits, not(survival.event())), selectRows(row + size, endRow), prefix + "/censored");
      eventRows.set(row, row + size);
      if (index > 0) {
        addSet(
            and(less(survival.slot().level(), constant(slot)), survival.event()),
            (BitSet) eventRows.clone(),
            prefix + CountedSet.CUMULATIVE_EVENTS_SUFFIX);
      }
      row = endRow;
    }
  }

  /** Adds the units without a null for which {@code condition} holds. */
  private void addSet(Expression condition, BitSet rows, String pointer) {
    var set = new CountedSet(and(complete, condition), rows, pointer);
    if (set.members().getOperator() == Operator.NOT) {
      set = new CountedSet(not(set.members()), set.getComplementRows(groupRows), pointer);
    }
    if (!set.members().isConstant()) {
      sets.putIfAbsent(set.members(), set);
    }
  }

  private BitSet selectAlternateRows(int first) {
    return IntStream.iterate(first, completeRows::get, row -> row + 2)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private static BitSet selectRows(int from, int to) {
    var rows = new BitSet();
    rows.set(from, to);
    return rows;
  }
}
