package org.ruvale.mpc.circuit;

import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.party.SharedPlane;

/** A circuit compiled for plaintext bit planes. It is immutable and thread-safe. */
public final class PlaintextCircuit {
  private final Program program;

  public PlaintextCircuit(List<Bit> inputs, List<Bit> outputs) {
    this.program = ProgramCompiler.compilePlaintext(inputs, outputs);
  }

  /**
   * Returns one new plane for each output. Lane n is bit {@code n % 64} of word {@code n / 64}. A
   * {@code wordCount} of 256 to 2,048 keeps the intermediate planes in the CPU cache.
   *
   * @param inputs one plane for each input, of at least {@code wordCount} words for each row
   */
  public long[][] evaluate(long[][] inputs, int wordCount) {
    try (PlanePool pool = PlanePool.acquire()) {
      List<SharedPlane> planes = Arrays.stream(inputs).map(SharedPlane::wrapPublic).toList();
      Execution execution = new Execution(program, planes, LanePacking.keepAll(wordCount), pool);
      execution.runLocalInstructions(0);
      long[][] outputs = new long[program.outputRowCounts.length][];
      Arrays.setAll(outputs, output -> execution.copyOutputShare(output, 0));
      execution.releaseOutputs();
      return outputs;
    }
  }
}
