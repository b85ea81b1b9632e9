package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.joining;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Translates episodes, the index, periods and variables to tables over the records {@code r}. */
final class UnitTranslator {
  /** Record order: start date, site position, order key, row index. The tie key is below 2^44. */
  private static final String ORDER_KEY = "(c_start_date * 17592186044416 + tie_key)";

  private final JsonNode query;
  private final ExpressionTranslator expressions;
  private final Map<String, Integer> depthsByName = new HashMap<>();
  private final Map<String, String> tables = new LinkedHashMap<>();

  UnitTranslator(JsonNode query, ExpressionTranslator expressions) {
    this.query = query;
    this.expressions = expressions;
  }

  /**
   * Returns the definitions, of which the last is {@code unit_values}. The table {@code unitsN} has
   * the variables below the depth N, and those of that depth read its join with the records.
   */
  String translateTables() {
    query
        .path("episodes")
        .forEachEntry(
            (name, episodes) -> tables.put(getTableName(name), translateEpisodes(episodes)));
    // Its position is fixed now, and its text once all references to the index record are known.
    tables.put("units0", "");
    int maxDepth =
        query.path("variables").propertyNames().stream().mapToInt(this::getDepth).max().orElse(0);
    String units = "";
    for (int depth = 0; depth <= maxDepth; depth++) {
      if (depth > 0) {
        tables.put("units" + depth, units);
      }
      units = appendVariables(depth);
    }
    tables.put("units0", repeatForPeriods(translateUnits()));
    return tables.entrySet().stream()
        .map(table -> "%s AS MATERIALIZED (%s)".formatted(table.getKey(), table.getValue()))
        .collect(joining(",\n", "", ",\nunit_values AS (" + units + ")"));
  }

  private int getDepth(String name) {
    if (!depthsByName.containsKey(name)) {
      JsonNode variable = query.path("variables").path(name);
      depthsByName.put(
          name, listDependencies(variable).mapToInt(named -> getDepth(named) + 1).max().orElse(0));
    }
    return depthsByName.getOrDefault(name, 0);
  }

  private Stream<String> listDependencies(JsonNode variable) {
    if (variable.has("predict")) {
      String sql = Scores.translatePrediction(variable.path("model"), expressions);
      return query.path("variables").propertyNames().stream()
          .filter(name -> sql.matches("(?s).*\\bv_(sent_)?" + name + "\\b.*"));
    }
    return Stream.of("/where", "/value", "/window/anchor")
        .flatMap(pointer -> expressions.listNamedVariables(variable.at(pointer)).stream());
  }

  /** Returns the units of {@code depth} with a column for each variable of that depth. */
  private String appendVariables(int depth) {
    List<String> values = new ArrayList<>(List.of("units%d.*".formatted(depth)));
    StringBuilder joins = new StringBuilder();
    for (Map.Entry<String, JsonNode> entry : query.path("variables").properties()) {
      String name = entry.getKey();
      if (getDepth(name) != depth || isColumnOfUnits(name)) {
        continue;
      }
      if (entry.getValue().has("predict")) {
        values.add(
            Scores.translatePrediction(entry.getValue().path("model"), expressions)
                + " AS v_"
                + name);
        continue;
      }
      String alias = "a" + values.size();
      joins.append(
          "\n  LEFT JOIN (%s) %s USING (unit)"
              .formatted(translateVariable(entry.getValue(), depth), alias));
      String value =
          switch (entry.getValue().path("aggregate").asString()) {
            case "exists" -> "coalesce(%s.value, false)";
            case "count" -> "coalesce(%s.value, 0)";
            default -> "%s.value";
          };
      values.add(value.formatted(alias) + " AS v_" + name);
      if (expressions.isEndDateVariable(name)) {
        values.add(alias + ".sent_end_date AS v_sent_" + name);
      }
    }
    return "SELECT %s FROM units%d%s".formatted(String.join(", ", values), depth, joins);
  }

