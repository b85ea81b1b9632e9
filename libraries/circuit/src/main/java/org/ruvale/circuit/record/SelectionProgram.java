package org.ruvale.circuit.record;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.expression.ExpressionCompiler;
import org.ruvale.circuit.record.ChunkWires.ChunkCircuit;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.ParityCounter;
import org.ruvale.mpc.sum.ParitySet;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Plan;

/** Finds and counts the persons who meet the conditions of a selection. It is thread-safe. */
public final class SelectionProgram {
  private final Plan plan;
  private final List<Expression> conditions;
  private final int partyIndex;
  private final Map<Integer, ChunkCircuit> circuitsBySlotCount = new ConcurrentHashMap<>();

  public SelectionProgram(Plan plan, List<Expression> conditions, int partyIndex) {
    this.plan = plan;
    this.conditions = conditions;
    this.partyIndex = partyIndex;
  }

  public SortedSet<Integer> listRequiredColumns(int slotCount) {
    return getCircuit(slotCount).inputs().listColumns();
  }

  /** Includes one bit for the count. */
  public long getSentBitsPerPerson(int slotCount) {
    return getCircuit(slotCount).circuit().getSentBitsPerLane() + 1;
  }

  /** Returns each chunk's selected live persons, after common rounds. */
  public List<SharedPlane> selectPersons(Party party, List<Chunk> chunks) {
    try (PlanePool pool = PlanePool.acquire()) {
      List<Execution> executions =
          chunks.stream()
              .map(x -> getCircuit(x.slotCount()).prepareExecution(x, x.getLanePacking(), pool))
              .toList();
      Execution.runAll(party, executions);
      List<SharedPlane> members = executions.stream().map(run -> run.getOutput(0)).toList();
      executions.forEach(Execution::releaseOutputs);
      return members;
    }
  }

  /** Returns additive shares modulo 2^64 of each plane's set lanes, after common rounds. */
  public static long[] countLanes(Party party, int dealer, List<SharedPlane> planes) {
    List<ParityCounter.Input> inputs =
        planes.stream()
            .map(plane ->
                new ParityCounter.Input(ParitySet.SINGLE, List.of(plane), plane.own().length))
            .toList();
    try (PlanePool pool = PlanePool.acquire()) {
      long[][] counts = new ParityCounter(party, dealer, pool).countLanes(inputs);
      return Arrays.stream(counts).mapToLong(set -> set[ParitySet.SINGLE.getIndex(1)]).toArray();
    }
  }

  private ChunkCircuit getCircuit(int slotCount) {
    return circuitsBySlotCount.computeIfAbsent(slotCount, this::compileCircuit);
  }

  private ChunkCircuit compileCircuit(int slotCount) {
    ChunkWires wires = ChunkWires.createUnselected(plan, slotCount);
    ExpressionCompiler records = wires.createCompiler();
    List<Bit> results =
        conditions.stream()
            .map(x -> Rows.reduceOr(records.compileCondition(x).and(wires.present), slotCount))
            .toList();
    return wires.compile(partyIndex, List.of(Bit.andAll(results).and(wires.live)));
  }
}
