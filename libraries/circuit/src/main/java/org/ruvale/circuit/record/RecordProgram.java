package org.ruvale.circuit.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
   * The conjuncts of a variable's filter.
   *
   * @param common those that another filter has too
   * @param window those that relate a record to the index record
   * @param windowAtIndex the window's condition on the index record itself
   */
  record SplitFilter(
      Expression own, Expression common, @Nullable Derivation window, Expression windowAtIndex) {}

  private record Variant(Chunk.Shape shape, CircuitGoal goal) {}

  final Plan plan;
  final List<UnitFields> parts;
  final Map<Expression, SplitFilter> splitFilters = new HashMap<>();

  private final Map<Expression, Derivation> orders = new HashMap<>();
  private final int partyIndex;
  private final Map<String, Derivation> derivations = new LinkedHashMap<>();
  private final Map<Variant, BucketCircuit> circuits = new ConcurrentHashMap<>();

  public RecordProgram(Plan plan, int partyIndex) {
    this.plan = plan;
    this.parts = UnitFields.listParts(plan.tabulation());
    this.partyIndex = partyIndex;
    if (plan.index() != null) {
      addOrder(plan.index().orderKey());
    }
    Multiset<Expression> conjuncts = HashMultiset.create();
    plan.variables().stream()
        .map(Plan.Variable::filter)
        .distinct()
        .forEach(filter -> conjuncts.addAll(Expressions.splitOperands(Operator.AND, filter)));
    for (Plan.Variable variable : plan.variables()) {
      addOrder(variable.orderKey());
      splitFilters.computeIfAbsent(variable.filter(), filter -> splitFilter(filter, conjuncts));
    }
  }

  public List<Derivation> listDerivations() {
    return List.copyOf(derivations.values());
  }

  public SortedSet<Integer> listRequiredColumns(Chunk.Shape shape) {
    return getCircuit(shape).inputs().listColumns();
  }

  /** Returns {@code chunk} without the planes that no unit depends on, and with the same shape. */
  public Chunk removeUnreadPlanes(Chunk chunk) {
    ChunkWires.ChunkInputs inputs = getCircuit(chunk.getShape()).inputs();
    return chunk.keepPlanes(inputs.planeCounts(), inputs.matrixKeys());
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
    BucketCircuit known = goal == CircuitGoal.FEW_GATES ? null : getCircuit(shape);
    return circuits.computeIfAbsent(
        new Variant(shape, goal),
        _ ->
            new BucketBuilder(
                    this,
                    ChunkWires.createSelected(
                        plan, shape, goal, known == null ? null : known.inputs()),
                    shape.derivedKeys())
                .compileCircuit(partyIndex, known == null ? null : known.usedPlanes()));
  }

  /** Returns the matrix that orders the records by {@code key}, or null if the plan has none. */
  @Nullable Derivation findOrder(Expression key) {
    return orders.get(widenKey(key));
  }

  /** A narrowed key orders the candidates like the whole one, whose matrix all periods share. */
  private static Expression widenKey(Expression key) {
    return key.getOperator() == Operator.WRAP ? key.getOperand(0) : key;
  }

  private void addOrder(Expression orderKey) {
    if (!orderKey.isConstant()) {
      orders.computeIfAbsent(
          widenKey(orderKey), key -> register(Derivation.createOrder(plan, key)));
    }
  }

  /** {@code allConjuncts} has the conjuncts of each distinct filter of the plan. */
  private SplitFilter splitFilter(Expression filter, Multiset<Expression> allConjuncts) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitOperands(Operator.AND, filter));
    List<Expression> window = conjuncts.stream().filter(this::isPairPredicate).toList();
    conjuncts.removeAll(window);
    List<Expression> common = conjuncts.stream().filter(x -> allConjuncts.count(x) > 1).toList();
    conjuncts.removeAll(common);
    return new SplitFilter(
        Expressions.andAll(conjuncts),
        Expressions.andAll(common),
        window.isEmpty() ? null : register(Derivation.createWindow(plan, window)),
        Expressions.replace(
            Expressions.andAll(window),
            node ->
                node.getOperator() == Operator.INPUT
                        && node.getInput() instanceof Input.IndexValue(int index)
                    ? Optional.of(requireNonNull(plan.index()).values().get(index))
                    : Optional.empty()));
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
