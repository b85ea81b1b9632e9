package org.ruvale.mpc.circuit;

import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;

/**
 * A circuit compiled for one party's replicated shares. It is immutable and thread-safe. The three
 * parties must compile the same graph and run it with the same {@code wordCount}.
 */
public final class SharedCircuit {
  private final Program program;

  public SharedCircuit(int partyIndex, List<Bit> inputs, List<Bit> outputs) {
    this.program = ProgramCompiler.compileShared(partyIndex, inputs, outputs);
  }

  /** Returns the bits that each party sends for one lane. */
  public long getSentBitsPerLane() {
    return program.resharedRowCount;
  }

  public int getRoundCount() {
    return program.roundCount;
  }

  /** Returns about how many bits of memory one lane needs. It is the same for all parties. */
  public long getMemoryBitsPerLane() {
    return program.peakRowCount;
  }

  public int getOutputCount() {
    return program.outputRowCounts.length;
  }

  /** Binds inputs for {@link Execution#runAll}, which runs several circuits in shared rounds. */
  public Execution prepareExecution(List<SharedPlane> inputs, int wordCount, PlanePool pool) {
    return prepareExecution(inputs, LanePacking.keepAll(wordCount), pool);
  }

  /** Binds inputs that {@code lanes} has packed. */
  public Execution prepareExecution(List<SharedPlane> inputs, LanePacking lanes, PlanePool pool) {
    return new Execution(program, inputs, lanes, pool);
  }

  /** Returns one new plane for each output. The inputs are not changed. */
  public List<SharedPlane> evaluate(Party party, List<SharedPlane> inputs, int wordCount) {
    try (PlanePool pool = PlanePool.acquire()) {
      Execution execution = prepareExecution(inputs, wordCount, pool);
      Execution.runAll(party, List.of(execution));
      List<SharedPlane> outputs =
          IntStream.range(0, program.outputRowCounts.length)
              .mapToObj(execution::getOutput)
              .toList();
      execution.releaseOutputs();
      return outputs;
    }
  }
}
