package org.ruvale.mpc.circuit;

/** The operation of one of the {@link Instructions}. */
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
