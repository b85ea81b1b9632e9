package org.ruvale.gateway.admission;

import java.math.BigDecimal;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.ControlLinkageEstimates;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The field {@code linkage} of a result. */
final class LinkageReport {
  private static final int MAX_PERSON_COUNT_ERROR_PERMILLE = 20;

  private LinkageReport() {}

  static JsonNode describeLinkage(ControlEpoch epoch) {
    if (!epoch.hasLinkage()) {
      return JsonNodeFactory.instance.nullNode();
    }
    ControlLinkageEstimates estimates = epoch.getLinkage();
    int error = estimates.getPersonCountErrorPermille();
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("estimated_precision", estimates.getPrecisionPermille() / 1000.0)
            .put("estimated_recall", estimates.getRecallPermille() / 1000.0)
            .put("estimated_person_count_error", error / 1000.0);
    if (Math.abs(error) > MAX_PERSON_COUNT_ERROR_PERMILLE) {
      report.put(
          "warning",
          "Linkage counts an estimated %s%% too %s. No interval includes this error."
              .formatted(
                  BigDecimal.valueOf(Math.abs(error), 1),
                  error > 0
                      ? "many persons, so events that span records, such as readmissions, are undercounted"
                      : "few persons, so some persons have the records of others"));
    }
    return report;
  }
}
