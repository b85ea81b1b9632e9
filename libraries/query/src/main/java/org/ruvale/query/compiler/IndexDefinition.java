package org.ruvale.query.compiler;

import static org.ruvale.query.QueryLimits.MAX_INDEX_LIMIT;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;

import java.util.Map;
import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.syntax.DocumentNode;

/**
 * The query's {@code index}.
 *
 * @param filter a site expression
 * @param facts simpler equivalents, on an index record, of the inputs of its dates
 */
record IndexDefinition(
    Expression filter, boolean last, boolean all, int limit, Map<Expression, Expression> facts) {

  static IndexDefinition read(DocumentNode node, RecordScope scope) {
    node.checkFields("select", "where", "limit");
    String select = node.getField("select").readKeyword("first", "last", "all");
    int limit = 1;
    if (select.equals("all")) {
      limit = (int) node.getField("limit").readInteger(1, MAX_INDEX_LIMIT);
    } else if (node.findField("limit").isPresent()) {
      throw node.getField("limit").createError("limit applies to select: all only");
    }
    SqlValue start = scope.resolveName("start_date");
    SqlValue end = scope.resolveName("end_date");
    Expression where =
        node.findField("where").map(x -> scope.bindCondition(x).value()).orElse(TRUE);
    Expression filter = and(where, start.present());
    Map<Expression, Expression> facts =
        Map.of(
            start.present(),
            TRUE,
            end.present(),
            TRUE,
            start.value(),
            DateBounds.infer(filter, start.value()).narrow(start.value()),
            end.value(),
            DateBounds.infer(filter, end.value()).narrow(end.value()));
    return new IndexDefinition(filter, select.equals("last"), select.equals("all"), limit, facts);
  }

  /** Returns a site expression that equals {@code expression} on every index record. */
  Expression simplify(Expression expression) {
    return Expressions.replace(expression, node -> Optional.ofNullable(facts.get(node)));
  }
}
