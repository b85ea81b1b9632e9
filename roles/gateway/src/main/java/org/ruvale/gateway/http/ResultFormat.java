package org.ruvale.gateway.http;

import io.javalin.http.BadRequestResponse;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.Objects;
import org.ruvale.node.QueryParameters;
import org.ruvale.query.result.ResultTable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The representations of a released result, chosen by the parameter {@code format}. */
enum ResultFormat {
  /** The stored bytes. */
  JSON,
  /** The stored document with its table, its warnings and its query. */
  ROWS,
  CSV;

  static ResultFormat readFrom(Context http) {
    return switch (Objects.toString(
        QueryParameters.parseRequest(http).getValue("format"), "json")) {
      case "json" -> JSON;
      case "rows" -> ROWS;
      case "csv" -> CSV;
      default -> throw new BadRequestResponse("The parameter format must be json, rows or csv");
    };
  }

  void sendResult(Context http, byte[] storedResult, String queryText) throws IOException {
    if (this == JSON) {
      http.contentType(ContentType.APPLICATION_JSON).result(storedResult);
      return;
    }
    ObjectNode result = JsonMapper.shared().readTree(storedResult).asObject();
    JsonNode query = JsonMapper.shared().readTree(queryText);
    if (this == CSV) {
      http.contentType("text/csv; charset=utf-8")
          .result(ResultTable.flattenResult(result, query).formatCsv());
    } else {
      http.contentType(ContentType.APPLICATION_JSON)
          .result(Documents.toBytes(ResultTable.appendRows(result, query)));
    }
  }
}
