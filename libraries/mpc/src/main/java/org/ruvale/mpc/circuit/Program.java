package org.ruvale.mpc.circuit;

import java.util.Arrays;
import java.util.List;

/**
 * What one party executes for a circuit: instructions on registers in static single assignment
 * form, ordered by round. A register holds one plane. Input i is in registers 2i and 2i + 1.
 */
final class Program {
  final Instructions code;
  private final List<RowTerms> distinctTerms;
  private final int codeHash;

  final int inputCount;
  final int[] inputRowCounts;
  final int registerCount;

  /** For each register, the last instruction that reads it; -1 for inputs and outputs. */
  final int[] lastUses;

  /** The own and the previous share's register of each output. */
  final int[] outputRegisters;

  final int[] outputRowCounts;
  final int roundCount;
  final long resharedRowCount;
  final long peakRowCount;

  Program(
      Instructions emitted,
      int[] inputRowCounts,
      int registerCount,
      int[] outputRegisters,
      int[] outputRowCounts,
      long peakRowCount) {
    this.peakRowCount = peakRowCount;
    this.code = emitted.scheduleLive(registerCount, outputRegisters);
    this.inputCount = inputRowCounts.length;
    this.inputRowCounts = inputRowCounts;
    this.registerCount = registerCount;
    this.outputRegisters = outputRegisters;
    this.outputRowCounts = outputRowCounts;
    this.lastUses = new int[registerCount];
    Arrays.fill(lastUses, -1);
    int rounds = 0;
    long resharedRows = 0;
    for (int index = 0; index < code.getSize(); index++) {
      Opcode opcode = code.getOpcode(index);
      for (int operandIndex = 0; operandIndex < opcode.operandCount; operandIndex++) {
        int operand = code.getOperand(index, operandIndex);
        lastUses[operand] = operand < 2 * inputCount ? -1 : index;
      }
      if (opcode == Opcode.RESHARE) {
        rounds = code.getRound(index) + 1;
        resharedRows += code.getRowCount(index);
      }
    }
    for (int register : outputRegisters) {
      lastUses[register] = -1;
    }
    this.roundCount = rounds;
    this.resharedRowCount = resharedRows;
    this.distinctTerms = code.listDistinctTerms();
    this.codeHash = computeCodeHash();
  }

  /**
   * Returns a register whose array instruction {@code index} may overwrite, or -1: an operand that
   * it reads last, and only elementwise.
   */
  int findReusableRegister(int index) {
    Opcode opcode = code.getOpcode(index);
    if (opcode == Opcode.XOR || opcode == Opcode.NOT || opcode == Opcode.RESHARE) {
      for (int operandIndex = 0; operandIndex < opcode.operandCount; operandIndex++) {
        if (lastUses[code.getOperand(index, operandIndex)] == index) {
          return code.getOperand(index, operandIndex);
        }
      }
    }
    return -1;
  }

  /** Returns zero unless the instructions have changed, which the digests of rows would follow. */
  long computeCodeError() {
    long error = codeHash ^ computeCodeHash();
    for (RowTerms rowTerms : distinctTerms) {
      error |= rowTerms.hashCode() ^ rowTerms.computeHash();
    }
    return error;
  }

  private int computeCodeHash() {
    return 31 * code.computeCodeHash() + Arrays.hashCode(outputRegisters);
  }
}
