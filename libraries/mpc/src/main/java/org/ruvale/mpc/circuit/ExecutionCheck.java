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
 * resharing, whose masks then do not cancel, or as an output. If rows share words, a register has
 * one digest for all of them.
 */
final class ExecutionCheck {
  private final Program program;
  private final Instructions code;
  private final LanePacking lanes;
  private final int wordCount;
  private final int[] rowCounts;
  private final long[][] registers;
  private final long[][] digests;
  private final Syndrome syndrome;

  /** {@code registers} has the inputs, and the execution goes on to fill it. */
  ExecutionCheck(Program program, LanePacking lanes, long[][] registers, Syndrome syndrome) {
    this.program = program;
    this.code = program.code;
    this.lanes = lanes;
    this.wordCount = lanes.getLaneCount() / Long.SIZE;
    this.rowCounts = new int[program.registerCount];
    this.registers = registers;
    this.syndrome = syndrome;
    digests = new long[program.registerCount][];
    for (int input = 0; input < program.inputCount; input++) {
      Arrays.fill(rowCounts, 2 * input, 2 * input + 2, program.inputRowCounts[input]);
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
            code.getTerms(index),
            wordCount));
  }

  /** Predicts the digests of the local instruction {@code index}, which is no MULTIPLY. */
  void predictDigests(int index) {
    long[] target = allocateDigests(index);
    switch (code.getOpcode(index)) {
      case ZERO -> {}
      case NOT -> {
        long[] source = getDigests(index, 0);
        for (int row = 0; row < target.length; row++) {
          target[row] = source[row] ^ -(wordCount & 1L);
        }
      }
      case XOR -> {
        long[] left = getDigests(index, 0);
        long[] right = getDigests(index, 1);
        for (int row = 0; row < target.length; row++) {
          target[row] = left[row] ^ right[row];
        }
      }
      case SUM -> sumDigests(target, getDigests(index, 0), code.getTerms(index).runs);
      case AND ->
          syndrome.addLocalError(
              CheckedKernels.predictAnds(
                  target,
                  getOperand(index, 0),
                  getOperand(index, 1),
                  code.getTerms(index),
                  wordCount));
      case MULTIPLY, RESHARE ->
          throw new IllegalStateException(code.getOpcode(index) + " has a method of its own");
    }
  }

  /** Takes the digest of a packed instruction's second result, and checks what both runs read. */
  void checkPackedInstruction(int index, long[] secondResult) {
    int register = code.getTarget(index);
    rowCounts[register] = code.getRowCount(index);
    digests[register] = digestPlane(secondResult, rowCounts[register]);
    for (int operand = 0; operand < code.getOpcode(index).operandCount; operand++) {
      checkRegister(code.getOperand(index, operand));
    }
    switch (code.getOpcode(index)) {
      case SUM, AND, MULTIPLY -> syndrome.addLocalError(code.getTerms(index).computeSeriesError());
      default -> {}
    }
  }

  /** Checks the share that the RESHARE instruction {@code index} has sent to {@code peer}. */
  void addSentShare(int index, int register, Peer peer) {
    addShare(register, code.getRowCount(index), peer);
    long[] additive = getDigests(index, 0);
    for (int row = 0; row < additive.length; row++) {
      syndrome.addZeroShare(digests[register][row] ^ additive[row]);
    }
  }

  /** Digests a register that {@code peer} holds too. */
  void addShare(int register, int rowCount, Peer peer) {
    rowCounts[register] = rowCount;
    compareShare(register, peer);
  }

  private void compareShare(int register, Peer peer) {
    for (long digest : getDigests(register)) {
      syndrome.addCommonDigest(peer, digest);
    }
  }

  void checkOutputs() {
    syndrome.addLocalError(program.computeCodeError());
    for (int register = 0; register < 2 * program.inputCount; register++) {
      compareShare(register, register % 2 == 0 ? Peer.NEXT : Peer.PREVIOUS);
    }
    for (int register : program.outputRegisters) {
      checkRegister(register);
    }
  }

  void releaseDigests(int register) {
    digests[register] = null;
  }

  private void checkRegister(int register) {
    long[] expected = getDigests(register);
    long[] actual = digestPlane(registers[register], rowCounts[register]);
    for (int row = 0; row < actual.length; row++) {
      syndrome.addLocalError(actual[row] ^ expected[row]);
    }
  }

  private long[] digestPlane(long[] plane, int rowCount) {
    return lanes.hasSharedWords()
        ? RowDigests.digestRows(plane, 1, lanes.countWords(rowCount))
        : RowDigests.digestRows(plane, rowCount, wordCount);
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
    int register = program.findReusableRegister(index);
    long[] target = register < 0 ? new long[code.getRowCount(index)] : digests[register];
    rowCounts[code.getTarget(index)] = target.length;
    digests[code.getTarget(index)] = target;
    return target;
  }

  private long[] getDigests(int index, int operandIndex) {
    return getDigests(code.getOperand(index, operandIndex));
  }

  /** An input is digested at its first use, so that it comes from memory once and not twice. */
  private long[] getDigests(int register) {
    if (digests[register] == null) {
      digests[register] = digestPlane(registers[register], rowCounts[register]);
    }
    return digests[register];
  }

  private Register getOperand(int index, int operandIndex) {
    int register = code.getOperand(index, operandIndex);
    return new Register(registers[register], getDigests(register));
  }
}
