package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.plan.QueryLimits.MAX_VARIABLES;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Plan.Aggregate;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Syntax;

/**
 * Reads the query's {@code variables}. An {@code index} variable becomes its record expression,
 * which in a person expression refers to the index record. Every other one becomes inputs {@code
 * VariableValue(i)} that refer to {@link #getReduction}.
 */
final class Variables {
  /** A reduction over a unit's records; its expressions are record expressions. */
  record Reduction(
      Aggregate aggregate,
      Expression filter,
      Optional<Window> window,
      boolean excludeIndex,
      Expression value,
      Interval range) {}

  private final EpisodeDefinitions episodes;
  private final Optional<IndexDefinition> index;
  private final SqlValue startDate;
  private final RecordScope recordScope;
  private final SqlValue site;
  private final List<String> sites;
  private final Map<String, DocumentNode> nodes = new TreeMap<>();
  private final List<Reduction> reductions = new ArrayList<>();
  private boolean hasIndexVariable;

  /** {@code sites} are the sites that the query reads. */
  Variables(
      EpisodeDefinitions episodes,
      Optional<IndexDefinition> index,
      RecordScope records,
      List<String> sites) {
    this.recordScope = records;
    this.site = records.resolveImplicitName("site");
    this.sites = sites;
    this.episodes = episodes;
    this.index = index;
    this.startDate = records.resolveImplicitName("start_date");
  }

  PersonScope readScope(Optional<DocumentNode> definitions) {
    Map<String, SqlValue> values = new TreeMap<>();
    for (var entry : definitions.map(DocumentNode::readDefinitions).orElse(Map.of()).entrySet()) {
      DocumentNode node = entry.getValue();
      if (values.size() == MAX_VARIABLES) {
        throw node.createError("a query has at most " + MAX_VARIABLES + " variables");
      }
      values.put(entry.getKey(), Errors.locate(node, () -> readVariable(node)));
      nodes.put(entry.getKey(), node);
    }
    return new PersonScope(values, this);
  }

