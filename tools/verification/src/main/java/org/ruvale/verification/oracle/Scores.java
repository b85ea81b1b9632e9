package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.math.RoundingMode;
import tools.jackson.databind.JsonNode;

/** Translates predictions and inverse-probability weights. */
final class Scores {
  /** The engine rounds a weight by at most this share. */
  static final double MAX_WEIGHT_ERROR = 0.012;

  private Scores() {}

  /** Translates a variable's {@code model}, with the roundings that the manual states. */
  static String translatePrediction(JsonNode model, ExpressionTranslator expressions) {
    StringBuilder predictor = new StringBuilder(formatCoefficient(model.path("intercept")));
    model
        .path("covariates")
        .forEachEntry((name, term) -> {
          JsonNode coefficients = model.path("coefficients").path(name);
          if (term.has("min")) {
            predictor.append(
                " + %s * %s"
                    .formatted(
                        expressions.translateClampedValue(term), formatCoefficient(coefficients)));
            return;
          }
          predictor.append(
              " + CASE %s::VARCHAR".formatted("(" + expressions.translateFactor(term) + ")"));
          coefficients.forEachEntry((label, value) ->
              predictor.append(
                  " WHEN %s THEN %s"
                      .formatted(Database.quoteText(label), formatCoefficient(value))));
          predictor.append(" END");
        });
    String rounded =
        ExpressionTranslator.formatClamp(
            "(floor(128 * (%s) + 0.5) / 128)".formatted(predictor),
            BigDecimal.valueOf(-13),
            BigDecimal.valueOf(13));
    String value =
        switch (model.path("link").asString()) {
          case "logit" -> "1 / (1 + exp(-" + rounded + "))";
          case "log" -> "exp" + rounded;
          default -> predictor.toString();
        };
    return "(" + value + ")::DECIMAL(18, 5)";
  }

  private static String formatCoefficient(JsonNode value) {
    return "(%s)::DECIMAL(28, 9)"
        .formatted(value.decimalValue().setScale(9, RoundingMode.HALF_UP).toPlainString());
  }

  /** Returns the exact weight of a unit, which is 1 if {@code measure} has none. */
  static String translateWeight(JsonNode measure, ExpressionTranslator expressions) {
    JsonNode weight = measure.path("weight");
    if (weight.isMissingNode()) {
      return "1";
    }
    String probability =
        "(CASE %s WHEN true THEN %s WHEN false THEN 1 - %2$s END)::DOUBLE"
            .formatted(
                expressions.translatePersonExpression(weight.path("treatment")),
                expressions.translatePersonExpression(weight.path("inverse_probability")));
    return "(CASE WHEN %1$s >= 1 THEN 1 WHEN %1$s * %2$s > 1 THEN 1 / %1$s WHEN %1$s IS NOT NULL THEN %2$s END)"
        .formatted(probability, weight.path("max").asString("10"));
  }
}