  /** Returns whether the index record alone determines the variable, which then needs no join. */
  private boolean isColumnOfUnits(String name) {
    return query.path("variables").path(name).path("aggregate").asString().equals("index")
        && getDepth(name) == 0
        && !query.has("periods");
  }

  private String getSourceTable(JsonNode definition) {
    return definition.has("from") ? getTableName(definition.get("from").asString()) : "r";
  }

  /** SQL ignores the letter case of names, so the table is named by its position. */
  private String getTableName(String episodesName) {
    return "e" + List.copyOf(query.path("episodes").propertyNames()).indexOf(episodesName);
  }

  /**
   * Uses no running maximum, unlike the engine. An episode is a maximal run of covered days, where
   * a record covers the days from its start to {@code max_gap} after its end. The runs are
   * delimited by the events at which the number of covering records leaves and reaches zero.
   */
  private String translateEpisodes(JsonNode episodes) {
    return """
    WITH members AS NOT MATERIALIZED (FROM r WHERE c_start_date IS NOT NULL AND %s),
    events AS (
      SELECT person, row_key, tie_key, c_start_date AS event_day, 1 AS change FROM members
      UNION ALL SELECT person, row_key, tie_key, c_end_date + %d, -1 FROM members),
    boundaries AS (
      FROM events QUALIFY greatest(change, 0) =
        sum(change) OVER (PARTITION BY person ORDER BY event_day, change DESC, tie_key)),
    runs AS (
      SELECT row_key, lead(event_day) OVER (PARTITION BY person ORDER BY event_day, change DESC)
                        - %2$d AS last_day
      FROM boundaries QUALIFY change = 1)
    SELECT members.* REPLACE (last_day AS c_end_date) FROM members JOIN runs USING (row_key)
    """
        .formatted(
            expressions.translateRecordExpression(episodes.path("where")),
            episodes.path("max_gap").asLong(0));
  }

  private String repeatForPeriods(String units) {
    JsonNode periods = query.path("periods");
    if (periods.isMissingNode()) {
      return units;
    }
    return """
    SELECT * EXCLUDE (number, first_date) REPLACE (unit::HUGEINT * 1000 + number AS unit),
           first_date::VARCHAR AS period_label, first_date - DATE '1970-01-01' AS period_start_date,
           (DATE '%2$s' + (number + 1) * INTERVAL '1 %3$s')::DATE - DATE '1970-01-02' AS period_end_date
    FROM (%1$s), (SELECT range::INTEGER AS number,
                         (DATE '%2$s' + range::INTEGER * INTERVAL '1 %3$s')::DATE AS first_date
                  FROM range(%4$d))
    """
        .formatted(
            units,
            periods.path("from").asString(),
            periods.path("every").asString(),
            periods.path("count").asInt());
  }

  /** A unit is an index record, or else a person. */
  private String translateUnits() {
    JsonNode index = query.path("index");
    if (index.isMissingNode() || index.has("date")) {
      return "SELECT DISTINCT person AS unit, person, %d AS anchor_start_date, %1$d AS anchor_end_date FROM r"
          .formatted(LocalDate.parse(index.path("date").asString("1970-01-01")).toEpochDay());
    }
    StringBuilder values = new StringBuilder();
    for (Map.Entry<String, JsonNode> variable : query.path("variables").properties()) {
      if (isColumnOfUnits(variable.getKey())) {
        String where = expressions.translateIndexExpression(variable.getValue().path("where"));
        String value = expressions.translateIndexExpression(variable.getValue().path("value"));
        values.append(
            ", CASE WHEN %s THEN %s END AS v_%s".formatted(where, value, variable.getKey()));
        if (expressions.isEndDateVariable(variable.getKey())) {
          values.append(
              ", CASE WHEN %s THEN c_sent_end_date END AS v_sent_%s"
                  .formatted(where, variable.getKey()));
        }
      }
    }
    expressions
        .getIndexColumns()
        .forEach(name -> values.append(", c_%s AS i_%1$s".formatted(name)));
    return """
    SELECT * EXCLUDE (order_key) FROM (
      SELECT row_key AS unit, row_key AS index_key, person, c_start_date AS anchor_start_date,
             c_end_date AS anchor_end_date, %s AS order_key%s
      FROM %s WHERE c_start_date IS NOT NULL AND %s)
    QUALIFY row_number() OVER (PARTITION BY person ORDER BY order_key %s) <= %d
    """
        .formatted(
            ORDER_KEY,
            values,
            getSourceTable(index),
            expressions.translateRecordExpression(index.path("where")),
            index.path("select").asString("first").equals("last") ? "DESC" : "ASC",
            index.path("limit").asInt(1));
  }

