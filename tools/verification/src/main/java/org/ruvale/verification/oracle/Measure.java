package org.ruvale.verification.oracle;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What a measure needs from the SQL statement, and how its released cells are checked. */
interface Measure {
  static Measure createMeasure(JsonNode definition, ExpressionTranslator expressions) {
    String type = definition.path("type").asString();
    if (type.equals("survival")
        && Stream.of("competing_event", "entry", "weight").anyMatch(definition::has)) {
      return RiskCurveMeasure.create(definition, expressions);
    }
    if (type.matches("rate|mean") && definition.has("weight")) {
      return WeightedMeanMeasure.create(definition, expressions);
    }
    if (Stream.of("weight", "strata", "split_at").anyMatch(definition::has)
        || (type.equals("cox_regression") && definition.has("entry"))) {
      return SegmentRegressionMeasure.create(definition, expressions);
    }
    return switch (type) {
      case "count" -> new CountMeasure(List.of());
      case "rate" ->
          definition.has("standardize")
              ? new StandardizedRateMeasure(definition, expressions)
              : new RateMeasure(translateEvent(definition, expressions));
      case "mean" -> new MeanMeasure(definition, expressions);
      case "quantiles" -> new QuantilesMeasure(definition, expressions);
      case "incidence" -> new IncidenceMeasure(definition, expressions);
      case "survival" -> new SurvivalMeasure(definition, expressions);
      case "linear_regression" -> new LinearRegressionMeasure(definition, expressions);
      case "logistic_regression", "poisson_regression", "cox_regression" ->
          PatternRegressionMeasure.create(definition, expressions);
      default -> throw new IllegalArgumentException("unknown measure type '" + type + "'");
    };
  }

  /** The units with the SQL {@code condition}, and whether a cell determines their number. */
  record ImpliedCount(String condition, BiPredicate<JsonNode, Strata> isDetermined) {
    static ImpliedCount ofNonEvents(String condition) {
      return new ImpliedCount(
          condition, (cell, _) -> cell.hasNonNull("events") && cell.hasNonNull("missing"));
    }
  }

  /** Translates the {@code event} field; null counts as false. */
  static String translateEvent(JsonNode definition, ExpressionTranslator expressions) {
    return "coalesce("
        + expressions.translatePersonExpression(definition.path("event"))
        + ", false)";
  }

  /** Returns the SQL expressions that divide a group into strata. */
  default List<String> listKeys() {
    return List.of();
  }

  /** Returns the SQL expressions that are summed in each stratum. */
  default List<String> listSums() {
    return List.of();
  }

  /** Returns the SQL aggregates of each stratum. */
  default List<String> listAggregates() {
    return listSums().stream().map(term -> "sum(" + term + ")").toList();
  }

  /** Returns the SQL expressions whose null value leaves a unit out. */
  default List<String> listRequiredValues() {
    return List.of();
  }

  /**
   * Returns the SQL condition of each count that a cell shows, by the JSON pointer of its field.
   *
   * @param isComplete the SQL condition that no required value is null
   */
  default Map<String, String> listCounts(String isComplete) {
    return Map.of();
  }

  /** Returns the further counts that a cell's fields can determine together. */
  default List<ImpliedCount> listImpliedCounts(String isComplete) {
    return List.of();
  }

  /** Checks one cell of a result against the strata of its group. */
  void checkCell(CellCheck cell, Strata strata);
}
