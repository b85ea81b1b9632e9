package org.ruvale.circuit.expression;

import static java.util.Objects.requireNonNull;
import static org.ruvale.circuit.expression.OffsetVector.getBitLength;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;

/**
 * Compiles expressions over one set of inputs to gates; common subexpressions are compiled once.
 * Inputs and results are {@code value - range.min()}. An input may have fewer bits than its range:
 * the missing high bits are zero. Not thread-safe.
 */
public final class ExpressionCompiler {
  private final Function<Input, BitVector> inputs;
  private final CircuitGoal goal;
  private final Map<Expression, OffsetVector> compiled = new HashMap<>();

  public ExpressionCompiler(Function<Input, BitVector> inputs) {
    this(inputs, CircuitGoal.FEW_GATES);
  }

  public ExpressionCompiler(Function<Input, BitVector> inputs, CircuitGoal goal) {
    this.inputs = inputs;
    this.goal = goal;
  }

  /** Returns {@code value - range.min()} in {@code range.getWidth()} bits. */
  public BitVector compile(Expression expression) {
    return compileValue(expression).normalize(expression.getRange(), goal).bits();
  }

  /** Returns the value itself of a non-negative expression, such as a factor's level. */
  public BitVector compileUnsigned(Expression expression) {
    return compileValue(expression).rebase(0, getBitLength(expression.getRange().max()), goal);
  }

  /** Returns the value of a Boolean expression, which may be a constant. */
  public Bit compileCondition(Expression expression) {
    return compileValue(expression).toBit();
  }

  private OffsetVector compileValue(Expression root) {
    if (!compiled.containsKey(root)) {
      for (Expression node : Expression.listNodes(List.of(root))) {
        if (!compiled.containsKey(node)) {
          OffsetVector value = compileNode(node);
          // An offset below the range saves an adder, but may cost at most one more bit.
          int maxWidth = Math.min(node.getRange().getWidth() + 1, 61);
          compiled.put(
              node,
              value.bits().getWidth() > maxWidth ? value.normalize(node.getRange(), goal) : value);
        }
      }
    }
    return requireNonNull(compiled.get(root));
  }

  private OffsetVector compileNode(Expression node) {
    Interval range = node.getRange();
    List<OffsetVector> operands = node.getOperands().stream().map(this::compileValue).toList();
    return switch (node.getOperator()) {
      case CONSTANT -> new OffsetVector(range.min(), BitVector.of());
      case INPUT -> new OffsetVector(range.min(), inputs.apply(node.getInput()));
      case NOT -> OffsetVector.of(operands.getFirst().toBit().not());
      case AND -> OffsetVector.of(operands.get(0).toBit().and(operands.get(1).toBit()));
      case OR -> OffsetVector.of(operands.get(0).toBit().or(operands.get(1).toBit()));
      case ADD -> operands.get(0).add(operands.get(1), range.max(), goal);
      case SUBTRACT -> operands.get(0).add(operands.get(1).negate(), range.max(), goal);
      case MULTIPLY -> compileProduct(node);
      case LESS -> OffsetVector.of(compileLess(node.getOperand(0), node.getOperand(1)));
      case EQUAL -> OffsetVector.of(compileEqual(node.getOperand(0), node.getOperand(1)));
      case SELECT -> select(operands.get(0).toBit(), operands.get(1), operands.get(2), range);
      case MIN, MAX -> {
        Bit less = compileLess(skipInnerBound(node), node.getOperand(1));
        Bit takesFirst = node.getOperator() == Operator.MIN ? less : less.not();
        yield select(takesFirst, operands.get(0), operands.get(1), range);
      }
      case STEP -> compileStep(operands.getFirst(), node.getParameters(), range);
      case WRAP -> operands.getFirst().normalize(range, goal);
      case DIVIDE, REMAINDER -> compileDivision(node);
      case YEAR -> compileValue(Calendar.expandYear(node.getOperand(0))).normalize(range, goal);
      case MONTH -> compileValue(Calendar.expandMonth(node.getOperand(0))).normalize(range, goal);
    };
  }

  /**
   * Returns what a minimum compares with its second operand. For a clamp, that is the unclamped
   * value, so that both bounds are compared in the same rounds.
   */
  private static Expression skipInnerBound(Expression extremum) {
    Expression inner = extremum.getOperand(0);
    Expression bound = extremum.getOperand(1);
    boolean isClamp =
        inner.getOperator() == Operator.MAX
            && inner.getOperand(1).isConstant()
            && bound.isConstant()
            && inner.getRange().min() < bound.getRange().min();
    return isClamp ? inner.getOperand(0) : inner;
  }

