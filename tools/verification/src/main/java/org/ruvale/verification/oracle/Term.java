package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A measure's input: a clamped number, or a factor whose {@code sql} gives its label.
 *
 * @param magnitude the largest absolute value or width of a number's range; 1 for a factor
 */
record Term(String name, String sql, boolean numeric, double magnitude) {
  static Term createNumeric(String name, JsonNode definition, ExpressionTranslator expressions) {
    BigDecimal min = Documents.readNumber(definition.path("min"));
    BigDecimal max = Documents.readNumber(definition.path("max"));
    return new Term(
        name,
        expressions.translateClampedValue(definition) + "::DOUBLE",
        true,
        max.subtract(min).max(max.abs()).max(min.abs()).doubleValue());
  }

  static Term createTerm(String name, JsonNode definition, ExpressionTranslator expressions) {
    return definition.has("min")
        ? createNumeric(name, definition, expressions)
        : new Term(name, expressions.translateFactor(definition), false, 1);
  }

  static List<Term> createCovariates(JsonNode measure, ExpressionTranslator expressions) {
    return measure
        .path("covariates")
        .propertyStream()
        .map(covariate -> createTerm(covariate.getKey(), covariate.getValue(), expressions))
        .toList();
  }
}
