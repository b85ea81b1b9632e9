package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.andAll;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.step;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.syntax.DocumentNode;

/**
 * Reads a variable {@code {predict: QUERY_ID}}. Its field {@code model}, from {@link
 * org.ruvale.query.ReleasedModels}, puts the coefficients into the canonical text and the plan.
 */
final class Predictions {
  /** The decimal places of the linear predictor, and of a prediction. */
  private static final int PREDICTOR_SCALE = 9;

  private static final int SCALE = 5;

  /** The inverse link is a table on multiples of the inverse of this, so odds are within 0.4%. */
  private static final long LEVELS_PER_ONE = 128;

  /**
   * Beyond this linear predictor, a probability has rounded to 0 or 1, and a rate to 0 or is
   * refused.
   */
  private static final long MAX_PREDICTOR = 13;

  private Predictions() {}

  static SqlValue readPrediction(DocumentNode node, PersonScope scope) {
    node.checkFields("predict", "measure", "model");
    String queryId = node.getField("predict").readString();
    node.findField("measure").ifPresent(DocumentNode::readString);
    DocumentNode model =
        node.findField("model")
            .orElseThrow(() ->
                node.createError(
                    "only a gateway has the model of the query %s; run this query there, or copy the variable's model from a result's query"
                        .formatted(queryId)));
    model.checkFields("link", "intercept", "covariates", "coefficients");
    String link = model.getField("link").readKeyword("identity", "logit", "log");
    SqlValue predictor;
    try {
      predictor = readPredictor(model, scope);
    } catch (InvalidQueryException e) {
      throw node.createError(
          "the model needs variables with the names and types of its own query: " + e.getMessage());
    }
    double maxPredictor = predictor.value().getRange().max() / Math.pow(10, PREDICTOR_SCALE);
    if (link.equals("log") && maxPredictor > MAX_PREDICTOR) {
      throw node.createError(
          ("the model's linear predictor can reach %d, and the limit is %d; fit it again with each"
                  + " number's min and max narrowed to its usual values, or with bins")
              .formatted((long) Math.ceil(maxPredictor), MAX_PREDICTOR));
    }
    Expression value =
        link.equals("identity")
            ? divideRounded(predictor.value(), LongMath.pow(10, PREDICTOR_SCALE - SCALE))
            : invertLink(predictor.value(), link.equals("logit"));
    return SqlValue.ofNumber(value, predictor.present(), SCALE);
  }

  private static SqlValue readPredictor(DocumentNode model, PersonScope scope) {
    Expression predictor = constant(toFixedPoint(model.getField("intercept").readNumber()));
    var conditions = new ArrayList<Expression>();
    for (var entry : model.getField("covariates").readOrderedFields().entrySet()) {
      DocumentNode coefficients = model.getField("coefficients").getField(entry.getKey());
      DocumentNode term = entry.getValue();
      SqlValue addend =
          term.isMapping() && term.findField("min").isPresent()
              ? multiplyNumber(term, coefficients.readNumber(), scope)
              : lookUpLevel(Categorical.read(term, scope), coefficients);
      predictor = add(predictor, addend.value());
      conditions.add(addend.present());
    }
    return SqlValue.ofNumber(predictor, andAll(conditions), PREDICTOR_SCALE);
  }

  private static SqlValue multiplyNumber(
      DocumentNode term, BigDecimal coefficient, PersonScope scope) {
    SqlValue value =
        Errors.locate(term, scope.bindExpression(term.getField("value"))::requireNumeric);
    BoundedValue clamped =
        BoundedValues.bound(
            value, term.getField("min").readNumber(), term.getField("max").readNumber());
    Expression product =
        multiply(
            add(clamped.steps(), constant(clamped.offset())),
            constant(toFixedPoint(coefficient.movePointLeft(clamped.scale()))));
    return SqlValue.ofNumber(product, value.present(), PREDICTOR_SCALE);
  }

  /** A level that the model's cohort ruled out has no coefficient, and gives null. */
  private static SqlValue lookUpLevel(Categorical term, DocumentNode coefficients) {
    List<Optional<Long>> values =
        term.labels().stream()
            .map(label ->
                coefficients.findField(label.asString()).map(x -> toFixedPoint(x.readNumber())))
            .toList();
    if (values.stream().flatMap(Optional::stream).count()
        != coefficients.readOrderedFields().size()) {
      throw coefficients.createError(
          "the covariate has the levels " + term.labels() + ", which lack some of the model's");
    }
    List<Long> edges = LongStream.range(1, values.size()).boxed().toList();
    return SqlValue.ofNumber(
        step(term.level(), edges, values.stream().map(x -> x.orElse(0L)).toList()),
        and(
            term.present(),
            step(term.level(), edges, values.stream().map(x -> x.isPresent() ? 1L : 0L).toList())),
        PREDICTOR_SCALE);
  }

  private static Expression invertLink(Expression predictor, boolean isLogit) {
    long maxLevel = MAX_PREDICTOR * LEVELS_PER_ONE;
    Expression level = divideRounded(predictor, LongMath.pow(10, PREDICTOR_SCALE) / LEVELS_PER_ONE);
    List<Long> values =
        LongStream.rangeClosed(-maxLevel, maxLevel)
            .mapToDouble(x -> StrictMath.exp((double) x / LEVELS_PER_ONE))
            .mapToObj(x -> Math.round(LongMath.pow(10, SCALE) * (isLogit ? x / (1 + x) : x)))
            .toList();
    return step(level, LongStream.rangeClosed(1 - maxLevel, maxLevel).boxed().toList(), values);
  }

  private static Expression divideRounded(Expression value, long divisor) {
    return divide(add(value, constant(divisor / 2)), divisor);
  }

  private static long toFixedPoint(BigDecimal value) {
    return value.movePointRight(PREDICTOR_SCALE).setScale(0, RoundingMode.HALF_UP).longValueExact();
  }
}
