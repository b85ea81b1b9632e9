package org.ruvale.mpc.circuit;

/** What a circuit minimizes where gates and rounds conflict. Its results are the same. */
public enum CircuitGoal {
  /** One AND and one round for each bit. */
  FEW_GATES,
  /** About twice the square root of the width in rounds, for half as many ANDs again. */
  FEW_ROUNDS;

  /** Returns {@code left + right} modulo 2^width. */
  public BitVector add(BitVector left, BitVector right, int width) {
    return this == FEW_GATES ? left.add(right, width) : left.addInBlocks(right, width);
  }
}
