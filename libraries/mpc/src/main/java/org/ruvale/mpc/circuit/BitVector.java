package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * An unsigned integer in a circuit, least significant bit first. Bits past the width are zero, so
 * operands may differ in width. Arithmetic is modulo 2^width of the result.
 */
public record BitVector(List<Bit> bits) {
  public BitVector {
    bits = List.copyOf(bits);
  }

  public static BitVector of(Bit... bits) {
    return new BitVector(List.of(bits));
  }

  public static BitVector generate(int width, IntFunction<Bit> bitAtIndex) {
    return new BitVector(IntStream.range(0, width).mapToObj(bitAtIndex).toList());
  }

  /** Returns {@code width} new secret inputs with one row. */
  public static BitVector input(int width) {
    return generate(width, index -> Bit.input());
  }

  /** Returns {@code value} modulo 2^width; a negative value is in two's complement. */
  public static BitVector constant(BigInteger value, int width) {
    return generate(width, index -> Bit.constant(value.testBit(index)));
  }

  public static BitVector constant(long value, int width) {
    return constant(BigInteger.valueOf(value), width);
  }

  /** Returns a non-negative constant in as few bits as it needs. */
  public static BitVector constant(long value) {
    checkArgument(value >= 0, "value must not be negative: %s", value);
    return constant(value, Long.SIZE - Long.numberOfLeadingZeros(value));
  }

  public int getWidth() {
    return bits.size();
  }

  public Bit getBit(int index) {
    return index < bits.size() ? bits.get(index) : Bit.ZERO;
  }

  /** Truncates, or extends with zeros. */
  public BitVector resize(int width) {
    return generate(width, this::getBit);
  }

  /** Drops the leading bits that are the constant zero. */
  public BitVector trim() {
    int width = getWidth();
    while (width > 0 && getBit(width - 1) == Bit.ZERO) {
      width--;
    }
    return resize(width);
  }

  public BitVector shiftLeft(int distance) {
    return generate(getWidth() + distance, i -> i < distance ? Bit.ZERO : getBit(i - distance));
  }

  public BitVector shiftRight(int distance) {
    return generate(Math.max(0, getWidth() - distance), index -> getBit(index + distance));
  }

  public BitVector map(UnaryOperator<Bit> operator) {
    return generate(getWidth(), index -> operator.apply(getBit(index)));
  }

  /** Returns this value where {@code mask} is set, and else zero. */
  public BitVector and(Bit mask) {
    return map(mask::and);
  }

  public BitVector xor(BitVector other) {
    return generate(getCommonWidth(other), index -> getBit(index).xor(other.getBit(index)));
  }

  public static BitVector select(Bit condition, BitVector whenTrue, BitVector whenFalse) {
    return generate(
        whenTrue.getCommonWidth(whenFalse),
        index -> condition.select(whenTrue.getBit(index), whenFalse.getBit(index)));
  }

  /** Returns {@code this + other} modulo 2^width, with at most one AND for each bit. */
  public BitVector add(BitVector other, int width) {
    return add(other, Bit.ZERO, width);
  }

  /** Returns {@code this + other + carryIn} modulo 2^width. */
  public BitVector add(BitVector other, Bit carryIn, int width) {
    List<Bit> sum = new ArrayList<>(width);
    Bit carry = carryIn;
    for (int index = 0; index < width; index++) {
      sum.add(getBit(index).xor(other.getBit(index)).xor(carry));
      carry = Bit.majority(getBit(index), other.getBit(index), carry);
    }
    return new BitVector(sum);
  }

  /**
   * Adds modulo 2^width in about {@code 2 * sqrt(width)} rounds, with about 1.5 communicated bits
   * for each bit. The carries skip blocks, which first grow as in {@link #lessThan}, and then
   * shrink, so that the ripples inside them end together.
   */
  public BitVector addInBlocks(BitVector other, int width) {
    int roundCount = 1;
    while ((roundCount + 2) * (roundCount + 2) / 4 < width) {
      roundCount++;
    }
    List<Bit> sum = new ArrayList<>(width);
    Bit carry = Bit.ZERO;
    for (int block = 1; sum.size() < width; block++) {
      int from = sum.size();
      int length = Math.min(width - from, Math.min(block, roundCount + 2 - block));
      sum.addAll(shiftRight(from).add(other.shiftRight(from), carry, length).bits());
      carry = computeBlockCarry(other, carry, from, from + length);
    }
    return new BitVector(sum);
  }

  /** Adds modulo 2^width in a logarithmic number of rounds (Sklansky's adder). */
  public BitVector addInFewRounds(BitVector other, int width) {
    BitVector halfSum = xor(other).resize(width);
    List<Bit> propagates = new ArrayList<>(halfSum.bits());
    List<Bit> carries =
        new ArrayList<>(generate(width, i -> getBit(i).and(other.getBit(i))).bits());
    for (int span = 1; span < width; span *= 2) {
      for (int index = 0; index < width; index++) {
        if ((index & span) != 0) {
          int lower = (index & -span) - 1;
          carries.set(index, carries.get(index).xor(propagates.get(index).and(carries.get(lower))));
          propagates.set(index, propagates.get(index).and(propagates.get(lower)));
        }
      }
    }
    return halfSum.xor(new BitVector(carries).shiftLeft(1)).resize(width);
  }

