package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.max;
import static org.ruvale.query.expression.Expressions.min;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.expression.Expressions.subtract;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.measure.Dimension;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.measure.PersonTime;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.QueryLimits;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Syntax;

/**
 * Reads the covariates, {@code strata} and {@code split_at} of a {@link Measure.SegmentRegression}.
 */
final class SegmentReader {
  /** Each subset of the splits is a segment, since their order is secret. */
  private static final int MAX_SPLITS = 3;

  private static final int MAX_SUMS = 4_096;

  /** With groups, each sum needs a multiplication circuit of its own. */
  private static final int MAX_SUMS_WITH_GROUPS = 256;

  private final DocumentNode node;
  private final PersonScope scope;
  private final Expression facts;
  private final List<Expression> conditions;
  private final BiFunction<String, DocumentNode, RegressionTerm> readNumber;

  /** {@code conditions} receives the conditions for a unit to take part. */
  SegmentReader(
      DocumentNode node,
      PersonScope scope,
      Expression facts,
      List<Expression> conditions,
      BiFunction<String, DocumentNode, RegressionTerm> readNumber) {
    this.readNumber = readNumber;
    this.node = node;
    this.scope = scope;
    this.facts = facts;
    this.conditions = conditions;
  }

  /**
   * The times of a hazard model, all of one scale. A unit is at risk after {@code entry}, up to and
   * including {@code exit}.
   *
   * @param edges of the intervals
   */
  record Times(SqlValue exit, @Nullable SqlValue entry, List<Long> edges) {}

  static boolean isRequired(DocumentNode node) {
    return Stream.of("weight", "strata", "split_at").anyMatch(x -> node.findField(x).isPresent());
  }

  /** {@code times} is null for a logistic model. */
  Measure readModel(Model model, Expression event, @Nullable Times times, int groupCount) {
    Map<String, SqlValue> splits = times == null ? Map.of() : readSplits(times.exit);
    var scopes = new ArrayList<PersonScope>();
    scopes.add(
        times == null
            ? scope
            : scope.withPresence(
                Maps.transformValues(
                    splits, x -> SqlOperators.compare("<", x, times.exit).value())));
    List<Set<String>> states = List.copyOf(Sets.powerSet(splits.keySet()));
    states.forEach(passed ->
        scopes.add(
            scope.withPresence(
                Maps.toMap(splits.keySet(), x -> passed.contains(x) ? TRUE : FALSE))));
    var terms = new ArrayList<List<RegressionTerm>>();
    node.getField("covariates")
        .readOrderedFields()
        .forEach((name, term) -> terms.add(readTerm(name, term, scopes)));
    List<RegressionTerm> covariates = terms.stream().map(List::getFirst).toList();
    checkArgument(!covariates.isEmpty(), "expected at least one covariate");
    checkArgument(
        covariates.stream().mapToInt(x -> x.listCoefficientNames().size()).sum()
            < QueryLimits.MAX_COEFFICIENTS,
        "a regression has at most %s coefficients",
        QueryLimits.MAX_COEFFICIENTS);
    splits.keySet().forEach(split -> checkSplitChangesTerm(split, states, terms));
    List<Factor> strata = readStrata();
    checkSize(
        covariates,
        strata,
        (times == null ? 2 : times.edges.size() - 1) * states.size(),
        groupCount);
    PersonTime time = null;
    if (times != null) {
      var segments = new ArrayList<PersonTime.Segment>();
      for (Set<String> passed : states) {
        segments.add(
            new PersonTime.Segment(
                terms.stream().map(x -> x.get(1 + segments.size()).toFactor()).toList(),
                listSteps(times, splits, passed, model == Model.COX, event)));
      }
      time = createPersonTime(times, segments);
      TimeReader.checkWidths(time.widths());
    }
    return new Measure.SegmentRegression(
        model, covariates, strata, event, time, WeightReader.readWeight(node, scope, conditions));
  }

  /** A covariate that was meant to change but is constant would have immortal-time bias. */
  private void checkSplitChangesTerm(
      String split, List<Set<String>> states, List<List<RegressionTerm>> terms) {
    for (Set<String> passed : states) {
      int before = 1 + states.indexOf(Sets.difference(passed, Set.of(split)));
      int after = 1 + states.indexOf(passed);
      if (terms.stream().anyMatch(x -> !x.get(before).equals(x.get(after)))) {
        return;
      }
    }
    throw node.getField("split_at")
        .createError(
            ("no covariate changes at %1$s, so each would have its final value from the start of follow-up;"
                    + " name it in a covariate, as in covariates: {exposed: %1$s IS NOT NULL}, or remove it from split_at")
                .formatted(split));
  }

  private static void checkSize(
      List<RegressionTerm> covariates, List<Factor> strata, int partCount, int groupCount) {
    double cellCount =
        Stream.concat(strata.stream(), covariates.stream().map(RegressionTerm::toFactor))
            .mapToDouble(Factor::levelCount)
            .reduce(1, (a, b) -> a * b);
    int maxCellCount = (groupCount > 1 ? MAX_SUMS_WITH_GROUPS : MAX_SUMS) / partCount;
    checkArgument(
        cellCount <= maxCellCount,
        "with weight, strata, split_at or a Cox model's entry, this model may have %s patterns of its covariates and strata, but has %s; each value of a number is a level, so give it bins, or use fewer levels or splits%s",
        maxCellCount,
        (long) cellCount,
        groupCount > 1 ? ", or no group_by" : "");
  }

