package org.ruvale.circuit.expression;

import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.query.expression.Interval;

/**
 * The signed integer {@code offset + bits}. The offset is public, so adding a constant costs no
 * gate, and a value needs only as many bits as its range.
 */
record OffsetVector(long offset, BitVector bits) {
  static OffsetVector of(Bit bit) {
    return new OffsetVector(0, BitVector.of(bit));
  }

  static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Returns {@code value - newOffset} modulo 2^width. */
  BitVector rebase(long newOffset, int width, CircuitGoal goal) {
    return offset == newOffset
        ? bits.resize(width)
        : goal.add(bits, BitVector.constant(offset - newOffset, width), width);
  }

  /** Returns this value in the standard form of {@code range}, which must contain it. */
  OffsetVector normalize(Interval range, CircuitGoal goal) {
    return new OffsetVector(range.min(), rebase(range.min(), range.getWidth(), goal));
  }

  Bit toBit() {
    return rebase(0, 1, CircuitGoal.FEW_GATES).getBit(0);
  }

  OffsetVector negate() {
    return new OffsetVector(-offset - ((1L << bits.getWidth()) - 1), bits.map(Bit::not));
  }

  /** Returns the sum, which must not exceed {@code max}. */
  OffsetVector add(OffsetVector other, long max, CircuitGoal goal) {
    long sumOffset = offset + other.offset;
    return new OffsetVector(sumOffset, goal.add(bits, other.bits, getBitLength(max - sumOffset)));
  }

  Bit lessThan(long bound) {
    return bound <= offset
        ? Bit.ZERO
        : ConstantComparisons.lessThan(bits, BitVector.constant(bound - offset));
  }
}
