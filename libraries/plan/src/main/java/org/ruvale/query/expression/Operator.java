package org.ruvale.query.expression;

/** The operators of {@link Expression}. Every operator is total. Booleans are 0 and 1. */
public enum Operator {
  /** The single value of the expression's range. */
  CONSTANT(0),
  /** The value of an {@link Input}. */
  INPUT(1),
  NOT(2),
  AND(3),
  OR(4),
  ADD(5),
  SUBTRACT(6),
  MULTIPLY(7),
  LESS(8),
  EQUAL(9),
  /** Operands: condition, value if true, value if false. */
  SELECT(10),
  MIN(11),
  MAX(12),
  /**
   * A step function of one operand. Parameters {@code v0, e1, v1, ..., en, vn} with ascending
   * edges: the result is {@code vi} for the last edge {@code ei <= operand}, or {@code v0}.
   */
  STEP(13),
  /**
   * Parameters {@code base, width}: {@code base + ((operand - base) mod 2^width)}. It drops high
   * bits where the planner knows that they do not matter.
   */
  WRAP(14),
  /** Parameter {@code divisor > 0}: the quotient rounded towards negative infinity. */
  DIVIDE(15),
  /** Parameter {@code divisor > 0}: the non-negative remainder. */
  REMAINDER(16),
  /** The Gregorian year of an epoch day. */
  YEAR(17),
  /** The month, 1 to 12, of an epoch day. */
  MONTH(18);

  private final int code;

  Operator(int code) {
    this.code = code;
  }

  /** Returns the operator's number in the digest of an expression. A number is never reused. */
  int getCode() {
    return code;
  }
}
