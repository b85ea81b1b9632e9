package org.ruvale.mpc.circuit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one party executes for a circuit: instructions on registers in static single assignment
 * form, ordered by round. A register holds one plane. Input i is in registers 2i and 2i + 1.
 */
final class Program {
  enum Opcode {
    ZERO,
    XOR,
    NOT,
    /** Adds rows of one operand. */
    SUM,
    /** Adds ANDs of rows of two operands. */
    AND,
    /** An additive share of ANDs of two replicated values: own and previous share of each. */
    MULTIPLY,
    /** Turns an additive share into the registers target (own) and target + 1 (previous). */
    RESHARE
  }

  record Instruction(
      Opcode opcode,
      int round,
      int target,
      int rowCount,
      int[] operands,
      @Nullable RowTerms terms) {}

  /** Within a round, the RESHARE instructions come last. */
  final Instruction[] instructions;

  final int inputCount;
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
      List<Instruction> emitted,
      int inputCount,
      int registerCount,
      int[] outputRegisters,
      int[] outputRowCounts,
      long peakRowCount) {
    this.peakRowCount = peakRowCount;
    List<Instruction> live = removeDeadInstructions(emitted, outputRegisters);
    live.sort(
        Comparator.comparingInt(instruction ->
            2 * instruction.round() + (instruction.opcode() == Opcode.RESHARE ? 1 : 0)));
    this.instructions = live.toArray(Instruction[]::new);
    this.inputCount = inputCount;
    this.registerCount = registerCount;
    this.outputRegisters = outputRegisters;
    this.outputRowCounts = outputRowCounts;
    this.lastUses = new int[registerCount];
    Arrays.fill(lastUses, -1);
    int rounds = 0;
    long resharedRows = 0;
    for (int index = 0; index < instructions.length; index++) {
      Instruction instruction = instructions[index];
      for (int operand : instruction.operands()) {
        lastUses[operand] = operand < 2 * inputCount ? -1 : index;
      }
      if (instruction.opcode() == Opcode.RESHARE) {
        rounds = instruction.round() + 1;
        resharedRows += instruction.rowCount();
      }
    }
    for (int register : outputRegisters) {
      lastUses[register] = -1;
    }
    this.roundCount = rounds;
    this.resharedRowCount = resharedRows;
  }

  /** Keeps every RESHARE, so that the three parties' messages match. */
  private static List<Instruction> removeDeadInstructions(
      List<Instruction> emitted, int[] outputRegisters) {
    BitSet isRead = new BitSet();
    Arrays.stream(outputRegisters).forEach(isRead::set);
    List<Instruction> live = new ArrayList<>();
    for (Instruction instruction : emitted.reversed()) {
      if (instruction.opcode() == Opcode.RESHARE || isRead.get(instruction.target())) {
        live.add(instruction);
        for (int operand : instruction.operands()) {
          isRead.set(operand);
        }
      }
    }
    return new ArrayList<>(live.reversed());
  }
}
