package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.record.BucketCircuit.Repetition;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.LanePacking;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;

/** The evaluation of one chunk's {@link BucketCircuit}. */
final class BucketRun {
  /** An execution whose outputs go to {@code run}'s planes from {@code firstPlane}, at a unit. */
  private record Step(BucketRun run, Execution execution, int firstPlane, int unit) {}

  private final BucketCircuit circuit;
  private final int wordCount;
  private final LanePacking lanes;
  private final List<SharedPlane> inputs;
  private final List<SharedPlane> unitPlanes;
  private final int offset;
  private final PlanePool pool;
  private final Execution first;

  /** Prepares to write the chunk's units to {@code unitPlanes}, from the word {@code offset}. */
  BucketRun(
      BucketCircuit circuit,
      Chunk chunk,
      List<SharedPlane> unitPlanes,
      int offset,
      PlanePool pool) {
    this.circuit = circuit;
    this.unitPlanes = unitPlanes;
    this.offset = offset;
    this.pool = pool;
    wordCount = chunk.wordCount();
    lanes = chunk.getLanePacking();
    inputs = circuit.inputs().packPlanes(chunk, lanes);
    first = circuit.first().prepareExecution(inputs, lanes, pool);
  }

  /**
   * Evaluates {@code runs} in shared rounds.
   *
   * @param maxWordsPerPass bounds the memory, and so the units that are evaluated at the same time
   */
  static void runAll(Party party, List<BucketRun> runs, long maxWordsPerPass) {
    Execution.runAll(party, runs.stream().map(run -> run.first).toList());
    List<Step> steps = new ArrayList<>();
    long stepWords = 0;
    for (BucketRun run : runs) {
      Repetition repetition = run.circuit.repetition();
      if (repetition == null) {
        run.storeOutputs(run.first, 0, 0);
        continue;
      }
      long bodyWords = run.lanes.countWords(repetition.units().getBody().getMemoryBitsPerLane());
      for (int unit = 0; unit < repetition.units().getRepetitionCount(); unit++) {
        if (stepWords + bodyWords > maxWordsPerPass / 2) {
          finishSteps(party, steps);
          stepWords = 0;
        }
        steps.add(run.prepareUnit(repetition, unit));
        stepWords += bodyWords;
      }
    }
    finishSteps(party, steps);
    for (BucketRun run : runs) {
      run.first.releaseOutputs();
      Repetition repetition = run.circuit.repetition();
      if (repetition != null) {
        steps.add(run.prepareFirstUnitFlags(repetition));
      }
    }
    finishSteps(party, steps);
  }

  private static void finishSteps(Party party, List<Step> steps) {
    if (!steps.isEmpty()) {
      Execution.runAll(party, steps.stream().map(Step::execution).toList());
      steps.forEach(step -> step.run.storeOutputs(step.execution, step.firstPlane, step.unit));
      steps.clear();
    }
  }

  private Step prepareUnit(Repetition repetition, int unit) {
    List<SharedPlane> planes = repetition.units().listBodyInputs(inputs, first.viewOutputs(), unit);
    return new Step(
        this, repetition.units().getBody().prepareExecution(planes, lanes, pool), 0, unit);
  }

  private Step prepareFirstUnitFlags(Repetition repetition) {
    int length = repetition.units().getRepetitionCount() * wordCount;
    List<SharedPlane> planes = new ArrayList<>();
    for (SharedPlane source : unitPlanes) {
      planes.add(SharedPlane.allocate(length));
      source.copyTo(offset, planes.getLast(), 0, length);
    }
    Execution execution =
        repetition.firstUnitFlags().prepareExecution(lanes.packPlanes(planes), lanes, pool);
    return new Step(
        this, execution, unitPlanes.size() - repetition.firstUnitFlags().getOutputCount(), 0);
  }

  private void storeOutputs(Execution execution, int firstPlane, int unit) {
    for (int plane = firstPlane; plane < unitPlanes.size(); plane++) {
      execution.copyOutput(plane - firstPlane, unitPlanes.get(plane), offset + unit * wordCount);
    }
    execution.releaseOutputs();
  }
}
