package org.ruvale.circuit.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.expression.ExpressionCompiler;
import org.ruvale.circuit.record.RecordProgram.SplitFilter;
import org.ruvale.circuit.tally.UnitFields;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan;

/**
 * Builds the circuit from the records of one bucket to its units. A record wire has one row for
 * each slot, and a unit wire has one row.
 */
final class BucketBuilder {
  private final RecordProgram program;
  private final ChunkWires wires;
  private final Set<String> derivedKeys;
  private final int slotCount;
  private final ExpressionCompiler records;

  BucketBuilder(RecordProgram program, ChunkWires wires, Set<String> derivedKeys) {
    this.program = program;
    this.wires = wires;
    this.derivedKeys = derivedKeys;
    this.slotCount = wires.slotCount;
    this.records = wires.createCompiler();
  }

  BucketCircuit compileCircuit(int partyIndex, @Nullable BitSet knownPlanes) {
    Plan.Index index = program.plan.index();
    // Only selected persons are live. Each has a record that meets a condition of the selection.
    Plan.Selection preselection = program.plan.selection();
    boolean hasFirstUnit =
        preselection != null
            && (index == null || preselection.conditions().contains(index.filter()));
    if (index == null) {
      Bit exists = hasFirstUnit ? Bit.ONE : Rows.reduceOr(wires.present, slotCount);
      return BucketCircuit.compileSingleUnit(
          partyIndex, wires, buildUnit(null, exists), knownPlanes);
    }
    Bit candidates = records.compileCondition(index.filter()).and(wires.present);
    int unitCount = program.countUnits(slotCount);
    if (unitCount == 1) {
      Selection selection = selectRecord(candidates, index.orderKey(), index.last());
      Bit exists = hasFirstUnit ? Bit.ONE : selection.exists();
      return BucketCircuit.compileSingleUnit(
          partyIndex, wires, buildUnit(selection, exists), knownPlanes);
    }
    checkArgument(!index.last(), "an index with limit %s cannot be the last record", index.limit());
    List<Selection> selections =
        hasOrderMatrix(index.orderKey())
            ? selectByMatrix(candidates, index.orderKey(), false, unitCount)
            : Selection.selectSmallest(
                slotCount, candidates, records.compile(index.orderKey()), unitCount);
    var parameter = new Selection(slotCount, Bit.input(slotCount), Bit.input());
    List<Bit> unit = buildUnit(parameter, parameter.exists());
    return BucketCircuit.compileUnits(
        partyIndex, wires, program.parts.getFirst(), parameter, selections, unit);
  }

  private List<Bit> buildUnit(@Nullable Selection index, Bit exists) {
    return new UnitBuilder(index).buildUnit(exists);
  }

  private Selection selectRecord(Bit candidates, Expression orderKey, boolean selectsLast) {
    if (slotCount == 1) {
      return new Selection(slotCount, candidates, candidates);
    }
    if (hasOrderMatrix(orderKey)) {
      return selectByMatrix(candidates, orderKey, selectsLast, 1).getFirst();
    }
    return new Tournament(slotCount, candidates, records.compile(orderKey), selectsLast, wires.goal)
        .getSelection();
  }

  private List<Selection> selectByMatrix(
      Bit candidates, Expression orderKey, boolean selectsLast, int count) {
    Bit matrix = getMatrix(requireNonNull(program.findOrder(orderKey)));
    return OrderMatrix.selectCandidates(slotCount, matrix, candidates, selectsLast, count);
  }

  private boolean hasOrderMatrix(Expression orderKey) {
    Derivation order = program.findOrder(orderKey);
    return order != null && derivedKeys.contains(order.getKey());
  }

  private static boolean isIndexValue(Expression expression) {
    return expression.getOperator() == Operator.INPUT
        && expression.getInput() instanceof Input.IndexValue;
  }

  private Bit getMatrix(Derivation derivation) {
    return wires.getMatrix(derivation.getKey(), derivation.getRowCount(slotCount));
  }

  /** Builds one unit. Variables with the same filter share its gates and its selections. */
  private final class UnitBuilder {
    private record Filter(Expression expression, boolean excludesIndex) {}

    private final @Nullable Selection index;
    private final ExpressionCompiler pairs =
        wires.createCompiler(this::selectIndexValue, this::getVariable);
    private final Map<Filter, Bit> filters = new HashMap<>();
    private final IdentityHashMap<Bit, Bit> existenceByFilter = new IdentityHashMap<>();
    private final Map<Integer, BitVector> variables = new HashMap<>();

    UnitBuilder(@Nullable Selection index) {
      this.index = index;
    }

    /** Returns the unit's planes for each part of the tabulation. */
    List<Bit> buildUnit(Bit exists) {
      // Another aggregate may show for free whether its filter passes any record.
      List<Plan.Variable> definitions = program.plan.variables();
      for (int variable = 0; variable < definitions.size(); variable++) {
        if (definitions.get(variable).aggregate() != Plan.Aggregate.EXISTS) {
          var _ = getVariable(variable);
        }
      }
      Bit isUnit = exists.and(wires.live);
      List<Bit> planes = new ArrayList<>();
      for (UnitFields part : program.parts) {
        Bit isCounted = isUnit.and(pairs.compileCondition(part.getTabulation().filter()));
        planes.addAll(
            part.flattenUnit(new UnitFields.Unit(isCounted, buildFields(part, isCounted))));
      }
      return planes;
    }

    private BitVector getVariable(int variableIndex) {
      BitVector value = variables.get(variableIndex);
      if (value == null) {
        value = buildVariable(program.plan.variables().get(variableIndex));
        variables.put(variableIndex, value);
      }
      return value;
    }

