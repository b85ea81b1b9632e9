package org.ruvale.query.expression;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;

/**
 * The integer encoding of column values, shared by sites and the query compiler. A date is its
 * epoch day, a category is its level's index, and a number is its value times 10^scale. A null cell
 * holds the minimum of the column's range. An empty {@code end_date} is not present, but has the
 * value of {@code start_date}. Error messages never repeat the cell's text.
 */
public final class ColumnEncoding {
  public static final LocalDate MIN_DATE = LocalDate.of(1900, 1, 1);

  /** The last date whose offset from {@link #MIN_DATE} fits in 16 bits, with a margin. */
  public static final LocalDate MAX_DATE = LocalDate.of(2075, 12, 31);

  public static final Interval DATE_RANGE =
      new Interval(MIN_DATE.toEpochDay(), MAX_DATE.toEpochDay());

  /** Derived: completed years at {@code start_date}; see {@link #computeAge}. */
  public static final Column AGE = Column.ofNumber("age", "0", "90");

  /** Derived: the first code of {@code diagnoses}. */
  public static final Column PRINCIPAL_DIAGNOSIS = Column.ofKind("principal_diagnosis", Kind.CODES);

  /**
   * Derived: the site's position in the network configuration. Its range does not depend on the
   * number of sites, so that a new site changes no record expression.
   */
  public static final Column SITE = Column.ofNumber("site", "0", "1023");

  /**
   * Derived, and read by {@code age_on} alone: the {@link #getMonthNumber} of the first month that
   * starts on or after the birth date. It is null where {@link #AGE} is. No query can spell its
   * name, and it is not among {@link #listColumns}, so no standby share has it.
   */
  public static final Column BIRTH_MONTH = Column.ofNumber("birth.month", "21408", "24912");

  private static final int MAX_PLAUSIBLE_AGE = 115;

  private ColumnEncoding() {}

  /** Returns the stored and the derived columns. */
  public static List<Column> listColumns(DataDictionary dictionary) {
    return Stream.concat(dictionary.columns().stream(), Stream.of(AGE, PRINCIPAL_DIAGNOSIS, SITE))
        .toList();
  }

  /** Finds a stored or derived column. */
  public static Optional<Column> findColumn(DataDictionary dictionary, String name) {
    return Stream.concat(listColumns(dictionary).stream(), Stream.of(BIRTH_MONTH))
        .filter(column -> column.name().equals(name))
        .findAny();
  }

  /** Returns the range of a date, category or number column's integer values. */
  public static Interval getRange(Column column) {
    return switch (column.kind()) {
      case DATE -> DATE_RANGE;
      case CATEGORY -> new Interval(0, requireNonNull(column.levels()).size() - 1);
      case NUMBER ->
          new Interval(
              requireNonNull(column.min()).movePointRight(getScale(column)).longValueExact(),
              requireNonNull(column.max()).movePointRight(getScale(column)).longValueExact());
      case CODES -> throw new IllegalArgumentException(column.name() + " has no integer value");
    };
  }

  /** Returns the number of decimal places of a number column. */
  public static int getScale(Column column) {
    return Math.max(
        0, Math.max(requireNonNull(column.min()).scale(), requireNonNull(column.max()).scale()));
  }

  /**
   * Encodes a non-empty cell of a date, category or number column. Levels match in any letter case.
   *
   * @throws IllegalArgumentException with the cause, if {@code text} is invalid for the column
   */
  public static long encodeValue(Column column, String text) {
    return switch (column.kind()) {
      case DATE -> encodeDate(text);
      case CATEGORY -> encodeLevel(requireNonNull(column.levels()), text);
      case NUMBER -> encodeNumber(column, text);
      case CODES -> throw new IllegalArgumentException(column.name() + " has no integer value");
    };
  }

