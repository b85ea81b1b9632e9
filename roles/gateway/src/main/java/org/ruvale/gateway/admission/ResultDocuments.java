package org.ruvale.gateway.admission;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.ErrorCode;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlWatermark;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Adds what the ledger knows to the documents of {@link ResultBuilder}. */
final class ResultDocuments {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private ResultDocuments() {}

  static byte[] buildResult(
      CompiledQuery compiled, ControlQuery query, ControlEpoch epoch, long[] output) {
    ObjectNode result =
        JSON.readTree(ResultBuilder.buildResult(compiled, query.getId(), query.getEpoch(), output))
            .asObject();
    result.setAll(describeEpoch(epoch, query.getSitesList()));
    describeIncompleteSites(epoch, compiled.plan().sites())
        .ifPresent(incomplete -> result.set("incomplete", incomplete));
    return JSON.writeValueAsBytes(result.putPOJO("sites", query.getSitesList()));
  }

  /** {@code linkage} is null, because no estimate of its quality is differentially private. */
  static ObjectNode describeEpoch(ControlEpoch epoch, List<String> sites) {
    return JSON.createObjectNode()
        .set("freshness", describeFreshness(epoch, sites))
        .putNull("linkage");
  }

  /**
   * Names those of the query's {@code sites} of which the epoch has no batch, skips one, or may
   * lack lost records.
   */
  private static Optional<ObjectNode> describeIncompleteSites(
      ControlEpoch epoch, List<String> sites) {
    List<String> includedSites = NetworkState.filterIncludedSites(epoch, sites);
    List<String> absentSites =
        sites.stream()
            .filter(site ->
                !includedSites.contains(site)
                    || NetworkState.getWatermark(epoch, site).getBatchCount() == 0)
            .toList();
    List<String> deferredSites =
        includedSites.stream()
            .filter(site -> NetworkState.getWatermark(epoch, site).getDeferredCount() > 0)
            .toList();
    List<String> lossySites =
        includedSites.stream()
            .filter(site -> NetworkState.getWatermark(epoch, site).getLostRecordCount() > 0)
            .toList();
    List<String> warnings = new ArrayList<>();
    if (!lossySites.isEmpty()) {
      warnings.add("this epoch may lack lost records of " + String.join(", ", lossySites));
    }
    if (!absentSites.isEmpty()) {
      warnings.add("this epoch has no records of " + String.join(", ", absentSites));
    }
    if (!deferredSites.isEmpty()) {
      warnings.add("this epoch lacks a deferred batch of " + String.join(", ", deferredSites));
    }
    if (warnings.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        JSON.createObjectNode()
            .putPOJO(
                "sites",
                sites.stream()
                    .filter(site ->
                        absentSites.contains(site)
                            || deferredSites.contains(site)
                            || lossySites.contains(site))
                    .toList())
            .put("warning", String.join("; ", warnings)));
  }

  /** Says when the epoch was cut, and when each of {@code sites} committed its last batch in it. */
  private static ObjectNode describeFreshness(ControlEpoch epoch, List<String> sites) {
    long cutMillis =
        epoch.getCutAtMillis() == 0 ? epoch.getPublishedAtMillis() : epoch.getCutAtMillis();
    ObjectNode freshness =
        JSON.createObjectNode().put("cut_at", Instant.ofEpochSecond(cutMillis / 1000).toString());
    ObjectNode lastBatches = freshness.putObject("last_batch_at");
    for (String site : sites) {
      ControlWatermark watermark = NetworkState.getWatermark(epoch, site);
      long timeMillis =
          NetworkState.containsBatch(watermark, watermark.getBatchCount() - 1)
              ? watermark.getCommittedAtMillis()
              : watermark.getLastContainedAtMillis();
      if (timeMillis > 0) {
        lastBatches.put(site, Instant.ofEpochSecond(timeMillis / 1000).toString());
      }
    }
    return freshness;
  }

  /** {@code preview} is the entry that a submission would now find or add. */
  static ObjectNode buildDryRun(CompiledQuery compiled, ControlQuery preview) {
    ObjectNode document = JSON.readTree(ResultBuilder.buildDryRun(compiled)).asObject();
    // The ledger's cost counts: the query may have been debited before its project's conversion.
    document.remove("rho");
    return document.setAll(describePreview(preview));
  }

  static ObjectNode describePreview(ControlQuery preview) {
    boolean reservedEarlier =
        preview.getState() == CONTROL_QUERY_RESERVED && preview.getAttempt() > 0;
    ObjectNode document =
        JSON.createObjectNode().put("status", "valid").putPOJO("sites", preview.getSitesList());
    ResultBuilder.writeCost(Budget.fromMessage(preview.getCost()).toCost(), document);
    document
        .put("query_id", preview.getId())
        .put("epoch", preview.getEpoch())
        .put("stored", preview.getState() == CONTROL_QUERY_RELEASED)
        .put("debited", QueryStates.isDebited(preview))
        .put("free", QueryStates.isDebited(preview) || reservedEarlier)
        .put("within_budget", !ErrorCode.BUDGET_EXCEEDED.matchesError(preview.getRefusal()));
    if (preview.hasRefusal()) {
      document
          .putObject("refusal")
          .put("code", preview.getRefusal().getCode())
          .put("detail", preview.getRefusal().getMessage());
    }
    return document;
  }
}
