package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

/** One run of a program over the lanes of a {@link LanePacking}. It never writes to an input. */
public final class Execution {
  private final Program program;
  private final Instructions code;
  private final LanePacking lanes;

  /** The words of a row; 0 if rows share words. */
  private final int wordCount;

  private final PlanePool pool;
  private final long[][] registers;
  private int position;

  /** Null for a plaintext circuit. */
  private @Nullable ExecutionCheck check;

  Execution(Program program, List<SharedPlane> inputs, LanePacking lanes, PlanePool pool) {
    checkArgument(
        inputs.size() == program.inputCount,
        "expected %s inputs, got %s",
        program.inputCount,
        inputs.size());
    this.program = program;
    this.code = program.code;
    this.lanes = lanes;
    this.wordCount = lanes.getLaneCount() / Long.SIZE;
    this.pool = pool;
    this.registers = new long[program.registerCount][];
    for (int input = 0; input < inputs.size(); input++) {
      registers[2 * input] = inputs.get(input).own();
      registers[2 * input + 1] = inputs.get(input).previous();
    }
  }

  /**
   * Runs the executions in lockstep, so that they share each round's messages. A fault in an input
   * or a gate is detected by the next {@link Party#verify}.
   */
  public static void runAll(Party party, List<Execution> executions) {
    int roundCount = executions.stream().mapToInt(run -> run.program.roundCount).max().orElse(0);
    for (Execution run : executions) {
      run.check = new ExecutionCheck(run.program, run.lanes, run.registers, party.getSyndrome());
    }
    for (int round = 0; round <= roundCount; round++) {
      for (Execution execution : executions) {
        execution.runLocalInstructions(round);
        execution.sendShares(party, round);
      }
      party.flush();
      for (Execution execution : executions) {
        execution.receiveShares(party, round);
      }
    }
    executions.forEach(execution -> requireNonNull(execution.check).checkOutputs());
  }

  /** Returns the packed outputs without copying. They are valid until {@link #releaseOutputs}. */
  public List<SharedPlane> viewOutputs() {
    return IntStream.range(0, program.outputRowCounts.length)
        .mapToObj(output -> new SharedPlane(getOutputShare(output, 0), getOutputShare(output, 1)))
        .toList();
  }

  /** Unpacks an output's rows into {@code target}, from word {@code offset} on. */
  public void copyOutput(int output, SharedPlane target, int offset) {
    int rowCount = program.outputRowCounts[output];
    lanes.unpackRows(getOutputShare(output, 0), rowCount, target.own(), offset);
    lanes.unpackRows(getOutputShare(output, 1), rowCount, target.previous(), offset);
  }

  /** Returns an unpacked copy of an output. */
  public SharedPlane getOutput(int output) {
    return new SharedPlane(copyOutputShare(output, 0), copyOutputShare(output, 1));
  }

  /** Returns the outputs' arrays to the pool. No output may be read afterwards. */
  public void releaseOutputs() {
    for (int register : program.outputRegisters) {
      if (register >= 2 * program.inputCount) {
        releaseRegister(register);
      }
    }
  }

  long[] copyOutputShare(int output, int share) {
    return lanes.unpackRows(getOutputShare(output, share), program.outputRowCounts[output]);
  }

  private long[] getOutputShare(int output, int share) {
    return registers[program.outputRegisters[2 * output + share]];
  }

  void runLocalInstructions(int round) {
    for (;
        code.isInRound(position, round) && code.getOpcode(position) != Opcode.RESHARE;
        position++) {
      long[] target = allocateTarget(position);
      if (lanes.hasSharedWords()) {
        runPackedInstruction(position, target);
      } else {
        runInstruction(position, target);
        if (check != null && code.getOpcode(position) != Opcode.MULTIPLY) {
          check.predictDigests(position);
        }
      }
      registers[code.getTarget(position)] = target;
      releaseOperands(position);
    }
  }

