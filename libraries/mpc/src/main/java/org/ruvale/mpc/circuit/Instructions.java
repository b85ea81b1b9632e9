package org.ruvale.mpc.circuit;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A list of instructions in static single assignment form. Cached programs have millions of them,
 * which as objects would be most of the garbage collector's work.
 */
final class Instructions {
  private static final Opcode[] OPCODES = Opcode.values();

  // The offsets of an instruction's fields in the code.
  private static final int OPCODE = 0;
  private static final int ROUND = 1;
  private static final int TARGET = 2;
  private static final int ROW_COUNT = 3;
  private static final int OPERANDS = 4;
  private static final int INSTRUCTION_LENGTH = 8;

  private int[] code;
  private @Nullable RowTerms[] terms;
  private int size;

  Instructions(int capacity) {
    code = new int[INSTRUCTION_LENGTH * capacity];
    terms = new RowTerms[capacity];
  }

  @SuppressWarnings("EnumOrdinal") // The code never leaves this process.
  void addInstruction(
      Opcode opcode,
      int round,
      int target,
      int rowCount,
      int[] operands,
      @Nullable RowTerms rowTerms) {
    if (size == terms.length) {
      terms = Arrays.copyOf(terms, 2 * size + 1);
      code = Arrays.copyOf(code, INSTRUCTION_LENGTH * terms.length);
    }
    int offset = INSTRUCTION_LENGTH * size;
    code[offset + OPCODE] = opcode.ordinal();
    code[offset + ROUND] = round;
    code[offset + TARGET] = target;
    code[offset + ROW_COUNT] = rowCount;
    System.arraycopy(operands, 0, code, offset + OPERANDS, opcode.operandCount);
    terms[size++] = rowTerms;
  }

  /**
   * Returns the instructions that {@code outputRegisters} need, by round. Within a round, the
   * RESHARE instructions come last. It keeps all of those, so that the parties' messages match.
   */
  Instructions scheduleLive(int registerCount, int[] outputRegisters) {
    boolean[] isRead = new boolean[registerCount];
    for (int register : outputRegisters) {
      isRead[register] = true;
    }
    int stepCount = 0;
    for (int index = 0; index < size; index++) {
      stepCount = Math.max(stepCount, getStep(index) + 1);
    }
    int[] nextIndexes = new int[stepCount + 1];
    for (int index = size - 1; index >= 0; index--) {
      isRead[getTarget(index)] |= getOpcode(index) == Opcode.RESHARE;
      if (isRead[getTarget(index)]) {
        nextIndexes[getStep(index) + 1]++;
        for (int operand = 0; operand < getOpcode(index).operandCount; operand++) {
          isRead[getOperand(index, operand)] = true;
        }
      }
    }
    for (int step = 0; step < stepCount; step++) {
      nextIndexes[step + 1] += nextIndexes[step];
    }
    var live = new Instructions(nextIndexes[stepCount]);
    for (int index = 0; index < size; index++) {
      if (isRead[getTarget(index)]) {
        int target = nextIndexes[getStep(index)]++;
        System.arraycopy(
            code,
            INSTRUCTION_LENGTH * index,
            live.code,
            INSTRUCTION_LENGTH * target,
            INSTRUCTION_LENGTH);
        live.terms[target] = terms[index];
        live.size++;
      }
    }
    return live;
  }

  private int getStep(int index) {
    return 2 * getRound(index) + (getOpcode(index) == Opcode.RESHARE ? 1 : 0);
  }

  int getSize() {
    return size;
  }

  int computeCodeHash() {
    return Arrays.hashCode(code);
  }

  List<RowTerms> listDistinctTerms() {
    Set<RowTerms> distinct = new HashSet<>();
    for (RowTerms rowTerms : terms) {
      if (rowTerms != null) {
        distinct.add(rowTerms);
      }
    }
    return List.copyOf(distinct);
  }

  /** Returns whether instruction {@code index} exists and belongs to {@code round}. */
  boolean isInRound(int index, int round) {
    return index < size && getRound(index) == round;
  }

  int getRound(int index) {
    return code[INSTRUCTION_LENGTH * index + ROUND];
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
}
