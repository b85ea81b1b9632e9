package org.ruvale.cli;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.ruvale.query.result.ResultTable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Formats a released result for a terminal. */
final class ResultText {
  /** The fields that the tables and the provenance line show. */
  private static final List<String> SHOWN_FIELDS =
      List.of(
          "cells",
          "measures",
          "terms",
          "status",
          "epoch",
          "sites",
          "epsilon",
          "delta",
          "query_id",
          "warning");

  /** The columns that are left out when they are empty. */
  private static final List<String> OPTIONAL_COLUMNS = List.of("missing", "warning");

  /** The columns that identify a row within its cell. */
  private static final List<String> LABEL_COLUMNS = List.of("from", "to", "probability");

  private ResultText() {}

  /**
   * Formats a table for each measure, the provenance, and every other field of {@code result}
   * except its warnings. {@code query} is the canonical form of the result's query.
   */
  static String formatResult(JsonNode result, JsonNode query) {
    List<String> sections = new ArrayList<>();
    if (result.has("cells")) {
      sections.add(formatTable(ResultTable.flattenResult(result, query)));
    }
    ResultTable.flattenEachMeasure(result, query)
        .forEach((name, table) ->
            sections.add(name + ":\n" + formatTable(table).indent(2).stripTrailing()));
    ObjectNode otherFields = result.deepCopy().asObject().remove(SHOWN_FIELDS);
    for (String name : List.of("linkage", "incomplete")) {
      if (otherFields.path(name) instanceof ObjectNode field) {
        field.remove("warning");
      }
    }
    sections.add(
        "epoch %s, %d sites, epsilon %s, delta %s, query %s\n%s"
            .formatted(
                result.path("epoch"),
                result.path("sites").size(),
                result.path("epsilon"),
                result.path("delta"),
                result.path("query_id").asString(),
                Tables.formatDocument(otherFields)));
    return String.join("\n\n", sections).stripTrailing();
  }

  private static String formatTable(ResultTable table) {
    List<String> columns =
        table.columns().stream()
            .filter(column ->
                !OPTIONAL_COLUMNS.contains(column)
                    || table.rows().stream().anyMatch(row -> row.has(column)))
            .toList();
    List<String> groupColumns = columns.subList(0, columns.indexOf("suppressed"));
    return Tables.formatTable(
        columns,
        table.rows().stream()
            .map(row -> roundEstimates(row, groupColumns))
            .map(row -> row.has("warning") ? row.put("warning", "see below") : row)
            .toList());
  }

  /** Keeps labels exact, and rounds the other numbers of {@code row} so that they stay distinct. */
  private static ObjectNode roundEstimates(ObjectNode row, List<String> groupColumns) {
    ObjectNode rounded = row.deepCopy();
    Map<String, BigDecimal> estimates = new HashMap<>();
    row.forEachEntry((column, value) -> {
      if (value.isFloatingPointNumber()) {
        rounded.put(column, value.decimalValue());
        if (!groupColumns.contains(column) && !LABEL_COLUMNS.contains(column)) {
          estimates.put(column, value.decimalValue());
        }
      }
    });
    int distinctCount = new TreeSet<>(estimates.values()).size();
    int digitCount =
        IntStream.iterate(Tables.MIN_DIGIT_COUNT, count -> count + 1)
            .filter(count ->
                estimates.values().stream()
                        .map(value -> Tables.roundFraction(value, count))
                        .distinct()
                        .count()
                    == distinctCount)
            .findFirst()
            .orElseThrow();
    estimates.forEach(
        (column, value) -> rounded.put(column, Tables.roundFraction(value, digitCount)));
    return rounded;
  }
}
