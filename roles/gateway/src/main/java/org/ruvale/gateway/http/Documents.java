package org.ruvale.gateway.http;

import com.google.common.base.Ascii;
import java.util.List;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.AuditEntries;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON documents about projects, queries, epochs and the data dictionary. */
final class Documents {
  private Documents() {}

  static ObjectNode createObject() {
    return JsonMapper.shared().createObjectNode();
  }

  static byte[] toBytes(JsonNode document) {
    return JsonMapper.shared().writeValueAsBytes(document);
  }

  static ObjectNode describeProgress(ControlQuery query, List<String> unavailableSites) {
    return createObject()
        .put("query_id", query.getId())
        .put("status", "running")
        .put("epoch", query.getEpoch())
        .putPOJO("unavailable_sites", unavailableSites);
  }

  static ObjectNode describeHistory(ControlResponse page) {
    ObjectNode document = createObject();
    ArrayNode entries = document.putArray("queries");
    page.getQueriesList().forEach(query -> entries.add(AuditEntries.describeQuery(query)));
    if (page.getNextBeforeIndex() > 0) {
      document.put("next_before", page.getNextBeforeIndex());
    }
    return document;
  }

  static ObjectNode describeEpochs(List<ControlEpoch> epochs) {
    ObjectNode document =
        createObject().put("latest", epochs.isEmpty() ? 0 : epochs.getLast().getNumber());
    ArrayNode entries = document.putArray("epochs");
    for (ControlEpoch epoch : epochs) {
      entries
          .addObject()
          .put("epoch", epoch.getNumber())
          .put("published_at", AuditEntries.formatTime(epoch.getPublishedAtMillis()));
    }
    return document;
  }

  static ObjectNode describeSchema(NetworkConfig network, DataDictionary dictionary) {
    ObjectNode document =
        createObject()
            .putPOJO("sites", network.sites())
            .put("max_query_epsilon", network.privacy().maxQueryEpsilon())
            .put("query_delta", network.privacy().queryDelta())
            .put("min_cell_size", network.privacy().minCellSize());
    ArrayNode columns = document.putArray("columns");
    dictionary.columns().forEach(column -> columns.add(describeColumn(column, false)));
    columns
        .add(describeColumn(DataDictionary.Column.ofNumber("age", "0", "90"), true))
        .add(
            describeColumn(
                DataDictionary.Column.ofCodes(
                    "principal_diagnosis", dictionary.getCodeSystem("diagnoses")),
                true))
        .add(describeColumn(DataDictionary.Column.ofCategory("site", network.sites()), true));
    return document;
  }

  private static ObjectNode describeColumn(DataDictionary.Column column, boolean derived) {
    ObjectNode document =
        createObject()
            .put("name", column.name())
            .put("kind", Ascii.toLowerCase(column.kind().name()))
            .put("derived", derived);
    if (column.kind() == DataDictionary.Kind.CODES) {
      document.put("system", column.getCodeSystem().getLabel());
    }
    if (column.levels() != null) {
      document.putPOJO("levels", column.levels());
    }
    if (column.min() != null) {
      document.put("min", column.min()).put("max", column.max());
    }
    return document;
  }
}
