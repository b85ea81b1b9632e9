package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Plan.Aggregate;

/** Lowers aggregates to distinct reductions, each of which is an input {@code VariableValue(i)}. */
final class Reductions {
  private final Optional<IndexDefinition> index;
  private final SqlValue startDate;
  private final List<Reduction> reductions = new ArrayList<>();

  Reductions(Optional<IndexDefinition> index, SqlValue startDate) {
    this.index = index;
    this.startDate = startDate;
  }

  List<Reduction> listReductions() {
    return List.copyOf(reductions);
  }

  Reduction getReduction(int reductionIndex) {
    return reductions.get(reductionIndex);
  }

  /** Returns the reduction whose value {@code node} is, if it is such an input. */
  Optional<Reduction> findReduction(Expression node) {
    return node.getOperator() == Operator.INPUT
            && node.getInput() instanceof Input.VariableValue(int reductionIndex)
        ? Optional.of(getReduction(reductionIndex))
        : Optional.empty();
  }

  /** Returns the variables' inputs that {@code roots} depend on, each after those that it reads. */
  List<Expression> listRequiredInputs(List<Expression> roots) {
    var inputs = new LinkedHashSet<Expression>();
    addRequiredInputs(roots, inputs);
    return List.copyOf(inputs);
  }

  private void addRequiredInputs(List<Expression> roots, Set<Expression> inputs) {
    for (Expression input : Expression.listInputs(roots)) {
      Optional<Reduction> reduction = findReduction(input);
      if (reduction.isPresent() && !inputs.contains(input)) {
        addRequiredInputs(reduction.get().listExpressions(), inputs);
        inputs.add(input);
      }
    }
  }

  /** {@code exists} describes the qualifying records and is the null flag of their aggregate. */
  SqlValue reduceRecords(Aggregate aggregate, SqlValue value, Reduction exists) {
    Expression present = addReduction(exists, Aggregate.EXISTS, TRUE);
    if (aggregate == Aggregate.EXISTS) {
      return SqlValue.ofBoolean(present, TRUE);
    }
    if (aggregate == Aggregate.COUNT) {
      return SqlValue.ofNumber(addReduction(exists, aggregate, TRUE), TRUE, 0);
    }
    if (aggregate == Aggregate.SUM) {
      SqlValue number = value.requireNumeric();
      return SqlValue.ofNumber(
          addReduction(exists, aggregate, number.value()), present, number.scale());
    }
    boolean ordersValues = aggregate == Aggregate.MIN || aggregate == Aggregate.MAX;
    if (value.value().equals(startDate.value())) {
      // The first start_date is the least one, which needs no separate order key.
      boolean least = aggregate == Aggregate.MIN || aggregate == Aggregate.FIRST;
      Expression date = inferDates(exists).narrow(startDate.value());
      return value.withExpressions(
          addReduction(exists, least ? Aggregate.MIN : Aggregate.MAX, date), present);
    }
    SqlValue operand = SqlOperators.unify(List.of(value), ordersValues).getFirst();
    Expression result =
        !ordersValues && RecordParts.readsDerivedInput(operand.value())
            ? selectParts(exists, aggregate, operand.value())
            : addReduction(exists, aggregate, operand.value());
    return operand.withExpressions(result, present).withLevelOrder(value.levels());
  }

  SqlValue reduceToSpan(Reduction exists, int spanCount) {
    Expression date = inferDates(exists).narrow(startDate.value());
    Expression recordCount = addReduction(exists, Aggregate.COUNT, TRUE);
    return SqlValue.ofNumber(
        addReduction(exists, Aggregate.MIN_SPAN, date, spanCount),
        Expressions.lessOrEqual(Expressions.constant(spanCount), recordCount),
        0);
  }

  /**
   * Selects the first or last record's parts of {@code value}, and computes the rest once for the
   * unit. So {@code age_on(period.start_date)} selects one birth month for all periods.
   */
  private Expression selectParts(Reduction records, Aggregate aggregate, Expression value) {
    return RecordParts.mapParts(
        value,
        part ->
            RecordParts.readsOwnRecord(part)
                ? addReduction(records, aggregate, part)
                : RecordParts.removeIndexReferences(part));
  }

  /** Adds a reduction of one period, whose filter may bound the dates that it reads. */
  Expression addNarrowedReduction(Reduction reduction) {
    Expression value =
        reduction.value().equals(startDate.value())
            ? inferDates(reduction).narrow(reduction.value())
            : reduction.value();
    return addReduction(reduction, reduction.aggregate(), value, reduction.spanCount());
  }

  /** Returns bounds of the start dates of the {@code records} that qualify for any unit. */
  DateBounds inferDates(Reduction records) {
    DateBounds dates = DateBounds.infer(records.filter(), startDate.value());
    return records
        .window()
        .map(window ->
            DateBounds.infer(index.orElseThrow().filter(), window.anchor())
                .shift(window.from(), window.to())
                .intersect(dates))
        .orElse(dates);
  }

  Expression addReduction(Reduction records, Aggregate aggregate, Expression value) {
    return addReduction(records, aggregate, value, 0);
  }

  private Expression addReduction(
      Reduction records, Aggregate aggregate, Expression value, int spanCount) {
    Interval range =
        switch (aggregate) {
          case EXISTS -> Interval.BOOLEAN;
          case COUNT, SUM ->
              value.getRange().multiply(new Interval(0, Plan.MAX_RECORDS_PER_PERSON));
          case MIN, MAX, FIRST, LAST -> value.getRange();
          case MIN_SPAN -> new Interval(0, value.getRange().max() - value.getRange().min());
        };
    var reduction =
        new Reduction(
            aggregate,
            records.filter(),
            records.window(),
            records.excludeIndex(),
            value,
            range,
            spanCount);
    return Expressions.input(
        new Input.VariableValue(SharedColumns.findOrAdd(reductions, reduction)), range);
  }
}