  private String translateVariable(JsonNode variable, int depth) {
    String aggregate = variable.path("aggregate").asString();
    String value = expressions.translateRecordExpression(variable.path("value"));
    List<String> filters = listWindowFilters(variable.path("window"));
    filters.add(expressions.translateRecordExpression(variable.path("where")));
    filters.add(value + " IS NOT NULL");
    if (variable.has("window") || aggregate.matches("first|last|min_span")) {
      filters.add("c_start_date IS NOT NULL");
    }
    if (variable.path("exclude_index").asBoolean(false)) {
      filters.add("row_key <> index_key");
    }
    boolean isIndex = aggregate.equals("index");
    String rows =
        "%s WHERE %s"
            .formatted(
                joinUnits(getSourceTable(isIndex ? query.path("index") : variable), depth),
                String.join(" AND ", filters));
    if (isIndex) {
      return "SELECT unit, %s AS value, c_sent_end_date AS sent_end_date FROM %s AND row_key = index_key"
          .formatted(value, rows);
    }
    if (aggregate.equals("min_span")) {
      return """
      SELECT unit, min(span) AS value FROM (
        SELECT unit, lead(c_start_date, %d) OVER (PARTITION BY unit ORDER BY c_start_date) - c_start_date AS span
        FROM %s) GROUP BY unit
      """
          .formatted(variable.path("count").asInt() - 1, rows);
    }
    String reduction =
        switch (aggregate) {
          case "exists" -> "true";
          case "count" -> "count(*)";
          case "sum", "min", "max" -> aggregate + value;
          case "first" -> "arg_min(" + value + ", " + ORDER_KEY + ")";
          case "last" -> "arg_max(" + value + ", " + ORDER_KEY + ")";
          default -> throw new IllegalArgumentException("unknown aggregate '" + aggregate + "'");
        };
    return "SELECT unit, %s AS value FROM %s GROUP BY unit".formatted(reduction, rows);
  }

  /** Returns the rows of {@code source} with their unit's columns. */
  private String joinUnits(String source, int depth) {
    if (depth == 0 && !query.has("index") && !query.has("periods")) {
      return "(SELECT *, person AS unit FROM %s)".formatted(source);
    }
    String name = "unit%d_%s".formatted(depth, source);
    String join = "FROM %s JOIN units%d USING (person)".formatted(source, depth);
    if (query.has("periods")) {
      // A copy of each record for each period is too large to store.
      return "(" + join + ")";
    }
    tables.put(name, join);
    return name;
  }

  private List<String> listWindowFilters(JsonNode window) {
    List<String> filters = new ArrayList<>();
    if (window.isString()) {
      filters.add("c_start_date BETWEEN period_start_date AND period_end_date");
    } else if (window.isObject()) {
      JsonNode anchor = window.path("anchor");
      String date =
          anchor.asString().matches("(?i)(start|end)_date")
              ? "anchor_" + anchor.asString()
              : expressions.translateRecordExpression(anchor);
      filters.add(date + " IS NOT NULL");
      window
          .optional("from")
          .ifPresent(x -> filters.add("c_start_date - %s >= %d".formatted(date, x.asLong())));
      window
          .optional("to")
          .ifPresent(x -> filters.add("c_start_date - %s <= %d".formatted(date, x.asLong())));
    }
    return filters;
  }
}
