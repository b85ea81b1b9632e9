package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.joining;

import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Translates a query document to one SQL statement whose rows are {@link Stratum}s. */
final class QueryTranslator {
  /** Record order: start date, site position, order key, row index. The tie key is below 2^44. */
  private static final String ORDER_KEY = "(c_start_date * 17592186044416 + tie_key)";

  private final JsonNode query;
  private final ExpressionTranslator expressions;
  private final Measure measure;
  private final boolean severalUnitsPerPerson;

  QueryTranslator(JsonNode query, ExpressionTranslator expressions) {
    this(query, expressions, Measure.createMeasure(query.path("measure"), expressions));
  }

  private QueryTranslator(JsonNode query, ExpressionTranslator expressions, Measure measure) {
    this.query = query;
    this.expressions = expressions;
    this.measure = measure;
    severalUnitsPerPerson = query.path("index").path("limit").asInt(1) > 1;
  }

  QueryTranslator withMeasure(Measure newMeasure) {
    return new QueryTranslator(query, expressions, newMeasure);
  }

  ExpressionTranslator getExpressions() {
    return expressions;
  }

  Measure getMeasure() {
    return measure;
  }

  /** Returns the statement; {@code records} selects the epoch's records with their person. */
  String translateQuery(String records) {
    String siteFilter =
        query.has("sites")
            ? query
                .path("sites")
                .valueStream()
                .map(site -> Database.quoteText(site.asString()))
                .collect(joining(", ", "c_site IN (", ")"))
            : "true";
    List<String> values = new ArrayList<>(List.of("units.*"));
    StringBuilder joins = new StringBuilder();
    for (Map.Entry<String, JsonNode> variable : query.path("variables").properties()) {
      String aggregate = variable.getValue().path("aggregate").asString();
      if (!aggregate.equals("index")) {
        String alias = "a" + values.size();
        joins.append(
            "\n  LEFT JOIN (%s) %s USING (unit)"
                .formatted(translateVariable(variable.getValue()), alias));
        String value =
            switch (aggregate) {
              case "exists" -> "coalesce(%s.value, false)";
              case "count" -> "coalesce(%s.value, 0)";
              default -> "%s.value";
            };
        values.add(value.formatted(alias) + " AS v_" + variable.getKey());
      }
    }
    List<String> outputs = new ArrayList<>();
    query.path("group_by").forEach(factor -> outputs.add(expressions.translateFactor(factor)));
    outputs.addAll(measure.listKeys());
    outputs.add("count(*)");
    measure.listAggregates().forEach(aggregate -> outputs.add(aggregate + "::DOUBLE"));
    if (severalUnitsPerPerson) {
      outputs.add("list(DISTINCT person)");
    }
    List<String> filters =
        new ArrayList<>(List.of(expressions.translatePersonExpression(query.path("cohort"))));
    measure.listRequiredValues().forEach(value -> filters.add("(" + value + ") IS NOT NULL"));
    return """
    WITH r AS NOT MATERIALIZED (FROM (%s) WHERE %s),
    %s,
    unit_values AS (SELECT %s FROM units%s)
    SELECT %s FROM unit_values WHERE %s GROUP BY ALL
    """
        .formatted(
            records,
            siteFilter,
            translateTables(),
            String.join(", ", values),
            joins,
            String.join(", ", outputs),
            String.join(" AND ", filters));
  }

  Stratum readStratum(ResultSet row) throws SQLException {
    int groupSize = query.path("group_by").size();
    int labelCount = groupSize + measure.listKeys().size();
    List<String> labels = new ArrayList<>();
    for (int column = 1; column <= labelCount; column++) {
      labels.add(Documents.normalizeLabel(row.getString(column)));
    }
    double[] sums = new double[measure.listAggregates().size()];
    for (int index = 0; index < sums.length; index++) {
      sums[index] = row.getDouble(labelCount + 2 + index);
    }
    Array persons = severalUnitsPerPerson ? row.getArray(labelCount + 2 + sums.length) : null;
    return new Stratum(
        labels.subList(0, groupSize),
        labels.subList(groupSize, labelCount),
        row.getLong(labelCount + 1),
        sums,
        persons == null ? Set.of() : Set.copyOf(Arrays.asList((Object[]) persons.getArray())));
  }

  /** Defines the episodes, the units, and the join of the units with each source of rows. */
  private String translateTables() {
    Map<String, String> tables = new LinkedHashMap<>();
    query
        .path("episodes")
        .forEachEntry(
            (name, episodes) -> tables.put(getTableName(name), translateEpisodes(episodes)));
    tables.put("units", translateUnits());
    if (query.has("index")) {
      for (JsonNode variable : query.path("variables")) {
        String source = getSourceTable(variable);
        tables.put("unit_" + source, "FROM %s JOIN units USING (person)".formatted(source));
      }
    }
    return tables.entrySet().stream()
        .map(table -> "%s AS MATERIALIZED (%s)".formatted(table.getKey(), table.getValue()))
        .collect(joining(",\n"));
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

  /** A unit is a person without an index, and else an index record. */
  private String translateUnits() {
    JsonNode index = query.path("index");
    if (index.isMissingNode()) {
      return "SELECT DISTINCT person AS unit FROM r";
    }
    StringBuilder values = new StringBuilder();
    for (Map.Entry<String, JsonNode> variable : query.path("variables").properties()) {
      if (variable.getValue().path("aggregate").asString().equals("index")) {
        values.append(
            ", CASE WHEN %s THEN %s END AS v_%s"
                .formatted(
                    expressions.translateIndexExpression(variable.getValue().path("where")),
                    expressions.translateIndexExpression(variable.getValue().path("value")),
                    variable.getKey()));
      }
      if (expressions.isEndDateVariable(variable.getKey())) {
        values.append(
            ", CASE WHEN %s THEN c_sent_end_date END AS v_sent_%s"
                .formatted(
                    expressions.translateIndexExpression(variable.getValue().path("where")),
                    variable.getKey()));
      }
    }
    expressions
        .getIndexColumns()
        .forEach(name -> values.append(", c_%s AS i_%1$s".formatted(name)));
    return """
    SELECT * EXCLUDE (order_key) FROM (
      SELECT row_key AS unit, person, c_start_date AS anchor_start_date,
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

  private String translateVariable(JsonNode variable) {
    String aggregate = variable.path("aggregate").asString();
    String value = expressions.translateRecordExpression(variable.path("value"));
    List<String> filters =
        new ArrayList<>(
            List.of(
                expressions.translateRecordExpression(variable.path("where")),
                value + " IS NOT NULL"));
    JsonNode window = variable.path("window");
    String offset = "c_start_date - anchor_" + window.path("anchor").asString("start_date");
    if (window.has("from")) {
      filters.add(offset + " >= " + window.path("from").asLong());
    }
    if (window.has("to")) {
      filters.add(offset + " <= " + window.path("to").asLong());
    }
    if (window.isObject() || aggregate.equals("first") || aggregate.equals("last")) {
      filters.add("c_start_date IS NOT NULL");
    }
    if (variable.path("exclude_index").asBoolean(false)) {
      filters.add("row_key <> unit");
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
    return "SELECT %s, %s AS value FROM %s WHERE %s GROUP BY unit"
        .formatted(
            query.has("index") ? "unit" : "person AS unit",
            reduction,
            (query.has("index") ? "unit_" : "") + getSourceTable(variable),
            String.join(" AND ", filters));
  }
}
