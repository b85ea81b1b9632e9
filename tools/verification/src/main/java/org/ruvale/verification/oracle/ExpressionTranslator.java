package org.ruvale.verification.oracle;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.ruvale.verification.oracle.Database.quoteText;

import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Rewrites expressions token by token, and leaves precedence, types and null logic to DuckDB. Dates
 * become epoch days, so that date arithmetic is integer arithmetic.
 */
final class ExpressionTranslator {
  /** Defines the functions that translated expressions call. */
  static final String MACROS =
      """
      CREATE MACRO year_of_day(d) AS year(DATE '1970-01-01' + d::INTEGER);
      CREATE MACRO month_of_day(d) AS month(DATE '1970-01-01' + d::INTEGER);
      CREATE MACRO age_on_day(age, birth, d) AS CASE
        WHEN age IS NULL OR d IS NULL THEN NULL
        WHEN DATE '1970-01-01' + d::INTEGER < birth THEN -1
        ELSE least(90, date_sub('year', birth, DATE '1970-01-01' + d::INTEGER)) END
      """;

  private static final int MAX_PREFILTER_LENGTH = 4;
  private static final int MAX_PREFILTER_COUNT = 4;

  private static final Pattern TOKEN =
      Pattern.compile(
          "'(?:[^']|'')*'|\\d*\\.?\\d+(?:[eE][+-]?\\d)?|(?i:(?:index|period)\\s*\\.\\s*)?\\w+|<=|>=|<>|!=|\\S");
  private static final Set<String> KEYWORDS =
      Set.of(
          "and",
          "or",
          "not",
          "between",
          "in",
          "is",
          "null",
          "true",
          "false",
          "case",
          "when",
          "then",
          "else",
          "end",
          "coalesce",
          "least",
          "greatest");

  private final Map<String, List<String>> codeLists;
  private final OccurringCodes codes;
  private final Set<String> endDateVariables = new TreeSet<>();
  private final Set<String> visibleVariables;
  private final boolean hasIndexDate;
  private final JsonNode variables;
  private final Set<String> indexColumns = new TreeSet<>();

  ExpressionTranslator(
      JsonNode query,
      Map<String, List<String>> networkCodeLists,
      OccurringCodes codes,
      Set<String> columnNames) {
    visibleVariables =
        Sets.difference(Set.copyOf(query.path("variables").propertyNames()), columnNames);
    variables = query.path("variables");
    hasIndexDate = query.path("index").has("date");
    codeLists = new HashMap<>(networkCodeLists);
    query
        .path("code_lists")
        .forEachEntry((name, patterns) ->
            codeLists.put(name, patterns.valueStream().map(JsonNode::asString).toList()));
    this.codes = codes;
    query
        .path("variables")
        .forEachEntry((name, variable) -> {
          if (variable.path("aggregate").asString().equals("index")
              && !query.path("index").has("from")
              && variable.path("value").asString().matches("[( ]*(index\\.)?end_date[) ]*")) {
            endDateVariables.add(name);
          }
        });
  }

  /** Translates an expression over a record's columns; an absent one is true. */
  String translateRecordExpression(JsonNode expression) {
    return translateExpression(expression, "c_", "i_");
  }

  /** Translates an expression over the index record, in which {@code index.x} is {@code x}. */
  String translateIndexExpression(JsonNode expression) {
    return translateExpression(expression, "c_", "c_");
  }