  /** Digests cannot follow bits that move inside a word, so the instruction runs twice. */
  private void runPackedInstruction(int index, long[] target) {
    long[] repetition = pool.allocate(countWords(index));
    for (long[] result : List.of(target, repetition)) {
      switch (code.getOpcode(index)) {
        case SUM, AND, MULTIPLY -> {
          long[][] operands = new long[code.getOpcode(index).operandCount][];
          Arrays.setAll(operands, operand -> getOperand(index, operand));
          PackedKernels.sumTerms(result, operands, code.getTerms(index), lanes.getLaneCount());
        }
        default -> runInstruction(index, result);
      }
    }
    requireNonNull(check).checkPackedInstruction(index, repetition);
    pool.release(repetition);
  }

  private void runInstruction(int index, long[] target) {
    int length = countWords(index);
    switch (code.getOpcode(index)) {
      case ZERO -> Arrays.fill(target, 0, length, 0);
      case NOT -> PlaneKernels.computeNot(target, getOperand(index, 0), length);
      case XOR ->
          PlaneKernels.computeXor(target, getOperand(index, 0), getOperand(index, 1), length);
      case SUM ->
          PlaneKernels.sumRows(target, getOperand(index, 0), code.getTerms(index), wordCount);
      case AND ->
          PlaneKernels.sumAnds(
              target, getOperand(index, 0), getOperand(index, 1), code.getTerms(index), wordCount);
      case MULTIPLY -> requireNonNull(check).multiplyShares(index, target);
      case RESHARE -> throw new IllegalStateException("RESHARE is not a local instruction");
    }
  }

  private void sendShares(Party party, int round) {
    for (int index = position; code.isInRound(index, round); index++) {
      long[] share = allocateTarget(index);
      party.sendRerandomized(getOperand(index, 0), share, countWords(index));
      int register = getShareRegister(index, party.getReshareTarget());
      registers[register] = share;
      requireNonNull(check).addSentShare(index, register, party.getReshareTarget());
      releaseOperands(index);
    }
  }

  private void receiveShares(Party party, int round) {
    for (; code.isInRound(position, round); position++) {
      long[] share = pool.allocate(countWords(position));
      party.receiveRerandomized(share, countWords(position));
      Peer sender = party.getReshareSource();
      int register = getShareRegister(position, sender);
      registers[register] = share;
      requireNonNull(check).addShare(register, code.getRowCount(position), sender);
    }
  }

  /** Returns the register of the share that this party has in common with {@code peer}. */
  private int getShareRegister(int reshareIndex, Peer peer) {
    return code.getTarget(reshareIndex) + (peer == Peer.NEXT ? 0 : 1);
  }

  private long[] getOperand(int index, int operandIndex) {
    return registers[code.getOperand(index, operandIndex)];
  }

  private int countWords(int index) {
    return lanes.countWords(code.getRowCount(index));
  }

  private long[] allocateTarget(int index) {
    int register = findReusedRegister(index);
    return register < 0 ? pool.allocate(countWords(index)) : registers[register];
  }

  /** A packed instruction runs twice, so it cannot overwrite an operand. */
  private int findReusedRegister(int index) {
    return lanes.hasSharedWords() ? -1 : program.findReusableRegister(index);
  }

  private void releaseOperands(int index) {
    int reusedRegister = findReusedRegister(index);
    if (reusedRegister >= 0) {
      registers[reusedRegister] = null;
    }
    for (int operandIndex = 0; operandIndex < code.getOpcode(index).operandCount; operandIndex++) {
      int operand = code.getOperand(index, operandIndex);
      if (program.lastUses[operand] == index) {
        releaseRegister(operand);
      }
    }
  }

  private void releaseRegister(int register) {
    if (registers[register] != null) {
      pool.release(registers[register]);
      registers[register] = null;
    }
    if (check != null) {
      check.releaseDigests(register);
    }
  }
}