  /** Returns the term in each of {@code scopes}, the first of which is that of the exit. */
  private List<RegressionTerm> readTerm(String name, DocumentNode term, List<PersonScope> scopes) {
    if (term.isMapping() && term.findField("min").or(() -> term.findField("max")).isPresent()) {
      RegressionTerm number = readNumber.apply(name, term);
      if (scopes.stream().map(x -> x.bindExpression(term.getField("value"))).distinct().count()
          > 1) {
        throw term.createError(
            "a covariate that changes at split_at must have levels; replace min and max by bins");
      }
      return Collections.nCopies(scopes.size(), number);
    }
    List<Categorical> versions = scopes.stream().map(x -> Categorical.read(term, x)).toList();
    if (Set.copyOf(versions).size() == 1) {
      versions =
          Collections.nCopies(scopes.size(), versions.getFirst().removeExcludedLevels(facts));
    }
    for (Categorical version : versions.subList(1, versions.size())) {
      if (version.present().equals(FALSE)) {
        throw term.createError(
            "the covariate is always null before a time of split_at; test that variable with IS NOT NULL, or use COALESCE");
      }
      conditions.add(version.present());
    }
    return versions.stream().map(x -> x.toTerm(name, term)).toList();
  }

  private List<Factor> readStrata() {
    var strata = new ArrayList<Factor>();
    for (DocumentNode field :
        node.findField("strata").map(DocumentNode::readOrderedFields).orElse(Map.of()).values()) {
      Dimension dimension =
          Categorical.read(field, scope).removeExcludedLevels(facts).toDimension("");
      strata.add(dimension.factor());
    }
    return List.copyOf(strata);
  }

  /** Returns the time of each split. A date counts from the date that {@code time} subtracts. */
  private Map<String, SqlValue> readSplits(SqlValue exit) {
    var splits = new LinkedHashMap<String, SqlValue>();
    for (DocumentNode item :
        node.findField("split_at").map(x -> x.readList(1, MAX_SPLITS)).orElse(List.of())) {
      if (item.readExpression().kind() != Syntax.Kind.NAME) {
        throw item.createError("expected the name of a variable");
      }
      splits.put(item.readExpression().text(), readTime(item, node, scope, exit));
    }
    return splits;
  }

  /** Reads a time of {@code measure} other than {@code exit}, and gives it the scale of that. */
  static SqlValue readTime(
      DocumentNode item, DocumentNode measure, PersonScope scope, SqlValue exit) {
    SqlValue value = scope.bindExpression(item);
    if (value.type() == SqlType.DATE) {
      DocumentNode time = measure.getField("time");
      Syntax syntax = time.readExpression();
      boolean isDifference = syntax.kind() == Syntax.Kind.SUM && syntax.text().equals("-");
      SqlValue origin = isDifference ? scope.bindSyntax(time, syntax.getChild(1)) : SqlValue.NULL;
      if (origin.type() != SqlType.DATE && origin.type() != SqlType.TEXT) {
        throw item.createError(
            "a date needs the origin of time; write time as exit_date - origin_date, or give a number of days here");
      }
      value = SqlOperators.subtract(value, origin);
    }
    SqlValue number = Errors.locate(item, value::requireNumeric);
    if (number.scale() > exit.scale()) {
      throw item.createError(
          "expected at most the decimal places of time, which has " + exit.scale());
    }
    return number.withScale(exit.scale());
  }

  /**
   * Returns the half steps, in each interval, at which just the splits {@code passed} have passed.
   * Two such sets differ in a split, which ends one segment and begins the other.
   *
   * @param isCox whether the time t is the step from t to t + 1, of which an event counts half, as
   *     in Efron's method for ties
   */
  private static List<Expression> listSteps(
      Times times,
      Map<String, SqlValue> splits,
      Set<String> passed,
      boolean isCox,
      Expression event) {
    long shift = isCox ? 1 : 0;
    var range = new Interval(times.edges.getFirst(), times.edges.getLast());
    Function<SqlValue, Expression> toHalfSteps =
        x -> multiply(clamp(add(x.value(), constant(shift)), range), constant(2));
    Expression start =
        times.entry == null ? constant(2 * range.min()) : toHalfSteps.apply(times.entry);
    Expression end = subtract(toHalfSteps.apply(times.exit), isCox ? event : FALSE);
    for (var split : splits.entrySet()) {
      Expression time =
          select(
              split.getValue().present(),
              toHalfSteps.apply(split.getValue()),
              constant(2 * range.max()));
      start = passed.contains(split.getKey()) ? max(start, time) : start;
      end = passed.contains(split.getKey()) ? end : min(end, time);
    }
    var steps = new ArrayList<Expression>();
    for (int index = 1; index < times.edges.size(); index++) {
      var interval = new Interval(2 * times.edges.get(index - 1), 2 * times.edges.get(index));
      steps.add(max(subtract(clamp(end, interval), clamp(start, interval)), FALSE));
    }
    return List.copyOf(steps);
  }

  private static PersonTime createPersonTime(Times times, List<PersonTime.Segment> segments) {
    List<Long> edges = times.edges;
    return new PersonTime(
        IntStream.range(1, edges.size())
            .mapToObj(i -> 2 * (edges.get(i) - edges.get(i - 1)))
            .toList(),
        BigDecimal.ONE.movePointLeft(times.exit.scale()).doubleValue() / 2,
        Histograms.createFactor(times.exit.value(), edges.subList(1, edges.size() - 1)),
        List.copyOf(segments));
  }
}
