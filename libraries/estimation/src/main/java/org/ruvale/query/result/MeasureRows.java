package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The columns and rows of one measure of a result, without the groups' labels.
 *
 * @param query the canonical form of the query that {@code result} answers
 * @param measure the measure's definition in {@code query}
 */
record MeasureRows(JsonNode result, JsonNode query, JsonNode measure) {
  private static final String INTERVAL = " lower_95 upper_95";
  private static final String TERM = " term coefficient standard_error" + INTERVAL;

  /** The space-separated columns of each measure type. */
  private static final Map<String, String> COLUMNS =
      Map.of(
          "count", "count",
          "rate", "count events rate" + INTERVAL,
          "mean",
              "count mean standard_deviation" + INTERVAL + " clamped_mean clamped_share estimand",
          "quantiles", "count probability quantile" + INTERVAL,
          "incidence", "count events person_years rate" + INTERVAL,
          "survival", "suppressed_counts from to at_risk events censored survival" + INTERVAL,
          "linear_regression", "count yty" + TERM,
          "logistic_regression", "count" + TERM,
          "poisson_regression", "count" + TERM,
          "cox_regression", "count" + TERM);

  /** The name of an exponentiated coefficient of each measure type that has one. */
  private static final Map<String, String> RATIO_NAMES =
      Map.of(
          "logistic_regression", "odds_ratio",
          "poisson_regression", "rate_ratio",
          "cox_regression", "hazard_ratio");

  /** Each is an element of the cell's array whose name is its plural. */
  private static final List<String> VECTOR_ELEMENTS =
      List.of("quantile", "coefficient", "standard_error", "confidence_interval", "clamped_share");

  private static final String INCIDENCE = "cumulative_incidence";

  /** The columns that a measure with a {@code weight} lacks. */
  private static final List<String> UNWEIGHTED_COLUMNS =
      List.of(
          "suppressed_counts",
          "at_risk",
          "entered",
          "events",
          "censored",
          "competing_events",
          "standard_deviation",
          "clamped_mean",
          "clamped_share",
          "estimand");

  /** The fields of a result that each row repeats. */
  private static final List<String> RESULT_FIELDS = List.of("truncated_share", "dummy_data");

  /** Lists the columns that the query implies, whichever values are released. */
  List<String> listColumns() {
    var columns = new ArrayList<>(List.of(COLUMNS.getOrDefault(getType(), "count").split(" ", -1)));
    String ratio = RATIO_NAMES.get(getType());
    if (ratio != null) {
      columns.addAll(List.of(ratio, ratio + "_lower_95", ratio + "_upper_95"));
    }
    if (measure.has("covariates") && measure.findValue("min") != null) {
      columns.add("clamped_share");
      if (measure.path("outcome").has("min")) {
        columns.add("outcome_clamped_share");
      }
      columns.add("estimand");
    }
    if (getType().equals("survival")) {
      if (measure.has("competing_event")) {
        columns.add(columns.indexOf("survival"), "competing_events");
        columns.addAll(List.of(INCIDENCE, INCIDENCE + "_lower_95", INCIDENCE + "_upper_95"));
      }
      if (measure.has("entry")) {
        columns.add(columns.indexOf("events"), "entered");
      }
    }
    if (measure.has("weight")) {
      columns.removeAll(UNWEIGHTED_COLUMNS);
      columns.remove("count");
      columns.addFirst("count");
    }
    if (measure.has("standardize")) {
      columns.add("crude_rate");
    }
    if (query.has("measures") || query.has("attrition")) {
      columns.add("missing");
    }
    if (columns.contains("missing") || getType().matches("mean|.*_regression")) {
      columns.add("note");
    }
    RESULT_FIELDS.stream().filter(result::has).forEach(columns::add);
    return columns;
  }

  /** Returns one row for {@code cell}, or for each of its intervals, quantiles or terms. */
  List<ObjectNode> listRows(JsonNode cell) {
    List<JsonNode> parts = List.of(JsonNodeFactory.instance.objectNode());
    if (!cell.path("intervals").isEmpty()) {
      parts = cell.path("intervals").valueStream().toList();
    } else if (cell.path("quantiles").isArray()) {
      parts = transposeVectors(cell, "probability", measure.path("probabilities"));
    } else if (cell.path("coefficients").isArray()) {
      parts = transposeVectors(cell, "term", (cell.has("terms") ? cell : result).path("terms"));
    }
    return parts.stream().map(part -> createRow(cell, part)).toList();
  }

  private String getType() {
    return measure.path("type").asString("");
  }

  /** A row repeats the result's own warnings, so that they survive an export as CSV. */
  private ObjectNode createRow(JsonNode cell, JsonNode part) {
    ObjectNode row = JsonNodeFactory.instance.objectNode();
    copyFields(cell, row);
    copyFields(part, row);
    RESULT_FIELDS.stream()
        .filter(result::hasNonNull)
        .forEach(name -> row.set(name, result.get(name)));
    String warning =
        Stream.of(part, cell, result, result.path("incomplete"), result.path("linkage"))
            .filter(source -> source.hasNonNull("warning"))
            .map(source -> source.path("warning").asString())
            .collect(Collectors.joining("; "));
    return warning.isEmpty() ? row : row.put("warning", warning);
  }

  /** Returns an object for each of {@code keys}, with its element of each vector of the cell. */
  private List<JsonNode> transposeVectors(JsonNode cell, String keyName, JsonNode keys) {
    String ratio = RATIO_NAMES.get(getType());
    return IntStream.range(0, keys.size())
        .<JsonNode>mapToObj(index -> {
          ObjectNode part = JsonNodeFactory.instance.objectNode().set(keyName, keys.get(index));
          VECTOR_ELEMENTS.forEach(name -> part.set(name, cell.path(name + "s").get(index)));
          if (ratio != null) {
            JsonNode interval = part.path("confidence_interval");
            part.set(ratio, cell.path(ratio + "s").get(index));
            part.set(ratio + "_lower_95", exponentiateBound(interval.path(0)));
            part.set(ratio + "_upper_95", exponentiateBound(interval.path(1)));
          }
          return part;
        })
        .toList();
  }

  private static JsonNode exponentiateBound(JsonNode bound) {
    double ratio = bound.isNumber() ? StrictMath.exp(bound.asDouble()) : Double.NaN;
    return Double.isFinite(ratio)
        ? JsonNodeFactory.instance.numberNode(ratio)
        : JsonNodeFactory.instance.nullNode();
  }

  private static void copyFields(JsonNode source, ObjectNode row) {
    source.forEachEntry((name, value) -> {
      if (name.equals("confidence_interval") && value.isArray()) {
        row.set("lower_95", value.get(0)).set("upper_95", value.get(1));
      } else if (name.equals(INCIDENCE + "_interval") && value.isArray()) {
        row.set(INCIDENCE + "_lower_95", value.get(0)).set(INCIDENCE + "_upper_95", value.get(1));
      } else if (value.isValueNode() && !value.isNull()) {
        row.set(name, value);
      }
    });
  }
}
