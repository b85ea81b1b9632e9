package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.plan.QueryLimits.MAX_INDEX_LIMIT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.syntax.DocumentNode;

/**
 * The query's {@code index}.
 *
 * @param scope the records or the episodes that it selects from
 * @param filter over site inputs and episode inputs
 * @param facts simpler equivalents, on an index record, of the inputs of its dates
 */
record IndexDefinition(
    RecordScope scope,
    Expression filter,
    boolean last,
    boolean all,
    int limit,
    Map<Expression, Expression> facts) {

  static IndexDefinition read(DocumentNode node, EpisodeDefinitions episodes) {
    node.checkFields("select", "from", "where", "limit", "date");
    RecordScope scope = episodes.readScope(node);
    String select = node.getField("select").readKeyword("first", "last", "all");
    int limit = 1;
    if (select.equals("all")) {
      limit = (int) node.getField("limit").readInteger(1, MAX_INDEX_LIMIT);
    } else if (node.findField("limit").isPresent()) {
      throw node.getField("limit").createError("limit applies to select: all only");
    }
    SqlValue start = scope.resolveImplicitName("start_date");
    SqlValue end = scope.resolveImplicitName("end_date");
    Expression where = and(and(scope.readWhere(node), start.present()), scope.getRowFilter());
    // The implied condition bounds dates and levels, and shares its column with the selection.
    Expression filter = and(where, episodes.findSiteCondition(where));
    Map<Expression, Expression> facts = new HashMap<>();
    for (SqlValue date : List.of(start, end)) {
      facts.put(date.present(), TRUE);
      facts.put(date.value(), DateBounds.infer(filter, date.value()).narrow(date.value()));
    }
    return new IndexDefinition(
        scope, filter, select.equals("last"), select.equals("all"), limit, facts);
  }

  /** Returns an expression that equals {@code expression} on every index record. */
  Expression simplify(Expression expression) {
    return Expressions.replace(expression, node -> Optional.ofNullable(facts.get(node)));
  }
}
