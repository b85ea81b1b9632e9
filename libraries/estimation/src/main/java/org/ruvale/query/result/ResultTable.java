package org.ruvale.query.result;

import com.google.common.collect.Sets;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  /**
   * Flattens a document of {@link ResultBuilder#buildResult}. With several measures, the first
   * column is {@code measure}, and the other columns are those of any measure.
   *
   * @param query the canonical form of the query that {@code result} answers
   */
  public static ResultTable flattenResult(JsonNode result, JsonNode query) {
    return flattenMeasures(
        result, query, List.copyOf(result.path("measures").propertyNames()), true);
  }

  /** Returns a table for each entry of the result's {@code measures}, if it has that field. */
  public static Map<String, ResultTable> flattenEachMeasure(JsonNode result, JsonNode query) {
    Map<String, ResultTable> tables = new LinkedHashMap<>();
    for (String name : result.path("measures").propertyNames()) {
      tables.put(name, flattenMeasures(result, query, List.of(name), false));
    }
    return tables;
  }

  /** Adds the fields of the format {@code rows}, from which clients build their data frames. */
  public static ObjectNode appendRows(ObjectNode result, JsonNode query) {
    ResultTable table = flattenResult(result, query);
    result.putPOJO("all_warnings", ResultWarnings.listWarnings(result)).set("query", query);
    if (result.has("measures")) {
      result.putPOJO("tables", flattenEachMeasure(result, query));
    }
    if (result.has("attrition")) {
      result.putPOJO("attrition_table", flattenAttrition(result, query));
    }
    result.putPOJO("columns", table.columns).putArray("rows").addAll(table.rows);
    return result;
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

  /** Each step repeats the result's warnings and its mark of dummy data, as a cell does. */
  private static ResultTable flattenAttrition(JsonNode result, JsonNode query) {
    var steps = new MeasureRows(result, query, JsonNodeFactory.instance.objectNode());
    List<String> columns = new ArrayList<>(List.of("step", "count", "excluded"));
    if (result.has("dummy_data")) {
      columns.add("dummy_data");
    }
    columns.add("warning");
    return new ResultTable(
        columns,
        result
            .path("attrition")
            .valueStream()
            .map(step -> steps.listRows(step).getFirst().retain(columns))
            .toList());
  }

  /** No {@code names} means the single {@code measure}. */
  private static ResultTable flattenMeasures(
      JsonNode result, JsonNode query, List<String> names, boolean labelsMeasures) {
    record Row(String measureName, JsonNode group, ObjectNode fields) {}
    boolean hasMeasureColumn = labelsMeasures && !names.isEmpty();
    List<Row> rows = new ArrayList<>();
    var fieldNames = new LinkedHashSet<>(List.of("suppressed"));
    for (String name : names.isEmpty() ? List.of("") : names) {
      JsonNode definition =
          names.isEmpty() ? query.path("measure") : query.path("measures").path(name);
      var measure = new MeasureRows(result, query, definition);
      fieldNames.addAll(measure.listColumns());
      for (JsonNode cell :
          names.isEmpty() ? result.path("cells") : result.path("measures").path(name)) {
        measure
            .listRows(cell)
            .forEach(fields -> rows.add(new Row(name, cell.path("group"), fields)));
      }
    }
    rows.forEach(row -> fieldNames.addAll(row.fields().propertyNames()));
    if (fieldNames.contains("note")) {
      fieldNames.addLast("note");
    }
    fieldNames.addLast("warning");

    List<String> columns = new ArrayList<>(hasMeasureColumn ? List.of("measure") : List.of());
    Map<String, String> groupColumns =
        nameGroupColumns(rows.getFirst().group(), Sets.union(fieldNames, Set.copyOf(columns)));
    columns.addAll(groupColumns.values());
    columns.addAll(fieldNames);
    List<ObjectNode> labelledRows = new ArrayList<>();
    for (Row row : rows) {
      ObjectNode labels = JsonNodeFactory.instance.objectNode();
      if (hasMeasureColumn) {
        labels.put("measure", row.measureName());
      }
      groupColumns.forEach((name, column) -> labels.set(column, row.group().get(name)));
      labelledRows.add(labels.setAll(row.fields()));
    }
    return new ResultTable(columns, labelledRows);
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

  private static String formatCsvValue(JsonNode value) {
    return value.isString()
        ? escapeFormula(value.asString())
        : value.isNull() ? "" : value.toString();
  }

  private static String escapeFormula(String text) {
    return !text.isEmpty() && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
  }
}
