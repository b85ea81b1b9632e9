package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.schema.CodePatterns;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import org.ruvale.query.syntax.Syntax;

/** The names and functions of record expressions. */
final class RecordScope extends Scope {
  private static final Set<String> IDENTIFIER_COLUMNS =
      Set.of(
          "record_id",
          "patient_id",
          "given_name",
          "family_name",
          "birth_date",
          "street",
          "city",
          "postal_code");

  private final QuerySettings settings;
  private final CodeLists codeLists;

  RecordScope(QuerySettings settings, CodeLists codeLists) {
    this.settings = settings;
    this.codeLists = codeLists;
  }

  @Override
  SqlValue resolveName(String name) {
    Column column = getColumn(name);
    checkArgument(
        column.kind() != Kind.CODES, "%s holds codes; write has_code(%s, 'I50')", name, name);
    Expression value = ColumnEncoding.createValueInput(column);
    Expression present = ColumnEncoding.createPresentInput(column);
    if (column.equals(ColumnEncoding.SITE)) {
      Expression lastPosition = Expressions.constant(settings.sites().size() - 1);
      return SqlValue.ofText(Expressions.min(value, lastPosition), present, settings.sites());
    }
    return switch (column.kind()) {
      case CATEGORY -> SqlValue.ofText(value, present, requireNonNull(column.levels()));
      case NUMBER -> SqlValue.ofNumber(value, present, ColumnEncoding.getScale(column));
      default -> SqlValue.of(SqlType.DATE, value, present);
    };
  }

  @Override
  Expression bindPresence(DocumentNode source, Syntax operand) {
    return operand.kind() == Syntax.Kind.NAME
        ? ColumnEncoding.createPresentInput(getColumn(operand.text()))
        : super.bindPresence(source, operand);
  }

  @Override
  SqlValue bindRecordFunction(DocumentNode source, Syntax call) {
    if (call.text().equals("has_code")) {
      return bindHasCode(source, call.children());
    }
    checkArgument(call.children().size() == 1, "%s takes one date", call.text());
    SqlValue date = bindSyntax(source, call.getChild(0)).requireType(SqlType.DATE);
    Expression part =
        call.text().equals("year")
            ? Expressions.year(date.value())
            : Expressions.month(date.value());
    return SqlValue.ofNumber(part, date.present(), 0);
  }

  private SqlValue bindHasCode(DocumentNode source, List<Syntax> arguments) {
    checkArgument(
        arguments.size() >= 2 && arguments.getFirst().kind() == Syntax.Kind.NAME,
        "has_code takes a column and patterns, as in has_code(diagnoses, 'I50', 'J12-J18')");
    Column column = getColumn(arguments.getFirst().text());
    var ranges = new ArrayList<CodeRange>();
    for (Syntax pattern : arguments.stream().skip(1).toList()) {
      ranges.addAll(
          Errors.locate(source, pattern.offset(), () -> bindPattern(pattern, column.name())));
      checkArgument(
          ranges.size() <= CodeLists.MAX_PATTERN_COUNT,
          "has_code has more than %s patterns",
          CodeLists.MAX_PATTERN_COUNT);
    }
    return SqlValue.ofBoolean(ColumnEncoding.createHasCodeInput(column, ranges), TRUE);
  }

  private List<CodeRange> bindPattern(Syntax pattern, String column) {
    return switch (pattern.kind()) {
      case STRING -> List.of(CodePatterns.parsePattern(pattern.text(), column));
      case NAME -> codeLists.resolveList(pattern.text(), column);
      default -> throw new IllegalArgumentException("expected a quoted code or a code list's name");
    };
  }

  private boolean isLevel(String name) {
    return settings.dictionary().columns().stream()
        .anyMatch(column -> column.levels() != null && column.levels().contains(name));
  }

  private Column getColumn(String name) {
    checkArgument(
        !IDENTIFIER_COLUMNS.contains(name),
        "%s is an identifier, which no query can name; use a clinical column or age",
        name);
    checkArgument(
        ColumnEncoding.findColumn(settings.dictionary(), name).isPresent() || !isLevel(name),
        "unknown column %s; write a category's value in single quotes, as in '%s'",
        name,
        name);
    List<String> names =
        ColumnEncoding.listColumns(settings.dictionary()).stream().map(Column::name).toList();
    return ColumnEncoding.findColumn(settings.dictionary(), name)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "unknown column " + name + "; " + Suggestions.suggestName(name, names)));
  }
}
