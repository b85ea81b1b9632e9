package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.Optional;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import org.ruvale.query.syntax.Syntax;

/** The names of person expressions: the query's variables. */
final class PersonScope extends Scope {
  private final Map<String, SqlValue> variables;
  private final Variables definitions;

  PersonScope(Map<String, SqlValue> variables, Variables definitions) {
    this.variables = variables;
    this.definitions = definitions;
  }

  Variables getDefinitions() {
    return definitions;
  }

  @Override
  SqlValue resolveName(String name) {
    Optional<SqlValue> date = definitions.getCalendar().findDate(name);
    if (date.isPresent()) {
      return date.get();
    }
    SqlValue value = variables.get(name);
    checkArgument(
        !name.startsWith(Syntax.INDEX_PREFIX),
        "%s is a column; declare a variable as {aggregate: index, value: %s}",
        name,
        name.replace(Syntax.INDEX_PREFIX, ""));
    if (value == null) {
      throw new IllegalArgumentException(
          "unknown variable "
              + name
              + " (a column must first be declared under variables); "
              + Suggestions.suggestName(name, variables.keySet()));
    }
    return value;
  }

  @Override
  SqlValue resolveNullTestedName(String name) {
    return definitions.findIndexEndDate(name).orElseGet(() -> resolveName(name));
  }

  @Override
  SqlValue bindRecordFunction(DocumentNode source, Syntax call) {
    throw new IllegalArgumentException(
        call.text() + " applies to records; move it into a variable's where or value");
  }
}
