package org.ruvale.mpc.circuit;

/** What the adders and comparators of a circuit minimize. Their results are the same. */
public enum CircuitGoal {
  /** One AND and one round for each bit. */
  FEW_GATES,
  /** A logarithmic number of rounds, for three to four times as many ANDs. */
  FEW_ROUNDS;

  /** Returns {@code left + right} modulo 2^width. */
  public BitVector add(BitVector left, BitVector right, int width) {
    return this == FEW_GATES ? left.add(right, width) : left.addInFewRounds(right, width);
  }
}
