package org.ruvale.query.compiler;

import static java.util.stream.Collectors.partitioningBy;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.andAll;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;

/**
 * Divides a record expression between sites and aggregators. A site knows neither a record's
 * episode nor the index record. The <i>parts</i> of an expression are its episode, variable and
 * period inputs, and its largest subexpressions that read only the record's own columns or only the
 * index record.
 */
final class RecordParts {
  /** What a subexpression reads. */
  private enum Source {
    NONE,
    SITE,
    INDEX,
    MIXED;

    Source combineWith(Source other) {
      return this == NONE ? other : other == NONE || other == this ? this : MIXED;
    }
  }

  private RecordParts() {}

  static boolean isSiteExpression(Expression root) {
    return Expression.listInputs(List.of(root)).stream()
        .allMatch(input -> getSource(input.getInput()) == Source.SITE);
  }

  /** Returns the record expression that is {@code indexExpression}'s value on the index record. */
  static Expression toIndexReference(Expression indexExpression) {
    return mapInputs(indexExpression, input -> isDerived(input) ? input : new Input.OfIndex(input));
  }

  /** Returns whether {@code root} reads a variable or the period. */
  static boolean readsDerivedInput(Expression root) {
    return Expression.listInputs(List.of(root)).stream().anyMatch(x -> isDerived(x.getInput()));
  }

  /** Returns whether {@code root} can differ between the records of one unit. */
  static boolean readsOwnRecord(Expression root) {
    return Expression.listInputs(List.of(root)).stream()
        .map(Expression::getInput)
        .anyMatch(input -> !isDerived(input) && !(input instanceof Input.OfIndex));
  }

  private static boolean isDerived(Input input) {
    return input instanceof Input.VariableValue || input instanceof Input.PeriodIndex;
  }

  /**
   * Returns an expression without index references that equals {@code root} on the index record.
   */
  static Expression removeIndexReferences(Expression root) {
    return mapInputs(root, input -> input instanceof Input.OfIndex(Input inner) ? inner : input);
  }

  /** Rebuilds {@code root} with {@code mapping}'s result for each of its parts. */
  static Expression mapParts(Expression root, UnaryOperator<Expression> mapping) {
    if (isSiteExpression(root)) {
      return mapping.apply(root);
    }
    Expression grouped = groupSiteConjuncts(root);
    Map<Expression, Source> sources = new HashMap<>();
    Map<Expression, Expression> replacements = new HashMap<>();
    for (Expression node : Expression.listNodes(List.of(grouped))) {
      boolean isInput = node.getOperator() == Operator.INPUT;
      Source source = isInput ? getSource(node.getInput()) : Source.NONE;
      for (Expression operand : node.getOperands()) {
        source = source.combineWith(sources.getOrDefault(operand, Source.NONE));
      }
      sources.put(node, source);
      if (source == Source.MIXED ? isInput : node.equals(grouped)) {
        replacements.put(node, mapping.apply(node));
      } else if (source == Source.MIXED) {
        node.getOperands().stream()
            .filter(operand -> sources.get(operand) != Source.MIXED)
            .forEach(operand -> replacements.computeIfAbsent(operand, mapping));
      }
    }
    return Expressions.replace(grouped, node -> Optional.ofNullable(replacements.get(node)));
  }

  /** Reorders a conjunction so that its site expressions become one shared bit. */
  private static Expression groupSiteConjuncts(Expression root) {
    if (root.getOperator() != Operator.AND) {
      return root;
    }
    Map<Boolean, List<Expression>> conjuncts =
        Expressions.splitOperands(Operator.AND, root).stream()
            .collect(partitioningBy(RecordParts::isSiteExpression));
    return and(
        conjoinSorted(conjuncts.getOrDefault(true, List.of())),
        andAll(conjuncts.getOrDefault(false, List.of())));
  }

  /** Returns the same expression, and so the same column, for any order of {@code conjuncts}. */
  static Expression conjoinSorted(List<Expression> conjuncts) {
    return andAll(
        conjuncts.stream()
            .sorted(Comparator.comparingLong(conjunct -> conjunct.getDigest().asLong()))
            .toList());
  }

  private static Source getSource(Input input) {
    return switch (input) {
      case Input.ColumnValue _, Input.ColumnPresent _, Input.HasCode _ -> Source.SITE;
      case Input.OfIndex _ -> Source.INDEX;
      case Input.StartsEpisode _, Input.EpisodeEnd _, Input.VariableValue _, Input.PeriodIndex _ ->
          Source.MIXED;
      case Input.SharedColumn _, Input.IndexValue _ ->
          throw new IllegalStateException(input + " is not an input of a record expression");
    };
  }

  private static Expression mapInputs(Expression root, UnaryOperator<Input> mapping) {
    return Expressions.replace(
        root,
        node ->
            Optional.of(node)
                .filter(x -> x.getOperator() == Operator.INPUT)
                .map(x -> Expressions.input(mapping.apply(x.getInput()), x.getRange())));
  }
}
