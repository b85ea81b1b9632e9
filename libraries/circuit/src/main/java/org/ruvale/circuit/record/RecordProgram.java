package org.ruvale.circuit.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.tally.UnitFields;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan;

/** Turns chunks of records into the planes of their units. It is thread-safe. */
public final class RecordProgram {
  /**
   * A variable's filter, split into the conjuncts that relate a record to the index record (its
   * window) and the rest.
   */
  record SplitFilter(Expression rest, @Nullable Derivation window) {}

  private record Variant(Chunk.Shape shape, CircuitGoal goal) {}

  final Plan plan;
  final UnitFields fields;
  final Map<Expression, SplitFilter> splitFilters = new HashMap<>();
  final Map<Expression, Derivation> orders = new HashMap<>();

  private final int partyIndex;
  private final Map<String, Derivation> derivations = new LinkedHashMap<>();
  private final Map<Variant, BucketCircuit> circuits = new ConcurrentHashMap<>();

  public RecordProgram(Plan plan, UnitFields fields, int partyIndex) {
    this.plan = plan;
    this.fields = fields;
    this.partyIndex = partyIndex;
    if (plan.index() != null) {
      addOrder(plan.index().orderKey());
    }
    for (Plan.Variable variable : plan.variables()) {
      addOrder(variable.orderKey());
      splitFilters.computeIfAbsent(variable.filter(), this::splitFilter);
    }
  }

  public List<Derivation> listDerivations() {
    return List.copyOf(derivations.values());
  }

  public SortedSet<Integer> listRequiredColumns(Chunk.Shape shape) {
    return getCircuit(shape).inputs().columnIndexes();
  }

  /** Like the rounds, it is for {@link CircuitGoal#FEW_GATES}. */
  public long getSentBitsPerPerson(Chunk.Shape shape) {
    return getCircuit(shape).getSentBitsPerPerson();
  }

  /** Returns 0 for several units of each person, whose circuit has only one goal. */
  public int getRoundCount(Chunk.Shape shape) {
    return countUnits(shape.slotCount()) > 1 ? 0 : getCircuit(shape).first().getRoundCount();
  }

  public long getMemoryBitsPerPerson(Chunk.Shape shape, CircuitGoal goal) {
    return getCircuit(shape, goal).getMemoryBitsPerPerson();
  }

  /** Returns the unit planes that can be non-zero, whatever the records' values are. */
  public BitSet getUsedPlanes(Chunk.Shape shape) {
    return (BitSet) getCircuit(shape).usedPlanes().clone();
  }

  /** Returns the number of words that the units of {@code chunks} fill. */
  public int countUnitWords(List<Chunk> chunks) {
    return chunks.stream()
        .mapToInt(chunk -> countUnits(chunk.slotCount()) * chunk.wordCount())
        .sum();
  }

  /**
   * Evaluates chunks with the same {@link #getUsedPlanes} in shared rounds, and concatenates their
   * units in {@code unitPlanes}, which has one element for each of those planes.
   */
  public void evaluate(
      Party party,
      List<Chunk> chunks,
      List<CircuitGoal> goals,
      List<SharedPlane> unitPlanes,
      long maxWordsPerPass,
      PlanePool pool) {
    List<BucketRun> runs = new ArrayList<>();
    int offset = 0;
    for (Chunk chunk : chunks) {
      BucketCircuit circuit = getCircuit(chunk.getShape(), goals.get(runs.size()));
      runs.add(new BucketRun(circuit, chunk, unitPlanes, offset, pool));
      offset += countUnits(chunk.slotCount()) * chunk.wordCount();
    }
    BucketRun.runAll(party, runs, maxWordsPerPass);
  }

  public int countUnits(int slotCount) {
    return plan.index() == null ? 1 : Math.min(slotCount, plan.index().limit());
  }

  private BucketCircuit getCircuit(Chunk.Shape shape) {
    return getCircuit(shape, CircuitGoal.FEW_GATES);
  }

  private BucketCircuit getCircuit(Chunk.Shape shape, CircuitGoal goal) {
    checkArgument(
        goal == CircuitGoal.FEW_GATES || countUnits(shape.slotCount()) == 1,
        "goal %s needs one unit for each person",
        goal);
    BitSet knownPlanes = goal == CircuitGoal.FEW_GATES ? null : getCircuit(shape).usedPlanes();
    return circuits.computeIfAbsent(
        new Variant(shape, goal),
        _ ->
            new BucketBuilder(
                    this, ChunkWires.createSelected(plan, shape, goal), shape.derivedKeys())
                .compileCircuit(partyIndex, knownPlanes));
  }

  private void addOrder(Expression orderKey) {
    if (!orderKey.isConstant()) {
      orders.computeIfAbsent(orderKey, _ -> register(Derivation.createOrder(plan, orderKey)));
    }
  }

  private SplitFilter splitFilter(Expression filter) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitOperands(Operator.AND, filter));
    List<Expression> window = conjuncts.stream().filter(this::isPairPredicate).toList();
    conjuncts.removeAll(window);
    return new SplitFilter(
        Expressions.andAll(conjuncts),
        window.isEmpty() ? null : register(Derivation.createWindow(plan, window)));
  }

  private Derivation register(Derivation derivation) {
    return derivations.computeIfAbsent(derivation.getKey(), _ -> derivation);
  }

  /** Returns whether the columns of a record and of the index record determine a conjunct. */
  private boolean isPairPredicate(Expression conjunct) {
    List<Expression> recordValues = new ArrayList<>();
    List<Expression> indexValues = new ArrayList<>();
    for (Expression leaf : Expression.listInputs(List.of(conjunct))) {
      if (leaf.getInput() instanceof Input.IndexValue(int index)) {
        indexValues.add(requireNonNull(plan.index()).values().get(index));
      } else {
        recordValues.add(leaf);
      }
    }
    return readsOnlyColumns(recordValues) && readsOnlyColumns(indexValues);
  }

  private static boolean readsOnlyColumns(List<Expression> values) {
    return !values.isEmpty()
        && Expression.listInputs(values).stream()
            .allMatch(leaf -> leaf.getInput() instanceof Input.SharedColumn);
  }
}
