package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.hipparchus.distribution.continuous.NormalDistribution;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.measure.Assumptions;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.simulation.PlaintextRelease;

/** Runs a Newton fit in plaintext, on weighted rows that represent the assumed group. */
final class AssumedFit {
  /** Chance correlations among this many patterns raise a variance by about 6%. */
  private static final int PATTERNS_PER_COEFFICIENT = 16;

  private static final int MIN_PATTERN_COUNT = 256;

  private final Plan plan;
  private final ModelFit fit;
  private final long[] totals;
  private final WeightedRows units;

  AssumedFit(Plan plan, ModelFit fit, List<RegressionTerm> covariates, Assumptions assumptions) {
    this.plan = plan;
    this.fit = fit;
    totals = new long[plan.tabulation().getTotalCount()];
    ModelFit.Design design = fit.design();
    int patternCount = countPatterns(design.getCovariateCount());
    var random = new SplittableRandom(0);
    List<List<Double>> quantiles =
        IntStream.rangeClosed(0, covariates.size())
            .mapToObj(_ -> shuffleQuantiles(patternCount, random))
            .toList();
    var rows = new ArrayList<long[]>();
    var frequencies = new ArrayList<Long>();
    List<Expression> columns = plan.tabulation().listFitColumns();
    for (int pattern = 0; pattern < patternCount; pattern++) {
      var values = new HashMap<Expression, Long>();
      plan.tabulation().groups().forEach(factor -> values.put(factor.level(), 0L));
      values.put(design.included(), 1L);
      for (int term = 0; term < covariates.size(); term++) {
        ModelFit.Term fitTerm = design.terms().get(term);
        double quantile = quantiles.get(term).get(pattern);
        values.put(
            fitTerm.steps(), findSteps(covariates.get(term), fitTerm, quantile, assumptions));
      }
      for (long event = 0; event < 2; event++) {
        long count = assumptions.getEventCount();
        count = event == 1 ? count : assumptions.personCount() - count;
        long frequency = count * (pattern + 1) / patternCount - count * pattern / patternCount;
        values.put(design.event(), event);
        if (fit.usesTable()) {
          totals[fit.tableIndex() + findCell(design.listFactors(), values)] += frequency;
        } else if (frequency > 0) {
          // The remaining columns are the time, or those of another measure's fit.
          double elapsed = event == 1 ? quantiles.getLast().get(pattern) : 1;
          rows.add(
              columns.stream()
                  .mapToLong(x -> values.getOrDefault(x, Math.round(elapsed * x.getRange().max())))
                  .toArray());
          frequencies.add(frequency);
        }
      }
    }
    units = new WeightedRows(rows, frequencies.stream().mapToLong(x -> x).toArray());
  }

  static int countPatterns(int coefficientCount) {
    return Math.max(MIN_PATTERN_COUNT, PATTERNS_PER_COEFFICIENT * coefficientCount);
  }

  /** Returns the fit's output, given the noisy statistics of its release, which has passed. */
  double[] fitModel(long[] statistics, RandomGenerator random) {
    long[] released = new long[plan.getReleasesLength()];
    int offset = plan.getReleaseOffset(fit.releaseIndex());
    // A level that passes the noisy half of its threshold also passes its exact flag.
    int end = plan.getReleaseOffset(fit.releaseIndex() + 1 + fit.design().listLevels().size());
    Arrays.fill(released, offset, end, 1);
    System.arraycopy(statistics, 0, released, offset + 1, statistics.length);
    long[] output =
        PlanFits.fitModels(plan, new PlaintextRelease.Backend(released, totals, units, random));
    return Arrays.stream(output)
        .skip(
            plan.tabulation().fits().stream()
                .takeWhile(other -> other.releaseIndex() < fit.releaseIndex())
                .mapToInt(ModelFit::getOutputLength)
                .sum())
        .limit(fit.getOutputLength())
        .mapToDouble(Double::longBitsToDouble)
        .toArray();
  }

  private static List<Double> shuffleQuantiles(int count, RandomGenerator random) {
    var quantiles =
        new ArrayList<>(IntStream.range(0, count).mapToObj(x -> (x + 0.5) / count).toList());
    Collections.shuffle(quantiles, random);
    return quantiles;
  }

  private static long findSteps(
      RegressionTerm term, ModelFit.Term fitTerm, double quantile, Assumptions assumptions) {
    if (term.isNumber()) {
      double position =
          new NormalDistribution(0.5, Assumptions.DEFAULT_RELATIVE_DEVIATION)
              .inverseCumulativeProbability(quantile);
      return Math.round(Math.clamp(position, 0, 1) * fitTerm.range());
    }
    double above = quantile - assumptions.getLevelShare(term, 0);
    return above < 0
        ? 0
        : Math.min(fitTerm.range(), 1 + (long) (above / assumptions.getLevelShare(term, 1)));
  }

  private static int findCell(List<Factor> factors, Map<Expression, Long> values) {
    int cell = 0;
    for (Factor factor : factors) {
      cell = cell * factor.levelCount() + values.getOrDefault(factor.level(), 0L).intValue();
    }
    return cell;
  }
}
