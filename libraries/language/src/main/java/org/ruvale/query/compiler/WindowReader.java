package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.lessOrEqual;

import java.util.List;
import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Syntax;

/** Reads the {@code window} of a variable whose names {@code scope} resolves. */
record WindowReader(RecordScope scope, Optional<IndexDefinition> index, CalendarDates calendar) {
  /**
   * The records in a window pass both components.
   *
   * @param indexWindow a window around a date of the index record, whose matrix is cached
   */
  record Condition(Expression filter, Optional<Window> indexWindow) {
    static final Condition NONE = new Condition(TRUE, Optional.empty());
  }

  Condition readWindow(DocumentNode node) {
    if (!node.isMapping()) {
      return readPeriod(node);
    }
    DocumentNode anchor = node.checkFields("anchor", "from", "to").getField("anchor");
    if (!anchor.readExpression().format().matches("(?i)(start|end)_date")) {
      SqlValue date = scope.bindExpression(anchor);
      return readAroundDate(node, Errors.locate(anchor, () -> date.requireType(SqlType.DATE)));
    }
    String column = anchor.readKeyword("start_date", "end_date");
    if (index.isPresent()) {
      Window window = Window.read(node, index.get().scope().resolveName(column).value());
      return new Condition(TRUE, Optional.of(window));
    }
    if (calendar.indexDate().isEmpty()) {
      throw node.createError(
          "window needs an index record; add index: {select: first}, or anchor it on a variable or on period.start_date");
    }
    return readAroundDate(node, scope.resolveName(Syntax.INDEX_PREFIX + column));
  }

  private Condition readAroundDate(DocumentNode node, SqlValue anchor) {
    if (RecordParts.readsOwnRecord(anchor.value())
        || RecordParts.readsOwnRecord(anchor.present())) {
      throw node.getField("anchor")
          .createError(
              "an anchor cannot read a record's own columns; name a variable, as in anchor: first_dose");
    }
    boolean isCalendarDate =
        Expression.listInputs(List.of(anchor.value())).stream()
            .allMatch(input -> input.getInput() instanceof Input.PeriodIndex);
    Expression isInside =
        Window.read(node, anchor.value()).contains(getStartDate(), isCalendarDate);
    return new Condition(and(anchor.present(), isInside), Optional.empty());
  }

  private Condition readPeriod(DocumentNode node) {
    if (!node.readString().equals(CalendarDates.PERIOD)) {
      throw node.createError(
          "expected period, or a mapping, as in window: {anchor: end_date, from: 1, to: 30}");
    }
    SqlValue first = Errors.locate(node, () -> scope.resolveName("period.start_date"));
    SqlValue last = scope.resolveName("period.end_date");
    return new Condition(
        and(lessOrEqual(first.value(), getStartDate()), lessOrEqual(getStartDate(), last.value())),
        Optional.empty());
  }

  private Expression getStartDate() {
    return scope.resolveImplicitName("start_date").value();
  }
}
