package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;
import static org.ruvale.query.TestQueries.compileMeasure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.query.simulation.PlaintextRecord;
import tools.jackson.databind.JsonNode;

/** Newton fits of populations that follow a model exactly, so the true coefficients are known. */
@Tag("statistical")
class KnownModelTest {
  private static final int RUN_COUNT = 400;
  private static final double BMI_SLOPE = 0.1;
  private static final int FOLLOW_UP_DAYS = 720;
  private static final int DAYS_PER_EVENT_TIME = 20;

  /** A record, and the expected number of persons who have it. */
  private record Stratum(PlaintextRecord record, double personCount) {}

  @ParameterizedTest
  @CsvSource({"-1", "-7", "-10"})
  void logisticFitOf180MillionPersonsIsExactAtAnyShareOfEvents(double logOdds) {
    JsonNode cell = fitLogisticModel("value: bmi, min: 10, max: 42", logOdds);

    checkCoefficient(cell, 1, BMI_SLOPE, 0.05);
    checkCoefficient(cell, 2, 0.5, 0.05);
  }

  /**
   * The 7,000 values are rounded to 1,000, which attenuates the slope by several sampling errors.
   */
  @Test
  void standardErrorAllowsForARoundedNumber() {
    checkCoefficient(fitLogisticModel("value: cost, min: 0, max: 7000", -1), 1, BMI_SLOPE / 10, 1);
  }

  /**
   * The first cohort has about 3,200 events, 270 of them in the level. In the second, nearly all of
   * the level's persons have the event.
   */
  @ParameterizedTest
  @CsvSource({"50000, 0.085, 0, 0.064", "12000, 0.1, 2.7, 0.11"})
  void coxFitReleasesAndCoversALevel(
      int personCount, double levelShare, double logRatio, double hazard) {
    // The unrelated covariates lengthen the vectors, which raises their noise.
    String unrelatedTerms =
        personCount < 50_000
            ? ""
            : ", d2: d2, d3: d3, d4: d4, d5: d5, d6: d6, d7: d7, parity: d2 <> d3";
    CompiledQuery query =
        compileMeasure(
            "{type: cox_regression, time: days, event: died, bins: [0, 60, 180, 360, 720], covariates: {d1: d1, male: male, bmi: {value: bmi, min: 22, max: 30}%s}}"
                .formatted(unrelatedTerms),
            1);
    var strata = new ArrayList<Stratum>();
    var random = new SplittableRandom(1);
    for (long bmi = 220; bmi <= 300; bmi++) {
      double baseHazard = hazard * Math.exp(BMI_SLOPE * (bmi - 260) / 10);
      strata.addAll(
          listSurvivalStrata(bmi, false, baseHazard, personCount * (1 - levelShare) / 81, random));
      strata.addAll(
          listSurvivalStrata(
              bmi, true, baseHazard * Math.exp(logRatio), personCount * levelShare / 81, random));
    }
    var population =
        new TestPopulation(query.plan(), strata.stream().map(Stratum::record).toList());

    int coveredCount = 0;
    for (int run = 0; run < RUN_COUNT; run++) {
      long[] weights =
          strata.stream().mapToLong(x -> samplePoisson(x.personCount, random)).toArray();
      JsonNode cell = population.releaseCell(query, x -> weights[x], random);

      assertThat(cell.has("warning")).as("%s", cell).isFalse();
      double error = Math.abs(cell.at("/coefficients/0").doubleValue() - logRatio);
      coveredCount += error <= 1.96 * cell.at("/standard_errors/0").doubleValue() ? 1 : 0;
    }
    assertThat((double) coveredCount / RUN_COUNT).isGreaterThanOrEqualTo(0.93);
  }

  /** Returns the event times of persons with a constant hazard that adds up to {@code hazard}. */
  private static List<Stratum> listSurvivalStrata(
      long bmi, boolean isExposed, double hazard, double personCount, RandomGenerator random) {
    List<String> codes =
        IntStream.rangeClosed(1, 7)
            .filter(number -> number == 1 ? isExposed : random.nextBoolean())
            .mapToObj(number -> "D" + number)
            .toList();
    ToDoubleFunction<Integer> countSurvivors =
        day -> personCount * Math.exp(-hazard * day / FOLLOW_UP_DAYS);
    var strata = new ArrayList<Stratum>();
    for (int day = 0; day < FOLLOW_UP_DAYS; day += DAYS_PER_EVENT_TIME) {
      strata.add(
          new Stratum(
              createRecord(bmi, codes, true, day + DAYS_PER_EVENT_TIME / 2),
              countSurvivors.applyAsDouble(day)
                  - countSurvivors.applyAsDouble(day + DAYS_PER_EVENT_TIME)));
    }
    strata.add(
        new Stratum(
            createRecord(bmi, codes, false, FOLLOW_UP_DAYS),
            countSurvivors.applyAsDouble(FOLLOW_UP_DAYS)));
    return strata;
  }

  /** Each pattern's odds equal the model's, so the fit has no sampling error. BMI is normal. */
  private static JsonNode fitLogisticModel(String numberTerm, double logOdds) {
    CompiledQuery query =
        compileMeasure(
            "{type: logistic_regression, outcome: died, covariates: {number: {%s}, d1: d1}}"
                .formatted(numberTerm),
            EXACT_EPSILON);
    var strata = new ArrayList<Stratum>();
    for (long bmi = 100; bmi <= 420; bmi++) {
      for (List<String> codes : List.of(List.<String>of(), List.of("D1"))) {
        double odds = Math.exp(logOdds + BMI_SLOPE * (bmi - 260) / 10 + 0.5 * codes.size());
        double personCount = 900_000 * Math.exp(-Math.pow((bmi - 260) / 40.0, 2) / 2);
        double eventCount = Math.rint(personCount * odds / (1 + odds));
        strata.add(new Stratum(createRecord(bmi, codes, true, 0), eventCount));
        strata.add(new Stratum(createRecord(bmi, codes, false, 0), eventCount / odds));
      }
    }
    return new TestPopulation(query.plan(), strata.stream().map(Stratum::record).toList())
        .releaseCell(query, x -> Math.round(strata.get(x).personCount), new SplittableRandom(1));
  }

  private static void checkCoefficient(
      JsonNode cell, int index, double expected, double maxStandardErrors) {
    assertThat(cell.has("warning")).as("%s", cell).isFalse();
    assertThat(cell.get("coefficients").get(index).doubleValue())
        .as("%s", cell)
        .isCloseTo(
            expected,
            within(maxStandardErrors * cell.get("standard_errors").get(index).doubleValue()));
  }

  /** The cost is ten times the BMI, and has a wider range. */
  private static PlaintextRecord createRecord(
      long bmi, List<String> codes, boolean hasEvent, long days) {
    return new PlaintextRecord(
        Map.of(
            "bmi",
            bmi,
            "cost",
            bmi,
            "sex",
            bmi % 2,
            "record_type",
            hasEvent ? 4L : 0L,
            "start_date",
            19_000L,
            "end_date",
            19_000 + days),
        Map.of("diagnoses", codes));
  }

  private static long samplePoisson(double mean, RandomGenerator random) {
    long count = 0;
    for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
      count++;
    }
    return count;
  }
}
