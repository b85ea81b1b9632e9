package org.ruvale.query.expression;

/** The operators of {@link Expression}. Every operator is total. Booleans are 0 and 1. */
public enum Operator {
  /** The single value of the expression's range. */
  CONSTANT,
  /** The value of an {@link Input}. */
  INPUT,
  NOT,
  AND,
  OR,
  ADD,
  SUBTRACT,
  MULTIPLY,
  LESS,
  EQUAL,
  /** Operands: condition, value if true, value if false. */
  SELECT,
  MIN,
  MAX,
  /**
   * A step function of one operand. Parameters {@code v0, e1, v1, ..., en, vn} with ascending
   * edges: the result is {@code vi} for the last edge {@code ei <= operand}, or {@code v0}.
   */
  STEP,
  /**
   * Parameters {@code base, width}: {@code base + ((operand - base) mod 2^width)}. It drops high
   * bits where the planner knows that they do not matter.
   */
  WRAP,
  /** Parameter {@code divisor > 0}: the quotient rounded towards negative infinity. */
  DIVIDE,
  /** Parameter {@code divisor > 0}: the non-negative remainder. */
  REMAINDER,
  /** The Gregorian year of an epoch day. */
  YEAR,
  /** The month, 1 to 12, of an epoch day. */
  MONTH
}
