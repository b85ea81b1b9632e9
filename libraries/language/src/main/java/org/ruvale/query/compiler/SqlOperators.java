package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.andAll;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.lessOrEqual;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.or;
import static org.ruvale.query.expression.Expressions.select;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.syntax.Suggestions;

/** SQL's operators, with their type rules and three-valued logic, on {@link SqlValue}s. */
final class SqlOperators {
  private SqlOperators() {}

  static SqlValue negate(SqlValue operand) {
    return SqlValue.of(SqlType.BOOLEAN, operand.isFalse(), operand.present());
  }

  static SqlValue conjoin(List<SqlValue> operands) {
    Expression allTrue = andAll(operands.stream().map(SqlValue::value).toList());
    return SqlValue.of(
        SqlType.BOOLEAN, allTrue, isDecided(operands, operands.stream().map(SqlValue::isFalse)));
  }

  static SqlValue disjoin(List<SqlValue> operands) {
    Expression anyTrue = orAll(operands.stream().map(SqlValue::value));
    return SqlValue.of(
        SqlType.BOOLEAN, anyTrue, isDecided(operands, operands.stream().map(SqlValue::value)));
  }

  static SqlValue compare(String operator, SqlValue left, SqlValue right) {
    boolean equality = operator.equals("=") || operator.equals("<>");
    if (equality) {
      checkLevel(left, right);
      checkLevel(right, left);
    }
    List<SqlValue> operands = unify(List.of(left, right), !equality);
    Expression a = operands.get(0).value();
    Expression b = operands.get(1).value();
    Expression result =
        switch (operator) {
          case "=" -> equal(a, b);
          case "<>" -> not(equal(a, b));
          case "<" -> less(a, b);
          case "<=" -> lessOrEqual(a, b);
          case ">" -> less(b, a);
          case ">=" -> lessOrEqual(b, a);
          default -> throw new IllegalStateException("unknown comparison " + operator);
        };
    return SqlValue.ofBoolean(result, and(left.present(), right.present()));
  }

  static SqlValue add(SqlValue left, SqlValue right) {
    Expression present = and(left.present(), right.present());
    if (isDate(left) || isDate(right)) {
      SqlValue date = (isDate(left) ? left : right).requireType(SqlType.DATE);
      Expression days = requireDays(isDate(left) ? right : left);
      return SqlValue.of(SqlType.DATE, Expressions.add(date.value(), days), present);
    }
    List<SqlValue> operands = unifyNumbers(left, right);
    return SqlValue.ofNumber(
        Expressions.add(operands.get(0).value(), operands.get(1).value()),
        present,
        operands.getFirst().scale());
  }

  static SqlValue subtract(SqlValue left, SqlValue right) {
    Expression present = and(left.present(), right.present());
    if (isDate(right)) {
      Expression days =
          Expressions.subtract(
              left.requireType(SqlType.DATE).value(), right.requireType(SqlType.DATE).value());
      return SqlValue.ofNumber(days, present, 0);
    }
    if (isDate(left)) {
      Expression date = left.requireType(SqlType.DATE).value();
      return SqlValue.of(SqlType.DATE, Expressions.subtract(date, requireDays(right)), present);
    }
    List<SqlValue> operands = unifyNumbers(left, right);
    return SqlValue.ofNumber(
        Expressions.subtract(operands.get(0).value(), operands.get(1).value()),
        present,
        operands.getFirst().scale());
  }

  static SqlValue multiply(SqlValue left, SqlValue right) {
    int scale = left.scale() + right.scale();
    checkArgument(scale <= 18, "the product has more than 18 decimal places");
    return SqlValue.ofNumber(
        Expressions.multiply(
            left.requireType(SqlType.NUMBER).value(), right.requireType(SqlType.NUMBER).value()),
        and(left.present(), right.present()),
        scale);
  }

  /** Returns the result of the first true condition, or else the last of {@code results}. */
  static SqlValue choose(List<Expression> conditions, List<SqlValue> results) {
    List<SqlValue> unified = unify(results, false);
    Expression value = unified.getLast().value();
    Expression present = unified.getLast().present();
    for (int i = conditions.size() - 1; i >= 0; i--) {
      value = select(conditions.get(i), unified.get(i).value(), value);
      present = select(conditions.get(i), unified.get(i).present(), present);
    }
    return unified.getFirst().withExpressions(value, present);
  }

