package org.ruvale.controlclient;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.accounting.ConcentratedPrivacy;
import org.ruvale.accounting.QueryCost;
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
    document.put("accounting", total.usesRho() ? "zcdp" : "linear");
    Budget remaining = total.subtract(spent).subtract(reserved);
    BigDecimal spentEpsilon = computeEpsilon(project, spent);
    BigDecimal usedEpsilon = computeEpsilon(project, spent.add(reserved));
    putBudget(document, "_total", total);
    putBudget(document, "_spent", new Budget(spentEpsilon, spent.delta()));
    putBudget(
        document, "_reserved", new Budget(usedEpsilon.subtract(spentEpsilon), reserved.delta()));
    putBudget(
        document,
        "_remaining",
        new Budget(total.epsilon().subtract(usedEpsilon), remaining.delta()));
    if (total.usesRho()) {
      document
          .put("rho_total", total.rho())
          .put("rho_spent", spent.rho())
          .put("rho_reserved", reserved.rho())
          .put("rho_remaining", remaining.rho());
    }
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

  /** Returns the epsilon of {@code used}: that of its rho replaces what was converted to rho. */
  private static BigDecimal computeEpsilon(ControlProject project, Budget used) {
    if (!project.hasConverted()
        || used.rho().compareTo(Budget.fromMessage(project.getTotal()).rho()) == 0) {
      return used.epsilon();
    }
    Budget converted = Budget.fromMessage(project.getConverted());
    BigDecimal unused =
        converted
            .epsilon()
            .subtract(ConcentratedPrivacy.convertToEpsilon(used.rho(), converted.delta()));
    return used.epsilon().subtract(unused.max(BigDecimal.ZERO));
  }

  public static ObjectNode describeQuery(ControlQuery query) {
    QueryCost cost = Budget.fromMessage(query.getCost()).toCost();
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
    putBudget(entry, "", new Budget(cost.epsilon(), cost.delta()));
    if (cost.usesRho()) {
      entry.put("rho", cost.rho());
    }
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