  private Bit compileLess(Expression left, Expression right) {
    OffsetVector a = compileValue(left);
    OffsetVector b = compileValue(right);
    if (right.isConstant()) {
      return a.lessThan(b.offset());
    }
    long offset = Math.min(a.offset(), b.offset());
    int width = getBitLength(left.getRange().union(right.getRange()).max() - offset);
    return a.rebase(offset, width, goal).lessThan(b.rebase(offset, width, goal));
  }

  private Bit compileEqual(Expression left, Expression right) {
    OffsetVector a = compileValue(left);
    int width = left.getRange().union(right.getRange()).getWidth();
    return a.bits().resize(width).equalTo(compileValue(right).rebase(a.offset(), width, goal));
  }

  private OffsetVector compileProduct(Expression node) {
    Interval range = node.getRange();
    Expression left = node.getOperand(0);
    Expression right = node.getOperand(1);
    int width = range.getWidth();
    if (right.isConstant()) {
      long factor = right.getRange().min();
      BitVector product = compile(left).multiply(BitVector.constant(Math.abs(factor)), width);
      var scaled = new OffsetVector(left.getRange().min() * Math.abs(factor), product);
      return factor > 0 ? scaled : scaled.negate();
    }
    BitVector product =
        toTwosComplement(left, width).multiply(toTwosComplement(right, width), width);
    return new OffsetVector(0, product).normalize(range, goal);
  }

  private BitVector toTwosComplement(Expression expression, int width) {
    return expression.getRange().min() >= 0
        ? compileUnsigned(expression)
        : compileValue(expression).rebase(0, width, goal);
  }

  /** Restoring division, with one step for each bit of the quotient's range. */
  private OffsetVector compileDivision(Expression node) {
    long divisor = node.getParameters().getFirst();
    Interval dividend = node.getOperand(0).getRange();
    long minQuotient = Math.floorDiv(dividend.min(), divisor);
    long maxRemainder = dividend.max() - minQuotient * divisor;
    BitVector remainder =
        compileValue(node.getOperand(0))
            .rebase(minQuotient * divisor, getBitLength(maxRemainder), goal);
    if (Long.bitCount(divisor) == 1) {
      int shift = Long.numberOfTrailingZeros(divisor);
      return node.getOperator() == Operator.DIVIDE
          ? new OffsetVector(minQuotient, remainder.shiftRight(shift))
          : new OffsetVector(0, remainder.resize(shift));
    }
    var quotientBits = new ArrayList<Bit>();
    for (int i = getBitLength(maxRemainder / divisor) - 1; i >= 0; i--) {
      BitVector subtrahend = BitVector.constant(divisor << i);
      Bit fits = ConstantComparisons.lessThan(remainder, subtrahend).not();
      int width = getBitLength((divisor << i) - 1);
      remainder = remainder.add(BitVector.constant(-(divisor << i), width).and(fits), width);
      quotientBits.addFirst(fits);
    }
    return node.getOperator() == Operator.DIVIDE
        ? new OffsetVector(minQuotient, new BitVector(quotientBits))
        : new OffsetVector(0, remainder);
  }

  /** Each edge toggles the bits in which the values on its two sides differ; that is free. */
  private OffsetVector compileStep(OffsetVector operand, List<Long> parameters, Interval range) {
    List<Long> bounds =
        IntStream.range(0, parameters.size() / 2)
            .mapToObj(i -> parameters.get(2 * i + 1) - operand.offset())
            .toList();
    List<Bit> belowEdges =
        goal == CircuitGoal.FEW_GATES
            ? ConstantComparisons.lessThanEach(operand.bits(), bounds)
            : bounds.stream().map(bound -> operand.lessThan(operand.offset() + bound)).toList();
    BitVector result = BitVector.constant(parameters.getLast() - range.min(), range.getWidth());
    for (int i = 0; i < bounds.size(); i++) {
      long toggled =
          (parameters.get(2 * i) - range.min()) ^ (parameters.get(2 * i + 2) - range.min());
      result = result.xor(BitVector.constant(toggled).and(belowEdges.get(i)));
    }
    return new OffsetVector(range.min(), result);
  }

  private OffsetVector select(
      Bit condition, OffsetVector ifTrue, OffsetVector ifFalse, Interval range) {
    return new OffsetVector(
        range.min(),
        BitVector.select(
            condition,
            ifTrue.normalize(range, goal).bits(),
            ifFalse.normalize(range, goal).bits()));
  }
}
