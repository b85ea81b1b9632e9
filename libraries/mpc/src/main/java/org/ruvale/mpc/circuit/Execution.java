package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Program.Instruction;
import org.ruvale.mpc.circuit.Program.Opcode;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

/** One run of a program over {@code wordCount} words of lanes. It never writes to an input. */
public final class Execution {
  private final Program program;
  private final int wordCount;
  private final PlanePool pool;
  private final long[][] registers;
  private int position;

  Execution(Program program, List<SharedPlane> inputs, int wordCount, PlanePool pool) {
    checkArgument(
        inputs.size() == program.inputCount,
        "expected %s inputs, got %s",
        program.inputCount,
        inputs.size());
    this.program = program;
    this.wordCount = wordCount;
    this.pool = pool;
    this.registers = new long[program.registerCount][];
    for (int input = 0; input < inputs.size(); input++) {
      registers[2 * input] = inputs.get(input).own();
      registers[2 * input + 1] = inputs.get(input).previous();
    }
  }

  /** Runs the executions in lockstep, so that they share each round's messages. */
  public static void runAll(Party party, List<Execution> executions) {
    int roundCount = executions.stream().mapToInt(run -> run.program.roundCount).max().orElse(0);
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
  }

  /** Returns the outputs without copying. They are valid until {@link #releaseOutputs}. */
  public List<SharedPlane> viewOutputs() {
    return IntStream.range(0, program.outputRowCounts.length)
        .mapToObj(output -> new SharedPlane(getOutputShare(output, 0), getOutputShare(output, 1)))
        .toList();
  }

  /** Copies an output's rows into {@code target}, from word {@code offset} on. */
  public void copyOutput(int output, SharedPlane target, int offset) {
    int length = program.outputRowCounts[output] * wordCount;
    System.arraycopy(getOutputShare(output, 0), 0, target.own(), offset, length);
    System.arraycopy(getOutputShare(output, 1), 0, target.previous(), offset, length);
  }

  /** Returns a copy of an output. */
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
    return Arrays.copyOf(
        getOutputShare(output, share), program.outputRowCounts[output] * wordCount);
  }

  private long[] getOutputShare(int output, int share) {
    return registers[program.outputRegisters[2 * output + share]];
  }

  void runLocalInstructions(int round) {
    for (; isInRound(position, round); position++) {
      Instruction instruction = program.instructions[position];
      if (instruction.opcode() == Opcode.RESHARE) {
        return;
      }
      long[] target = pool.allocate(instruction.rowCount() * wordCount);
      runInstruction(instruction, target);
      registers[instruction.target()] = target;
      releaseOperands(position);
    }
  }

  private void runInstruction(Instruction instruction, long[] target) {
    int[] operands = instruction.operands();
    int length = instruction.rowCount() * wordCount;
    switch (instruction.opcode()) {
      case ZERO -> Arrays.fill(target, 0, length, 0);
      case NOT -> PlaneKernels.computeNot(target, registers[operands[0]], length);
      case XOR ->
          PlaneKernels.computeXor(target, registers[operands[0]], registers[operands[1]], length);
      case SUM ->
          PlaneKernels.sumRows(
              target, registers[operands[0]], requireNonNull(instruction.terms()), wordCount);
      case AND ->
          PlaneKernels.sumAnds(
              target,
              registers[operands[0]],
              registers[operands[1]],
              requireNonNull(instruction.terms()),
              wordCount);
      case MULTIPLY ->
          PlaneKernels.sumProducts(
              target,
              registers[operands[0]],
              registers[operands[1]],
              registers[operands[2]],
              registers[operands[3]],
              requireNonNull(instruction.terms()),
              wordCount);
      case RESHARE -> throw new IllegalStateException("RESHARE is not a local instruction");
    }
  }

  private void sendShares(Party party, int round) {
    for (int index = position; isInRound(index, round); index++) {
      Instruction reshare = program.instructions[index];
      int length = reshare.rowCount() * wordCount;
      long[] share = pool.allocate(length);
      party.sendRerandomized(registers[reshare.operands()[0]], share, length);
      registers[getShareRegister(reshare, party.getReshareTarget())] = share;
      releaseOperands(index);
    }
  }

  private void receiveShares(Party party, int round) {
    for (; isInRound(position, round); position++) {
      Instruction reshare = program.instructions[position];
      int length = reshare.rowCount() * wordCount;
      long[] share = pool.allocate(length);
      party.receiveRerandomized(share, length);
      registers[getShareRegister(reshare, party.getReshareTarget().getOpposite())] = share;
    }
  }

  /** Returns the register of the share that this party has in common with {@code peer}. */
  private static int getShareRegister(Instruction reshare, Peer peer) {
    return reshare.target() + (peer == Peer.NEXT ? 0 : 1);
  }

  private boolean isInRound(int index, int round) {
    return index < program.instructions.length && program.instructions[index].round() == round;
  }

  private void releaseOperands(int index) {
    for (int operand : program.instructions[index].operands()) {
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
  }
}
