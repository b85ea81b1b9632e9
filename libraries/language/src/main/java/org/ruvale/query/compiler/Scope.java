package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.not;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import org.ruvale.query.syntax.Syntax;

/** SqlType-checks expressions and lowers them. Subclasses supply names and record functions. */
abstract class Scope {
  private static final List<String> FUNCTIONS =
      List.of(
          "coalesce", "least", "greatest", "year", "month", "age_on", "has_code", "has_exact_code");
  private static final int MAX_NUMBER_LENGTH = 19;

  /** Returns the value of a name, or throws {@link IllegalArgumentException}. */
  abstract SqlValue resolveName(String name);

  /** Binds a call of a function that only record expressions have, such as {@code year}. */
  abstract SqlValue bindRecordFunction(DocumentNode source, Syntax call);

  /** Returns 1 where the operand of {@code IS NULL} is not null. */
  Expression bindPresence(DocumentNode source, Syntax operand) {
    return bindNullTested(source, operand).present();
  }

  /**
   * Returns the value of a name that is tested for null. An empty {@code end_date} is null there,
   * and {@code start_date} elsewhere.
   */
  abstract SqlValue resolveNullTestedName(String name);

  private SqlValue bindNullTested(DocumentNode source, Syntax operand) {
    return operand.kind() == Syntax.Kind.NAME
        ? Errors.locate(source, operand.offset(), () -> resolveNullTestedName(operand.text()))
        : bindSyntax(source, operand);
  }

  private SqlValue bindCoalesce(DocumentNode source, List<Syntax> arguments) {
    var values = new ArrayList<SqlValue>();
    for (Syntax argument : arguments) {
      values.add(
          values.size() + 1 < arguments.size()
              ? bindNullTested(source, argument)
              : bindSyntax(source, argument));
    }
    return SqlOperators.coalesce(values);
  }

  final SqlValue bindExpression(DocumentNode source) {
    return bindSyntax(source, source.readExpression());
  }

  final SqlValue bindCondition(DocumentNode source) {
    return bindCondition(source, source.readExpression());
  }

  private SqlValue bindCondition(DocumentNode source, Syntax syntax) {
    SqlValue value = bindSyntax(source, syntax);
    return Errors.locate(source, syntax.offset(), () -> value.requireType(SqlType.BOOLEAN));
  }

  final SqlValue bindSyntax(DocumentNode source, Syntax syntax) {
    return Errors.locate(source, syntax.offset(), () -> bindNode(source, syntax));
  }

  private SqlValue bindNode(DocumentNode source, Syntax syntax) {
    return switch (syntax.kind()) {
      case NULL -> SqlValue.NULL;
      case BOOLEAN -> SqlValue.ofBoolean(syntax.text().equals("TRUE") ? TRUE : FALSE, TRUE);
      case NUMBER -> bindNumber(syntax.text());
      case STRING -> SqlValue.ofText(constant(0), TRUE, List.of(syntax.text()));
      case DATE ->
          SqlValue.ofText(constant(0), TRUE, List.of(syntax.text())).requireType(SqlType.DATE);
      case NAME -> resolveName(syntax.text());
      case NOT -> SqlOperators.negate(bindCondition(source, syntax.getChild(0)));
      case AND -> SqlOperators.conjoin(bindConditions(source, syntax));
      case OR -> SqlOperators.disjoin(bindConditions(source, syntax));
      case IS_NULL -> SqlValue.ofBoolean(not(bindPresence(source, syntax.getChild(0))), TRUE);
      case CASE -> bindCase(source, syntax.children());
      case CALL -> bindCall(source, syntax);
      case NEGATION ->
          syntax.getChild(0).kind() == Syntax.Kind.NUMBER
              ? bindNumber("-" + syntax.getChild(0).text())
              : SqlOperators.subtract(bindNumber("0"), bindSyntax(source, syntax.getChild(0)));
      case COMPARISON, BETWEEN, IN, SUM, PRODUCT -> bindOperator(source, syntax);
    };
  }

  private SqlValue bindOperator(DocumentNode source, Syntax syntax) {
    List<SqlValue> operands = bindChildren(source, syntax);
    SqlValue left = operands.get(0);
    SqlValue right = operands.get(1);
    return switch (syntax.kind()) {
      case BETWEEN ->
          SqlOperators.conjoin(
              List.of(
                  SqlOperators.compare(">=", left, right),
                  SqlOperators.compare("<=", left, operands.get(2))));
      case IN ->
          SqlOperators.disjoin(
              operands.stream().skip(1).map(x -> SqlOperators.compare("=", left, x)).toList());
      case SUM ->
          syntax.text().equals("+")
              ? SqlOperators.add(left, right)
              : SqlOperators.subtract(left, right);
      case PRODUCT -> SqlOperators.multiply(left, right);
      default -> SqlOperators.compare(syntax.text(), left, right);
    };
  }

  private SqlValue bindCase(DocumentNode source, List<Syntax> children) {
    var conditions = new ArrayList<Expression>();
    var results = new ArrayList<SqlValue>();
    for (int i = 0; i + 1 < children.size(); i += 2) {
      conditions.add(bindCondition(source, children.get(i)).value());
      results.add(bindSyntax(source, children.get(i + 1)));
    }
    results.add(bindSyntax(source, children.getLast()));
    return SqlOperators.choose(conditions, results);
  }

  private SqlValue bindCall(DocumentNode source, Syntax call) {
    if (!FUNCTIONS.contains(call.text())) {
      throw new IllegalArgumentException(
          "unknown function "
              + call.text()
              + "; "
              + Suggestions.suggestName(call.text(), FUNCTIONS));
    }
    return switch (call.text()) {
      case "coalesce" -> bindCoalesce(source, call.children());
      case "least" -> SqlOperators.findExtreme(bindChildren(source, call), false);
      case "greatest" -> SqlOperators.findExtreme(bindChildren(source, call), true);
      default -> bindRecordFunction(source, call);
    };
  }

  private static SqlValue bindNumber(String text) {
    checkArgument(text.length() <= MAX_NUMBER_LENGTH, "the number has too many digits");
    return SqlValue.ofLiteral(new BigDecimal(text));
  }

  private List<SqlValue> bindChildren(DocumentNode source, Syntax syntax) {
    var values = new ArrayList<SqlValue>();
    for (Syntax child : syntax.children()) {
      values.add(bindSyntax(source, child));
    }
    return values;
  }

  private List<SqlValue> bindConditions(DocumentNode source, Syntax syntax) {
    var values = new ArrayList<SqlValue>();
    for (Syntax child : syntax.children()) {
      values.add(bindCondition(source, child));
    }
    return values;
  }
}
