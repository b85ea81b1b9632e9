package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.expression.Expressions.step;
import static org.ruvale.query.expression.Expressions.subtract;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.Weight;
import org.ruvale.query.syntax.DocumentNode;

/** Reads a measure's {@code weight}: the inverse probability of the treatment that a unit has. */
final class WeightReader {
  private static final BigDecimal DEFAULT_MAX = BigDecimal.TEN;

  /** Leaves the weight 1 enough of {@link #MAX_STEPS} for a precision of about 1%. */
  private static final BigDecimal LARGEST_MAX = BigDecimal.valueOf(50);

  private static final long MAX_STEPS = 4_095;

  /** The ratio of two consecutive weights, each of which costs a comparison. */
  private static final double LEVEL_RATIO = 1.01;

  private WeightReader() {}

  /** Adds to {@code conditions} that neither the score nor the treatment is null. */
  static Weight readWeight(DocumentNode measure, PersonScope scope, List<Expression> conditions) {
    if (measure.findField("weight").isEmpty()) {
      return Weight.NONE;
    }
    DocumentNode node =
        measure.getField("weight").checkFields("inverse_probability", "treatment", "max");
    DocumentNode scoreNode = node.getField("inverse_probability");
    SqlValue score =
        Errors.locate(scoreNode, () -> scope.bindExpression(scoreNode).requireType(SqlType.NUMBER));
    if (score.scale() == 0) {
      throw scoreNode.createError(
          "expected the probability of the treatment, such as a variable {predict: QUERY_ID}, but found a whole number");
    }
    SqlValue treatment = scope.bindCondition(node.getField("treatment"));
    BigDecimal max = node.findField("max").map(DocumentNode::readNumber).orElse(DEFAULT_MAX);
    if (max.doubleValue() <= 1 || max.compareTo(LARGEST_MAX) > 0) {
      throw node.getField("max").createError("max must be above 1 and at most " + LARGEST_MAX);
    }
    conditions.addAll(List.of(score.present(), treatment.present()));
    long certainty = LongMath.checkedPow(10, score.scale());
    Expression probability =
        select(treatment.value(), score.value(), subtract(constant(certainty), score.value()));
    return invertProbability(probability, certainty, max.doubleValue());
  }

  private static Weight invertProbability(Expression probability, long certainty, double max) {
    long stepsPerOne = (long) (MAX_STEPS / max);
    int levelCount = (int) Math.ceil(StrictMath.log(max) / StrictMath.log(LEVEL_RATIO));
    var edges = new ArrayList<Long>();
    var weights = new ArrayList<Long>();
    for (int level = levelCount; level >= 0; level--) {
      weights.add(Math.round(stepsPerOne * StrictMath.pow(max, (double) level / levelCount)));
      if (level > 0) {
        edges.add((long) Math.ceil(certainty / StrictMath.pow(max, (level - 0.5) / levelCount)));
      }
    }
    Expression steps = step(probability, edges, weights);
    long range = steps.getRange().max();
    List<Long> squares = weights.stream().map(x -> Math.ceilDiv(x * x, range)).toList();
    return new Weight(steps, step(probability, edges, squares), stepsPerOne);
  }
}