  /** Returns a variable that is the index record's {@code end_date}, as null where it is empty. */
  Optional<SqlValue> findIndexEndDate(String name) {
    return Optional.ofNullable(nodes.get(name))
        .filter(node -> Ascii.equalsIgnoreCase(node.getField("aggregate").readString(), "index"))
        .flatMap(node ->
            Optional.of(node.getField("value").readExpression())
                .filter(x -> x.kind() == Syntax.Kind.NAME && RecordScope.isEndDate(x.text()))
                .map(x -> readIndexVariable(node, scope -> scope.resolveNullTestedName(x.text()))));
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

  /**
   * Returns the condition that each variable whose value is a site has one of the query's sites.
   */
  Expression describeSites() {
    var facts = new ArrayList<>(List.of(isQueriedSite(site.value())));
    for (int reductionIndex = 0; reductionIndex < reductions.size(); reductionIndex++) {
      Reduction reduction = reductions.get(reductionIndex);
      if (reduction.value.equals(site.value()) && reduction.aggregate != Aggregate.SUM) {
        facts.add(
            isQueriedSite(
                Expressions.input(new Input.VariableValue(reductionIndex), reduction.range)));
      }
    }
    return Expressions.andAll(facts);
  }

  private Expression isQueriedSite(Expression siteIndex) {
    return Expressions.step(
        siteIndex,
        LongStream.range(1, site.levels().size()).boxed().toList(),
        site.levels().stream().map(name -> sites.contains(name) ? 1L : 0L).toList());
  }

  boolean isDatePresence(Expression condition) {
    return condition.equals(startDate.present())
        || condition.equals(recordScope.resolveImplicitName("end_date").present());
  }

  /** Returns whether {@code condition} depends on a record's start or end date. */
  boolean readsDate(Expression condition) {
    List<Expression> dates =
        Expression.listInputs(
            List.of(startDate.value(), recordScope.resolveImplicitName("end_date").value()));
    return isDatePresence(condition)
        || Expression.listInputs(List.of(condition)).stream().anyMatch(dates::contains);
  }

  /** Returns whether all variables are {@code exists} without a window, which cost one gate. */
  boolean areOnlyFlags() {
    return !hasIndexVariable
        && reductions.stream()
            .allMatch(x ->
                x.aggregate == Aggregate.EXISTS
                    && x.window.isEmpty()
                    && !x.excludeIndex
                    && RecordParts.isSiteExpression(x.filter));
  }

  /**
   * Returns the number of the person's records that qualify as index records, and meet {@code
   * condition}.
   */
  Expression countIndexRecords(Expression condition) {
    Expression filter = and(index.orElseThrow().filter(), condition);
    return addReduction(
        new Reduction(Aggregate.EXISTS, filter, Optional.empty(), false, TRUE, Interval.BOOLEAN),
        Aggregate.COUNT,
        TRUE);
  }

  /** Returns whether a person expression has the same value for each index record of a person. */
  boolean isConstantWithinPerson(Expression expression) {
    return Expression.listInputs(List.of(expression)).stream()
        .allMatch(input ->
            input.getInput() instanceof Input.VariableValue(int reductionIndex)
                && ignoresIndex(reductions.get(reductionIndex)));
  }

  private static boolean ignoresIndex(Reduction reduction) {
    return reduction.window.isEmpty()
        && !reduction.excludeIndex
        && Expression.listInputs(List.of(reduction.filter, reduction.value)).stream()
            .noneMatch(input -> input.getInput() instanceof Input.OfIndex);
  }

  private SqlValue readVariable(DocumentNode node) {
    String keyword =
        node.getField("aggregate")
            .readKeyword("index", "exists", "count", "sum", "min", "max", "first", "last");
    if (keyword.equals("index")) {
      return readIndexVariable(node, scope -> scope.bindExpression(node.getField("value")));
    }
    var aggregate = Aggregate.valueOf(Ascii.toUpperCase(keyword));
    node.checkFields("aggregate", "from", "where", "value", "window", "exclude_index");
    RecordScope rows = episodes.readScope(node);
    RecordScope scope = index.map(rows::withIndex).orElse(rows);
    boolean counts = aggregate == Aggregate.EXISTS || aggregate == Aggregate.COUNT;
    if (aggregate == Aggregate.EXISTS && node.findField("value").isPresent()) {
      throw node.getField("value").createError("exists takes no value; put the condition in where");
    }
    SqlValue value =
        counts && node.findField("value").isEmpty()
            ? SqlValue.ofBoolean(TRUE, TRUE)
            : scope.bindExpression(node.getField("value"));
    Optional<Window> window =
        node.findField("window").map(x -> Window.read(x, requireIndex(node, "window").scope()));
    boolean excludeIndex =
        node.findField("exclude_index").map(DocumentNode::readFlag).orElse(false);
    if (excludeIndex) {
      checkSameRows(node, scope, "exclude_index");
    }
    Expression filter = and(and(scope.readWhere(node), value.present()), scope.getRowFilter());
    if (window.isPresent() || aggregate == Aggregate.FIRST || aggregate == Aggregate.LAST) {
      filter = and(filter, scope.resolveImplicitName("start_date").present());
    }
    return reduceRecords(
        aggregate,
        value,
        new Reduction(Aggregate.EXISTS, filter, window, excludeIndex, TRUE, Interval.BOOLEAN));
  }

  private SqlValue readIndexVariable(DocumentNode node, Function<RecordScope, SqlValue> bindValue) {
    node.checkFields("aggregate", "from", "where", "value");
    IndexDefinition definition = requireIndex(node, "aggregate: index");
    if (node.findField("from").isPresent()) {
      checkSameRows(node, episodes.readScope(node), "aggregate: index");
    }
    RecordScope scope = definition.scope().withIndex(definition);
    hasIndexVariable = true;
    SqlValue value = bindValue.apply(scope);
    return value.withExpressions(
        RecordParts.removeIndexReferences(definition.simplify(value.value())),
        RecordParts.removeIndexReferences(
            definition.simplify(and(value.present(), scope.readWhere(node)))));
  }

  /** {@code exists} describes the qualifying records and is the null flag of their aggregate. */
  private SqlValue reduceRecords(Aggregate aggregate, SqlValue value, Reduction exists) {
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
    return operand
        .withExpressions(addReduction(exists, aggregate, operand.value()), present)
        .withLevelOrder(value.levels());
  }

  /** Returns bounds of the start dates of the {@code records} that qualify for any unit. */
  DateBounds inferDates(Reduction records) {
    DateBounds dates = DateBounds.infer(records.filter, startDate.value());
    return records
        .window
        .map(window ->
            DateBounds.infer(index.orElseThrow().filter(), window.anchor())
                .shift(window.from(), window.to())
                .intersect(dates))
        .orElse(dates);
  }

  private Expression addReduction(Reduction records, Aggregate aggregate, Expression value) {
    Interval range =
        switch (aggregate) {
          case EXISTS -> Interval.BOOLEAN;
          case COUNT, SUM ->
              value.getRange().multiply(new Interval(0, Plan.MAX_RECORDS_PER_PERSON));
          case MIN, MAX, FIRST, LAST -> value.getRange();
        };
    var reduction =
        new Reduction(
            aggregate, records.filter, records.window, records.excludeIndex, value, range);
    return Expressions.input(
        new Input.VariableValue(SharedColumns.findOrAdd(reductions, reduction)), range);
  }

  private void checkSameRows(DocumentNode node, RecordScope scope, String feature) {
    if (!requireIndex(node, feature).scope().getRowFilter().equals(scope.getRowFilter())) {
      throw node.createError(feature + " needs the same from in the variable and in the index");
    }
  }

  private IndexDefinition requireIndex(DocumentNode node, String feature) {
    return index.orElseThrow(
        () -> node.createError(feature + " needs an index record; add index: {select: first}"));
  }
}
