package org.ruvale.query.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.ExpressionProgram;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;

/** Computes a plan's totals one person at a time, as the documentation of {@link Plan} states. */
public final class PlaintextTally {
  /** Receives one addend of the total at {@code totalIndex}, in (group, total) order. */
  public interface Sink {
    void addToTotal(int totalIndex, long addend);

    /** Receives a counted unit's values of {@link Tabulation#listFitColumns}. */
    default void addUnit(long[] fitColumns) {}
  }

  private final Plan plan;
  private final PlaintextEpisodes episodes;
  private final int totalCount;
  private final List<Expression> fitColumns;
  private final Map<Expression, ExpressionProgram> programs = new ConcurrentHashMap<>();

  public PlaintextTally(Plan plan) {
    this.plan = plan;
    this.episodes = new PlaintextEpisodes(plan);
    this.fitColumns = plan.tabulation().listFitColumns();
    this.totalCount = plan.tabulation().getTotalCount();
  }

  /** Returns the totals of persons, each a list of records as {@link #addPerson} takes them. */
  public long[] computeTotals(Iterable<List<long[]>> persons) {
    long[] totals = new long[plan.tabulation().getGroupCount() * totalCount];
    persons.forEach(records -> addPerson(records, (index, addend) -> totals[index] += addend));
    return totals;
  }

  /** Each record has the values of the plan's columns; they are in slot order. */
  public void addPerson(List<long[]> columnValues, Sink sink) {
    List<long[]> records = episodes.appendInputs(columnValues);
    Plan.Index index = plan.index();
    Set<Integer> countedTotals = new HashSet<>();
    var person = new Unit(records, null);
    if (index == null) {
      if (!records.isEmpty()) {
        addUnit(person, countedTotals, sink);
      }
      return;
    }
    List<long[]> candidates = person.sortPassing(records, index.filter(), index.orderKey());
    (index.last() ? candidates.reversed() : candidates)
        .stream()
            .limit(index.limit())
            .forEach(x -> addUnit(new Unit(records, x), countedTotals, sink));
  }

  private void addUnit(Unit unit, Set<Integer> countedTotals, Sink sink) {
    var values = new ExpressionInterpreter(input -> unit.readInput(input, null));
    int firstGroup = 0;
    for (Tabulation part : plan.tabulation().listParts()) {
      if (values.evaluateExpression(part.filter()) == 1) {
        sink.addUnit(fitColumns.stream().mapToLong(values::evaluateExpression).toArray());
        int group = firstGroup + findCell(part.groups(), values);
        addToTallies(part, group * totalCount, values, countedTotals, sink);
      }
      firstGroup += part.getGroupCount();
    }
  }

  private static void addToTallies(
      Tabulation part,
      int firstTotal,
      ExpressionInterpreter unit,
      Set<Integer> countedTotals,
      Sink sink) {
    int total = firstTotal;
    for (Tabulation.Tally tally : part.tallies()) {
      switch (tally) {
        case Tabulation.ProductSum(Expression left, Expression right) ->
            sink.addToTotal(total, unit.evaluateExpression(left) * unit.evaluateExpression(right));
        case Tabulation.Histogram(var factors, boolean countsPersons) -> {
          int cell = total + findCell(factors, unit);
          sink.addToTotal(cell, countedTotals.add(cell) || !countsPersons ? 1 : 0);
        }
      }
      total += tally.getCellCount();
    }
  }

  /** One unit's inputs. Each variable is computed once. */
  private final class Unit {
    private final List<long[]> records;
    private final long @Nullable [] indexRecord;
    private final @Nullable Long[] variables = new Long[plan.variables().size()];

    Unit(List<long[]> records, long @Nullable [] indexRecord) {
      this.records = records;
      this.indexRecord = indexRecord;
    }

    long readInput(Input input, long @Nullable [] record) {
      return switch (input) {
        case Input.IndexValue(int index) ->
            evaluateOnRecord(
                requireNonNull(plan.index()).values().get(index), requireNonNull(indexRecord));
        case Input.VariableValue(int index) -> {
          Long known = variables[index];
          long value = known == null ? computeVariable(plan.variables().get(index)) : known;
          variables[index] = value;
          yield value;
        }
        default -> requireNonNull(record)[episodes.getValueIndex(input)];
      };
    }

    List<long[]> sortPassing(List<long[]> eligible, Expression filter, Expression orderKey) {
      return eligible.stream()
          .filter(record -> evaluateOnRecord(filter, record) == 1)
          .sorted(Comparator.comparingLong(record -> evaluateOnRecord(orderKey, record)))
          .toList();
    }

    private long computeVariable(Plan.Variable variable) {
      List<long[]> eligible = new ArrayList<>(records);
      if (variable.excludeIndex()) {
        eligible.remove(indexRecord);
      }
      LongStream values =
          sortPassing(eligible, variable.filter(), variable.orderKey()).stream()
              .mapToLong(record -> evaluateOnRecord(variable.value(), record));
      return switch (variable.aggregate()) {
        case EXISTS -> values.findAny().isPresent() ? 1 : 0;
        case COUNT, SUM -> values.sum();
        case MIN -> values.min().orElse(0);
        case MAX -> values.max().orElse(0);
        case FIRST -> values.findFirst().orElse(0);
        case LAST -> values.reduce(0, (_, next) -> next);
        case MIN_SPAN -> {
          long[] sorted = values.sorted().toArray();
          int distance = variable.spanCount() - 1;
          yield IntStream.range(distance, sorted.length)
              .mapToLong(i -> sorted[i] - sorted[i - distance])
              .min()
              .orElse(0);
        }
      };
    }

    private long evaluateOnRecord(Expression root, long[] record) {
      return programs.computeIfAbsent(root, _ -> new ExpressionProgram(List.of(root)))
          .evaluateRoots(input -> readInput(input, record))[0];
    }
  }

  private static int findCell(List<Tabulation.Factor> factors, ExpressionInterpreter unit) {
    int cell = 0;
    for (Tabulation.Factor factor : factors) {
      cell = cell * factor.levelCount() + (int) unit.evaluateExpression(factor.level());
    }
    return cell;
  }
}
