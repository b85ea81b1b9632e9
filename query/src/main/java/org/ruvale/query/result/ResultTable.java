package org.ruvale.query.result;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A result as one row for each cell, survival interval, quantile or regression term.
 *
 * @param columns the group columns, {@code suppressed}, the measure's fields and {@code warning};
 *     they do not depend on which values are suppressed
 * @param rows omit the fields that have no value
 */
public record ResultTable(List<String> columns, List<ObjectNode> rows) {
  private static final String TERM_COLUMNS = "term coefficient standard_error lower_95 upper_95";

  /** The space-separated columns of each measure type. */
  private static final Map<String, String> MEASURE_COLUMNS =
      Map.of(
          "count", "count",
          "rate", "count events rate lower_95 upper_95",
          "mean", "count mean standard_deviation lower_95 upper_95",
          "quantiles", "count probability quantile lower_95 upper_95",
          "incidence", "count events person_years rate lower_95 upper_95",
          "survival",
              "suppressed_counts from to at_risk events censored survival lower_95 upper_95",
          "linear_regression", "count yty " + TERM_COLUMNS,
          "logistic_regression",
              "count suppressed_counts "
                  + TERM_COLUMNS
                  + " odds_ratio odds_ratio_lower_95 odds_ratio_upper_95");

  /** A cell's arrays that have one element for each row, and the name of an element. */
  private static final Map<String, String> VECTOR_ELEMENTS =
      Map.of(
          "quantiles", "quantile",
          "coefficients", "coefficient",
          "standard_errors", "standard_error",
          "confidence_intervals", "confidence_interval",
          "odds_ratios", "odds_ratio");

  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  /**
   * Flattens a document of {@link ResultBuilder#buildResult}.
   *
   * @param query the canonical form of the query that {@code result} answers
   */
  public static ResultTable flattenResult(JsonNode result, JsonNode query) {
    JsonNode measure = query.path("measure");
    List<JsonNode> cells = result.path("cells").valueStream().toList();
    List<List<ObjectNode>> fieldsByCell =
        cells.stream().map(cell -> flattenCell(cell, result.path("terms"), measure)).toList();
    Set<String> fieldNames = listFieldNames(measure, fieldsByCell);
    Map<String, String> groupColumns = nameGroupColumns(result.at("/cells/0/group"), fieldNames);

    List<ObjectNode> rows = new ArrayList<>();
    for (int index = 0; index < cells.size(); index++) {
      JsonNode group = cells.get(index).path("group");
      for (ObjectNode fields : fieldsByCell.get(index)) {
        ObjectNode row = JsonNodeFactory.instance.objectNode();
        groupColumns.forEach((name, column) -> row.set(column, group.get(name)));
        rows.add(row.setAll(fields));
      }
    }
    List<String> columns = new ArrayList<>(groupColumns.values());
    columns.addAll(fieldNames);
    return new ResultTable(columns, rows);
  }

  /** Formats CSV in which no label is a formula to a spreadsheet. */
  public String formatCsv() throws IOException {
    StringWriter text = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().build(text)) {
      csv.writeRecord(columns.stream().map(ResultTable::escapeFormula).toList());
      for (ObjectNode row : rows) {
        csv.writeRecord(columns.stream().map(column -> formatCsvValue(row.path(column))).toList());
      }
    }
    return text.toString();
  }

  /** Lists the columns of {@code measure}, and then any other field that some row has. */
  private static Set<String> listFieldNames(JsonNode measure, List<List<ObjectNode>> fieldsByCell) {
    String columns = MEASURE_COLUMNS.getOrDefault(measure.path("type").asString(""), "count");
    var names = new LinkedHashSet<>(List.of(("suppressed " + columns).split(" ", -1)));
    fieldsByCell.forEach(rows -> rows.forEach(row -> names.addAll(row.propertyNames())));
    names.addLast("warning");
    return names;
  }

  /** A group's name gets a prefix where it would hide a field. */
  private static Map<String, String> nameGroupColumns(JsonNode group, Set<String> fieldNames) {
    Map<String, String> columns = new LinkedHashMap<>();
    for (String name : group.propertyNames()) {
      String column = name;
      while (fieldNames.contains(column) || columns.containsValue(column)) {
        column = "group_" + column;
      }
      columns.put(name, column);
    }
    return columns;
  }

  private static List<ObjectNode> flattenCell(JsonNode cell, JsonNode terms, JsonNode measure) {
    List<JsonNode> parts = List.of();
    if (cell.path("intervals").isArray()) {
      parts = cell.path("intervals").valueStream().toList();
    } else if (cell.path("quantiles").isArray()) {
      parts = transposeVectors(cell, "probability", measure.path("probabilities"));
    } else if (cell.path("coefficients").isArray()) {
      parts = transposeVectors(cell, "term", terms);
    }
    ObjectNode fields = copyFields(cell, JsonNodeFactory.instance.objectNode());
    return parts.isEmpty()
        ? List.of(fields)
        : parts.stream().map(part -> copyFields(part, fields.deepCopy())).toList();
  }

  /** Returns an object for each of {@code keys}, with its element of each vector of the cell. */
  private static List<JsonNode> transposeVectors(JsonNode cell, String keyName, JsonNode keys) {
    return IntStream.range(0, keys.size())
        .<JsonNode>mapToObj(index -> {
          ObjectNode part = JsonNodeFactory.instance.objectNode().set(keyName, keys.get(index));
          VECTOR_ELEMENTS.forEach((vector, name) -> part.set(name, cell.path(vector).get(index)));
          if (part.hasNonNull("odds_ratio")) {
            JsonNode interval = part.path("confidence_interval");
            part.put("odds_ratio_lower_95", StrictMath.exp(interval.path(0).asDouble()))
                .put("odds_ratio_upper_95", StrictMath.exp(interval.path(1).asDouble()));
          }
          return part;
        })
        .toList();
  }

  private static ObjectNode copyFields(JsonNode source, ObjectNode row) {
    source.forEachEntry((name, value) -> {
      if (name.equals("confidence_interval") && value.isArray()) {
        row.set("lower_95", value.get(0)).set("upper_95", value.get(1));
      } else if (value.isValueNode() && !value.isNull()) {
        row.set(name, value);
      }
    });
    return row;
  }

  private static String formatCsvValue(JsonNode value) {
    return value.isString()
        ? escapeFormula(value.asString())
        : value.isNull() ? "" : value.toString();
  }

  private static String escapeFormula(String text) {
    return !text.isEmpty() && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
  }
}
