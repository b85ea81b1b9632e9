package org.ruvale.aggregator.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.circuit.expression.CodeListCircuit;
import org.ruvale.circuit.expression.ExpressionCompiler;
import org.ruvale.circuit.expression.SlotFormat;
import org.ruvale.engine.column.Column;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.sharing.StandbyLayout.Placement;

/**
 * Record columns as a circuit on the planes of one chunk of standby shares. It uses the compiler
 * that a site runs in plaintext; only the leaves differ. Thread-safe.
 */
final class ColumnCircuit {
  /** The planes of all columns in order, and the result of each {@code has_code} call. */
  record Outputs(List<SharedPlane> columnPlanes, List<SharedPlane> matches) {}

  private final StandbyLayout layout;
  private final List<Integer> ownShares;
  private final List<Integer> previousShares;
  private final Map<Integer, Bit> wiresByPlane = new LinkedHashMap<>();
  private final Map<Input, Bit> matchWires = new HashMap<>();
  private final int[] planes;
  private final int columnPlaneCount;
  private final SharedCircuit circuit;

  /**
   * Compiles the circuit.
   *
   * @param committee the operators in party order
   * @param calls all {@code has_code} calls of the columns
   * @param cachedCalls the ascending indexes of the calls whose results are inputs
   */
  ColumnCircuit(
      List<String> committee,
      int partyIndex,
      StandbyLayout layout,
      List<Column> columns,
      List<Input.HasCode> calls,
      List<Integer> cachedCalls) {
    this.layout = layout;
    ownShares = layout.listShares(committee, partyIndex);
    previousShares = layout.listShares(committee, Peer.PREVIOUS.getIndex(partyIndex));
    List<Bit> inputs = new ArrayList<>();
    for (int index : cachedCalls) {
      inputs.add(Bit.input());
      matchWires.put(calls.get(index), inputs.getLast());
    }
    calls.forEach(call -> matchWires.computeIfAbsent(call, _ -> compileMatch(call)));
    Map<Input, Integer> widths = new HashMap<>();
    Expression.listInputs(columns.stream().map(column -> column.expression().expression()).toList())
        .forEach(input -> widths.put(input.getInput(), input.getRange().getWidth()));
    var compiler =
        new ExpressionCompiler(input -> compileInput(input, requireNonNull(widths.get(input))));
    List<Bit> outputs = new ArrayList<>();
    columns.forEach(
        column -> outputs.addAll(compiler.compile(column.expression().expression()).bits()));
    columnPlaneCount = outputs.size();
    calls.forEach(call -> outputs.add(matchWires.get(call)));
    inputs.addAll(wiresByPlane.values());
    planes = Ints.toArray(wiresByPlane.keySet());
    circuit = new SharedCircuit(partyIndex, inputs, outputs);
  }

  long getSentBitsPerRow() {
    return circuit.getSentBitsPerLane();
  }

  /** Returns an upper bound of the replicated planes that one evaluation holds. */
  long countPlanes() {
    return planes.length + circuit.getSentBitsPerLane();
  }

  /** Evaluates the first {@code wordCount} words of rows of a chunk. */
  Outputs evaluateChunk(Party party, ChunkFile file, int wordCount, List<SharedPlane> cachedMatches)
      throws IOException {
    try (PlanePool pool = PlanePool.acquire()) {
      List<SharedPlane> stored =
          Stream.generate(() -> pool.allocatePlane(wordCount)).limit(planes.length).toList();
      file.expandShares(
          ownShares,
          planes,
          wordCount,
          stored.stream().map(SharedPlane::own).toArray(long[][]::new));
      file.expandShares(
          previousShares,
          planes,
          wordCount,
          stored.stream().map(SharedPlane::previous).toArray(long[][]::new));
      List<SharedPlane> inputs = Stream.concat(cachedMatches.stream(), stored.stream()).toList();

      List<SharedPlane> outputs = circuit.evaluate(party, inputs, wordCount);
      outputs.forEach(party.getSyndrome()::addPlane);
      stored.forEach(pool::release);
      return new Outputs(
          outputs.subList(0, columnPlaneCount), outputs.subList(columnPlaneCount, outputs.size()));
    }
  }

  /**
   * A column with fewer levels than the query knows has fewer planes, and an absent one is null.
   */
  private BitVector compileInput(Input input, int width) {
    if (input instanceof Input.HasCode) {
      return BitVector.of(requireNonNull(matchWires.get(input)));
    }
    Placement placement = findPlacement(input).orElse(null);
    if (placement == null) {
      return BitVector.generate(width, _ -> Bit.ZERO);
    }
    return input instanceof Input.ColumnPresent
        ? BitVector.of(getWire(placement.presencePlane()))
        : BitVector.generate(
            width,
            bit ->
                bit < placement.column().getWidth()
                    ? getWire(placement.getFirstPlane(0) + bit)
                    : Bit.ZERO);
  }

  private Bit compileMatch(Input.HasCode call) {
    Placement placement = findPlacement(call).orElse(null);
    if (placement == null) {
      return Bit.ZERO;
    }
    boolean isPrincipal = call.column().equals(ColumnEncoding.PRINCIPAL_DIAGNOSIS.name());
    List<IntFunction<Bit>> slots =
        IntStream.range(0, isPrincipal ? 1 : placement.column().getSlotCount())
            .<IntFunction<Bit>>mapToObj(slot -> bit -> getWire(placement.getFirstPlane(slot) + bit))
            .toList();
    var format =
        new SlotFormat(
            placement.column().getCodeLength(),
            placement.column().getSpellingLength(),
            placement.column().getHasMarkers());
    return CodeListCircuit.hasCode(slots, format, call.patterns());
  }

  private Optional<Placement> findPlacement(Input input) {
    return layout.findColumn(ColumnEncoding.getStoredColumn(input));
  }

  private Bit getWire(int plane) {
    return wiresByPlane.computeIfAbsent(plane, _ -> Bit.input());
  }
}
