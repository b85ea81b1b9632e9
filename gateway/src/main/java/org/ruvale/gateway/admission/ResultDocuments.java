package org.ruvale.gateway.admission;

import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import org.ruvale.protocol.control.Budget;
import org.ruvale.protocol.control.ControlException;
import org.ruvale.protocol.control.QueryStates;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.result.ResultBuilder;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Adds what the ledger knows to the documents of {@link ResultBuilder}. */
final class ResultDocuments {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private ResultDocuments() {}

  static byte[] buildResult(CompiledQuery compiled, ControlQuery query, long[] output) {
    ObjectNode result =
        JSON.readTree(ResultBuilder.buildResult(compiled, query.getId(), query.getEpoch(), output))
            .asObject();
    return JSON.writeValueAsBytes(result.putPOJO("sites", query.getSitesList()));
  }

  /** {@code preview} is the entry that a submission would now find or add. */
  static ObjectNode buildDryRun(CompiledQuery compiled, ControlQuery preview) {
    return JSON.readTree(ResultBuilder.buildDryRun(compiled))
        .asObject()
        .setAll(describePreview(preview));
  }

  static ObjectNode describePreview(ControlQuery preview) {
    Budget cost = Budget.fromMessage(preview.getCost());
    boolean reservedEarlier =
        preview.getState() == CONTROL_QUERY_RESERVED && preview.getAttempt() > 0;
    ObjectNode document =
        JSON.createObjectNode()
            .put("status", "valid")
            .putPOJO("sites", preview.getSitesList())
            .put("epsilon", cost.epsilon().setScale(Math.max(1, cost.epsilon().scale())))
            .put("delta", cost.delta())
            .put("query_id", preview.getId())
            .put("epoch", preview.getEpoch())
            .put("stored", preview.getState() == CONTROL_QUERY_RELEASED)
            .put("free", QueryStates.isDebited(preview) || reservedEarlier)
            .put(
                "within_budget",
                !preview.getRefusal().getCode().equals(ControlException.BUDGET_EXCEEDED));
    if (preview.hasRefusal()) {
      document
          .putObject("refusal")
          .put("code", preview.getRefusal().getCode())
          .put("detail", preview.getRefusal().getMessage());
    }
    return document;
  }
}
