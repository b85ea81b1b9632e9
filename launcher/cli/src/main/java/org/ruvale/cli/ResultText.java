package org.ruvale.cli;

import java.util.ArrayList;
import java.util.List;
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
    return Tables.formatTable(
        columns,
        table.rows().stream()
            .map(row -> row.has("warning") ? row.deepCopy().put("warning", "see below") : row)
            .toList());
  }
}
