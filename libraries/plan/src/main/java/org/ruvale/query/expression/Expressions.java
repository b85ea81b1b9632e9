package org.ruvale.query.expression;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Constructors of {@link Expression}. They derive ranges, fold constants and order commutative
 * operands, so that equivalent spellings usually give one expression. They throw {@link
 * ArithmeticException} when a range exceeds {@link Interval#MAX_MAGNITUDE}.
 */
public final class Expressions {
  public static final Expression FALSE = constant(0);
  public static final Expression TRUE = constant(1);

  /** The epoch days that {@code YEAR} and {@code MONTH} accept: years -9999 to 9999. */
  private static final Interval CALENDAR_RANGE = new Interval(-4_371_587, 2_932_896);

  private Expressions() {}

  public static Expression constant(long value) {
    return new Expression(
        Operator.CONSTANT, List.of(), List.of(), null, new Interval(value, value));
  }

  public static Expression input(Input input, Interval range) {
    return range.getWidth() == 0
        ? constant(range.min())
        : new Expression(Operator.INPUT, List.of(), List.of(), input, range);
  }

  public static Expression not(Expression operand) {
    checkBoolean(operand);
    if (operand.getOperator() == Operator.NOT) {
      return operand.getOperand(0);
    }
    return create(Operator.NOT, TRUE.getRange().subtract(operand.getRange()), operand);
  }

  public static Expression and(Expression left, Expression right) {
    return connect(Operator.AND, FALSE, left, right);
  }

  public static Expression or(Expression left, Expression right) {
    return connect(Operator.OR, TRUE, left, right);
  }

  /** Returns the conjunction as a balanced tree, which needs the fewest rounds. */
  public static Expression andAll(List<Expression> operands) {
    List<Expression> remaining =
        operands.stream().filter(operand -> !operand.equals(TRUE)).distinct().toList();
    int half = remaining.size() / 2;
    return switch (remaining.size()) {
      case 0 -> TRUE;
      case 1 -> remaining.getFirst();
      default ->
          and(
              andAll(remaining.subList(0, half)),
              andAll(remaining.subList(half, remaining.size())));
    };
  }

  public static Expression add(Expression left, Expression right) {
    if (left.isConstant() && !right.isConstant()) {
      return add(right, left);
    }
    if (right.equals(FALSE)) {
      return left;
    }
    Interval range = left.getRange().add(right.getRange());
    if (!right.isConstant()) {
      return createCommutative(Operator.ADD, range, left, right);
    }
    if (left.getOperator() == Operator.ADD && left.getOperand(1).isConstant()) {
      return add(left.getOperand(0), add(left.getOperand(1), right));
    }
    return create(Operator.ADD, range, left, right);
  }

  public static Expression subtract(Expression left, Expression right) {
    if (right.isConstant()) {
      return add(left, constant(-right.getRange().min()));
    }
    return left.equals(right)
        ? FALSE
        : create(Operator.SUBTRACT, left.getRange().subtract(right.getRange()), left, right);
  }

  public static Expression multiply(Expression left, Expression right) {
    if (left.equals(TRUE) || right.equals(TRUE)) {
      return left.equals(TRUE) ? right : left;
    }
    return createCommutative(
        Operator.MULTIPLY, left.getRange().multiply(right.getRange()), left, right);
  }

  public static Expression less(Expression left, Expression right) {
    if (left.getRange().max() < right.getRange().min()) {
      return TRUE;
    }
    if (left.getRange().min() >= right.getRange().max() || left.equals(right)) {
      return FALSE;
    }
    if (left.isConstant()) {
      return not(less(right, constant(left.getRange().min() + 1)));
    }
    if (right.isConstant() && left.getOperator() == Operator.YEAR) {
      LocalDate firstDay = LocalDate.of(Math.toIntExact(right.getRange().min()), 1, 1);
      return less(left.getOperand(0), constant(firstDay.toEpochDay()));
    }
    if (right.isConstant() && Interval.BOOLEAN.contains(left.getRange())) {
      return not(left);
    }
    return create(Operator.LESS, Interval.BOOLEAN, left, right);
  }

  public static Expression lessOrEqual(Expression left, Expression right) {
    return not(less(/* left= */ right, /* right= */ left));
  }

  public static Expression equal(Expression left, Expression right) {
    if (left.equals(right)) {
      return TRUE;
    }
    if (left.getRange().max() < right.getRange().min()
        || right.getRange().max() < left.getRange().min()) {
      return FALSE;
    }
    if (left.isConstant()) {
      return equal(right, left);
    }
    if (right.isConstant() && Interval.BOOLEAN.contains(left.getRange())) {
      return right.equals(TRUE) ? left : not(left);
    }
    if (right.isConstant() && left.getOperator() == Operator.YEAR) {
      return and(lessOrEqual(right, left), lessOrEqual(left, right));
    }
    return createCommutative(Operator.EQUAL, Interval.BOOLEAN, left, right);
  }

  public static Expression select(Expression condition, Expression ifTrue, Expression ifFalse) {
    checkBoolean(condition);
    if (condition.isConstant() || ifTrue.equals(ifFalse)) {
      return condition.equals(TRUE) ? ifTrue : ifFalse;
    }
    Interval range = ifTrue.getRange().union(ifFalse.getRange());
    if (Interval.BOOLEAN.contains(range) && ifTrue.isConstant()) {
      return ifTrue.equals(TRUE) ? or(condition, ifFalse) : and(not(condition), ifFalse);
    }
    if (Interval.BOOLEAN.contains(range) && ifFalse.isConstant()) {
      return ifFalse.equals(TRUE) ? or(not(condition), ifTrue) : and(condition, ifTrue);
    }
    return create(Operator.SELECT, range, condition, ifTrue, ifFalse);
  }

  public static Expression min(Expression left, Expression right) {
    Interval a = left.getRange();
    Interval b = right.getRange();
    if (a.max() <= b.min() || b.max() <= a.min() || left.equals(right)) {
      return a.max() <= b.min() ? left : right;
    }
    var range = new Interval(Math.min(a.min(), b.min()), Math.min(a.max(), b.max()));
    return createCommutative(Operator.MIN, range, left, right);
  }

  public static Expression max(Expression left, Expression right) {
    Interval a = left.getRange();
    Interval b = right.getRange();
    if (a.max() <= b.min() || b.max() <= a.min() || left.equals(right)) {
      return a.max() <= b.min() ? right : left;
    }
    var range = new Interval(Math.max(a.min(), b.min()), Math.max(a.max(), b.max()));
    return createCommutative(Operator.MAX, range, left, right);
  }

  public static Expression clamp(Expression operand, Interval bounds) {
    return min(max(operand, constant(bounds.min())), constant(bounds.max()));
  }

  /** See {@link Operator#STEP}; {@code values} has one element more than {@code edges}. */
  public static Expression step(Expression operand, List<Long> edges, List<Long> values) {
    checkArgument(values.size() == edges.size() + 1, "a step needs one more value than edges");
    var parameters = new ArrayList<>(List.of(values.getFirst()));
    for (int i = 0; i < edges.size(); i++) {
      long edge = edges.get(i);
      checkArgument(i == 0 || edges.get(i - 1) <= edge, "the edges of a step must ascend");
      if (edge <= operand.getRange().min()) {
        parameters.set(0, values.get(i + 1));
      } else if (edge <= operand.getRange().max()
          && (i + 1 == edges.size() || edge < edges.get(i + 1))
          && !parameters.getLast().equals(values.get(i + 1))) {
        parameters.addAll(List.of(edge, values.get(i + 1)));
      }
    }
    long[] results =
        IntStream.rangeClosed(0, parameters.size() / 2)
            .mapToLong(i -> parameters.get(2 * i))
            .toArray();
    return create(Operator.STEP, Interval.enclose(results), List.of(operand), parameters);
  }

  /** See {@link Operator#WRAP}. */
  public static Expression wrap(Expression operand, long base, int width) {
    checkArgument(width >= 0 && width <= 60, "width %s is outside 0 to 60", width);
    var range = new Interval(base, base + (1L << width) - 1);
    if (operand.isConstant()) {
      return constant(base + Math.floorMod(operand.getRange().min() - base, 1L << width));
    }
    return range.contains(operand.getRange())
        ? operand
        : create(Operator.WRAP, range, List.of(operand), List.of(base, (long) width));
  }

  public static Expression divide(Expression operand, long divisor) {
    checkArgument(divisor > 0, "divisor %s is not positive", divisor);
    Interval a = operand.getRange();
    var range = new Interval(Math.floorDiv(a.min(), divisor), Math.floorDiv(a.max(), divisor));
    return divisor == 1
        ? operand
        : create(Operator.DIVIDE, range, List.of(operand), List.of(divisor));
  }

  public static Expression remainder(Expression operand, long divisor) {
    Expression quotient = divide(operand, divisor);
    return quotient.isConstant()
        ? subtract(operand, multiply(quotient, constant(divisor)))
        : create(
            Operator.REMAINDER, new Interval(0, divisor - 1), List.of(operand), List.of(divisor));
  }

  public static Expression year(Expression date) {
    Interval days = checkCalendarRange(date);
    var range =
        new Interval(
            LocalDate.ofEpochDay(days.min()).getYear(), LocalDate.ofEpochDay(days.max()).getYear());
    return create(Operator.YEAR, range, date);
  }

  public static Expression month(Expression date) {
    Interval days = checkCalendarRange(date);
    return date.isConstant()
        ? constant(LocalDate.ofEpochDay(days.min()).getMonthValue())
        : create(Operator.MONTH, new Interval(1, 12), date);
  }

  /** Calls the constructor of {@code operator}, which must not be a leaf. */
  public static Expression apply(
      Operator operator, List<Expression> operands, List<Long> parameters) {
    Expression first = operands.getFirst();
    return switch (operator) {
      case CONSTANT, INPUT -> throw new IllegalArgumentException(operator + " takes no operands");
      case NOT -> not(first);
      case AND -> and(first, operands.get(1));
      case OR -> or(first, operands.get(1));
      case ADD -> add(first, operands.get(1));
      case SUBTRACT -> subtract(first, operands.get(1));
      case MULTIPLY -> multiply(first, operands.get(1));
      case LESS -> less(first, operands.get(1));
      case EQUAL -> equal(first, operands.get(1));
      case SELECT -> select(first, operands.get(1), operands.get(2));
      case MIN -> min(first, operands.get(1));
      case MAX -> max(first, operands.get(1));
      case STEP -> step(first, takeAlternate(parameters, 1), takeAlternate(parameters, 0));
      case WRAP -> wrap(first, parameters.get(0), Math.toIntExact(parameters.get(1)));
      case DIVIDE -> divide(first, parameters.getFirst());
      case REMAINDER -> remainder(first, parameters.getFirst());
      case YEAR -> year(first);
      case MONTH -> month(first);
    };
  }

  /** Returns the distinct operands of a tree of {@code operator}, or else {@code root} alone. */
  public static List<Expression> splitOperands(Operator operator, Expression root) {
    var operands = new LinkedHashSet<>(List.of(root));
    for (Expression node : Expression.listNodes(List.of(root)).reversed()) {
      if (node.getOperator() == operator && operands.remove(node)) {
        operands.addAll(node.getOperands());
      }
    }
    return List.copyOf(operands);
  }

  /** Rebuilds {@code root}, substituting each node for which {@code replacement} has a result. */
  public static Expression replace(
      Expression root, Function<Expression, Optional<Expression>> replacement) {
    Map<Expression, Expression> rebuilt = new HashMap<>();
    Expression result = root;
    for (Expression node : Expression.listNodes(List.of(root))) {
      List<Expression> operands =
          node.getOperands().stream().map(key -> rebuilt.getOrDefault(key, key)).toList();
      result =
          replacement
              .apply(node)
              .orElseGet(() ->
                  operands.equals(node.getOperands())
                      ? node
                      : apply(node.getOperator(), operands, node.getParameters()));
      rebuilt.put(node, result);
    }
    return result;
  }

  /** Returns whether {@code condition} simplifies to false when {@code part} is zero. */
  public static boolean requiresNonZero(Expression condition, Expression part) {
    return replace(condition, node -> Optional.of(FALSE).filter(_ -> node.equals(part)))
        .equals(FALSE);
  }

  private static Expression connect(
      Operator operator, Expression absorbing, Expression left, Expression right) {
    checkBoolean(left);
    checkBoolean(right);
    if (left.equals(absorbing) || right.equals(absorbing) || left.equals(not(right))) {
      return absorbing;
    }
    if (left.isConstant() || hasOperand(right, operator, left)) {
      return right;
    }
    if (right.isConstant() || left.equals(right) || hasOperand(left, operator, right)) {
      return left;
    }
    return createCommutative(operator, Interval.BOOLEAN, left, right);
  }

  private static boolean hasOperand(Expression parent, Operator operator, Expression operand) {
    return parent.getOperator() == operator && parent.getOperands().contains(operand);
  }

  private static List<Long> takeAlternate(List<Long> values, int start) {
    return IntStream.iterate(start, i -> i < values.size(), i -> i + 2)
        .mapToObj(values::get)
        .toList();
  }

  private static void checkBoolean(Expression operand) {
    checkArgument(Interval.BOOLEAN.contains(operand.getRange()), "operand is not Boolean");
  }

  private static Interval checkCalendarRange(Expression date) {
    if (!CALENDAR_RANGE.contains(date.getRange())) {
      throw new ArithmeticException("the date can be outside the years -9999 to 9999");
    }
    return date.getRange();
  }

  private static Expression createCommutative(
      Operator operator, Interval range, Expression left, Expression right) {
    boolean ordered =
        right.isConstant()
            || (!left.isConstant() && left.getDigest().asLong() <= right.getDigest().asLong());
    return ordered ? create(operator, range, left, right) : create(operator, range, right, left);
  }

  private static Expression create(Operator operator, Interval range, Expression... operands) {
    return create(operator, range, List.of(operands), List.of());
  }

  private static Expression create(
      Operator operator, Interval range, List<Expression> operands, List<Long> parameters) {
    return range.getWidth() == 0
        ? constant(range.min())
        : new Expression(operator, operands, parameters, null, range);
  }
}
