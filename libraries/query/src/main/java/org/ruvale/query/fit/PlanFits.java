package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.input;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;

/** Fits each model of a plan in each group whose release has passed. */
public final class PlanFits {
  private PlanFits() {}

  /**
   * Returns the words of the releases that the fits start from. It applies to shares too.
   *
   * @param released the output of all the plan's releases
   */
  public static long[] selectStartWords(Plan plan, long[] released) {
    LongStream.Builder words = LongStream.builder();
    int groupLength = plan.getReleaseOffset(plan.releases().size());
    for (int offset = 0; offset < plan.getReleasesLength(); offset += groupLength) {
      for (ModelFit fit : plan.tabulation().fits()) {
        Arrays.stream(
                released,
                offset + plan.getReleaseOffset(fit.releaseIndex()),
                offset + plan.getReleaseOffset(fit.releaseIndex() + 1))
            .forEach(words);
      }
    }
    return words.build().toArray();
  }

  /**
   * Returns the fits' part of the plan's output.
   *
   * @param startWords from {@link #selectStartWords}
   * @param evaluatePass returns the statistics of a pass over all units, with their noise
   */
  public static long[] fitModels(
      Plan plan, long[] startWords, Function<FitPass, long[]> evaluatePass) {
    List<Expression> columns = plan.tabulation().listFitColumns();
    Tabulation tabulation =
        plan.tabulation()
            .mapExpressions(x ->
                columns.contains(x)
                    ? input(new Input.VariableValue(columns.indexOf(x)), x.getRange())
                    : x);
    LongBuffer words = LongBuffer.wrap(startWords);
    LongStream.Builder output = LongStream.builder();
    for (int group = 0; group < tabulation.getGroupCount(); group++) {
      for (ModelFit fit : tabulation.fits()) {
        boolean passed = words.get() == 1;
        long[] counts = new long[plan.releases().get(fit.releaseIndex()).statistics().size()];
        words.get(counts);
        double[] values =
            passed
                ? fitGroup(fit, counts, tabulation.groups(), group, evaluatePass)
                : new double[fit.getOutputLength()];
        Arrays.stream(values).mapToLong(Double::doubleToLongBits).forEach(output);
      }
    }
    return output.build().toArray();
  }

  /** Returns about the standard deviation of the noise in a fit's last score, for bounds of 1. */
  public static double estimateScoreDeviation(ModelFit fit) {
    double share = FitSchedule.create(fit.design().isLogistic(), 0).steps().getLast().score();
    int dimension = 1 + fit.design().getCovariateCount() + fit.design().widths().size();
    return Math.sqrt(
        PassBuilder.computeVariance(dimension, 2.0 * fit.unitLimit() / (share * fit.epsilon())));
  }

  private static double[] fitGroup(
      ModelFit fit,
      long[] counts,
      List<Tabulation.Factor> factors,
      int group,
      Function<FitPass, long[]> evaluatePass) {
    Expression filter = restrictToGroup(fit.design().included(), factors, group);
    return new NewtonFit(fit, counts)
        .fitModel((step, builder) ->
            builder.readSums(
                evaluatePass.apply(
                    builder.buildPass(List.of(group, fit.releaseIndex(), step), filter))));
  }

  private static Expression restrictToGroup(
      Expression condition, List<Tabulation.Factor> factors, int group) {
    Expression restricted = condition;
    int rest = group;
    for (Tabulation.Factor factor : factors.reversed()) {
      restricted = and(restricted, equal(factor.level(), constant(rest % factor.levelCount())));
      rest /= factor.levelCount();
    }
    return restricted;
  }
}
