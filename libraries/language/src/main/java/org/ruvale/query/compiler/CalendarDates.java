package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.ColumnEncoding.DATE_RANGE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.plan.QueryLimits.MAX_PERIODS;

import java.time.LocalDate;
import java.time.Period;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.measure.Dimension;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Syntax;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * The dates of a unit that follow from the query text: {@code index.date} and {@code periods}.
 *
 * @param periodEdges the first day of each period, and the day after the last; empty without
 *     periods
 */
record CalendarDates(Optional<LocalDate> indexDate, List<LocalDate> periodEdges) {
  static final String PERIOD = "period";

  static CalendarDates read(DocumentNode root) {
    return new CalendarDates(
        root.findField("index")
            .filter(index -> index.findField("date").isPresent())
            .map(CalendarDates::readIndexDate),
        root.findField("periods").map(CalendarDates::readEdges).orElse(List.of()));
  }

  boolean hasPeriods() {
    return !periodEdges.isEmpty();
  }

  /** Returns 1 without periods. */
  int getPeriodCount() {
    return Math.max(1, periodEdges.size() - 1);
  }

  /** Returns the group {@code period}, whose labels are the periods' first days. */
  Dimension createDimension() {
    return new Dimension(
        PERIOD,
        new Factor(createPeriodIndex(), getPeriodCount()),
        periodEdges.stream()
            .limit(getPeriodCount())
            .<JsonNode>map(date -> JsonNodeFactory.instance.stringNode(date.toString()))
            .toList());
  }

  /** Returns the value of {@code period.X}, or of {@code index.X} if the index is a date. */
  Optional<SqlValue> findDate(String name) {
    String field = name.substring(name.indexOf('.') + 1);
    boolean isDateField = field.equals("start_date") || field.equals("end_date");
    if (name.startsWith(Syntax.PERIOD_PREFIX)) {
      checkArgument(
          hasPeriods(),
          "%s needs periods, as in periods: {every: month, from: 2023-01-01, count: 12}",
          name);
      checkArgument(isDateField, "a period has only period.start_date and period.end_date");
      return Optional.of(createPeriodDate(field.equals("end_date") ? 1 : 0));
    }
    if (name.startsWith(Syntax.INDEX_PREFIX) && indexDate.isPresent()) {
      checkArgument(
          isDateField || field.equals("date"),
          "the index is a date, so it has no column %s; write index.date",
          field);
      return Optional.of(
          SqlValue.of(SqlType.DATE, Expressions.constant(indexDate.get().toEpochDay()), TRUE));
    }
    return Optional.empty();
  }

  /** An {@code offset} of 0 gives the first day, and 1 the day before the next period. */
  private SqlValue createPeriodDate(int offset) {
    List<Long> days =
        periodEdges.stream()
            .skip(offset)
            .limit(getPeriodCount())
            .map(date -> date.toEpochDay() - offset)
            .toList();
    List<Long> edges = LongStream.range(1, days.size()).boxed().toList();
    return SqlValue.of(SqlType.DATE, Expressions.step(createPeriodIndex(), edges, days), TRUE);
  }

  private Expression createPeriodIndex() {
    return Expressions.input(new Input.PeriodIndex(), new Interval(0, getPeriodCount() - 1));
  }

  private static LocalDate readIndexDate(DocumentNode index) {
    for (String field : List.of("select", "from", "where", "limit")) {
      if (index.findField(field).isPresent()) {
        throw index
            .getField(field)
            .createError(
                "an index with a date selects no record; remove "
                    + field
                    + ", and put conditions in cohort");
      }
    }
    return readDate(index.checkFields("date").getField("date"));
  }

  private static List<LocalDate> readEdges(DocumentNode node) {
    node.checkFields("every", "from", "count");
    Period length =
        switch (node.getField("every").readKeyword("day", "week", "month", "quarter", "year")) {
          case "day" -> Period.ofDays(1);
          case "week" -> Period.ofWeeks(1);
          case "month" -> Period.ofMonths(1);
          case "quarter" -> Period.ofMonths(3);
          default -> Period.ofYears(1);
        };
    LocalDate from = readDate(node.getField("from"));
    int count = (int) node.getField("count").readInteger(1, MAX_PERIODS);
    List<LocalDate> edges =
        IntStream.rangeClosed(0, count)
            .mapToObj(index -> from.plus(length.multipliedBy(index)))
            .toList();
    if (edges.getLast().minusDays(1).isAfter(ColumnEncoding.MAX_DATE)) {
      throw node.getField("count")
          .createError("the last period ends after " + ColumnEncoding.MAX_DATE + "; lower count");
    }
    return edges;
  }

  private static LocalDate readDate(DocumentNode node) {
    long day = Errors.locate(node, () -> SqlValue.parseDate(node.readString()));
    if (day < DATE_RANGE.min() || day > DATE_RANGE.max()) {
      throw node.createError(
          "expected a date from " + ColumnEncoding.MIN_DATE + " to " + ColumnEncoding.MAX_DATE);
    }
    return LocalDate.ofEpochDay(day);
  }
}
