package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.query.TestQueries.COMPILER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;
import org.ruvale.query.simulation.PlaintextTally;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What the compiler infers about the units and levels that a query excludes. */
class ExcludedUnitsTest {
  private static final String VARIABLES =
      """
      index: {select: first, where: record_type = 'inpatient'}
      variables:
        entry: {aggregate: index, value: start_date}
        age: {aggregate: index, value: age}
        cost: {aggregate: index, value: cost}
        site: {aggregate: index, value: site}
        last_site: {aggregate: last, value: site}
        died: {aggregate: exists, where: record_type = 'death'}
        death_count: {aggregate: count, where: record_type = 'death'}
        died_of_cancer: {aggregate: exists, where: "record_type = 'death' AND has_code(diagnoses, 'C20')"}
        died_early: {aggregate: exists, where: record_type = 'death', window: {anchor: start_date, from: 0, to: 90}}
        death_date: {aggregate: min, value: start_date, where: record_type = 'death'}
        later_death_date: {aggregate: first, value: end_date, where: record_type = 'death', window: {anchor: start_date, from: 0}}
        bounded_death_date: {aggregate: min, value: start_date, where: "record_type = 'death' AND start_date <= '2025-12-31'"}
        bounded_last_visit: {aggregate: max, value: start_date, where: "record_type = 'outpatient' AND start_date <= '2025-12-31'"}
        bounded_last_admission: {aggregate: max, value: start_date, where: "record_type = 'inpatient' AND start_date <= '2025-12-31'"}
        bounded_readmission_date: {aggregate: min, value: start_date, where: "record_type = 'inpatient' AND start_date <= '2025-12-31'", exclude_index: true}
        readmitted_early: {aggregate: exists, where: record_type = 'inpatient', window: {anchor: start_date, from: 1, to: 90}}
        had_stroke: {aggregate: exists, where: "has_code(diagnoses, 'I63')"}
        stroke_date: {aggregate: min, value: start_date, where: "has_code(diagnoses, 'I63')"}
        readmitted: {aggregate: exists, where: record_type = 'inpatient', exclude_index: true}
        last_admission: {aggregate: max, value: start_date, where: record_type = 'inpatient'}
        last_contact: {aggregate: max, value: start_date}
        last_visit: {aggregate: max, value: start_date, where: record_type = 'outpatient'}
      epsilon: 1
      """;

