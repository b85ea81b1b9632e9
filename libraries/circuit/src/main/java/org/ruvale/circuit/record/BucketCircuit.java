package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.record.ChunkWires.ChunkInputs;
import org.ruvale.circuit.tally.UnitFields;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.RepeatedCircuit;
import org.ruvale.mpc.circuit.SharedCircuit;

/**
 * The compiled circuits from the records of one bucket to its units.
 *
 * @param usedPlanes the unit planes that are not zero by construction
 * @param first with one unit for each person, its outputs are the {@code usedPlanes}; else it is
 *     the prologue of {@code repetition}
 */
record BucketCircuit(
    ChunkInputs inputs, BitSet usedPlanes, SharedCircuit first, @Nullable Repetition repetition) {
  /**
   * The circuits for several units of each person, whose size is that of one unit.
   *
   * @param units one repetition for each unit, whose outputs are the used planes
   * @param firstUnitFlags takes the used planes with one row for each unit, and returns the last of
   *     them corrected by {@link UnitFields#markFirstUnits}
   */
  record Repetition(RepeatedCircuit units, SharedCircuit firstUnitFlags) {}

  /** {@code knownPlanes} are the used planes of an equivalent circuit, or null. */
  static BucketCircuit compileSingleUnit(
      int partyIndex, ChunkWires wires, List<Bit> unit, @Nullable BitSet knownPlanes) {
    BitSet usedPlanes = knownPlanes == null ? findUsedPlanes(unit) : knownPlanes;
    ChunkWires.ChunkCircuit compiled = wires.compile(partyIndex, selectPlanes(unit, usedPlanes));
    return new BucketCircuit(compiled.inputs(), usedPlanes, compiled.circuit(), null);
  }

  /**
   * Compiles {@code unit} for each of {@code selections} in place of {@code parameter}.
   *
   * @param parameter has the input wires through which {@code unit} reads its index record
   */
  static BucketCircuit compileUnits(
      int partyIndex,
      ChunkWires wires,
      UnitFields fields,
      Selection parameter,
      List<Selection> selections,
      List<Bit> unit) {
    BitSet usedPlanes = findUsedPlanes(unit);
    List<Bit> outputs = new ArrayList<>(unit);
    selections.forEach(selection -> outputs.addAll(selection.listWires()));
    ChunkInputs inputs = wires.findInputs(outputs);
    var units =
        new RepeatedCircuit(
            partyIndex,
            inputs.wires(),
            parameter.listWires(),
            selections.stream().map(Selection::listWires).toList(),
            selectPlanes(unit, usedPlanes));
    List<Bit> planes =
        unit.stream().map(x -> x == Bit.ZERO ? x : Bit.input(selections.size())).toList();
    List<Bit> flags = fields.markFirstUnits(planes, selections.size());
    var firstUnitFlags =
        new SharedCircuit(
            partyIndex, selectPlanes(planes, usedPlanes), usedPlanes.get(0) ? flags : List.of());
    return new BucketCircuit(
        inputs, usedPlanes, units.getPrologue(), new Repetition(units, firstUnitFlags));
  }

  long getSentBitsPerPerson() {
    return first.getSentBitsPerLane()
        + (repetition == null
            ? 0
            : repetition.units.getRepetitionCount()
                    * repetition.units.getBody().getSentBitsPerLane()
                + repetition.firstUnitFlags.getSentBitsPerLane());
  }

  /** The prologue's outputs take half of a pass's memory, and the running bodies the other half. */
  long getMemoryBitsPerPerson() {
    if (repetition == null) {
      return first.getMemoryBitsPerLane();
    }
    return Math.max(
        2
            * Math.max(
                first.getMemoryBitsPerLane(), repetition.units.getBody().getMemoryBitsPerLane()),
        repetition.firstUnitFlags.getMemoryBitsPerLane());
  }

  private static BitSet findUsedPlanes(List<Bit> unit) {
    BitSet usedPlanes = new BitSet();
    for (int plane = 0; plane < unit.size(); plane++) {
      usedPlanes.set(plane, unit.get(plane) != Bit.ZERO);
    }
    return usedPlanes;
  }

  private static List<Bit> selectPlanes(List<Bit> planes, BitSet indexes) {
    return indexes.stream().mapToObj(planes::get).toList();
  }
}