  /** Returns completed years capped at 90, or nothing if the age is outside 0 to 115. */
  public static OptionalInt computeAge(LocalDate birthDate, LocalDate startDate) {
    long years = ChronoUnit.YEARS.between(birthDate, startDate);
    return startDate.isBefore(birthDate) || years > MAX_PLAUSIBLE_AGE
        ? OptionalInt.empty()
        : OptionalInt.of((int) Math.min(years, getRange(AGE).max()));
  }

  /** Returns the value of {@link #BIRTH_MONTH}. */
  public static long computeBirthMonth(LocalDate birthDate) {
    return getMonthNumber(birthDate.minusDays(1)) + 1;
  }

  /** Returns the number of months from January of the year 0 to that of {@code date}. */
  private static long getMonthNumber(LocalDate date) {
    return date.getLong(ChronoField.PROLEPTIC_MONTH);
  }

  /** Returns completed years from {@code birthMonth} to {@code date}, from -1 to the cap of age. */
  public static Expression createAgeOn(Expression birthMonth, Expression date) {
    Expression monthNumber =
        Expressions.add(
            Expressions.multiply(Expressions.year(date), Expressions.constant(12)),
            Expressions.add(Expressions.month(date), Expressions.constant(-1)));
    return Expressions.clamp(
        Expressions.divide(Expressions.subtract(monthNumber, birthMonth), 12),
        new Interval(-1, getRange(AGE).max()));
  }

  public static Expression createValueInput(Column column) {
    return Expressions.input(new Input.ColumnValue(column.name()), getRange(column));
  }

  public static Expression createPresentInput(Column column) {
    return column.equals(SITE)
        ? Expressions.TRUE
        : Expressions.input(new Input.ColumnPresent(column.name()), Interval.BOOLEAN);
  }

  public static Expression createHasCodeInput(Column column, List<CodePattern> patterns) {
    checkArgument(column.kind() == Kind.CODES, "%s is not a codes column", column.name());
    return Expressions.input(
        new Input.HasCode(
            column.name(),
            patterns.stream()
                .distinct()
                .sorted(Comparator.comparing(CodePattern::toString))
                .toList()),
        Interval.BOOLEAN);
  }

  private static long encodeDate(String text) {
    LocalDate date;
    try {
      date = LocalDate.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException("expected a valid ISO 8601 date such as 2025-01-31");
    }
    checkArgument(
        !date.isBefore(MIN_DATE) && !date.isAfter(MAX_DATE),
        "expected a date from %s to %s",
        MIN_DATE,
        MAX_DATE);
    return date.toEpochDay();
  }

  private static long encodeLevel(List<String> levels, String text) {
    if (levels.contains(text)) {
      return levels.indexOf(text);
    }
    for (int index = 0; index < levels.size(); index++) {
      if (levels.get(index).equalsIgnoreCase(text)) {
        return index;
      }
    }
    throw new IllegalArgumentException("expected one of " + String.join(", ", levels));
  }

  private static long encodeNumber(Column column, String text) {
    BigDecimal value;
    try {
      value = new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected a decimal number");
    }
    checkArgument(
        value.compareTo(requireNonNull(column.min())) >= 0
            && value.compareTo(requireNonNull(column.max())) <= 0,
        "expected a number from %s to %s",
        column.min(),
        column.max());
    int scale = getScale(column);
    checkArgument(
        value.stripTrailingZeros().scale() <= scale, "expected at most %s decimal places", scale);
    return value.movePointRight(scale).longValue();
  }

  /** Returns the name of the column whose cells determine a leaf of a record expression. */
  public static String getStoredColumn(Input input) {
    String name =
        switch (input) {
          case Input.ColumnValue(String column) -> column;
          case Input.ColumnPresent(String column) -> column;
          case Input.HasCode(String column, var _) -> column;
          default -> throw new IllegalArgumentException("A record has no input " + input);
        };
    return name.equals(PRINCIPAL_DIAGNOSIS.name()) ? "diagnoses" : name;
  }
}
