package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.accounting.ConcentratedPrivacy;
import org.ruvale.accounting.QueryCost;
import org.ruvale.query.disclosure.Mechanism.Allocation;
import org.ruvale.query.schema.DataDictionary;

/** {@code budget_share}, {@code budget_weight}, and the cost of a query under each accounting. */
class PricingTest {
  private static final String COUNT = "measure: {type: count}\n";
  private static final BigDecimal DELTA = new BigDecimal("1e-9");
  private static final QueryCompiler COMPILER =
      new QueryCompiler(
          new QuerySettings(DataDictionary.DEFAULT, List.of("north"), BigDecimal.TWO, DELTA, 10));
  private static final BigDecimal TOTAL_RHO =
      ConcentratedPrivacy.convertToRho(BigDecimal.TEN, new BigDecimal("5e-7"));
  private static final Pricing CONCENTRATED = Pricing.ofProject(BigDecimal.TEN, TOTAL_RHO);

  @Test
  void shareOfALinearProjectHasTheNoiseOfThatEpsilon() {
    Pricing pricing = Pricing.ofProject(BigDecimal.valueOf(5), BigDecimal.ZERO);

    CompiledQuery query = COMPILER.compile(COUNT + "budget_share: 0.01", pricing);

    assertThat(query.cost())
        .isEqualTo(new QueryCost(new BigDecimal("0.05"), DELTA, BigDecimal.ZERO));
    assertThat(query.plan().releases())
        .isEqualTo(COMPILER.compile(COUNT + "epsilon: 0.05").plan().releases());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.000001", "0.037", "1", "1.234", "2"})
  void epsilonCostsTheRhoAtWhichTheQueryAloneHasIt(String epsilon) {
    QueryCost cost = COMPILER.compile(COUNT + "epsilon: " + epsilon, CONCENTRATED).cost();

    assertThat(cost.epsilon()).isEqualByComparingTo(epsilon);
    assertThat(cost.delta()).isEqualByComparingTo(DELTA);
    assertThat(cost.getDebitedDelta()).isEqualByComparingTo("5e-10");
    assertThat(cost.rho()).isPositive();
  }

  @Test
  void countOfOneIn200QueriesHasAThresholdUnder70() {
    String text = "variables: {x: {aggregate: exists, where: age > 80}}\ncohort: x\n" + COUNT;

    CompiledQuery query = COMPILER.compile(text + "budget_share: 0.005", CONCENTRATED);

    assertThat(query.cost().rho().multiply(BigDecimal.valueOf(200)))
        .isEqualByComparingTo(TOTAL_RHO);
    assertThat(query.plan().releases().getFirst().thresholds().getFirst().noisyThreshold())
        .isBetween(60L, 70L);
  }

  /**
   * The rhos of a year's grants convert to its cap at their smallest delta: that of one grant, or
   * of 300 equal ones that each pay for the thresholds of their queries.
   */
  @ParameterizedTest
  @ValueSource(doubles = {1e-3, 2.5e-6})
  void twoThousandQueriesADayUnderACapOf100ReleaseCellsOfUnder1000(double delta) {
    BigDecimal cap = BigDecimal.valueOf(100);
    BigDecimal rho = ConcentratedPrivacy.convertToRho(cap, BigDecimal.valueOf(delta / 2));
    String text = "variables: {x: {aggregate: exists, where: age > 80}}\ncohort: x\n" + COUNT;

    CompiledQuery query =
        COMPILER.compile(text + "budget_share: 0.000001369", Pricing.ofProject(cap, rho));

    long cellSize = query.mechanism().parts().getFirst().likelyReleasedCount();
    var random = new SplittableRandom(1);
    long releasedCount =
        IntStream.range(0, 1000)
            .filter(_ ->
                PlanSimulator.releaseCells(query, new long[] {cellSize}, random)
                    .get(0)
                    .has("count"))
            .count();
    System.out.printf(
        "delta %s: %d persons, released in %d of 1000 runs%n", delta, cellSize, releasedCount);
    assertThat(query.cost().rho().multiply(BigDecimal.valueOf(2000 * 365)))
        .isLessThanOrEqualTo(rho);
    assertThat(cellSize).isLessThan(1000);
    assertThat(releasedCount).isGreaterThanOrEqualTo(950);
  }

  @ParameterizedTest
  @ValueSource(strings = {"epsilon: 0.5", "budget_share: 0.0123"})
  void admittedCostGivesTheSamePlanAndAnotherAccountingDoesNot(String cost) {
    CompiledQuery linear = COMPILER.compile(COUNT + cost);
    CompiledQuery concentrated = COMPILER.compile(COUNT + cost, CONCENTRATED);

    assertThat(linear.plan().digest()).isNotEqualTo(concentrated.plan().digest());
    for (CompiledQuery query : List.of(linear, concentrated)) {
      Pricing admitted = Pricing.ofAdmittedCost(query.cost().epsilon(), query.cost().rho());
      assertThat(COMPILER.compile(query.canonicalText(), admitted).plan()).isEqualTo(query.plan());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "budget_share: 0, above 0",
    "budget_share: 5, at most 1",
    "budget_share: 0.5, this network's limit",
    "budget_share: 1e-18, must cost from",
    "'budget_share: 0.01\nepsilon: 1', not both"
  })
  void invalidShareIsRefusedUnderEitherAccounting(String cost, String message) {
    for (Pricing pricing : List.of(Pricing.DEFAULT, CONCENTRATED)) {
      assertThatThrownBy(() -> COMPILER.compile(COUNT + cost, pricing))
          .isInstanceOf(InvalidQueryException.class)
          .hasMessageContaining(message);
    }
  }

  @Test
  void weightsDivideTheCost() {
    String study = "measures: {a: {type: count, budget_weight: 3}, b: {type: count}}\nepsilon: 1";

    List<Allocation> linear = COMPILER.compile(study).mechanism().allocations();
    List<Allocation> concentrated = COMPILER.compile(study, CONCENTRATED).mechanism().allocations();

    assertThat(linear).extracting(Allocation::epsilon).containsExactly(0.75, 0.25);
    assertThat(concentrated.getFirst().rho())
        .isCloseTo(3 * concentrated.getLast().rho(), withinPercentage(1e-9));
    assertThatThrownBy(() -> COMPILER.compile(study.replace("3", "0")))
        .hasMessageContaining("budget_weight must be from 0.001 to 1000");
  }

  @Test
  void studyHasUpTo256Measures() {
    String count = TestQueries.MEASURES.get("count");

    assertThat(TestQueries.compileMeasure(TestQueries.formatStudy(count, 256), 1).study().entries())
        .hasSize(256);
    assertThatThrownBy(() -> TestQueries.compileMeasure(TestQueries.formatStudy(count, 257), 1))
        .hasMessageContaining("1 to 256");
  }
}
