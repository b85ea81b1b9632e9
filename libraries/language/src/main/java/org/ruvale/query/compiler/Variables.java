package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.plan.QueryLimits.MAX_SPAN_RECORDS;
import static org.ruvale.query.plan.QueryLimits.MAX_VARIABLES;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan.Aggregate;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Syntax;

/**
 * Reads the query's {@code variables}. An {@code index} variable becomes its record expression,
 * which in a person expression refers to the index record. Every other one becomes inputs {@code
 * VariableValue(i)} that refer to {@link #getReductions}.
 */
final class Variables {
  private final EpisodeDefinitions episodes;
  private final Optional<IndexDefinition> index;
  private final SqlValue startDate;
  private final RecordScope recordScope;
  private final SqlValue site;
  private final List<String> sites;
  private final Map<String, DocumentNode> nodes = new TreeMap<>();
  private final Map<String, SqlValue> values = new TreeMap<>();
  private final Reductions reductions;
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
    this.reductions = new Reductions(index, startDate);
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
    return new PersonScope(this);
  }

  Reductions getReductions() {
    return reductions;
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

  /** Returns whether {@code name} is a variable with {@code age_on}, other than the current one. */
  boolean isOtherAgeOnDate(String name) {
    return pendingNames.stream().skip(Math.max(0, pendingNames.size() - 1)).noneMatch(name::equals)
        && Optional.ofNullable(nodes.get(name))
            .flatMap(node -> node.findField("value"))
            .filter(value -> value.readExpression().format().contains("age_on("))
            .isPresent();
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

  /** Returns a variable that is the index record's {@code end_date}, as null where it is empty. */
  Optional<SqlValue> findIndexEndDate(String name) {
    return Optional.ofNullable(nodes.get(name))
        .filter(node -> node.findField("predict").isEmpty())
        .filter(node -> Ascii.equalsIgnoreCase(node.getField("aggregate").readString(), "index"))
        .flatMap(node ->
            Optional.of(node.getField("value").readExpression())
                .filter(x -> x.kind() == Syntax.Kind.NAME && RecordScope.isEndDate(x.text()))
                .map(x -> readIndexVariable(node, scope -> scope.resolveNullTestedName(x.text()))));
  }

  /**
   * Returns the condition that each variable whose value is a site has one of the query's sites.
   */
  Expression describeSites() {
    var facts = new ArrayList<>(List.of(isQueriedSite(site.value())));
    for (int reductionIndex = 0;
        reductionIndex < reductions.listReductions().size();
        reductionIndex++) {
      Reduction reduction = reductions.getReduction(reductionIndex);
      if (reduction.value().equals(site.value()) && reduction.aggregate() != Aggregate.SUM) {
        facts.add(
            isQueriedSite(
                Expressions.input(new Input.VariableValue(reductionIndex), reduction.range())));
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
        && reductions.listReductions().stream()
            .allMatch(x ->
                x.aggregate() == Aggregate.EXISTS
                    && x.window().isEmpty()
                    && !x.excludeIndex()
                    && RecordParts.isSiteExpression(x.filter()));
  }

  /**
   * Returns the number of the person's records that qualify as index records, and meet {@code
   * condition}.
   */
  Expression countIndexRecords(Expression condition) {
    Expression filter = and(index.orElseThrow().filter(), condition);
    return reductions.addReduction(
        Reduction.ofExists(filter, Optional.empty(), false), Aggregate.COUNT, TRUE);
  }

  /** Returns whether a person expression has the same value for each index record of a person. */
  boolean isConstantWithinPerson(Expression expression) {
    return Expression.listInputs(List.of(expression)).stream()
            .allMatch(input -> reductions.findReduction(input).isPresent())
        && reductions.listRequiredInputs(List.of(expression)).stream()
            .flatMap(input -> reductions.findReduction(input).stream())
            .allMatch(Variables::ignoresIndex);
  }

  private static boolean ignoresIndex(Reduction reduction) {
    return reduction.window().isEmpty()
        && !reduction.excludeIndex()
        && Expression.listInputs(List.of(reduction.filter(), reduction.value())).stream()
            .noneMatch(input -> input.getInput() instanceof Input.OfIndex);
  }

  private SqlValue readVariable(DocumentNode node) {
    if (node.findField("predict").isPresent()) {
      return Predictions.readPrediction(node, new PersonScope(this));
    }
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
        ? reductions.reduceToSpan(
            exists, (int) node.getField("count").readInteger(2, MAX_SPAN_RECORDS))
        : reductions.reduceRecords(aggregate, value, exists);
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