  /** Returns the variables that a record expression names. A column hides a variable. */
  List<String> listNamedVariables(JsonNode expression) {
    List<String> tokens = listTokens(expression.asString(""));
    List<String> names = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (getWord(tokens, index).matches("has_(exact_)?code")) {
        index += tokens.subList(index, tokens.size()).indexOf(")");
      } else if (visibleVariables.contains(tokens.get(index))
          && !getWord(tokens, index + 1).equals("(")) {
        names.add(tokens.get(index));
      }
    }
    return names;
  }

  private static List<String> listTokens(String expression) {
    return TOKEN.matcher(expression).results().map(MatchResult::group).toList();
  }

  /** Returns the columns that the translated expressions name as {@code index.x}. */
  Set<String> getIndexColumns() {
    return indexColumns;
  }

  /** Translates an expression over a unit's variables; an absent one is true. */
  String translatePersonExpression(JsonNode expression) {
    return translateExpression(expression, "v_", "i_");
  }

  /** Translates a person expression, or {value, bins}, to the text of its label. */
  String translateFactor(JsonNode factor) {
    if (!factor.has("bins")) {
      return translatePersonExpression(factor.isObject() ? factor.path("value") : factor);
    }
    String value = translatePersonExpression(factor.path("value"));
    List<BigDecimal> edges = readEdges(factor);
    StringBuilder sql =
        new StringBuilder(
            "CASE WHEN %s < %s THEN NULL".formatted(value, edges.getFirst().toPlainString()));
    for (int bin = 1; bin < edges.size(); bin++) {
      sql.append(
          " WHEN %s < %3$s THEN '[%2$s,%3$s)'"
              .formatted(
                  value, edges.get(bin - 1).toPlainString(), edges.get(bin).toPlainString()));
    }
    return sql + " END";
  }

  /** Translates {value, min, max} to the clamped value; null stays null. */
  String translateClampedValue(JsonNode term) {
    return formatClamp(
        translatePersonExpression(term.path("value")),
        Documents.readNumber(term.path("min")),
        Documents.readNumber(term.path("max")));
  }

  static String formatClamp(String value, BigDecimal min, BigDecimal max) {
    return "(CASE WHEN %1$s < %2$s THEN %2$s WHEN %1$s > %3$s THEN %3$s ELSE %1$s END)"
        .formatted(value, min.toPlainString(), max.toPlainString());
  }

  static List<BigDecimal> readEdges(JsonNode node) {
    return node.path("bins").valueStream().map(Documents::readNumber).toList();
  }

  private String translateExpression(JsonNode expression, String prefix, String indexPrefix) {
    if (expression.isMissingNode()) {
      return "true";
    }
    List<String> tokens = listTokens(expression.asString());
    List<String> sql = new ArrayList<>();
    int index = 0;
    while (index < tokens.size()) {
      String token = tokens.get(index++);
      String word = token.toLowerCase(Locale.ROOT);
      String next = index < tokens.size() ? tokens.get(index) : "";
      if ((word.equals("has_code") || word.equals("has_exact_code")) && next.equals("(")) {
        int end = index + tokens.subList(index, tokens.size()).indexOf(")");
        sql.add(
            translateHasCode(
                translateName(tokens.get(index + 1), prefix, indexPrefix),
                tokens.subList(index + 2, end),
                word.equals("has_exact_code")));
        index = end + 1;
      } else if ((word.equals("year") || word.equals("month")) && next.equals("(")) {
        sql.add(word + "_of_day");
      } else if (word.equals("age_on") && next.equals("(")) {
        sql.add("age_on_day(c_age, rounded_birth_date,");
        index++;
      } else if (word.matches("period\\W.*")) {
        sql.add(word.replaceFirst("\\W+", "_"));
      } else if (hasIndexDate && word.matches("index\\W.*")) {
        sql.add("anchor_start_date");
      } else if (token.startsWith("'")) {
        String text = unquoteText(token);
        sql.add(
            Documents.DATE.matcher(text).matches()
                ? "(" + LocalDate.parse(text).toEpochDay() + ")"
                : token);
      } else if (KEYWORDS.contains(word) || !word.matches("(?s)[a-z_].*")) {
        sql.add(token);
      } else if (!(word.equals("date") && next.startsWith("'"))) {
        String namePrefix = visibleVariables.contains(token) ? "v_" : prefix;
        boolean isEndDate =
            namePrefix.equals("v_")
                ? endDateVariables.contains(token)
                : word.matches("(index\\W+)?end_date");
        sql.add(
            translateName(
                isEndDate && isNullTested(tokens, index - 1)
                    ? token.replaceFirst("\\w+$", "sent_$0")
                    : token,
                namePrefix,
                indexPrefix));
      }
    }
    return "(" + String.join(" ", sql) + ")";
  }

  /** Returns whether a token is the operand of IS NULL, or one of COALESCE before its last. */
  private static boolean isNullTested(List<String> tokens, int index) {
    int left = index - 1;
    int right = index + 1;
    while (getWord(tokens, left).equals("(")
        && getWord(tokens, right).equals(")")
        && !getWord(tokens, left - 1).matches("coalesce|least|greatest|year|month|age_on|in")) {
      left--;
      right++;
    }
    if (getWord(tokens, right).equals("is")) {
      return !getWord(tokens, left).matches("[-+*<>=!]+");
    }
    if (!getWord(tokens, left).matches("[(,]") || !getWord(tokens, right).equals(",")) {
      return false;
    }
    for (int depth = 0; depth > 0 || !tokens.get(left).equals("("); left--) {
      depth += tokens.get(left).equals(")") ? 1 : tokens.get(left).equals("(") ? -1 : 0;
    }
    return getWord(tokens, left - 1).equals("coalesce");
  }

  private static String getWord(List<String> tokens, int index) {
    return index < 0 || index >= tokens.size() ? "" : tokens.get(index).toLowerCase(Locale.ROOT);
  }

  /**
   * Returns whether an expression has the form {@code COLUMN_date [+ ...]}, also through variables.
   */
  boolean isDate(String expression) {
    return isDate(expression, Set.copyOf(variables.propertyNames()));
  }

  private boolean isDate(String expression, Set<String> variableNames) {
    List<String> tokens = listTokens(expression);
    String first = tokens.getFirst();
    return !tokens.contains("-")
        && (variableNames.contains(first)
            ? isDate(variables.path(first).path("value").asString("0"), visibleVariables)
            : first.matches("(?is).*(_|\\W)date"));
  }

  /** Returns whether the variable is the index record's end_date, which has a sent value too. */
  boolean isEndDateVariable(String name) {
    return endDateVariables.contains(name);
  }

  private String translateName(String name, String prefix, String indexPrefix) {
    if (!name.contains(".")) {
      return prefix + name;
    }
    String column = name.substring(name.indexOf('.') + 1).strip();
    indexColumns.add(column);
    return indexPrefix + column;
  }

  private String translateHasCode(String column, List<String> arguments, boolean isExact) {
    Set<String> alternatives = new TreeSet<>();
    Consumer<String> addPattern =
        pattern -> alternatives.addAll(codes.expandPattern(column.substring(2), pattern, isExact));
    for (String argument : arguments) {
      if (argument.startsWith("'")) {
        addPattern.accept(unquoteText(argument));
      } else if (!argument.equals(",")) {

        requireNonNull(codeLists.get(argument), argument).forEach(addPattern);
      }
    }
    if (alternatives.isEmpty()) {
      return "false";
    }
    return "(CASE WHEN %s THEN coalesce(regexp_matches(%s, %s), false) ELSE false END)"
        .formatted(
            formatPrefilter(column, alternatives),
            column,
            quoteText(
                alternatives.stream()
                    .map(text -> text.replaceAll("[|.]", "\\\\$0"))
                    .collect(joining("|", "\\|(?:", ")"))));
  }

  /** Returns a few substring searches that every match passes, at a fraction of a regex's cost. */
  private static String formatPrefilter(String column, Set<String> alternatives) {
    for (int length = MAX_PREFILTER_LENGTH; length > 0; length--) {
      Set<String> prefixes = new TreeSet<>();
      for (String literal : alternatives) {
        prefixes.add(literal.substring(0, Math.min(length, literal.length())));
      }
      if (prefixes.size() <= MAX_PREFILTER_COUNT) {
        return prefixes.stream()
            .map(prefix -> "contains(%s, %s)".formatted(column, quoteText(prefix)))
            .collect(joining(" OR "));
      }
    }
    return "true";
  }

  private static String unquoteText(String token) {
    return token.substring(1, token.length() - 1).replace("''", "'");
  }
}
