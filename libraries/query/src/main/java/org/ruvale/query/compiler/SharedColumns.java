package org.ruvale.query.compiler;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.expression.RecordExpression;

/** Collects the distinct columns that sites share and the values carried from the index record. */
final class SharedColumns {
  private final List<Expression> columns = new ArrayList<>();
  private final List<Expression> indexValues = new ArrayList<>();

  /** Returns the aggregators' expression for a site expression of each record. */
  Expression shareRecordValue(Expression siteExpression) {
    if (siteExpression.isConstant()) {
      return siteExpression;
    }
    if (isFree(siteExpression)) {
      return withFirstOperand(siteExpression, shareRecordValue(siteExpression.getOperand(0)));
    }
    return Expressions.input(
        new Input.SharedColumn(findOrAdd(columns, siteExpression)), siteExpression.getRange());
  }

  /** Returns the aggregators' expression for a site expression of the index record. */
  Expression shareIndexValue(Expression siteExpression) {
    if (siteExpression.isConstant()) {
      return siteExpression;
    }
    if (isFree(siteExpression)) {
      return withFirstOperand(siteExpression, shareIndexValue(siteExpression.getOperand(0)));
    }
    Expression value = shareRecordValue(siteExpression);
    return Expressions.input(new Input.IndexValue(findOrAdd(indexValues, value)), value.getRange());
  }

  List<RecordExpression> getColumns() {
    return columns.stream().map(RecordExpression::of).toList();
  }

  List<Expression> getIndexValues() {
    return List.copyOf(indexValues);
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
