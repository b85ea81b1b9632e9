package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.replace;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.expression.Expressions.step;
import static org.ruvale.query.expression.Implications.provesImplication;
import static org.ruvale.query.plan.QueryLimits.MAX_COEFFICIENTS;
import static org.ruvale.query.plan.QueryLimits.MAX_LABEL_LENGTH;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Dimension;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.syntax.DocumentNode;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * A person expression whose values follow from the query text.
 *
 * @param level an index into {@code labels}, arbitrary where {@code present} is 0
 */
record Categorical(Expression level, Expression present, List<JsonNode> labels, boolean isBoolean) {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  /** Reads an expression, or a mapping with {@code value} and {@code bins}. */
  static Categorical read(DocumentNode node, PersonScope scope) {
    if (!node.isMapping()) {
      return fromValue(node, scope.bindExpression(node));
    }
    SqlValue value = scope.bindExpression(node.checkFields("value", "bins").getField("value"));
    if (node.findField("bins").isEmpty()) {
      return fromValue(node, value);
    }
    return Errors.locate(
        node,
        () ->
            fromBins(
                Bins.read(
                    node.getField("bins"),
                    value.type() == SqlType.DATE ? value : value.requireType(SqlType.NUMBER))));
  }

  /** Returns the regression term that {@code node} defines. */
  RegressionTerm toTerm(String name, DocumentNode node) {
    if (labels.size() < 2) {
      throw node.createError("a regression term needs at least two levels or bins");
    }
    return new RegressionTerm(
        name,
        new BoundedValue(level, labels.size() - 1, 0, 0),
        isBoolean ? List.of() : labels.stream().map(JsonNode::asString).toList());
  }

  /** Adds the level {@code null} if the value can be null. */
  Dimension toDimension(String name) {
    var allLabels = new ArrayList<>(labels);
    if (!present.equals(TRUE)) {
      allLabels.add(JSON.nullNode());
    }
    var factor = new Factor(select(present, level, constant(labels.size())), allLabels.size());
    return new Dimension(name, factor, List.copyOf(allLabels));
  }

  /**
   * Removes the levels that {@code condition} rules out by its text, such as {@code other} under
   * {@code sex IN ('female', 'male')}, if at least two remain.
   */
  Categorical removeExcludedLevels(Expression condition) {
    if (labels.size() > MAX_COEFFICIENTS) {
      return this;
    }
    var keptLabels = new ArrayList<JsonNode>();
    var newLevels = new ArrayList<Long>();
    for (int index = 0; index < labels.size(); index++) {
      if (!excludesLevel(condition, index)) {
        keptLabels.add(labels.get(index));
      }
      newLevels.add(Math.max(0, keptLabels.size() - 1L));
    }
    if (keptLabels.size() < 2 || keptLabels.size() == labels.size()) {
      return this;
    }
    List<Long> edges = LongStream.range(1, labels.size()).boxed().toList();
    return new Categorical(step(level, edges, newLevels), present, keptLabels, false);
  }

  private boolean excludesLevel(Expression condition, int index) {
    Map<Expression, Expression> facts = new HashMap<>(Map.of(present, TRUE));
    facts.put(level, constant(index));
    if (level.getOperator() == Operator.STEP) {
      findOperandRange(index)
          .ifPresent(range -> facts.put(level.getOperand(0), clamp(level.getOperand(0), range)));
    }
    facts.keySet().removeIf(Expression::isConstant);
    return replace(condition, node -> Optional.ofNullable(facts.get(node))).equals(FALSE)
        || provesImplication(condition, not(and(present, equal(level, constant(index)))));
  }

  /**
   * Returns a range of the operand of {@code level}, a step, that holds the level {@code index}.
   */
  private Optional<Interval> findOperandRange(int index) {
    List<Long> parameters = level.getParameters();
    Interval range = level.getOperand(0).getRange();
    return IntStream.iterate(0, i -> i < parameters.size(), i -> i + 2)
        .filter(i -> parameters.get(i) == index)
        .mapToObj(i ->
            new Interval(
                i == 0 ? range.min() : parameters.get(i - 1),
                i == parameters.size() - 1 ? range.max() : parameters.get(i + 1) - 1))
        .reduce(Interval::union);
  }

  private static Categorical fromBins(Bins bins) {
    Expression inside = bins.mapBin(bin -> bin >= 0 && bin < bins.getCount() ? 1 : 0);
    return new Categorical(
        bins.findNearestBin(),
        and(bins.value().present(), inside),
        bins.labels().stream().<JsonNode>map(JSON::stringNode).toList(),
        false);
  }

  private static Categorical fromValue(DocumentNode node, SqlValue value) {
    if (value.type() == SqlType.BOOLEAN) {
      List<JsonNode> labels = List.of(JSON.booleanNode(false), JSON.booleanNode(true));
      return new Categorical(value.value(), value.present(), labels, true);
    }
    if (value.type() == SqlType.TEXT) {
      if (value.levels().stream().anyMatch(level -> level.length() > MAX_LABEL_LENGTH)) {
        throw node.createError("a label has at most " + MAX_LABEL_LENGTH + " characters");
      }
      List<JsonNode> labels = value.levels().stream().<JsonNode>map(JSON::stringNode).toList();
      return new Categorical(value.value(), value.present(), labels, false);
    }
    List<Long> literals = value.literals().stream().sorted().toList();
    if (literals.isEmpty()) {
      throw node.createError(
          "the values of this expression do not follow from the query; write {value: ..., bins:"
              + " [...]}, or in a regression {value: ..., min: ..., max: ...}");
    }
    Expression level =
        step(
            value.value(),
            literals.subList(1, literals.size()),
            LongStream.range(0, literals.size()).boxed().toList());
    List<JsonNode> labels = literals.stream().map(x -> formatLiteral(value, x)).toList();
    return new Categorical(level, value.present(), labels, false);
  }

  private static JsonNode formatLiteral(SqlValue value, long literal) {
    return value.type() == SqlType.DATE
        ? JSON.stringNode(LocalDate.ofEpochDay(literal).toString())
        : JSON.numberNode(BigDecimal.valueOf(literal, value.scale()));
  }
}