  private static final List<String> TIMED_MEASURES =
      List.of(
          "type: survival, bins: [0, 365]",
          "type: incidence, max: 365",
          "type: poisson_regression, max: 365, covariates: {old: age > 65}",
          "type: cox_regression, bins: [0, 365], covariates: {old: age > 65}");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "death_date | death_date IS NOT NULL",
        "death_date | died",
        "death_date | death_count > 0",
        "death_date | death_count <> 0",
        "death_date | died AND age > 50",
        "death_date | death_date - entry <= 365",
        "death_date | died_of_cancer",
        "death_date | died_early",
        "death_date | died OR readmitted",
        "bounded_death_date | died_early",
        "bounded_death_date | died_of_cancer",
        "bounded_readmission_date | readmitted_early",
        "LEAST(death_date, stroke_date) | died OR had_stroke",
        "COALESCE(bounded_death_date, stroke_date) | died_of_cancer OR had_stroke",
        "later_death_date | died",
        "later_death_date | died_early"
      })
  void timeThatIsNullForCensoredUnitsIsRefused(String endDate, String event) {
    for (String measure : TIMED_MEASURES) {
      assertThatThrownBy(() -> compileTimedMeasure(measure, endDate, event, "TRUE"))
          .isInstanceOf(InvalidQueryException.class)
          .hasMessageContaining("the time is null without the event");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "COALESCE(death_date, last_contact) | died | TRUE",
        "COALESCE(death_date, last_visit) | death_date IS NOT NULL | TRUE",
        "COALESCE(bounded_death_date, bounded_last_visit) | bounded_death_date IS NOT NULL | TRUE",
        "LEAST(death_date, stroke_date, last_contact) | died OR had_stroke | TRUE",
        "LEAST(death_date, stroke_date) | died | died OR had_stroke",
        "bounded_last_admission | readmitted | TRUE",
        "last_contact | died_early | TRUE",
        "last_admission | readmitted | TRUE",
        "death_date | died_of_cancer | died"
      })
  void timeThatCensoredUnitsHaveIsAccepted(String endDate, String event, String cohort) {
    for (String measure : TIMED_MEASURES) {
      assertThatCode(() -> compileTimedMeasure(measure, endDate, event, cohort))
          .doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cohort: age >= 65 | {value: age, bins: [18, 65, 75, 91]} | x=[75,91)",
        "cohort: age >= 64 | {value: age, bins: [18, 65, 75, 91]} | x=[65,75) x=[75,91)",
        "cohort: age < 18 OR age > 70 | {value: age, bins: [18, 65, 75, 91]} | x=[75,91)",
        "cohort: cost >= 1000 AND died | {value: cost, bins: [0, 1000, 5000, 90000]} | x=[5000,90000)",
        "cohort: entry >= '2021-01-01' | {value: entry, bins: [2020-01-01, 2021-01-01, 2022-01-01, 2023-01-01]} | x=[2022-01-01,2023-01-01)",
        "sites: [east, south] | site | x=south",
        "sites: [east, south] | last_site | x=south",
        "sites: [north, east, south] | site | x=east x=south"
      })
  void excludedLevelIsNoTerm(String restriction, String covariate, String expectedTerms) {
    CompiledQuery query =
        COMPILER.compile(
            VARIABLES
                + "%s\nmeasure: {type: logistic_regression, outcome: readmitted, covariates: {x: %s}}"
                    .formatted(restriction, covariate));

    assertThat(JsonMapper.shared().readTree(ResultBuilder.buildDryRun(query)).get("terms"))
        .extracting(JsonNode::asString)
        .containsExactly(("intercept " + expectedTerms).split(" "));
  }

  /** Survivors are censored on 2025-12-31, so a later event or entry must not count. */
  @ParameterizedTest
  @ValueSource(strings = {"incidence", "registry-survival", "studies/treatment-effect"})
  void exampleIgnoresRecordsAfterItsEndOfFollowUp(String name) throws IOException {
    Plan plan =
        COMPILER.compile(Files.readString(Path.of("../../examples", name + ".yaml"))).plan();
    PlaintextRecord entry = createRecord("registry", "2025-03-01", "E11");
    long[] survivorTotals = computeTotals(plan, entry);

    assertThat(computeTotals(plan, entry, createRecord("death", "2025-12-31", "I21")))
        .isNotEqualTo(survivorTotals);
    assertThat(computeTotals(plan, entry, createRecord("death", "2026-01-01", "I21")))
        .isEqualTo(survivorTotals);
    assertThat(
            computeTotals(
                plan,
                createRecord("registry", "2026-01-05", "E11"),
                createRecord("death", "2026-02-01", "I21")))
        .containsOnly(0);
  }

  @ExpectedToFail(
      value = "Only the query's text shows the compiler which units lack a time",
      withExceptions = AssertionError.class)
  @Test
  void timeThatOnlyTheDataLeavesNullForCensoredUnitsIsReported() {
    CompiledQuery query =
        TestQueries.COMPILER.compile(
            """
            index: {select: first}
            variables:
              days: {aggregate: index, value: end_date - start_date}
              died: {aggregate: index, value: cost > 0}
            measure: {type: incidence, time: days, event: died, max: 365}
            epsilon: 1e15
            """);
    List<List<long[]>> persons =
        IntStream.range(0, 1000)
            .mapToObj(index ->
                index < 200
                    ? Map.of("start_date", 0L, "end_date", 100L, "cost", 1L)
                    : Map.of("start_date", 0L, "cost", 0L))
            .map(record -> PlanSimulator.evaluateColumns(query.plan(), List.of(record)))
            .toList();

    long[] output = PlaintextRelease.releasePersons(query.plan(), persons, new SplittableRandom(1));

    assertThat(PlanSimulator.buildResult(query, output).toString())
        .containsAnyOf("missing", "warning");
  }

  private static PlaintextRecord createRecord(String type, String date, String diagnosis) {
    long day = LocalDate.parse(date).toEpochDay();
    return new PlaintextRecord(
        Map.of(
            "record_type",
            type.equals("death") ? 4L : 3L,
            "age",
            60L,
            "sex",
            0L,
            "start_date",
            day,
            "end_date",
            day),
        Map.of(
            "diagnoses", List.of("C20", diagnosis),
            "principal_diagnosis", List.of("C20"),
            "medications", List.of("L01FG01")));
  }

  private static long[] computeTotals(Plan plan, PlaintextRecord... records) {
    return new PlaintextTally(plan)
        .computeTotals(List.of(Stream.of(records).map(x -> x.evaluateColumns(plan)).toList()));
  }

  private static CompiledQuery compileTimedMeasure(
      String measure, String endDate, String event, String cohort) {
    return COMPILER.compile(
        VARIABLES
            + "cohort: %s\nmeasure: {%s, time: '%s - entry', event: %s}"
                .formatted(cohort, measure, endDate, event));
  }
}
