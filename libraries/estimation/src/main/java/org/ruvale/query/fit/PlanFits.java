package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.input;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;

/** Fits each model of a plan in each group whose release has passed. */
public final class PlanFits {
  private PlanFits() {}

  /** Returns the fits' part of the plan's output. */
  public static long[] fitModels(Plan plan, FitBackend backend) {
    List<Expression> columns = plan.tabulation().listFitColumns();
    Tabulation tabulation =
        plan.tabulation()
            .mapExpressions(x ->
                columns.contains(x)
                    ? input(new Input.VariableValue(columns.indexOf(x)), x.getRange())
                    : x);
    LongStream.Builder output = LongStream.builder();
    for (int group = 0; group < tabulation.getGroupCount(); group++) {
      for (ModelFit fit : tabulation.fits()) {
        Arrays.stream(fitGroup(plan, tabulation.groups(), fit, group, backend))
            .mapToLong(Double::doubleToLongBits)
            .forEach(output);
      }
    }
    return output.build().toArray();
  }

  /**
   * Returns the plan's output, in which the levels' exact flags are cleared. It applies to XOR
   * shares of {@code released} too.
   */
  public static long[] appendFits(Plan plan, long[] released, long[] fits) {
    long[] output = Longs.concat(released, fits);
    for (int group = 0; group < plan.tabulation().getGroupCount(); group++) {
      for (ModelFit fit : plan.tabulation().fits()) {
        int first = findWordIndex(plan, group, fit.releaseIndex() + 1);
        Arrays.fill(output, first, first + fit.design().listLevels().size(), 0);
      }
    }
    return output;
  }

  /** Returns about the standard deviation of the noise in a fit's last score, for bounds of 1. */
  public static double estimateScoreDeviation(ModelFit fit) {
    // A whitened coordinate of a balanced indicator is twice its centred value.
    return PassRunner.computeDeviation(fit, NewtonFit.MIN_SCORE_SHARE)
        * Math.sqrt(1.0 + fit.design().getCovariateCount())
        / 2;
  }

  /** Returns the units with which a level passes its threshold of persons in 95% of runs. */
  public static long getLikelyLevelCount(ModelFit fit) {
    return (long)
        Math.ceil(Margins.computeThreshold(fit) + 1.645 * Margins.computeSizeDeviation(fit));
  }

  private static double[] fitGroup(
      Plan plan, List<Tabulation.Factor> groups, ModelFit fit, int group, FitBackend backend) {
    int firstFlag = findWordIndex(plan, group, fit.releaseIndex() + 1);
    long[] start =
        backend.openReleasedWords(
            IntStream.range(findWordIndex(plan, group, fit.releaseIndex()), firstFlag).toArray());
    if (start[0] != 1) {
      return new double[fit.getOutputLength()];
    }
    Expression included = fit.design().included();
    Expression filter = fit.usesTable() ? included : restrictToGroup(included, groups, group);
    int tableOffset = group * plan.tabulation().getTotalCount() + fit.tableIndex();
    Function<FitPass, long[]> evaluateOnTable =
        pass ->
            backend.evaluateOnTotals(
                pass,
                totals ->
                    WeightedRows.readTable(fit.design().listFactors(), totals, tableOffset)
                        .computeTotals(pass));
    var runner =
        new PassRunner(
            fit, group, filter, fit.usesTable() ? evaluateOnTable : backend::evaluateOnUnits);
    return new NewtonFit(fit, Arrays.copyOfRange(start, 1, start.length), runner)
        .fitModel(levels -> openLevelFlags(levels, firstFlag, backend));
  }

  /** Returns those of {@code levels} whose exact flag has passed. */
  private static BitSet openLevelFlags(BitSet levels, int firstFlag, FitBackend backend) {
    int[] indexes = levels.stream().map(level -> firstFlag + level).toArray();
    long[] flags = backend.openReleasedWords(indexes);
    var passed = new BitSet();
    for (int position = 0; position < flags.length; position++) {
      passed.set(indexes[position] - firstFlag, flags[position] == 1);
    }
    return passed;
  }

  private static int findWordIndex(Plan plan, int group, int releaseIndex) {
    return group * plan.getReleaseOffset(plan.releases().size())
        + plan.getReleaseOffset(releaseIndex);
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
