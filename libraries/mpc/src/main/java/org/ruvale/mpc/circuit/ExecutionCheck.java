package org.ruvale.mpc.circuit;

import java.util.Arrays;
import org.ruvale.mpc.circuit.CheckedKernels.Register;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.Syndrome;

/**
 * Follows an {@link Execution} on shares with one digest for each row of each register, and adds
 * every discrepancy to a {@link Syndrome}.
 *
 * <p>The two holders of an input or of a reshared plane compare its digests. Linear gates act on
 * the digests alone. A wrong register is detected where it is read next: by a product, in a
 * resharing, whose masks then do not cancel, or as an output.
 */
final class ExecutionCheck {
  private final Program program;
  private final int wordCount;
  private final long[][] registers;
  private final long[][] digests;
  private final Syndrome syndrome;

  /** Digests the inputs in {@code registers}, the array that the execution goes on to fill. */
  ExecutionCheck(Program program, int wordCount, long[][] registers, Syndrome syndrome) {
    this.program = program;
    this.wordCount = wordCount;
    this.registers = registers;
    this.syndrome = syndrome;
    digests = new long[program.registerCount][];
    for (int input = 0; input < program.inputCount; input++) {
      addShare(2 * input, program.inputRowCounts[input], Peer.NEXT);
      addShare(2 * input + 1, program.inputRowCounts[input], Peer.PREVIOUS);
    }
  }

  /** Computes the MULTIPLY instruction {@code index} into {@code target}. */
  void multiplyShares(int index, long[] target) {
    syndrome.addLocalError(
        CheckedKernels.sumProducts(
            new Register(target, allocateDigests(index)),
            getOperand(index, 0),
            getOperand(index, 1),
            getOperand(index, 2),
            getOperand(index, 3),
            program.getTerms(index),
            wordCount));
  }

  /** Predicts the digests of the local instruction {@code index}, which is no MULTIPLY. */
  void predictDigests(int index) {
    long[] target = allocateDigests(index);
    switch (program.getOpcode(index)) {
      case ZERO -> {}
      case NOT -> {
        long[] source = getDigests(index, 0);
        Arrays.setAll(target, row -> source[row] ^ -(wordCount & 1L));
      }
      case XOR -> {
        long[] left = getDigests(index, 0);
        long[] right = getDigests(index, 1);
        for (int row = 0; row < target.length; row++) {
          target[row] = left[row] ^ right[row];
        }
      }
      case SUM -> sumDigests(target, getDigests(index, 0), program.getTerms(index).runs);
      case AND ->
          syndrome.addLocalError(
              CheckedKernels.predictAnds(
                  target,
                  getOperand(index, 0),
                  getOperand(index, 1),
                  program.getTerms(index),
                  wordCount));
      case MULTIPLY, RESHARE ->
          throw new IllegalStateException(program.getOpcode(index) + " has a method of its own");
    }
  }

  /** Checks the share that the RESHARE instruction {@code index} has sent to {@code peer}. */
  void addSentShare(int index, int register, Peer peer) {
    addShare(register, program.getRowCount(index), peer);
    long[] additive = getDigests(index, 0);
    for (int row = 0; row < program.getRowCount(index); row++) {
      syndrome.addZeroShare(digests[register][row] ^ additive[row]);
    }
  }

  /** Digests a register that {@code peer} holds too. */
  void addShare(int register, int rowCount, Peer peer) {
    digests[register] = RowDigests.digestRows(registers[register], rowCount, wordCount);
    for (long digest : digests[register]) {
      syndrome.addCommonDigest(peer, digest);
    }
  }

  void checkOutputs() {
    syndrome.addLocalError(program.computeCodeError());
    for (int register : program.outputRegisters) {
      for (int row = 0; row < digests[register].length; row++) {
        syndrome.addLocalError(
            digests[register][row]
                ^ RowDigests.digestRow(registers[register], row * wordCount, wordCount));
      }
    }
  }

  void releaseDigests(int register) {
    digests[register] = null;
  }

  /** Shares no code with {@link PlaneKernels#sumRows}, whose faults it must not repeat. */
  private static void sumDigests(long[] target, long[] source, int[] runs) {
    for (int run = 0; run < runs.length; run += RowTerms.RUN_STRIDE) {
      for (int step = 0; step < runs[run + 3]; step++) {
        target[runs[run] + step] ^= source[runs[run + 1] + step];
      }
    }
  }

  private long[] allocateDigests(int index) {
    long[] target = new long[program.getRowCount(index)];
    digests[program.getTarget(index)] = target;
    return target;
  }

  private long[] getDigests(int index, int operandIndex) {
    return digests[program.getOperand(index, operandIndex)];
  }

  private Register getOperand(int index, int operandIndex) {
    int register = program.getOperand(index, operandIndex);
    return new Register(registers[register], digests[register]);
  }
}
