package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.step;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;

/**
 * A typed, nullable SQL value, lowered to integer expressions. Where it is null, {@code value} is 0
 * for a Boolean and arbitrary otherwise. SqlType errors are {@link IllegalArgumentException}s.
 *
 * @param value a number times 10^scale, an epoch day, or an index into {@code levels}
 * @param present 1 unless the value is null
 * @param levels all possible texts
 * @param literals all possible numbers or dates if they follow from the query text, else empty
 */
record SqlValue(
    SqlType type,
    Expression value,
    Expression present,
    int scale,
    List<String> levels,
    List<Long> literals) {
  static final SqlValue NULL = of(SqlType.NULL, FALSE, FALSE);

  static SqlValue of(SqlType type, Expression value, Expression present) {
    return new SqlValue(type, value, present, 0, List.of(), List.of());
  }

  static SqlValue ofBoolean(Expression value, Expression present) {
    return of(SqlType.BOOLEAN, and(value, present), present);
  }

  static SqlValue ofNumber(Expression value, Expression present, int scale) {
    return new SqlValue(SqlType.NUMBER, value, present, scale, List.of(), List.of());
  }

  static SqlValue ofText(Expression value, Expression present, List<String> levels) {
    return new SqlValue(SqlType.TEXT, value, present, 0, levels, List.of());
  }

  static SqlValue ofLiteral(BigDecimal number) {
    int scale = Math.max(0, number.stripTrailingZeros().scale());
    long value = number.movePointRight(scale).longValueExact();
    return new SqlValue(SqlType.NUMBER, constant(value), TRUE, scale, List.of(), List.of(value));
  }

  static long parseDate(String text) {
    try {
      checkArgument(text.length() == 10, "'%s' is not a date; write it as '2025-01-31'", text);
      return LocalDate.parse(text).toEpochDay();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException("'" + text + "' is not a valid date", e);
    }
  }

  /** Returns a value of the same type and domain. */
  SqlValue withExpressions(Expression newValue, Expression newPresent) {
    return type == SqlType.BOOLEAN
        ? ofBoolean(newValue, newPresent)
        : new SqlValue(type, newValue, newPresent, scale, levels, literals);
  }

  Expression isFalse() {
    return and(present, not(value));
  }

  /** Checks the type. NULL has every type, and text converts to a date. */
  SqlValue requireType(SqlType expected) {
    if (type == SqlType.NULL) {
      return of(expected, FALSE, FALSE);
    }
    if (type == SqlType.TEXT && expected == SqlType.DATE) {
      List<Long> days = levels.stream().map(SqlValue::parseDate).toList();
      return new SqlValue(expected, mapLevels(SqlValue::parseDate), present, 0, List.of(), days);
    }
    checkArgument(
        type == expected,
        "expected a %s value but found a %s value%s",
        expected,
        type,
        suggestConversion(expected));
    return this;
  }

  private String suggestConversion(SqlType expected) {
    if (expected == SqlType.BOOLEAN) {
      return "; compare it with a value";
    }
    return switch (type) {
      case BOOLEAN -> "; write CASE WHEN condition THEN 1 ELSE 0 END";
      case NUMBER ->
          expected == SqlType.DATE ? "; write a date in single quotes, as in '2025-01-31'" : "";
      case TEXT -> "; write a number without quotes";
      default -> "; subtract another date from it";
    };
  }

  /** Checks for a number, and takes a Boolean as 0 or 1. */
  SqlValue requireNumeric() {
    return type == SqlType.BOOLEAN ? ofNumber(value, present, 0) : requireType(SqlType.NUMBER);
  }

  SqlValue withScale(int newScale) {
    long factor = LongMath.checkedPow(10, newScale - scale);
    List<Long> scaled = literals.stream().map(x -> Math.multiplyExact(x, factor)).toList();
    return new SqlValue(type, multiply(value, constant(factor)), present, newScale, levels, scaled);
  }

  /** Returns the same value, with its levels in {@code order}, a permutation of them. */
  SqlValue withLevelOrder(List<String> order) {
    return type == SqlType.TEXT
        ? new SqlValue(type, mapLevels(order::indexOf), present, scale, order, literals)
        : this;
  }

  /** Returns the expression that maps each text to {@code mapping}'s result. */
  Expression mapLevels(ToLongFunction<String> mapping) {
    List<Long> results = levels.stream().map(mapping::applyAsLong).toList();
    if (results.isEmpty() || results.equals(LongStream.range(0, levels.size()).boxed().toList())) {
      return value;
    }
    return step(value, LongStream.range(1, levels.size()).boxed().toList(), results);
  }
}
