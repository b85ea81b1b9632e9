package org.ruvale.mpc.circuit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one party executes for a circuit: instructions on registers in static single assignment
 * form, ordered by round. A register holds one plane. Input i is in registers 2i and 2i + 1.
 */
final class Program {
  enum Opcode {
    ZERO(0),
    XOR(2),
    NOT(1),
    /** Adds rows of one operand. */
    SUM(1),
    /** Adds ANDs of rows of two operands. */
    AND(2),
    /** An additive share of ANDs of two replicated values: own and previous share of each. */
    MULTIPLY(4),
    /** Turns an additive share into the registers target (own) and target + 1 (previous). */
    RESHARE(1);

    final int operandCount;

    Opcode(int operandCount) {
      this.operandCount = operandCount;
    }
  }

  record Instruction(
      Opcode opcode,
      int round,
      int target,
      int rowCount,
      int[] operands,
      @Nullable RowTerms terms) {}

  private static final Opcode[] OPCODES = Opcode.values();

  // The offsets of an instruction's fields in the code.
  private static final int OPCODE = 0;
  private static final int ROUND = 1;
  private static final int TARGET = 2;
  private static final int ROW_COUNT = 3;
  private static final int OPERANDS = 4;
  private static final int INSTRUCTION_LENGTH = 8;

  /**
   * The instructions' fields. Cached programs have millions of instructions, which as objects would
   * be most of the garbage collector's work. Within a round, the RESHARE instructions come last.
   */
  private final int[] code;

  private final @Nullable RowTerms[] terms;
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
      List<Instruction> emitted,
      int[] inputRowCounts,
      int registerCount,
      int[] outputRegisters,
      int[] outputRowCounts,
      long peakRowCount) {
    this.peakRowCount = peakRowCount;
    List<Instruction> live = removeDeadInstructions(emitted, outputRegisters);
    live.sort(
        Comparator.comparingInt(instruction ->
            2 * instruction.round() + (instruction.opcode() == Opcode.RESHARE ? 1 : 0)));
    this.code = new int[INSTRUCTION_LENGTH * live.size()];
    this.terms = new RowTerms[live.size()];
    this.inputCount = inputRowCounts.length;
    this.inputRowCounts = inputRowCounts;
    this.registerCount = registerCount;
    this.outputRegisters = outputRegisters;
    this.outputRowCounts = outputRowCounts;
    this.lastUses = new int[registerCount];
    Arrays.fill(lastUses, -1);
    int rounds = 0;
    long resharedRows = 0;
    for (int index = 0; index < live.size(); index++) {
      Instruction instruction = live.get(index);
      storeInstruction(index, instruction);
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
    this.distinctTerms = Arrays.stream(terms).filter(Objects::nonNull).distinct().toList();
    this.codeHash = computeCodeHash();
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
    return 31 * Arrays.hashCode(code) + Arrays.hashCode(outputRegisters);
  }

  /** Returns whether instruction {@code index} exists and belongs to {@code round}. */
  boolean isInRound(int index, int round) {
    return index < terms.length && code[INSTRUCTION_LENGTH * index + ROUND] == round;
  }

  Opcode getOpcode(int index) {
    return OPCODES[code[INSTRUCTION_LENGTH * index + OPCODE]];
  }

  int getTarget(int index) {
    return code[INSTRUCTION_LENGTH * index + TARGET];
  }

  int getRowCount(int index) {
    return code[INSTRUCTION_LENGTH * index + ROW_COUNT];
  }

  int getOperand(int index, int operandIndex) {
    return code[INSTRUCTION_LENGTH * index + OPERANDS + operandIndex];
  }

  RowTerms getTerms(int index) {
    return requireNonNull(terms[index]);
  }

  @SuppressWarnings("EnumOrdinal") // The code never leaves this process.
  private void storeInstruction(int index, Instruction instruction) {
    int offset = INSTRUCTION_LENGTH * index;
    code[offset + OPCODE] = instruction.opcode().ordinal();
    code[offset + ROUND] = instruction.round();
    code[offset + TARGET] = instruction.target();
    code[offset + ROW_COUNT] = instruction.rowCount();
    System.arraycopy(
        instruction.operands(), 0, code, offset + OPERANDS, instruction.opcode().operandCount);
    terms[index] = instruction.terms();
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
