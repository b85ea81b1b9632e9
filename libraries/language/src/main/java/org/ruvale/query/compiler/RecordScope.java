package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.CodePatterns;
import org.ruvale.query.schema.CodePatterns.Argument;
import org.ruvale.query.schema.CodeSystem;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import org.ruvale.query.syntax.Syntax;

/**
 * The names and functions of record expressions. The scope's rows are records, or episodes, each of
 * which is its first record with another {@code end_date}.
 */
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
  private static final Set<String> EPISODE_DATES = Set.of("start_date", "end_date");
  private static final Map<String, BiFunction<String, CodeSystem, Argument>> CODE_FUNCTIONS =
      Map.of(
          "has_code", CodePatterns::parsePattern, "has_exact_code", CodePatterns::parseExactCode);

  private final QuerySettings settings;
  private final CodeLists codeLists;
  private final @Nullable Integer episodesIndex;
  private final @Nullable IndexDefinition index;
  private final @Nullable Variables variables;

  RecordScope(QuerySettings settings, CodeLists codeLists) {
    this(settings, codeLists, null, null, null);
  }

  private RecordScope(
      QuerySettings settings,
      CodeLists codeLists,
      @Nullable Integer episodesIndex,
      @Nullable IndexDefinition index,
      @Nullable Variables variables) {
    this.settings = settings;
    this.codeLists = codeLists;
    this.episodesIndex = episodesIndex;
    this.index = index;
    this.variables = variables;
  }

  /** Returns the scope whose rows are the episodes of one of {@link EpisodeDefinitions}. */
  RecordScope withEpisodes(int definitionIndex) {
    return new RecordScope(settings, codeLists, definitionIndex, index, variables);
  }

  /** Returns the scope of a variable, which may name the index, the period and other variables. */
  RecordScope withUnit(Optional<IndexDefinition> definition, Variables definitions) {
    return new RecordScope(
        settings, codeLists, episodesIndex, definition.orElse(null), definitions);
  }

  /** Returns the condition for a record to be one of this scope's rows. */
  Expression getRowFilter() {
    return episodesIndex == null
        ? TRUE
        : Expressions.input(new Input.StartsEpisode(episodesIndex), Interval.BOOLEAN);
  }

  /** Reads the field {@code where} of {@code node}, which is true if it is absent. */
  Expression readWhere(DocumentNode node) {
    return node.findField("where").map(where -> bindCondition(where).value()).orElse(TRUE);
  }

  @Override
  SqlValue resolveName(String name) {
    return findUnitValue(name, false).orElseGet(() -> bindColumn(name, getColumn(name)));
  }

  /** Returns a calendar date or a variable. A column hides a variable of its name. */
  private Optional<SqlValue> findUnitValue(String name, boolean isNullTested) {
    if (variables == null) {
      return Optional.empty();
    }
    if (ColumnEncoding.findColumn(settings.dictionary(), name).isPresent()) {
      checkArgument(
          !variables.isOtherAgeOnDate(name),
          "%s is both a column of the record and a variable with age_on; rename the variable",
          name);
      return Optional.empty();
    }
    return variables
        .findUnitValue(name, isNullTested)
        .map(value ->
            value.withExpressions(
                RecordParts.toIndexReference(value.value()),
                RecordParts.toIndexReference(value.present())));
  }

  /**
   * Resolves a column that the compiler needs although the query does not name it. A dictionary of
   * release 0.2.0 can declare {@code name} again, which must not refuse every query.
   */
  SqlValue resolveImplicitName(String name) {
    return bindColumn(
        name,
        name.equals(ColumnEncoding.SITE.name())
            ? ColumnEncoding.SITE
            : ColumnEncoding.findColumn(settings.dictionary(), name).orElseThrow());
  }

  private SqlValue bindColumn(String name, Column column) {
    checkArgument(
        column.kind() != Kind.CODES,
        "%s holds codes; write has_code(%s, 'I50') for a prefix, or has_exact_code for a whole code",
        name,
        name);
    Expression value = bindInput(name, scope -> scope.createValueInput(column));
    Expression present = bindInput(name, scope -> scope.createPresentInput(column));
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
            && !isEndDate(operand.text())
            && Errors.locate(source, operand.offset(), () -> findUnitValue(operand.text(), true))
                .isEmpty()
        ? bindInput(operand.text(), scope -> scope.createPresentInput(getColumn(operand.text())))
        : super.bindPresence(source, operand);
  }

  @Override
  SqlValue resolveNullTestedName(String name) {
    Optional<SqlValue> unitValue = findUnitValue(name, true);
    if (unitValue.isPresent()) {
      return unitValue.get();
    }
    SqlValue value = resolveName(name);
    return isEndDate(name)
        ? value.withExpressions(
            value.value(), bindInput(name, scope -> scope.createEndRecordedInput(getColumn(name))))
        : value;
  }

  static boolean isEndDate(String name) {
    return name.replace(Syntax.INDEX_PREFIX, "").equals("end_date");
  }

  private Expression createEndRecordedInput(Column column) {
    checkArgument(
        episodesIndex == null,
        "an episode's end_date is never null, since an empty one counts as its record's start_date;"
            + " test end_date in a variable without from");
    return ColumnEncoding.createPresentInput(column);
  }

  @Override
  SqlValue bindRecordFunction(DocumentNode source, Syntax call) {
    if (CODE_FUNCTIONS.containsKey(call.text())) {
      return bindHasCode(source, call);
    }
    checkArgument(call.children().size() == 1, "%s takes one date", call.text());
    SqlValue date = bindSyntax(source, call.getChild(0)).requireType(SqlType.DATE);
    if (call.text().equals("age_on")) {
      Expression birthMonth = ColumnEncoding.createValueInput(ColumnEncoding.BIRTH_MONTH);
      Expression hasAge = ColumnEncoding.createPresentInput(ColumnEncoding.BIRTH_MONTH);
      return SqlValue.ofNumber(
          ColumnEncoding.createAgeOn(birthMonth, date.value()),
          Expressions.and(hasAge, date.present()),
          0);
    }
    Expression part =
        call.text().equals("year")
            ? Expressions.year(date.value())
            : Expressions.month(date.value());
    return SqlValue.ofNumber(part, date.present(), 0);
  }

  private SqlValue bindHasCode(DocumentNode source, Syntax call) {
    List<Syntax> arguments = call.children();
    checkArgument(
        arguments.size() >= 2 && arguments.getFirst().kind() == Syntax.Kind.NAME,
        "%s takes a column and patterns, as in %s(diagnoses, 'I50.9', 'J18.9')",
        call.text(),
        call.text());
    Column column = getColumn(arguments.getFirst().text());
    CodeSystem system = settings.dictionary().getCodeSystem(column.name());
    Function<String, Argument> parse =
        text -> requireNonNull(CODE_FUNCTIONS.get(call.text())).apply(text, system);
    var parsed = new ArrayList<Argument>();
    for (Syntax pattern : arguments.stream().skip(1).toList()) {
      parsed.addAll(Errors.locate(source, pattern.offset(), () -> bindPattern(pattern, parse)));
      checkArgument(
          parsed.size() <= CodeLists.MAX_PATTERN_COUNT,
          "%s has more than %s patterns",
          call.text(),
          CodeLists.MAX_PATTERN_COUNT);
    }
    CodePatterns.checkCanMatch(parsed, system);
    Expression hasCode =
        ColumnEncoding.createHasCodeInput(
            column, parsed.stream().<CodePattern>flatMap(x -> x.patterns().stream()).toList());
    return SqlValue.ofBoolean(bindInput(arguments.getFirst().text(), _ -> hasCode), TRUE);
  }

  /** Returns an input of this scope's row, or of the index record if {@code name} says so. */
  private Expression bindInput(String name, Function<RecordScope, Expression> createInput) {
    if (!name.startsWith(Syntax.INDEX_PREFIX)) {
      return createInput.apply(this);
    }
    if (index == null) {
      throw new IllegalArgumentException(
          name + " can appear only in the variables of a query with an index");
    }
    return RecordParts.toIndexReference(index.simplify(createInput.apply(index.scope())));
  }

  private Expression createValueInput(Column column) {
    return episodesIndex != null && column.name().equals("end_date")
        ? Expressions.input(new Input.EpisodeEnd(episodesIndex), ColumnEncoding.DATE_RANGE)
        : ColumnEncoding.createValueInput(column);
  }

  private Expression createPresentInput(Column column) {
    if (episodesIndex != null && EPISODE_DATES.contains(column.name())) {
      return TRUE;
    }
    Expression present = ColumnEncoding.createPresentInput(column);
    return isEndDate(column.name())
        ? Expressions.or(present, resolveImplicitName("start_date").present())
        : present;
  }

  private List<Argument> bindPattern(Syntax pattern, Function<String, Argument> parse) {
    return switch (pattern.kind()) {
      case STRING -> List.of(parse.apply(pattern.text()));
      case NAME -> codeLists.resolveList(pattern.text(), parse);
      default -> throw new IllegalArgumentException("expected a quoted code or a code list's name");
    };
  }

  private boolean isLevel(String name) {
    return settings.dictionary().columns().stream()
        .anyMatch(column -> column.levels() != null && column.levels().contains(name));
  }

  private Column getColumn(String qualifiedName) {
    String name = qualifiedName.replace(Syntax.INDEX_PREFIX, "");
    checkArgument(
        !name.startsWith(Syntax.PERIOD_PREFIX),
        "%s cannot appear in index or episodes, which are the same in all periods; move the condition to a variable",
        name);
    checkArgument(
        !IDENTIFIER_COLUMNS.contains(name),
        "%s is an identifier, which no query can name; use a clinical column, age or age_on(date)",
        name);
    checkArgument(
        ColumnEncoding.findColumn(settings.dictionary(), name).isPresent() || !isLevel(name),
        "unknown column %s; write a category's value in single quotes, as in '%s'",
        name,
        name);
    List<String> names =
        ColumnEncoding.listColumns(settings.dictionary()).stream()
            .distinct()
            .map(Column::name)
            .toList();
    checkArgument(
        names.indexOf(name) == names.lastIndexOf(name),
        "the network has two columns named %s, of which its dictionary declares one; no query can name them",
        name);
    return ColumnEncoding.findColumn(settings.dictionary(), name)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "unknown column "
                    + name
                    + "; "
                    + Suggestions.suggestName(name, listKnownNames(names))));
  }

  private List<String> listKnownNames(List<String> columnNames) {
    return variables == null
        ? columnNames
        : Stream.concat(columnNames.stream(), variables.listNames().stream()).distinct().toList();
  }
}
