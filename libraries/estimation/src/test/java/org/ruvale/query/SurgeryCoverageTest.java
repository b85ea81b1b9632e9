package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.math.StatsAccumulator;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.query.simulation.PlaintextRecord;
import tools.jackson.databind.JsonNode;

/** The split Cox model of examples/papers/cancer_survival, at its size and rho in PapersTest. */
@Tag("statistical")
class SurgeryCoverageTest {
  private static final int RUN_COUNT = 1_000;
  private static final int COHORT_SIZE = 4_175;
  private static final double HAZARD_RATIO = 0.5;
  private static final double DAYS_PER_YEAR = 365.25;
  private static final List<Double> STAGE_HAZARDS = List.of(0.1, 0.3, 1.0);
  private static final List<Double> SURGERY_SHARES = List.of(0.85, 0.7, 0.3);
  private static final String QUERY =
      """
      index: {select: first}
      variables:
        stage: {aggregate: index, value: cost}
        elderly: {aggregate: index, value: age >= 65}
        days: {aggregate: index, value: "COALESCE(end_date - start_date, 0)"}
        died: {aggregate: index, value: record_type = 'death'}
        surgery_day: {aggregate: index, value: 3 * (systolic_bp - 50)}
      measure:
        type: cox_regression
        time: days
        event: died
        bins: [0, 730]
        strata: {stage: {value: stage, bins: [0, 1, 2, 3]}}
        split_at: [surgery_day]
        covariates: {operated: surgery_day IS NOT NULL, elderly: elderly}
      budget_share: 1
      """;

  @Test
  void effectOfSurgeryIsUnbiasedAndCovered() {
    CompiledQuery query =
        TestQueries.COMPILER.compile(
            QUERY, Pricing.ofProject(BigDecimal.TEN, new BigDecimal("0.111")));
    var random = new SplittableRandom(Integer.getInteger("coverage.seed", 1));
    var population =
        new TestPopulation(
            query.plan(),
            Stream.generate(() -> createRecord(random)).limit(TestPopulation.SIZE).toList());
    Coverage coverage = Coverage.EMPTY;
    var estimates = new StatsAccumulator();
    for (int run = 0; run < RUN_COUNT; run++) {
      JsonNode cell =
          population.releaseCell(query, TestPopulation.sampleWeights(COHORT_SIZE, random), random);
      coverage =
          coverage.addRuns(
              Coverage.checkInterval(cell.at("/confidence_intervals/0"), Math.log(HAZARD_RATIO)));
      cell.at("/coefficients/0").asDoubleOpt().ifPresent(estimates::add);
    }

    System.out.println(coverage + " " + estimates.snapshot());
    assertThat(coverage.isNominal()).as(coverage.toString()).isTrue();
    assertThat(coverage.releasedCount()).isGreaterThan(RUN_COUNT * 97 / 100);
    // The population's own estimate has a standard error of 0.04.
    assertThat(estimates.mean()).isCloseTo(Math.log(HAZARD_RATIO), within(0.1));
    assertThat(estimates.sampleStandardDeviation()).isLessThan(0.25);
  }

  private static PlaintextRecord createRecord(RandomGenerator random) {
    int percentile = random.nextInt(100);
    int stage = percentile < 45 ? 0 : percentile < 80 ? 1 : 2;
    boolean isElderly = random.nextDouble() < 0.4;
    double hazard = STAGE_HAZARDS.get(stage) * (isElderly ? 1.1 : 0.7) / DAYS_PER_YEAR;
    double deathTime = random.nextExponential() / hazard;
    long surgeryDay = 3 * (long) (random.nextExponential() * DAYS_PER_YEAR / 12);
    long censoringDay = random.nextLong(1, 1_096);
    Map<String, Long> values =
        new HashMap<>(
            Map.of("cost", (long) stage, "age", isElderly ? 70L : 50L, "start_date", 19_000L));
    if (random.nextDouble() < SURGERY_SHARES.get(stage)
        && surgeryDay + 1 < Math.min(deathTime, (double) Math.min(censoringDay, 730))) {
      values.put("systolic_bp", 50 + surgeryDay / 3);
      deathTime = surgeryDay + 1 + random.nextExponential() / (hazard * HAZARD_RATIO);
    }
    values.put("end_date", 19_000 + Math.min((long) deathTime, censoringDay));
    values.put("record_type", (long) deathTime <= censoringDay ? 4L : 0L);
    return new PlaintextRecord(values, Map.of());
  }
}
