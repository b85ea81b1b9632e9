package org.ruvale.query.compiler;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.plan.Plan;

/** Collects the columns that sites share, the episodes and the index values that a plan uses. */
final class SharedColumns {
  private final List<Expression> columns = new ArrayList<>();
  private final List<Expression> indexValues = new ArrayList<>();
  private final List<Plan.Episodes> episodes = new ArrayList<>();
  private final EpisodeDefinitions definitions;

  SharedColumns(EpisodeDefinitions definitions) {
    this.definitions = definitions;
  }

  /** Returns the aggregators' expression for a record expression of each record. */
  Expression shareRecordValue(Expression expression) {
    return RecordParts.mapParts(expression, this::shareRecordPart);
  }

  /** Returns the aggregators' expression for a record expression of the index record. */
  Expression shareIndexValue(Expression expression) {
    return RecordParts.mapParts(expression, this::shareIndexPart);
  }

  List<RecordExpression> getColumns() {
    return columns.stream().map(RecordExpression::of).toList();
  }

  List<Plan.Episodes> getEpisodes() {
    return List.copyOf(episodes);
  }

  List<Expression> getIndexValues() {
    return List.copyOf(indexValues);
  }

  private Expression shareRecordPart(Expression part) {
    if (RecordParts.isSiteExpression(part)) {
      return shareColumn(part);
    }
    return switch (part.getOperator() == Operator.INPUT ? part.getInput() : null) {
      case Input.StartsEpisode(int index) ->
          Expressions.input(new Input.StartsEpisode(shareEpisodes(index)), part.getRange());
      case Input.EpisodeEnd(int index) ->
          Expressions.input(new Input.EpisodeEnd(shareEpisodes(index)), part.getRange());
      case Input.VariableValue _ -> part;
      case null, default -> shareIndexValue(RecordParts.removeIndexReferences(part));
    };
  }

  /** Returns the index in the plan of the query's definition at {@code definitionIndex}. */
  private int shareEpisodes(int definitionIndex) {
    Plan.Episodes definition = definitions.getDefinition(definitionIndex);
    return findOrAdd(
        episodes,
        new Plan.Episodes(
            shareColumn(definition.filter()),
            shareColumn(definition.start()),
            shareColumn(definition.end()),
            definition.maxGap()));
  }

  private Expression shareColumn(Expression siteExpression) {
    if (siteExpression.isConstant()) {
      return siteExpression;
    }
    if (isFree(siteExpression)) {
      return withFirstOperand(siteExpression, shareColumn(siteExpression.getOperand(0)));
    }
    return Expressions.input(
        new Input.SharedColumn(findOrAdd(columns, siteExpression)), siteExpression.getRange());
  }

  private Expression shareIndexPart(Expression part) {
    if (part.isConstant()) {
      return part;
    }
    if (isFree(part)) {
      return withFirstOperand(part, shareIndexPart(part.getOperand(0)));
    }
    Expression value = shareRecordPart(part);
    return Expressions.input(new Input.IndexValue(findOrAdd(indexValues, value)), value.getRange());
  }

  /** Operators that cost no gate stay with the aggregators, so that more queries share a column. */
  private static boolean isFree(Expression expression) {
    return expression.getOperator() == Operator.NOT
        || expression.getOperator() == Operator.WRAP
        || (expression.getOperator() == Operator.ADD && expression.getOperand(1).isConstant());
  }

  private static Expression withFirstOperand(Expression expression, Expression operand) {
    var operands = new ArrayList<>(expression.getOperands());
    operands.set(0, operand);
    return Expressions.apply(expression.getOperator(), operands, expression.getParameters());
  }

  static <T> int findOrAdd(List<T> list, T element) {
    if (!list.contains(element)) {
      list.add(element);
    }
    return list.indexOf(element);
  }
}