  static SqlValue coalesce(List<SqlValue> operands) {
    List<Expression> conditions =
        operands.stream().limit(operands.size() - 1).map(SqlValue::present).toList();
    SqlValue result = choose(conditions, operands);
    return result.withExpressions(result.value(), orAll(operands.stream().map(SqlValue::present)));
  }

  /** {@code LEAST} or {@code GREATEST}: nulls are skipped, as in PostgreSQL. */
  static SqlValue findExtreme(List<SqlValue> operands, boolean greatest) {
    List<SqlValue> unified = unify(operands, true);
    SqlValue result = unified.getFirst();
    for (SqlValue next : unified.subList(1, unified.size())) {
      Expression a = select(result.present(), result.value(), next.value());
      Expression b = select(next.present(), next.value(), result.value());
      result =
          result.withExpressions(
              greatest ? Expressions.max(a, b) : Expressions.min(a, b),
              or(result.present(), next.present()));
    }
    // Groups, reference levels and weights follow the declared order, not that of the comparison.
    return result.withLevelOrder(
        operands.stream().flatMap(x -> x.levels().stream()).distinct().toList());
  }

  /**
   * Converts the operands to one type, scale and domain.
   *
   * @param ordered whether the integer order of texts must be their string order
   */
  static List<SqlValue> unify(List<SqlValue> operands, boolean ordered) {
    List<SqlValue> typed = operands.stream().filter(x -> x.type() != SqlType.NULL).toList();
    if (typed.isEmpty()) {
      return operands;
    }
    SqlType type =
        typed.stream().anyMatch(x -> x.type() == SqlType.DATE)
            ? SqlType.DATE
            : typed.getFirst().type();
    int scale = typed.stream().mapToInt(SqlValue::scale).max().orElseThrow();
    List<SqlValue> converted =
        typed.stream().map(x -> x.requireType(type).withScale(scale)).toList();
    Stream<String> texts = converted.stream().flatMap(x -> x.levels().stream()).distinct();
    List<String> levels = (ordered ? texts.sorted() : texts).toList();
    Map<String, Integer> levelIndexes = new HashMap<>();
    levels.forEach(level -> levelIndexes.put(level, levelIndexes.size()));
    List<Long> literals =
        converted.stream().anyMatch(x -> x.literals().isEmpty())
            ? List.of()
            : converted.stream().flatMap(x -> x.literals().stream()).distinct().sorted().toList();
    List<Expression> values =
        converted.stream().map(x -> x.mapLevels(y -> levelIndexes.getOrDefault(y, 0))).toList();
    // A NULL takes a value that widens no range.
    Expression nullValue =
        constant(type == SqlType.BOOLEAN ? 0 : values.getFirst().getRange().min());
    var result = new ArrayList<SqlValue>();
    int typedIndex = 0;
    for (SqlValue operand : operands) {
      Expression value = operand.type() == SqlType.NULL ? nullValue : values.get(typedIndex++);
      result.add(new SqlValue(type, value, operand.present(), scale, levels, literals));
    }
    return result;
  }

  private static Expression orAll(Stream<Expression> operands) {
    return not(andAll(operands.map(Expressions::not).toList()));
  }

  /** A connective is not null if no operand is, or if any operand decides it alone. */
  private static Expression isDecided(List<SqlValue> operands, Stream<Expression> deciding) {
    List<Expression> flags = operands.stream().map(SqlValue::present).distinct().toList();
    return flags.size() == 1 ? flags.getFirst() : or(andAll(flags), orAll(deciding));
  }

  private static List<SqlValue> unifyNumbers(SqlValue left, SqlValue right) {
    return unify(
        List.of(left.requireType(SqlType.NUMBER), right.requireType(SqlType.NUMBER)), false);
  }

  private static boolean isDate(SqlValue operand) {
    return operand.type() == SqlType.DATE || operand.type() == SqlType.TEXT;
  }

  private static Expression requireDays(SqlValue operand) {
    checkArgument(
        !isDate(operand) && operand.requireType(SqlType.NUMBER).scale() == 0,
        "expected a whole number of days beside the date");
    return operand.value();
  }

  /** A literal that a category can never equal is a typing error, not a false condition. */
  private static void checkLevel(SqlValue category, SqlValue literal) {
    if (category.type() == SqlType.TEXT
        && category.levels().size() > 1
        && literal.levels().size() == 1
        && literal.present().equals(TRUE)
        && !category.levels().containsAll(literal.levels())) {
      String text = literal.levels().getFirst();
      throw new IllegalArgumentException(
          "the value is never '" + text + "'; " + Suggestions.suggestName(text, category.levels()));
    }
  }
}
