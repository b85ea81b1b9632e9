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
import java.util.function.IntFunction;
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
  /** A change of d sigmas costs a rho of d^2 / 2. */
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
        "{type: cox_regression, time: days, event: died, bins: [0, 730], covariates: {x: {value: days, min: 0, max: 5000}, age: {value: age, bins: [20, 21, 50, 90]}}} | 0.2",
        "{type: poisson_regression, time: days, event: died, max: 730, covariates: {x: {value: cost, min: 0, max: 1000000}, y: cost > 50000}} | 1e15",
        "logistic regression, rare events | 5",
        "Cox regression, rare events | 5",
        "logistic regression, rare patterns | 1"
      })
  void oneUnitCostsAtMostTheRhoOfTheFit(String measure, double epsilon) {
    Plan plan = compileMeasure(measure, epsilon).plan();
    var population = new TestPopulation(plan);
    // The cohort's size selects the bounds and the precision.
    for (long weight : List.of(1L, 5L, 9_000L)) {
      var random = new SplittableRandom(1);
      List<FitPass> passes = recordFit(plan, population, _ -> weight, random).passes;
      double share = checkPrivacyLoss(plan, passes, random);
      // With far more units or epsilon, the bounds exceed the norm of any unit on purpose.
      if (epsilon * weight <= 25) {
        assertThat(share).as("at the weight %d", weight).isGreaterThan(0.36);
      }
    }
  }

  /** Returns the share of the fit's rho that the worst of some extreme units reaches. */
  private static double checkPrivacyLoss(Plan plan, List<FitPass> passes, RandomGenerator random) {
    List<long[]> rows = Stream.generate(() -> createExtremeRow(plan, random)).limit(150).toList();

    double loss = 0;
    double plannedLoss = 0;
    for (FitPass pass : passes) {
      double[] sigmas = pass.listSigmas();
      List<long[]> changes =
          rows.stream()
              .map(row -> WeightedRows.of(List.of(row)).computeTotals(pass))
              .map(pass::computeStatistics)
              .toList();
      int end = 0;
      for (FitPass.StatisticVector vector : pass.vectors()) {
        int start = end;
        end += vector.sums().size();
        double maxSquares = 0;
        for (long[] change : changes) {
          maxSquares =
              Math.max(
                  maxSquares,
                  IntStream.range(start, end)
                      .mapToDouble(index -> Math.pow(change[index] / sigmas[index], 2))
                      .sum());
        }
        double plannedSquares = Math.pow(vector.sensitivity() / vector.sigma(), 2);
        assertThat(maxSquares)
            .as("the vector at %d of pass %s", start, pass.position())
            .isLessThanOrEqualTo(plannedSquares);
        loss += maxSquares / 2;
        plannedLoss += plannedSquares / 2;
      }
    }

    double expected = plan.tabulation().fits().getFirst().rho();
    assertThat(plannedLoss).as("the rho of all vectors").isBetween(0.999 * expected, expected);
    assertThat(passes).extracting(FitPass::computeDigest).doesNotHaveDuplicates();
    return loss / expected;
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
    assertThat(cell.get("warning").asString()).containsPattern("'a', 'b'[^;]*is collinear");
    for (int index = shownCount - 2; index < shownCount; index++) {
      assertThat(cell.get("coefficients").get(index).doubleValue())
          .as("%s", cell)
          .isCloseTo(
              expected.get("coefficients").get(index).doubleValue(),
              within(3 * cell.get("standard_errors").get(index).doubleValue()));
    }
  }

  @Test
  void acceptsUpTo64Coefficients() {
    IntFunction<String> formatMeasure =
        levelCount ->
            "{type: logistic_regression, outcome: event, covariates: {bmi: {value: bmi, min: 18, max: 38}, age: {value: age, bins: %s}}}"
                .formatted(IntStream.rangeClosed(20, 20 + levelCount).boxed().toList());

    JsonNode cell = releaseCell(formatMeasure.apply(63), 1e15);

    assertThat(cell.get("coefficients")).as("%s", cell).hasSize(64).allMatch(JsonNode::isNumber);
    assertThatThrownBy(() -> compileMeasure(formatMeasure.apply(64), 1))
        .hasMessageContaining("at most 64 coefficients");
  }

  /** Equal data and noise give equal passes, which the aggregators key their noise by. */
  @Test
  void rerunRepeatsEachPass() {
    Plan plan = compileMeasure("Cox regression, 10 covariates", 1).plan();

    assertThat(recordFit(plan, new SplittableRandom(1)).passes)
        .isEqualTo(recordFit(plan, new SplittableRandom(1)).passes);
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

  /** Under 10 of the youngest persons have both {@code d7} and the event. */
  @ParameterizedTest
  @CsvSource({"d2, 2, true", "d2, 1e15, true", "age < 23, 1e15, false", "age < 23, 20, false"})
  void covarianceIsShownUnlessAPairOfLevelsIsRare(String level, double epsilon, boolean isShown) {
    JsonNode cell =
        releaseCell(
            "{type: logistic_regression, outcome: event, covariates: {a: d7, b: %s, bmi: {value: bmi, min: 18, max: 38}}}"
                .formatted(level),
            epsilon);

    assertThat(cell.get("coefficients")).as("%s", cell).allMatch(JsonNode::isNumber);
    assertThat(cell.get("covariance").isArray()).as("%s", cell).isEqualTo(isShown);
    for (int index = 0; isShown && index < 4; index++) {
      assertThat(Math.sqrt(cell.get("covariance").get(index).get(index).doubleValue()))
          .isCloseTo(cell.get("standard_errors").get(index).doubleValue(), within(1e-8));
    }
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
            IntStream.range(0, 5)
                .filter(x -> Double.isNaN(Double.longBitsToDouble(fits[x * (x + 3) / 2]))))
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
