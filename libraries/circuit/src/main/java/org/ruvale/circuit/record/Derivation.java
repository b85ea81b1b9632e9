package org.ruvale.circuit.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.expression.ExpressionCompiler;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.LanePacking;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/**
 * A secret matrix for each person that depends on the records' dates but not on the rest of the
 * query, so that it can be cached with a segment: the records' order, or, for a window, whether
 * record j lies in the window of record i (row {@code i * slotCount + j}). A query gives the same
 * result without it, at the cost of comparing dates.
 */
public final class Derivation {
  /** Building a matrix costs about as much as {@code slotCount} queries save with it. */
  private static final int MAX_SLOT_COUNT = 32;

  /** A window's own gates, as a part of those with the subtraction of the dates. */
  private static final double BOUNDS_GATE_SHARE = 0.2;

  private static final String VERSION = "v1";

  private final Plan plan;
  private final String key;
  private final boolean isOrder;
  private final Expression expression;

  private Derivation(Plan plan, boolean isOrder, String digest, Expression expression) {
    this.plan = plan;
    this.key = (isOrder ? "order-" : "window-") + VERSION + "-" + digest;
    this.isOrder = isOrder;
    this.expression = expression;
  }

  static Derivation createOrder(Plan plan, Expression orderKey) {
    return new Derivation(plan, true, DerivationKeys.computeKey(plan, orderKey), orderKey);
  }

  static Derivation createWindow(Plan plan, List<Expression> conjuncts) {
    return new Derivation(
        plan, false, DerivationKeys.computeKey(plan, conjuncts), Expressions.andAll(conjuncts));
  }

  public static boolean supportsSlotCount(int slotCount) {
    return slotCount <= MAX_SLOT_COUNT;
  }

  /** Returns a name that determines the matrix of any chunk, across queries. */
  public String getKey() {
    return key;
  }

  /** Returns the indices in {@code Plan.columns()} that {@link #derive} reads. */
  public SortedSet<Integer> listColumns() {
    SortedSet<Integer> columns = new TreeSet<>();
    collectColumns(expression, columns);
    return columns;
  }

  /**
   * Returns the value for {@link Chunk#derived} of a chunk with a supported slot count. It does not
   * read {@code present} and {@code live}. The shares fit only those of the same run.
   */
  public List<SharedPlane> derive(Party party, Chunk chunk) {
    int slotCount = chunk.slotCount();
    checkArgument(supportsSlotCount(slotCount), "slotCount %s has no matrices", slotCount);
    SharedPlane matrix = SharedPlane.allocate(getRowCount(slotCount) * chunk.wordCount());
    int passCount = isOrder ? Math.min(1, slotCount - 1) : slotCount;
    for (int pass = 0; pass < passCount; pass++) {
      runPass(party, chunk, pass, matrix);
    }
    return List.of(matrix);
  }

  /**
   * Returns the part of this matrix's usual gates that a query spends on it if it lacks all of
   * {@code missing}. Windows share the subtraction of the dates.
   */
  public double estimateGateShare(List<Derivation> missing) {
    double windowCount = (double) missing.stream().filter(other -> !other.isOrder).count();
    return isOrder ? 1 : BOUNDS_GATE_SHARE + (1 - BOUNDS_GATE_SHARE) / windowCount;
  }

  Expression getExpression() {
    return expression;
  }

  int getRowCount(int slotCount) {
    return isOrder ? OrderMatrix.getRowCount(slotCount) : slotCount * slotCount;
  }

  /** Computes the whole order matrix, or the window of slot {@code pass}, which bounds memory. */
  private void runPass(Party party, Chunk chunk, int pass, SharedPlane matrix) {
    ChunkWires wires = ChunkWires.createUnselected(plan, chunk.slotCount());
    List<Bit> outputs = buildPass(wires, pass);
    int length = (chunk.slotCount() - (isOrder ? 1 : 0)) * chunk.wordCount();
    try (PlanePool pool = PlanePool.acquire()) {
      // A matrix outlives the epoch, so it covers the persons who are not live in this one.
      var lanes = LanePacking.keepAll(chunk.wordCount());
      Execution execution =
          wires.compile(party.getIndex(), outputs).prepareExecution(chunk, lanes, pool);
      Execution.runAll(party, List.of(execution));
      for (int output = 0; output < outputs.size(); output++) {
        execution.copyOutput(output, matrix, (pass + output) * length);
      }
      execution.releaseOutputs();
    }
  }

  private List<Bit> buildPass(ChunkWires wires, int pass) {
    ExpressionCompiler records = wires.createCompiler();
    if (isOrder) {
      return OrderMatrix.computeRanks(wires.slotCount, records.compile(expression));
    }
    ExpressionCompiler pairs =
        wires.createCompiler(index ->
            records.compile(getIndexValue(index)).map(bit -> bit.sliceRows(pass, pass + 1)));
    return List.of(pairs.compileCondition(expression).broadcast(wires.slotCount));
  }

  private void collectColumns(Expression root, SortedSet<Integer> columns) {
    for (Expression leaf : Expression.listInputs(List.of(root))) {
      if (leaf.getInput() instanceof Input.IndexValue value) {
        collectColumns(getIndexValue(value.index()), columns);
      } else {
        columns.add(((Input.SharedColumn) leaf.getInput()).index());
      }
    }
  }

  private Expression getIndexValue(int index) {
    return requireNonNull(plan.index()).values().get(index);
  }
}
