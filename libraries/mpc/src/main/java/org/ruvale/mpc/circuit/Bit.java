package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A wire of a bit-sliced circuit: an immutable node of a gate graph that is evaluated later.
 *
 * <p>At run time a wire is a plane of {@code rowCount} rows with one bit for each lane. A wire with
 * one row stands for that row repeated, so it combines with a wire of any row count.
 *
 * <p>Constants fold here and equal gates merge at compilation. On shares, XOR and NOT are free, and
 * an XOR of any number of ANDs costs one communicated bit for each row and lane.
 */
public final class Bit {
  /** The gate that produces a wire. */
  enum Gate {
    CONSTANT,
    INPUT,
    PUBLIC_INPUT,
    XOR,
    NOT,
    SUM,
    PRODUCT
  }

  /** Compares wires by identity, with their stored hash. */
  static final class Identity implements Hash.Strategy<Bit> {
    @Override
    public int hashCode(Bit bit) {
      return bit.hash;
    }

    @Override
    public boolean equals(@Nullable Bit left, @Nullable Bit right) {
      return left == right;
    }
  }

  public static final Bit ZERO = new Bit(Gate.CONSTANT, 1, null, null, null);
  public static final Bit ONE = new Bit(Gate.NOT, 1, ZERO, null, null);

  final Gate gate;
  final int rowCount;
  final @Nullable Bit left;
  final @Nullable Bit right;
  final @Nullable RowTerms terms;

  /** The first identity hash of an object is a call into the JVM, which would slow compilation. */
  private final int hash = ThreadLocalRandom.current().nextInt();

  Bit(Gate gate, int rowCount, @Nullable Bit left, @Nullable Bit right, @Nullable RowTerms terms) {
    checkArgument(rowCount > 0, "rowCount must be positive: %s", rowCount);
    this.gate = gate;
    this.rowCount = rowCount;
    this.left = left;
    this.right = right;
    this.terms = terms;
  }

  public static Bit constant(boolean value) {
    return value ? ONE : ZERO;
  }

  /** Returns a new secret input with one row. */
  public static Bit input() {
    return input(1);
  }

  /** Returns a new secret input. */
  public static Bit input(int rowCount) {
    return new Bit(Gate.INPUT, rowCount, null, null, null);
  }

  /** Returns a new input that all parties know. An AND with it needs no communication. */
  public static Bit publicInput(int rowCount) {
    return new Bit(Gate.PUBLIC_INPUT, rowCount, null, null, null);
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean isConstant() {
    return this == ZERO || this == ONE;
  }

  public Bit not() {
    return gate == Gate.NOT && left != null ? left : negate();
  }

  private Bit negate() {
    return this == ZERO ? ONE : new Bit(Gate.NOT, rowCount, this, null, null);
  }

  public Bit xor(Bit other) {
    if (other.isConstant()) {
      return other == ONE ? not() : this;
    }
    if (isConstant()) {
      return other.xor(this);
    }
    if (this == other) {
      return ZERO;
    }
    int rows = getCommonRowCount(other);
    return new Bit(Gate.XOR, rows, broadcast(rows), other.broadcast(rows), null);
  }

  public Bit and(Bit other) {
    if (other.isConstant()) {
      return other == ONE ? this : ZERO;
    }
    if (isConstant()) {
      return other.and(this);
    }
    if (this == other) {
      return this;
    }
    int rows = getCommonRowCount(other);
    return sumProducts(other, RowTerms.pairRows(rows, rowCount, other.rowCount));
  }

  public Bit or(Bit other) {
    if (this == other) {
      return this;
    }
    return not().and(other.not()).not();
  }

  /** Returns {@code whenTrue} in the lanes where this bit is set, and else {@code whenFalse}. */
  public Bit select(Bit whenTrue, Bit whenFalse) {
    if (isConstant()) {
      return this == ONE ? whenTrue : whenFalse;
    }
    return whenFalse.xor(and(whenTrue.xor(whenFalse)));
  }

  /** Returns the majority of three bits, which is the carry of their sum, with one AND. */
  public static Bit majority(Bit first, Bit second, Bit third) {
    if (first.isConstant()) {
      return first == ONE ? second.or(third) : second.and(third);
    }
    if (second.isConstant() || third.isConstant()) {
      return majority(second, third, first);
    }
    return first.xor(third).and(second.xor(third)).xor(third);
  }

  /** Returns the conjunction of {@code bits} as a balanced tree; true if there are none. */
  public static Bit andAll(List<Bit> bits) {
    List<Bit> factors = bits.stream().filter(bit -> bit != ONE).toList();
    if (factors.size() <= 1) {
      return factors.isEmpty() ? ONE : factors.getFirst();
    }
    int half = factors.size() / 2;
    return andAll(factors.subList(0, half)).and(andAll(factors.subList(half, factors.size())));
  }

  /** Returns the disjunction of {@code bits} as a balanced tree; false if there are none. */
  public static Bit orAll(List<Bit> bits) {
    return andAll(bits.stream().map(Bit::not).toList()).not();
  }

  /** Returns {@code outputs} and all wires that they depend on. */
  public static Set<Bit> findReachableWires(List<Bit> outputs) {
    Set<Bit> wires = new ObjectOpenCustomHashSet<>(new Identity());
    Deque<Bit> stack = new ArrayDeque<>(outputs);
    while (!stack.isEmpty()) {
      Bit wire = stack.pop();
      if (wires.add(wire) && wire.left != null) {
        stack.push(wire.left);
        stack.push(wire.right == null ? wire.left : wire.right);
      }
    }
    return wires;
  }

  /** Returns the wire whose row t is the XOR of the left rows of the terms with target t. */
  public Bit sumRows(RowTerms rowTerms) {
    if (this == ZERO) {
      return ZERO;
    }
    RowTerms fitted = rowTerms.fit(rowCount, Integer.MAX_VALUE);
    return new Bit(Gate.SUM, fitted.getRowCount(), this, null, fitted);
  }

  /**
   * Returns the wire whose row t is the XOR of {@code this[left] AND other[right]} over the terms
   * with target t. It costs as much communication as one AND of that many rows.
   */
  public Bit sumProducts(Bit other, RowTerms rowTerms) {
    if (this == ZERO || other == ZERO) {
      return ZERO;
    }
    RowTerms fitted = rowTerms.fit(rowCount, other.rowCount);
    return new Bit(Gate.PRODUCT, fitted.getRowCount(), this, other, fitted);
  }

  /** Returns the rows from {@code from}, inclusive, to {@code to}, exclusive. */
  public Bit sliceRows(int from, int to) {
    if (rowCount == 1 || (from == 0 && to == rowCount)) {
      return this;
    }
    return sumRows(new RowTerms.Builder(to - from).addRun(0, from, 0, to - from).build());
  }

  /** Returns this wire with exactly {@code rows} rows; it must have that many, or one. */
  public Bit broadcast(int rows) {
    checkArgument(rowCount == rows || rowCount == 1, "cannot make %s rows of %s", rows, rowCount);
    return rows == rowCount
        ? this
        : new Bit(Gate.SUM, rows, this, null, RowTerms.pairRows(rows, 1, rows));
  }

  private int getCommonRowCount(Bit other) {
    checkArgument(
        rowCount == other.rowCount || rowCount == 1 || other.rowCount == 1,
        "row counts %s and %s do not match",
        rowCount,
        other.rowCount);
    return Math.max(rowCount, other.rowCount);
  }
}
