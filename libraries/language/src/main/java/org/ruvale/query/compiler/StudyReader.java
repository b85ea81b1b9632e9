package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.andAll;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.splitOperands;
import static org.ruvale.query.plan.QueryLimits.MAX_ATTRITION_STEPS;
import static org.ruvale.query.plan.QueryLimits.MAX_MEASURES;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Implications;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import org.ruvale.query.measure.Study.AttritionStep;
import org.ruvale.query.syntax.DocumentNode;

/** Reads {@code cohort}, {@code attrition}, and {@code measure} or {@code measures}. */
final class StudyReader {
  private static final BigDecimal MIN_WEIGHT = new BigDecimal("0.001");
  private static final BigDecimal MAX_WEIGHT = new BigDecimal("1000");

  private final DocumentNode root;
  private final PersonScope scope;
  private final Optional<IndexDefinition> index;
  private final int groupCount;
  private final List<Expression> filters = new ArrayList<>();

  StudyReader(
      DocumentNode root, PersonScope scope, Optional<IndexDefinition> index, int groupCount) {
    this.root = root;
    this.scope = scope;
    this.index = index;
    this.groupCount = groupCount;
  }

  DocumentNode getMeasureNode() {
    return root.findField("measures").orElseGet(() -> root.getField("measure"));
  }

  /** Returns the condition for a unit to add to any statistic. Call it after {@link #readStudy}. */
  Expression getFilter() {
    return andAll(filters);
  }

  Study readStudy(Variables variables) {
    root.findField("cohort").ifPresent(node -> filters.add(scope.bindCondition(node).value()));
    var facts = new ArrayList<>(filters);
    index.ifPresent(definition -> facts.add(definition.filter()));
    var attrition = new ArrayList<AttritionStep>();
    root.findField("attrition")
        .map(node -> readNamedFields(node, MAX_ATTRITION_STEPS))
        .orElse(Map.of())
        .forEach((name, node) ->
            attrition.add(new AttritionStep(name, scope.bindCondition(node).value())));
    attrition.forEach(step -> facts.add(step.condition()));
    Expression cohort = andAll(facts);

    boolean usesNames = root.findField("measures").isPresent();
    if (usesNames && root.findField("measure").isPresent()) {
      throw root.getField("measure").createError("a query has measure or measures, not both");
    }
    Map<String, DocumentNode> nodes =
        usesNames
            ? readNamedFields(getMeasureNode(), MAX_MEASURES)
            : Map.of("measure", getMeasureNode());
    var entries = new ArrayList<Study.Entry>();
    nodes.forEach((name, node) -> {
      var reader = new MeasureReader(scope, cohort, groupCount);
      Measure measure = Errors.locate(node, () -> reader.readMeasure(node));
      if (measure instanceof Measure.RiskCurve && nodes.size() > 1) {
        throw node.createError(
            "a curve with competing_event, entry or weight must be the only measure, since its counts are not compared with others; give it its own query");
      }
      var conditions = new ArrayList<>(reader.getConditions());
      Study.NullTime nullTime = reader.getNullTime();
      if (nodes.size() == 1 && attrition.isEmpty()) {
        if (nullTime != null) {
          // The filter keeps the units with a null time, so that they can be counted.
          conditions.removeIf(nullTime.hasTime()::equals);
        }
        filters.addAll(conditions);
        conditions.clear();
      }
      conditions.removeIf(condition -> Implications.provesImplication(cohort, condition));
      entries.add(new Study.Entry(name, measure, readWeight(node), andAll(conditions), nullTime));
    });
    if (index.filter(IndexDefinition::all).isEmpty()) {
      return new Study(List.copyOf(entries), usesNames, TRUE, cohort, List.copyOf(attrition), null);
    }
    List<Expression> conjuncts = splitOperands(Operator.AND, getFilter());
    Expression steps = andAll(attrition.stream().map(AttritionStep::condition).toList());
    Study.Truncation truncation = createTruncation(variables, and(getFilter(), steps));
    // The filter must keep all units of a person or none, for the truncation's sake.
    filters.clear();
    conjuncts.stream().filter(variables::isConstantWithinPerson).forEach(filters::add);
    return new Study(
        List.copyOf(entries),
        usesNames,
        andAll(conjuncts.stream().filter(x -> !filters.contains(x)).toList()),
        cohort,
        List.copyOf(attrition),
        truncation);
  }

  private static double readWeight(DocumentNode measure) {
    Optional<DocumentNode> node = measure.findField("budget_weight");
    BigDecimal weight = node.map(DocumentNode::readNumber).orElse(BigDecimal.ONE);
    if (weight.compareTo(MIN_WEIGHT) < 0 || weight.compareTo(MAX_WEIGHT) > 0) {
      throw node.orElseThrow()
          .createError("budget_weight must be from " + MIN_WEIGHT + " to " + MAX_WEIGHT);
    }
    return weight.doubleValue();
  }

  private static Map<String, DocumentNode> readNamedFields(DocumentNode node, int maxCount) {
    int count = node.readDefinitions().size();
    if (count == 0 || count > maxCount) {
      throw node.createError("expected 1 to " + maxCount + " entries");
    }
    return node.readOrderedFields();
  }

  /** A condition that reads other records relative to the index is unknown past the limit. */
  private Study.Truncation createTruncation(Variables variables, Expression retained) {
    List<Expression> conjuncts = splitOperands(Operator.AND, retained);
    Expression qualifies = andAll(conjuncts.stream().filter(StudyReader::readsOnlyIndex).toList());
    int limit = index.orElseThrow().limit();
    return new Study.Truncation(
        qualifies,
        less(constant(limit), variables.countIndexRecords(TRUE)),
        variables.countIndexRecords(qualifies),
        limit);
  }

  private static boolean readsOnlyIndex(Expression condition) {
    return Expression.listInputs(List.of(condition)).stream()
        .noneMatch(input -> input.getInput() instanceof Input.VariableValue);
  }
}
