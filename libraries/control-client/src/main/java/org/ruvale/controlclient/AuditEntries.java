package org.ruvale.controlclient;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRefusedSubmission;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** The JSON forms of projects and ledger entries, as researchers and administrators see them. */
public final class AuditEntries {
  private static final int MAX_SUMMARY_LENGTH = 240;

  private AuditEntries() {}

  public static ObjectNode describeProject(ControlProject project) {
    Budget total = Budget.fromMessage(project.getTotal());
    Budget spent = Budget.fromMessage(project.getSpent());
    Budget reserved = Budget.fromMessage(project.getReserved());
    ObjectNode document = JsonMapper.shared().createObjectNode().put("name", project.getName());
    putBudget(document, "_total", total);
    putBudget(document, "_spent", spent);
    putBudget(document, "_reserved", reserved);
    putBudget(document, "_remaining", total.subtract(spent).subtract(reserved));
    if (project.hasPin()) {
      document
          .put("pinned_epoch", project.getPin().getEpoch())
          .put("pinned_until", formatTime(project.getPin().getExpiresAtMillis()));
    }
    if (project.getDiscardedRefusalCount() > 0) {
      document.put("discarded_refusals", project.getDiscardedRefusalCount());
    }
    return document;
  }

  public static ObjectNode describeQuery(ControlQuery query) {
    Budget cost = Budget.fromMessage(query.getCost());
    boolean debited = QueryStates.isDebited(query);
    ObjectNode entry =
        JsonMapper.shared()
            .createObjectNode()
            .put("query_id", query.getId())
            .put("name", query.getTitle().isEmpty() ? summarizeQuery(query) : query.getTitle())
            .put("status", getStatus(query))
            .put("debited", debited)
            .put("member", query.getMember())
            .put("epoch", query.getEpoch())
            .putPOJO("sites", query.getSitesList())
            .put("submitted_at", formatTime(query.getSubmittedAtMillis()));
    putBudget(entry, "", cost);
    entry.put("epsilon_spent", debited ? cost.epsilon() : BigDecimal.ZERO);
    if (!query.getTitle().isEmpty()) {
      entry.put("title", query.getTitle());
    }
    if (query.hasRefusal()) {
      entry
          .put("code", query.getRefusal().getCode())
          .put("detail", query.getRefusal().getMessage());
    }
    for (ControlRefusedSubmission earlier : query.getEarlierRefusalsList()) {
      entry
          .withArrayProperty("earlier_refusals")
          .addObject()
          .put("member", earlier.getMember())
          .put("submitted_at", formatTime(earlier.getSubmittedAtMillis()))
          .put("code", earlier.getCode());
    }
    return entry.putRawValue("query", new RawValue(query.getText()));
  }

  public static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString();
  }

  /** Returns a name such as {@code rate by sex, age where has_code(diagnoses, 'I50')}. */
  private static String summarizeQuery(ControlQuery query) {
    JsonNode document = JsonMapper.shared().readTree(query.getText());
    Collection<String> groups = document.path("group_by").propertyNames();
    String condition =
        Stream.of(document.at("/index/where"), document.path("cohort"))
            .filter(JsonNode::isString)
            .map(JsonNode::asString)
            .collect(Collectors.joining("; "));
    String summary =
        document
                .at("/measure/type")
                .asString(String.join(", ", document.path("measures").propertyNames()))
                .replace('_', ' ')
            + (groups.isEmpty() ? "" : " by " + String.join(", ", groups))
            + (condition.isEmpty() ? "" : " where " + condition);
    return Ascii.truncate(summary, MAX_SUMMARY_LENGTH, "...");
  }

  private static String getStatus(ControlQuery query) {
    if (!query.hasRefusal()) {
      return QueryStates.isOpen(query) ? "running" : "released";
    }
    if (ErrorCode.QUERY_CANCELLED.matchesError(query.getRefusal())) {
      return "cancelled";
    }
    return QueryStates.isDebited(query) ? "failed" : "refused";
  }

  private static void putBudget(ObjectNode document, String suffix, Budget budget) {
    document.put("epsilon" + suffix, budget.epsilon()).put("delta" + suffix, budget.delta());
  }
}