  /** Returns {@code this - other} modulo 2^width. */
  public BitVector subtract(BitVector other, int width) {
    return add(other.resize(width).map(Bit::not), Bit.ONE, width);
  }

  /** Returns {@code this * other} modulo 2^width. A square takes half as many gates. */
  public BitVector multiply(BitVector other, int width) {
    List<BitVector> partialProducts = new ArrayList<>();
    for (int index = 0; index < other.getWidth(); index++) {
      Bit factor = other.getBit(index);
      if (equals(other)) {
        partialProducts.add(of(factor).shiftLeft(2 * index));
        partialProducts.add(resize(index).and(factor).shiftLeft(index + 1));
      } else {
        partialProducts.add(and(factor).shiftLeft(index));
      }
    }
    return sum(partialProducts, width);
  }

  /** Returns the sum modulo 2^width, by carry-save addition: about one AND for each input bit. */
  public static BitVector sum(List<BitVector> addends, int width) {
    List<Bit> sum = new ArrayList<>(width);
    List<Bit> carries = new ArrayList<>();
    for (int index = 0; index < width; index++) {
      Deque<Bit> column = new ArrayDeque<>();
      for (BitVector addend : addends) {
        column.add(addend.getBit(index));
      }
      column.addAll(carries);
      column.removeIf(Bit.ZERO::equals);
      carries.clear();
      while (column.size() > 1) {
        Bit first = column.remove();
        Bit second = column.remove();
        Bit third = column.isEmpty() ? Bit.ZERO : column.remove();
        column.add(first.xor(second).xor(third));
        carries.add(Bit.majority(first, second, third));
      }
      sum.add(column.isEmpty() ? Bit.ZERO : column.remove());
    }
    return new BitVector(sum);
  }

  /**
   * Compares with one communicated bit for each bit, in about {@code sqrt(2 * width)} rounds. Block
   * n has n bits, so its products are ready with the carry of block n - 1.
   */
  public Bit lessThan(BitVector other) {
    BitVector inverted = resize(getCommonWidth(other)).map(Bit::not);
    Bit isLess = Bit.ZERO;
    for (int from = 0, length = 1; from < inverted.getWidth(); from += length++) {
      int to = Math.min(inverted.getWidth(), from + length);
      isLess = inverted.computeBlockCarry(other, isLess, from, to);
    }
    return isLess;
  }

  /** Compares in a logarithmic number of rounds, with up to three ANDs for each bit. */
  public Bit lessThanInFewRounds(BitVector other) {
    return compareRange(other, 0, Math.max(1, getCommonWidth(other))).isLess();
  }

  public Bit equalTo(BitVector other) {
    return Bit.orAll(xor(other).bits()).not();
  }

  /**
   * Returns {@code mask AND (this == level)} for each level below {@code levelCount}, with {@code
   * levelCount - 1} ANDs. This value must be below {@code levelCount} wherever mask is set.
   */
  public List<Bit> decode(Bit mask, int levelCount) {
    if (levelCount == 1) {
      return List.of(mask);
    }
    int lowerCount = Integer.highestOneBit(levelCount - 1);
    Bit isUpper = mask.and(getBit(Integer.numberOfTrailingZeros(lowerCount)));
    List<Bit> levels = new ArrayList<>(decode(mask.xor(isUpper), lowerCount));
    levels.addAll(decode(isUpper, levelCount - lowerCount));
    return levels;
  }

  /**
   * Returns the carry out of the bits from {@code from} to {@code to}, exclusive, of a sum, for one
   * communicated bit for each. It is {@code other}'s bit at the highest index that does not
   * propagate: an inner product with prefix products, which do not wait for {@code carryIn}.
   */
  private Bit computeBlockCarry(BitVector other, Bit carryIn, int from, int to) {
    Bit carry = other.getBit(to - 1);
    Bit propagates = Bit.ONE;
    for (int index = to - 1; index >= from; index--) {
      propagates = propagates.and(getBit(index).xor(other.getBit(index)));
      Bit lower = index == from ? carryIn : other.getBit(index - 1);
      carry = carry.xor(propagates.and(other.getBit(index).xor(lower)));
    }
    return carry;
  }

  private record Comparison(Bit isLess, Bit isEqual) {}

  private Comparison compareRange(BitVector other, int from, int to) {
    if (to - from == 1) {
      Bit inverted = getBit(from).not();
      return new Comparison(inverted.and(other.getBit(from)), inverted.xor(other.getBit(from)));
    }
    Comparison low = compareRange(other, from, (from + to) / 2);
    Comparison high = compareRange(other, (from + to) / 2, to);
    return new Comparison(
        high.isLess().xor(high.isEqual().and(low.isLess())), high.isEqual().and(low.isEqual()));
  }

  private int getCommonWidth(BitVector other) {
    return Math.max(getWidth(), other.getWidth());
  }
}