    /** Masking the selection instead of the selected values costs a gate a slot, not a plane. */
    private List<BitVector> buildFields(UnitFields part, Bit isCounted) {
      List<Expression> fields = part.listExpressions();
      int selectedWidth =
          fields.stream()
              .filter(BucketBuilder::isIndexValue)
              .mapToInt(f -> f.getRange().getWidth())
              .sum();
      Selection counted =
          index != null && slotCount > 1 && slotCount < selectedWidth
              ? new Selection(slotCount, index.oneHot().and(isCounted), isCounted)
              : null;
      return fields.stream()
          .map(field ->
              counted != null && isIndexValue(field)
                  ? counted.selectOrZero(
                      compileIndexValue(((Input.IndexValue) field.getInput()).index()))
                  : pairs.compile(field).and(isCounted))
          .toList();
    }

    private BitVector compileIndexValue(int valueIndex) {
      return records.compile(requireNonNull(program.plan.index()).values().get(valueIndex));
    }

    private BitVector selectIndexValue(int valueIndex) {
      Expression value = requireNonNull(program.plan.index()).values().get(valueIndex);
      return value.getOperator() == Operator.INPUT
              && value.getInput() instanceof Input.EpisodeEnd(int definitionIndex)
          ? wires.getEpisodes(definitionIndex).selectEnd(requireNonNull(index))
          : requireNonNull(index).selectValue(records.compile(value));
    }

    /** Returns the variable minus the minimum of its range. */
    private BitVector buildVariable(Plan.Variable variable) {
      // A filter may read variables, which add their own filters.
      var filter = new Filter(variable.filter(), variable.excludeIndex());
      Bit passes = filters.containsKey(filter) ? filters.get(filter) : buildFilter(filter);
      filters.put(filter, passes);
      Expression value = variable.value();
      long valueMin = value.getRange().min();
      return switch (variable.aggregate()) {
        case EXISTS ->
            BitVector.of(existenceByFilter.getOrDefault(passes, Rows.reduceOr(passes, slotCount)));
        case COUNT -> rebase(Rows.countRows(passes, slotCount), 0, variable);
        case SUM -> rebase(sumValues(passes, variable), 0, variable);
        case MIN, MAX -> {
          boolean isMax = variable.aggregate() == Plan.Aggregate.MAX;
          if (hasOrderMatrix(value)) {
            yield selectVariable(passes, value, isMax, variable);
          }
          Tournament tournament =
              new Tournament(slotCount, passes, pairs.compile(value), isMax, wires.goal);
          existenceByFilter.put(passes, tournament.getSelection().exists());
          yield rebase(tournament.getWinningKey(), valueMin, variable);
        }
        case FIRST -> selectVariable(passes, variable.orderKey(), false, variable);
        case LAST -> selectVariable(passes, variable.orderKey(), true, variable);
        case MIN_SPAN ->
            Spans.findMinSpan(
                slotCount, passes, pairs.compile(value), variable.spanCount(), wires.goal);
      };
    }

    private BitVector selectVariable(
        Bit passes, Expression orderKey, boolean selectsLast, Plan.Variable variable) {
      Selection selection = selectRecord(passes, orderKey, selectsLast);
      existenceByFilter.put(passes, selection.exists());
      Expression value = variable.value();
      return rebase(selection.selectValue(pairs.compile(value)), value.getRange().min(), variable);
    }

    /** Returns the sum in two's complement: the offset values, plus their minimum for each. */
    private BitVector sumValues(Bit passes, Plan.Variable variable) {
      int width = variable.range().getWidth();
      BitVector valueMin = BitVector.constant(variable.value().getRange().min(), width);
      return Rows.sumRows(pairs.compile(variable.value()).and(passes), slotCount, wires.goal)
          .add(valueMin.multiply(Rows.countRows(passes, slotCount), width), width);
    }

    private BitVector rebase(BitVector planes, long offset, Plan.Variable variable) {
      int width = variable.range().getWidth();
      return wires.goal.add(
          planes, BitVector.constant(offset - variable.range().min(), width), width);
    }

    private Bit buildFilter(Filter filter) {
      SplitFilter split = requireNonNull(program.splitFilters.get(filter.expression()));
      boolean excludesIndex = filter.excludesIndex() && index != null;
      if (excludesIndex && slotCount == 1) {
        return Bit.ZERO;
      }
      // Equal gates merge, so what other filters have too comes first.
      Bit passes = pairs.compileCondition(split.common()).and(wires.present);
      Derivation window = split.window();
      if (slotCount == 1 && split.windowAtIndex().isConstant()) {
        passes = passes.and(pairs.compileCondition(split.windowAtIndex()));
      } else if (window != null && derivedKeys.contains(window.getKey())) {
        passes = passes.and(selectWindow(window, excludesIndex));
      } else {
        if (excludesIndex && !split.windowAtIndex().equals(Expressions.FALSE)) {
          passes = passes.and(requireNonNull(index).oneHot().not());
        }
        if (window != null) {
          passes = passes.and(pairs.compileCondition(window.getExpression()));
        }
      }
      return passes.and(pairs.compileCondition(split.own()));
    }

    /** Returns the index record's row of the window's matrix. */
    private Bit selectWindow(Derivation window, boolean excludesIndex) {
      if (slotCount == 1) {
        return getMatrix(window);
      }
      RowTerms.Builder terms = new RowTerms.Builder(slotCount);
      for (int slot = 0; slot < slotCount; slot++) {
        for (int anchor = 0; anchor < slotCount; anchor++) {
          if (!excludesIndex || anchor != slot) {
            terms.add(slot, anchor * slotCount + slot, anchor);
          }
        }
      }
      return getMatrix(window).sumProducts(requireNonNull(index).oneHot(), terms.build());
    }
  }
}
