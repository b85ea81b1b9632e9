package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import org.ruvale.query.syntax.Syntax;

/** The names of person expressions: the query's variables. */
final class PersonScope extends Scope {
  private final Variables definitions;
  private final Map<String, Expression> presences;

  PersonScope(Variables definitions) {
    this(definitions, Map.of());
  }

  private PersonScope(Variables definitions, Map<String, Expression> presences) {
    this.definitions = definitions;
    this.presences = presences;
  }

  Variables getDefinitions() {
    return definitions;
  }

  /** Returns this scope, in which each named variable is null just where its condition is false. */
  PersonScope withPresence(Map<String, Expression> conditions) {
    return new PersonScope(definitions, Map.copyOf(conditions));
  }

  /** Binds a number, or a Boolean as 0 or 1. */
  SqlValue bindNumeric(DocumentNode node) {
    SqlValue value = bindExpression(node);
    if (value.type() == SqlType.DATE) {
      throw node.createError("expected a number but found a date; subtract another date from it");
    }
    return Errors.locate(node, value::requireNumeric);
  }

  @Override
  SqlValue resolveName(String name) {
    return resolveVariable(name, false);
  }

  @Override
  SqlValue resolveNullTestedName(String name) {
    return resolveVariable(name, true);
  }

  private SqlValue resolveVariable(String name, boolean isNullTested) {
    SqlValue value = definitions.findUnitValue(name, isNullTested).orElse(null);
    checkArgument(
        value != null || !name.startsWith(Syntax.INDEX_PREFIX),
        "%s is a column; declare a variable as {aggregate: index, value: %s}",
        name,
        name.replace(Syntax.INDEX_PREFIX, ""));
    if (value == null) {
      throw new IllegalArgumentException(
          "unknown variable "
              + name
              + " (a column must first be declared under variables); "
              + Suggestions.suggestName(name, definitions.listNames()));
    }
    Expression presence = presences.get(name);
    return presence == null ? value : value.withExpressions(value.value(), presence);
  }

  @Override
  SqlValue bindRecordFunction(DocumentNode source, Syntax call) {
    throw new IllegalArgumentException(
        call.text() + " applies to records; move it into a variable's where or value");
  }
}
