package org.ruvale.cli;

import java.util.List;
import org.ruvale.query.result.ResultTable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Formats a released result for a terminal. */
final class ResultText {
  /** The fields that the table and the provenance line show. */
  private static final List<String> SHOWN_FIELDS =
      List.of("cells", "terms", "status", "epoch", "sites", "epsilon", "delta", "query_id");

  private ResultText() {}

  /** Formats the table, the provenance, and every other field of {@code result}. */
  static String formatResult(JsonNode result, ResultTable table) {
    boolean hasWarning = table.rows().stream().anyMatch(row -> row.has("warning"));
    List<String> columns =
        table.columns().stream().filter(column -> hasWarning || !column.equals("warning")).toList();
    List<ObjectNode> rows =
        table.rows().stream()
            .map(row -> row.has("warning") ? row.deepCopy().put("warning", "see below") : row)
            .toList();
    ObjectNode otherFields = result.deepCopy().asObject().remove(SHOWN_FIELDS);
    otherFields.findParents("warning").forEach(parent -> parent.asObject().remove("warning"));
    return "%s\n\nepoch %s, %d sites, epsilon %s, delta %s, query %s\n%s"
        .formatted(
            Tables.formatTable(columns, rows),
            result.path("epoch"),
            result.path("sites").size(),
            result.path("epsilon"),
            result.path("delta"),
            result.path("query_id").asString(),
            Tables.formatDocument(otherFields))
        .stripTrailing();
  }
}
