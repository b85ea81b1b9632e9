package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatQuery;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.FitBackend;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.simulation.PlaintextRelease;
import tools.jackson.databind.JsonNode;

/** The privacy loss of the Newton steps, and the coefficients that a fit withholds. */
@Tag("statistical")
class NewtonFitTest {
  /** Cube noise costs twice a vector's largest change, divided by its scale. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "logistic regression, 10 covariates | 1",
        "logistic regression, 10 covariates | 1000",
        "Poisson regression, 10 covariates | 1",
        "Poisson regression, 10 covariates | 1000",
        "Cox regression, 10 covariates | 1",
        "Cox regression, 10 covariates | 1000",
        "{type: cox_regression, time: days, event: died, bins: [0, 90, 730], covariates: {age: {value: age, min: 20, max: 89}, old: age >= 65}} | 1",
        "logistic regression, rare events | 5",
        "Cox regression, rare events | 5",
        "logistic regression, rare patterns | 1"
      })
  void oneUnitCostsAtMostTheEpsilonOfTheFit(String measure, double epsilon) {
    Plan plan = compileMeasure(measure, epsilon).plan();
    var population = new TestPopulation(plan);
    // The cohort's size selects the schedule and the precision.
    for (long weight : List.of(1L, 5L, 9_000L)) {
      var random = new SplittableRandom(1);
      checkPrivacyLoss(plan, recordFit(plan, population, _ -> weight, random).passes, random);
    }
  }

  private static void checkPrivacyLoss(Plan plan, List<FitPass> passes, RandomGenerator random) {
    List<WeightedRows> units =
        Stream.generate(() -> WeightedRows.of(List.of(createExtremeRow(plan, random))))
            .limit(150)
            .toList();

    double loss = 0;
    for (FitPass pass : passes) {
      List<long[]> changes =
          units.stream().map(unit -> pass.computeStatistics(unit.computeTotals(pass))).toList();
      int end = 0;
      for (FitPass.StatisticVector vector : pass.vectors()) {
        int start = end;
        end += vector.statistics().size();
        long maxChange =
            changes.stream()
                .flatMapToLong(x -> Arrays.stream(x, start, start + vector.statistics().size()))
                .map(Math::abs)
                .max()
                .orElseThrow();
        loss += 2.0 * maxChange / vector.noiseScale();
      }
    }

    double expected = plan.tabulation().fits().getFirst().epsilon();
    assertThat(loss).isBetween(0.6 * expected, expected);
    assertThat(
            passes.stream()
                .flatMap(pass -> pass.vectors().stream())
                .mapToDouble(vector -> 2.0 * ModelFit.UNIT_SENSITIVITY / vector.noiseScale())
                .sum())
        .as("the epsilon of all vectors")
        .isBetween(0.999 * expected, expected);
    assertThat(passes).extracting(FitPass::computeDigest).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: logistic_regression, outcome: event | 1",
        "type: logistic_regression, outcome: event | 1e15",
        "type: poisson_regression, time: days, event: died, max: 730 | 1",
        "type: poisson_regression, time: days, event: died, max: 730 | 1e15",
        "type: cox_regression, time: days, event: died, bins: [0, 90, 730, 2000, 3000] | 1",
        "type: cox_regression, time: days, event: died, bins: [0, 90, 730, 2000, 3000] | 1e15"
      })
  void rareEmptyOrCollinearTermLosesOnlyItsOwnCoefficient(String model, double epsilon) {
    String measure =
        "{" + model + ", covariates: {age: {value: age, min: 20, max: 89}, male: male, %s}}";
    JsonNode expected = releaseCell(measure.formatted("a: d1"), 1e15);
    JsonNode cell =
        releaseCell(
            measure.formatted(
                "rare: age = 89 AND d5 AND d7, empty: d1 AND age < 20, a: d1, b: NOT d1"),
            epsilon);

    int shownCount = cell.get("terms").size() - 4;
    assertThat(cell.get("coefficients").valueStream().skip(shownCount))
        .as("%s", cell)
        .hasSize(4)
        .allMatch(JsonNode::isNull);
    for (int index = shownCount - 2; index < shownCount; index++) {
      assertThat(cell.get("coefficients").get(index).doubleValue())
          .as("%s", cell)
          .isCloseTo(
              expected.get("coefficients").get(index).doubleValue(),
              within(3 * cell.get("standard_errors").get(index).doubleValue()));
    }
  }

  @Test
  void refusesTooManyFitsAndTooSmallAnEpsilon() {
    String measure = "Cox regression";
    assertThatThrownBy(() -> compileMeasure(measure, 0.001)).hasMessageContaining("at least 0.005");
    assertThatThrownBy(() ->
            COMPILER.compile(
                formatQuery("Cox regression, 10 covariates", 1, 1)
                    + "group_by: {a: d3, b: d4, c: d5, d: d6, e: d7}"))
        .hasMessageContaining("at most 16");
  }

  /** The flag of a common level is cleared, as if a rare level had passed its noisy test. */
  @Test
  void coefficientNeedsItsExactFlag() {
    Plan plan = compileMeasure("logistic regression, a number", 1).plan();
    RecordingBackend backend = recordFit(plan, new SplittableRandom(1));
    int maleFlag = plan.getReleaseOffset(1) + 1;

    backend.delegate.released()[maleFlag] = 0;
    long[] fits = PlanFits.fitModels(plan, backend);

    assertThat(
            IntStream.range(0, 5).filter(x -> Double.isNaN(Double.longBitsToDouble(fits[2 * x]))))
        .containsExactly(2);
  }

