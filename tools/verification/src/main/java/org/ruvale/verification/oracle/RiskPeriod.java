package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * The SQL of a measure's times. A unit is at risk after {@code entry}, up to and including {@code
 * time}.
 *
 * @param requiredValue null for a unit that is left out
 */
record RiskPeriod(String time, String entry, String requiredValue) {
  /** The entry of a measure that has none, before any first edge. */
  static final String NO_ENTRY = "(-1000000000000)";

  private static final Pattern ORIGIN =
      Pattern.compile("(?is).*?-\\s*((date\\s*)?'[\\d-]+'|[\\w.]+)\\s*");

  static RiskPeriod create(JsonNode definition, ExpressionTranslator expressions) {
    String time = expressions.translatePersonExpression(definition.path("time"));
    boolean hasBins = definition.has("bins");
    List<BigDecimal> edges =
        hasBins
            ? ExpressionTranslator.readEdges(definition)
            : List.of(Documents.readNumber(definition.path("max")));
    String entry =
        definition.has("entry")
            ? translateTime(definition.get("entry"), definition, expressions)
            : NO_ENTRY;
    String condition =
        definition.has("entry")
            ? "%1$s < %2$s AND %1$s < %3$s".formatted(entry, time, edges.getLast().toPlainString())
            : time + " IS NOT NULL";
    return new RiskPeriod(
        time,
        entry,
        "nullif(%s%s, false)"
            .formatted(condition, hasBins ? " AND " + new Bins(edges).formatEntry(time) : ""));
  }

  /**
   * Translates an entry or a split, of which a date counts from the one that the time subtracts.
   */
  static String translateTime(
      JsonNode value, JsonNode definition, ExpressionTranslator expressions) {
    String sql = expressions.translatePersonExpression(value);
    Matcher origin = ORIGIN.matcher(definition.path("time").asString());
    return expressions.isDate(value.asString()) && origin.matches()
        ? "(%s - %s)"
            .formatted(
                sql,
                expressions.translatePersonExpression(
                    JsonNodeFactory.instance.stringNode(origin.group(1))))
        : sql;
  }

  /** Returns the time at risk from 0 to {@code maxDays}. */
  String formatDuration(BigDecimal maxDays) {
    return ExpressionTranslator.formatClamp(time, BigDecimal.ZERO, maxDays)
        + " - "
        + ExpressionTranslator.formatClamp(entry, BigDecimal.ZERO, maxDays);
  }
}
