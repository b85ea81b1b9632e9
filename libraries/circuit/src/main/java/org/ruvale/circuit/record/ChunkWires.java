package org.ruvale.circuit.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.expression.ExpressionCompiler;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.LanePacking;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/** The input wires of a circuit over chunks of one slot count, each created at its first use. */
final class ChunkWires {
  /**
   * The wires that some outputs depend on, and where a chunk has their planes.
   *
   * @param planeCounts by column index, the number of least significant planes that cover them
   */
  record ChunkInputs(
      List<Bit> wires,
      List<Function<Chunk, SharedPlane>> sources,
      NavigableMap<Integer, Integer> planeCounts,
      Set<String> matrixKeys) {
    SortedSet<Integer> listColumns() {
      return planeCounts.navigableKeySet();
    }

    List<SharedPlane> packPlanes(Chunk chunk, LanePacking lanes) {
      return lanes.packPlanes(sources.stream().map(source -> source.apply(chunk)).toList());
    }
  }

  /** A compiled circuit that takes its inputs from a chunk. */
  record ChunkCircuit(SharedCircuit circuit, ChunkInputs inputs) {
    Execution prepareExecution(Chunk chunk, LanePacking lanes, PlanePool pool) {
      return circuit.prepareExecution(inputs.packPlanes(chunk, lanes), lanes, pool);
    }
  }

  final int slotCount;
  final CircuitGoal goal;
  final Bit present;
  final Bit live;

  private final Plan plan;
  private final @Nullable ChunkInputs knownInputs;
  private final Map<Bit, Function<Chunk, SharedPlane>> sourcesByWire = new LinkedHashMap<>();
  private final Map<Integer, BitVector> columns = new TreeMap<>();
  private final Map<Integer, EpisodeCircuit> episodes = new HashMap<>();
  private final Map<String, Bit> matrices = new HashMap<>();

  private ChunkWires(
      Plan plan,
      int slotCount,
      Bit present,
      Bit live,
      CircuitGoal goal,
      @Nullable ChunkInputs knownInputs) {
    this.knownInputs = knownInputs;
    this.goal = goal;
    this.plan = plan;
    this.slotCount = slotCount;
    this.present = addInput(present, Chunk::present);
    this.live = addInput(live, Chunk::live);
  }

  /** Returns the wires of a chunk of the layout, whose slots and live persons are public. */
  static ChunkWires createUnselected(Plan plan, int slotCount) {
    return new ChunkWires(
        plan,
        slotCount,
        Bit.publicInput(slotCount),
        Bit.publicInput(1),
        CircuitGoal.FEW_GATES,
        null);
  }

  /**
   * Returns the wires of a chunk after the plan's selection, and perhaps after a compaction.
   *
   * @param knownInputs those of an equivalent circuit, or null. No output depends on the other
   *     planes, so their wires are zeros.
   */
  static ChunkWires createSelected(
      Plan plan, Chunk.Shape shape, CircuitGoal goal, @Nullable ChunkInputs knownInputs) {
    int slotCount = shape.slotCount();
    if (plan.selection() == null) {
      return new ChunkWires(
          plan, slotCount, Bit.publicInput(slotCount), Bit.publicInput(1), goal, knownInputs);
    }
    Bit present = shape.hasEmptySlots() ? Bit.input(slotCount) : Bit.publicInput(slotCount);
    return new ChunkWires(plan, slotCount, present, Bit.input(), goal, knownInputs);
  }

  /** Returns a compiler for expressions over record columns. */
  ExpressionCompiler createCompiler() {
    return new ExpressionCompiler(this::getRecordInput, goal);
  }

  /** Returns a compiler for expressions over record columns and one index record's values. */
  ExpressionCompiler createCompiler(IntFunction<BitVector> indexValues) {
    return createCompiler(indexValues, index -> getRecordInput(new Input.VariableValue(index)));
  }

  /** Returns a compiler for expressions that may also read one unit's variables. */
  ExpressionCompiler createCompiler(
      IntFunction<BitVector> indexValues, IntFunction<BitVector> variables) {
    return new ExpressionCompiler(
        input ->
            switch (input) {
              case Input.IndexValue(int index) -> indexValues.apply(index);
              case Input.VariableValue(int index) -> variables.apply(index);
              default -> getRecordInput(input);
            },
        goal);
  }

  Bit getMatrix(String key, int rowCount) {
    if (knownInputs != null && !knownInputs.matrixKeys().contains(key)) {
      return Bit.ZERO;
    }
    return matrices.computeIfAbsent(
        key,
        _ ->
            addInput(
                Bit.input(rowCount), chunk -> requireNonNull(chunk.derived().get(key)).getFirst()));
  }

  ChunkCircuit compile(int partyIndex, List<Bit> outputs) {
    ChunkInputs inputs = findInputs(outputs);
    return new ChunkCircuit(new SharedCircuit(partyIndex, inputs.wires(), outputs), inputs);
  }

  ChunkInputs findInputs(List<Bit> outputs) {
    Set<Bit> reachable = Bit.findReachableWires(outputs);
    reachable.add(live);
    NavigableMap<Integer, Integer> planeCounts = new TreeMap<>();
    columns.forEach((index, column) -> {
      int planeCount =
          column.map(bit -> reachable.contains(bit) ? bit : Bit.ZERO).trim().getWidth();
      if (planeCount > 0) {
        planeCounts.put(index, planeCount);
      }
    });
    Map<Bit, Function<Chunk, SharedPlane>> sources =
        Maps.filterKeys(sourcesByWire, reachable::contains);
    return new ChunkInputs(
        List.copyOf(sources.keySet()),
        List.copyOf(sources.values()),
        Collections.unmodifiableNavigableMap(planeCounts),
        Set.copyOf(Maps.filterValues(matrices, reachable::contains).keySet()));
  }

  private BitVector getRecordInput(Input input) {
    return switch (input) {
      case Input.SharedColumn(int index) -> getColumn(index);
      case Input.StartsEpisode(int index) -> BitVector.of(getEpisodes(index).getStartFlags());
      case Input.EpisodeEnd(int index) -> getEpisodes(index).getEnds();
      default -> throw new IllegalArgumentException(input + " is not an input of a record");
    };
  }

  EpisodeCircuit getEpisodes(int index) {
    return episodes.computeIfAbsent(
        index, _ -> new EpisodeCircuit(plan.episodes().get(index), createCompiler(), present));
  }

  private BitVector getColumn(int index) {
    int width = plan.columns().get(index).getWidth();
    int planeCount = knownInputs == null ? width : knownInputs.planeCounts().getOrDefault(index, 0);
    return columns.computeIfAbsent(
        index,
        _ ->
            BitVector.generate(
                    planeCount,
                    bit ->
                        addInput(Bit.input(slotCount), chunk -> getPlanes(chunk, index).get(bit)))
                .resize(width));
  }

  private static List<SharedPlane> getPlanes(Chunk chunk, int index) {
    return requireNonNull(chunk.columns().get(index), () -> "chunk lacks column " + index);
  }

  private Bit addInput(Bit input, Function<Chunk, SharedPlane> source) {
    sourcesByWire.put(input, source);
    return input;
  }
}