  /** An exact flag has no noise, so neither the aggregators nor the gateway may see a rare one. */
  @ParameterizedTest
  @ValueSource(ints = {9, 10})
  void exactFlagOfARareLevelIsNeverOpened(int rareCount) {
    Plan plan =
        compileMeasure(
                "{type: logistic_regression, outcome: male, covariates: {rare: d7, age: {value: age, min: 20, max: 89}}}",
                25)
            .plan();
    var population = new TestPopulation(plan);
    long[] weights = new long[TestPopulation.SIZE];
    for (int person = 0, count = 0; person < 2_000; person++) {
      boolean isRare = TestPopulation.RECORDS.get(person).codes().get("diagnoses").contains("D7");
      weights[person] = !isRare || count++ < rareCount ? 1 : 0;
    }
    int rareFlag = plan.getReleaseOffset(1);

    for (int seed = 0; seed < 50; seed++) {
      RecordingBackend backend =
          recordFit(plan, population, x -> weights[x], new SplittableRandom(seed));
      long[] released = backend.delegate.released();

      assertThat(released[rareFlag]).isEqualTo(rareCount - 9);
      assertThat(backend.openedIndexes).contains(rareFlag + 1).doesNotContain(rareFlag);
      assertThat(
              Arrays.copyOfRange(
                  PlanFits.appendFits(plan, released, new long[0]), rareFlag, released.length))
          .containsOnly(0);
    }
  }

  /** Records what a fit reads. */
  private static final class RecordingBackend implements FitBackend {
    final PlaintextRelease.Backend delegate;
    final List<FitPass> passes = new ArrayList<>();
    final List<Integer> openedIndexes = new ArrayList<>();

    RecordingBackend(PlaintextRelease.Backend delegate) {
      this.delegate = delegate;
    }

    @Override
    public long[] openReleasedWords(int[] indexes) {
      openedIndexes.addAll(Ints.asList(indexes));
      return delegate.openReleasedWords(indexes);
    }

    @Override
    public long[] evaluateOnUnits(FitPass pass) {
      passes.add(pass);
      return delegate.evaluateOnUnits(pass);
    }

    @Override
    public long[] evaluateOnTotals(FitPass pass, UnaryOperator<long[]> computeTotals) {
      passes.add(pass);
      return delegate.evaluateOnTotals(pass, computeTotals);
    }
  }

  private static RecordingBackend recordFit(Plan plan, RandomGenerator random) {
    return recordFit(plan, new TestPopulation(plan), _ -> 1, random);
  }

  private static RecordingBackend recordFit(
      Plan plan, TestPopulation population, IntToLongFunction weights, RandomGenerator random) {
    long[] totals = population.sumTotals(weights);
    long[] released = PlaintextRelease.releaseTotals(plan, totals, random);
    var backend =
        new RecordingBackend(
            new PlaintextRelease.Backend(released, totals, population.listUnits(weights), random));
    PlanFits.fitModels(plan, backend);
    return backend;
  }

  /** The columns are independent, so the row includes combinations that no record gives. */
  private static long[] createExtremeRow(Plan plan, RandomGenerator random) {
    ModelFit fit = plan.tabulation().fits().getFirst();
    double maxShare = random.nextDouble();
    return (fit.usesTable()
            ? fit.design().listFactors().stream().map(Tabulation.Factor::level)
            : plan.tabulation().listFitColumns().stream())
        .map(Expression::getRange)
        .mapToLong(range ->
            random.nextInt(8) == 0
                ? random.nextLong(range.min(), range.max() + 1)
                : random.nextDouble() < maxShare ? range.max() : range.min())
        .toArray();
  }

  private static JsonNode releaseCell(String measure, double epsilon) {
    CompiledQuery query = compileMeasure(measure, epsilon);
    return new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));
  }
}
