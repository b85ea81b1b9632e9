package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.splitOperands;
import static org.ruvale.query.plan.QueryLimits.MAX_EPISODE_DEFINITIONS;
import static org.ruvale.query.plan.QueryLimits.MAX_WINDOW_DAYS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;

/** Reads the query's {@code episodes}, and resolves the field {@code from} to a scope. */
final class EpisodeDefinitions {
  private final RecordScope records;
  private final List<String> names = new ArrayList<>();
  private final List<Plan.Episodes> definitions = new ArrayList<>();

  EpisodeDefinitions(RecordScope records, Optional<DocumentNode> node) {
    this.records = records;
    node.map(DocumentNode::readDefinitions).orElse(Map.of()).forEach(this::addDefinition);
  }

  /** Returns a definition whose expressions are site expressions. */
  Plan.Episodes getDefinition(int definitionIndex) {
    return definitions.get(definitionIndex);
  }

  /** Returns the scope of an index or a variable: the records, unless it has {@code from}. */
  RecordScope readScope(DocumentNode node) {
    return node.findField("from").map(this::resolveScope).orElse(records);
  }

  /**
   * Returns a site expression that is true for each record that passes {@code filter}, and for the
   * first record of each episode that does.
   */
  Expression findSiteCondition(Expression filter) {
    if (RecordParts.isSiteExpression(filter)) {
      return filter;
    }
    var conjuncts = new ArrayList<>(splitOperands(Operator.AND, filter));
    for (Expression conjunct : List.copyOf(conjuncts)) {
      if (conjunct.getOperator() == Operator.INPUT
          && conjunct.getInput() instanceof Input.StartsEpisode(int definitionIndex)) {
        conjuncts.addAll(splitOperands(Operator.AND, getDefinition(definitionIndex).filter()));
      }
    }
    return RecordParts.conjoinSorted(
        conjuncts.stream().filter(RecordParts::isSiteExpression).toList());
  }

  private RecordScope resolveScope(DocumentNode from) {
    String name = from.readString();
    if (!names.contains(name)) {
      throw from.createError(
          "unknown episodes %s; %s"
              .formatted(
                  name,
                  names.isEmpty()
                      ? "from names an entry of the field episodes"
                      : Suggestions.suggestName(name, names)));
    }
    return records.withEpisodes(names.indexOf(name));
  }

  private void addDefinition(String name, DocumentNode node) {
    if (names.size() == MAX_EPISODE_DEFINITIONS) {
      throw node.createError("episodes has at most " + MAX_EPISODE_DEFINITIONS + " entries");
    }
    node.checkFields("where", "max_gap");
    // The canonical text omits an empty mapping, so one of the two fields is required.
    long maxGap =
        node.findField("where").isPresent() && node.findField("max_gap").isEmpty()
            ? 0
            : node.getField("max_gap").readInteger(0, MAX_WINDOW_DAYS);
    SqlValue start = records.resolveImplicitName("start_date");
    Expression end = records.resolveImplicitName("end_date").value();
    Expression filter = and(records.readWhere(node), start.present());
    names.add(name);
    definitions.add(
        new Plan.Episodes(
            filter, DateBounds.infer(filter, start.value()).narrow(start.value()), end, maxGap));
  }
}
