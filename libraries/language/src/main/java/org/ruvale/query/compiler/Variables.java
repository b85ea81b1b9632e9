package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.plan.QueryLimits.MAX_SPAN_RECORDS;
import static org.ruvale.query.plan.QueryLimits.MAX_VARIABLES;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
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
      Interval range,
      int spanCount) {
    /** Returns whether there is a record with {@code filter}. */
    static Reduction ofExists(Expression filter, Optional<Window> window, boolean excludeIndex) {
      return new Reduction(
          Aggregate.EXISTS, filter, window, excludeIndex, TRUE, Interval.BOOLEAN, 0);
    }

    List<Expression> listExpressions() {
      return List.of(filter, value);
    }

    Reduction mapExpressions(UnaryOperator<Expression> mapping) {
      return new Reduction(
          aggregate,
          mapping.apply(filter),
          window,
          excludeIndex,
          mapping.apply(value),
          range,
          spanCount);
    }
  }

  private final EpisodeDefinitions episodes;
  private final Optional<IndexDefinition> index;
  private final SqlValue startDate;
  private final RecordScope recordScope;
  private final SqlValue site;
  private final List<String> sites;
  private final Map<String, DocumentNode> nodes = new TreeMap<>();
  private final Map<String, SqlValue> values = new TreeMap<>();
  private final List<Reduction> reductions = new ArrayList<>();
  private final CalendarDates calendar;

  /** The variables that are being read, each of which names the next. */
  private final List<String> pendingNames = new ArrayList<>();

  private boolean hasIndexVariable;

  /** {@code sites} are the sites that the query reads. */
  Variables(
      EpisodeDefinitions episodes,
      Optional<IndexDefinition> index,
      CalendarDates calendar,
      RecordScope records,
      List<String> sites) {
    this.recordScope = records;
    this.site = records.resolveImplicitName("site");
    this.sites = sites;
    this.episodes = episodes;
    this.index = index;
    this.calendar = calendar;
    this.startDate = records.resolveImplicitName("start_date");
  }

  PersonScope readScope(Optional<DocumentNode> definitions) {
    for (var entry : definitions.map(DocumentNode::readDefinitions).orElse(Map.of()).entrySet()) {
      DocumentNode node = entry.getValue();
      if (nodes.size() == MAX_VARIABLES) {
        throw node.createError("a query has at most " + MAX_VARIABLES + " variables");
      }
      nodes.put(entry.getKey(), node);
    }
    nodes.keySet().forEach(this::resolveVariable);
    return new PersonScope(values, this);
  }

  CalendarDates getCalendar() {
    return calendar;
  }

  Set<String> listNames() {
    return nodes.keySet();
  }

  /** Returns the person expression of a calendar date or a variable. */
  Optional<SqlValue> findUnitValue(String name, boolean isNullTested) {
    if (!nodes.containsKey(name)) {
      return calendar.findDate(name);
    }
    SqlValue value = resolveVariable(name);
    return isNullTested ? findIndexEndDate(name).or(() -> Optional.of(value)) : Optional.of(value);
  }

  /** The order of the definitions is not part of a query, so each is read at its first use. */
  private SqlValue resolveVariable(String name) {
    if (!values.containsKey(name)) {
      checkArgument(
          !pendingNames.contains(name),
          "the variable %s depends on itself (%s -> %s); name only variables that do not depend on it",
          name,
          String.join(
              " -> ",
              pendingNames.subList(Math.max(0, pendingNames.indexOf(name)), pendingNames.size())),
          name);
      DocumentNode node = requireNonNull(nodes.get(name));
      pendingNames.add(name);
      values.put(name, Errors.locate(node, () -> readVariable(node)));
      pendingNames.removeLast();
    }
    return requireNonNull(values.get(name));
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
    return addReduction(Reduction.ofExists(filter, Optional.empty(), false), Aggregate.COUNT, TRUE);
  }

  /** Returns whether a person expression has the same value for each index record of a person. */
  boolean isConstantWithinPerson(Expression expression) {
    return Expression.listInputs(List.of(expression)).stream()
            .allMatch(input -> findReduction(input).isPresent())
        && listRequiredInputs(List.of(expression)).stream()
            .flatMap(input -> findReduction(input).stream())
            .allMatch(Variables::ignoresIndex);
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
            .readKeyword(
                "index", "exists", "count", "sum", "min", "max", "first", "last", "min_span");
    if (keyword.equals("index")) {
      return readIndexVariable(node, scope -> scope.bindExpression(node.getField("value")));
    }
    var aggregate = Aggregate.valueOf(Ascii.toUpperCase(keyword));
    boolean isSpan = aggregate == Aggregate.MIN_SPAN;
    node.checkFields(
        "aggregate", "from", "where", isSpan ? "count" : "value", "window", "exclude_index");
    RecordScope scope = episodes.readScope(node).withUnit(index, this);
    boolean counts = aggregate == Aggregate.EXISTS || aggregate == Aggregate.COUNT;
    if (aggregate == Aggregate.EXISTS && node.findField("value").isPresent()) {
      throw node.getField("value").createError("exists takes no value; put the condition in where");
    }
    SqlValue value =
        isSpan
            ? scope.resolveImplicitName("start_date")
            : counts && node.findField("value").isEmpty()
                ? SqlValue.ofBoolean(TRUE, TRUE)
                : scope.bindExpression(node.getField("value"));
    Optional<DocumentNode> windowNode = node.findField("window");
    WindowReader.Condition inWindow =
        windowNode
            .map(new WindowReader(scope, index, calendar)::readWindow)
            .orElse(WindowReader.Condition.NONE);
    boolean excludeIndex =
        node.findField("exclude_index").map(DocumentNode::readFlag).orElse(false);
    if (excludeIndex) {
      checkSameRows(node, scope, "exclude_index");
    }
    Expression filter = and(and(scope.readWhere(node), value.present()), scope.getRowFilter());
    if (windowNode.isPresent() || aggregate == Aggregate.FIRST || aggregate == Aggregate.LAST) {
      filter = and(filter, scope.resolveImplicitName("start_date").present());
    }
    Reduction exists =
        Reduction.ofExists(and(filter, inWindow.filter()), inWindow.indexWindow(), excludeIndex);
    return isSpan
        ? reduceToSpan(exists, (int) node.getField("count").readInteger(2, MAX_SPAN_RECORDS))
        : reduceRecords(aggregate, value, exists);
  }

  private SqlValue reduceToSpan(Reduction exists, int spanCount) {
    Expression date = inferDates(exists).narrow(startDate.value());
    Expression recordCount = addReduction(exists, Aggregate.COUNT, TRUE);
    return SqlValue.ofNumber(
        addReduction(exists, Aggregate.MIN_SPAN, date, spanCount),
        Expressions.lessOrEqual(Expressions.constant(spanCount), recordCount),
        0);
  }

  private SqlValue readIndexVariable(DocumentNode node, Function<RecordScope, SqlValue> bindValue) {
    node.checkFields("aggregate", "from", "where", "value");
    IndexDefinition definition = requireIndex(node, "aggregate: index");
    if (node.findField("from").isPresent()) {
      checkSameRows(node, episodes.readScope(node), "aggregate: index");
    }
    RecordScope scope = definition.scope().withUnit(index, this);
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
    Expression result =
        !ordersValues && RecordParts.readsDerivedInput(operand.value())
            ? selectParts(exists, aggregate, operand.value())
            : addReduction(exists, aggregate, operand.value());
    return operand.withExpressions(result, present).withLevelOrder(value.levels());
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
        reduction.value.equals(startDate.value())
            ? inferDates(reduction).narrow(reduction.value)
            : reduction.value;
    return addReduction(reduction, reduction.aggregate, value, reduction.spanCount);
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
            records.filter,
            records.window,
            records.excludeIndex,
            value,
            range,
            spanCount);
    return Expressions.input(
        new Input.VariableValue(SharedColumns.findOrAdd(reductions, reduction)), range);
  }

  private void checkSameRows(DocumentNode node, RecordScope scope, String feature) {
    if (!requireIndex(node, feature).scope().getRowFilter().equals(scope.getRowFilter())) {
      throw node.createError(feature + " needs the same from in the variable and in the index");
    }
  }

  private IndexDefinition requireIndex(DocumentNode node, String feature) {
    return index.orElseThrow(() ->
        node.createError(
            feature
                + " needs an index record; "
                + (calendar.indexDate().isPresent()
                    ? "with an index date, use aggregate: last and a window"
                    : "add index: {select: first}")));
  }
}
