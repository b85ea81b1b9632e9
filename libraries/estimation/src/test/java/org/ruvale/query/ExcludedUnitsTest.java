package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.COMPILER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.SurvivalDesign.Person;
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

  /** A fifth of 20,000 persons die. The query's text does not relate {@code cost} to deaths. */
  @ParameterizedTest
  @CsvSource({
    "0.8, 0, without the event",
    "0.1, 0, without the event",
    "0.6, 0.1, without the event",
    "0, 0.3, with the event",
    "0.3, 0.3, who are left out",
    "0, 0, ''"
  })
  void timeThatOnlyTheDataLeavesNullIsReported(
      double survivorNullShare, double deathNullShare, String expectedWarning) {
    var random = new SplittableRandom(1);
    var records = new ArrayList<PlaintextRecord>();
    for (int index = 0; index < 20_000; index++) {
      boolean died = index % 5 == 0;
      var values =
          new HashMap<>(Map.of("age", random.nextLong(40, 90), "record_type", died ? 4L : 0L));
      values.putAll(Map.of("start_date", 19_000L, "end_date", 19_000L));
      if (random.nextDouble() >= (died ? deathNullShare : survivorNullShare)) {
        values.put("cost", died ? random.nextLong(365) : random.nextLong(200, 700));
      }
      records.add(new PlaintextRecord(values, Map.of("diagnoses", List.of())));
    }
    var measures = new ArrayList<>(TIMED_MEASURES);
    measures.add(
        "type: cox_regression, bins: [0, 365], covariates: {x: {value: age, min: 0, max: 90}}");

    for (String measure : measures) {
      for (boolean isStudy : List.of(false, true)) {
        String text = "{%s, time: cost, event: died}".formatted(measure);
        CompiledQuery query =
            TestQueries.compileMeasure(
                isStudy ? "{m: %s, n: {type: count}}".formatted(text) : text, 2);
        var population = new TestPopulation(query.plan(), records);
        long[] output =
            PlaintextRelease.releaseCohort(
                query.plan(), population.sumTotals(_ -> 1), population.listUnits(_ -> 1), random);
        JsonNode cell =
            PlanSimulator.buildResult(query, output).at(isStudy ? "/measures/m/0" : "/cells/0");

        assertThat(
                Stream.of("/rate", "/intervals/0/survival", "/coefficients/0")
                    .noneMatch(pointer -> cell.at(pointer).isNumber()))
            .as("%s is withheld", cell)
            .isEqualTo(expectedWarning.endsWith("event"));
        if (expectedWarning.isEmpty() || (isStudy && !expectedWarning.endsWith("event"))) {
          assertThat(cell.has("warning")).as("%s", cell).isFalse();
        } else {
          assertThat(cell.path("warning").asString("")).contains(expectedWarning);
        }
        if (isStudy && !expectedWarning.isEmpty()) {
          assertThat(cell.get("missing").asDouble())
              .isCloseTo(16_000 * survivorNullShare + 4_000 * deathNullShare, within(250.0));
        }
      }
    }
  }

  /** Follow-up lasts ten years, so most events are after {@code lastEdge}. */
  @ParameterizedTest
  @CsvSource({"0.5, 0.1, 1, 1095, true", "0.2, 0.2, 1.4, 90, false", "0.2, 0.2, 1, 1095, false"})
  void nullTimesAreComparedWithEventsAtAnyTime(
      double survivorNullShare,
      double deathNullShare,
      double weibullShape,
      int lastEdge,
      boolean expectsSelection) {
    var random = new SplittableRandom(1);
    var records = new ArrayList<PlaintextRecord>();
    for (int index = 0; index < 20_000; index++) {
      long eventDay = (long) (2400 * Math.pow(random.nextExponential(), 1 / weibullShape));
      boolean died = eventDay < 3650;
      var values =
          new HashMap<>(Map.of("age", random.nextLong(40, 90), "record_type", died ? 4L : 0L));
      values.putAll(Map.of("start_date", 19_000L, "end_date", 19_000L));
      if (random.nextDouble() >= (died ? deathNullShare : survivorNullShare)) {
        values.put("cost", Math.min(eventDay, 3650));
      }
      records.add(new PlaintextRecord(values, Map.of("diagnoses", List.of())));
    }
    var measures = new ArrayList<>(TIMED_MEASURES);
    measures.add(
        "type: cox_regression, bins: [0, 365], covariates: {x: {value: age, min: 0, max: 90}}");
    for (String measure : measures) {
      for (boolean isStudy : List.of(false, true)) {
        String text =
            "{%s, time: cost, event: died}".formatted(measure.replace("365", "" + lastEdge));
        CompiledQuery query =
            TestQueries.compileMeasure(
                isStudy ? "{m: %s, n: {type: count}}".formatted(text) : text, 20);
        var population = new TestPopulation(query.plan(), records);
        long[] output =
            PlaintextRelease.releaseCohort(
                query.plan(), population.sumTotals(_ -> 1), population.listUnits(_ -> 1), random);
        JsonNode cell =
            PlanSimulator.buildResult(query, output).at(isStudy ? "/measures/m/0" : "/cells/0");

        assertThat(
                Stream.of("/rate", "/intervals/0/survival", "/coefficients/0")
                    .noneMatch(pointer -> cell.at(pointer).isNumber()))
            .as("%s is withheld", cell)
            .isEqualTo(expectsSelection);
        assertThat(cell.path("warning").asString("").contains("far more often without the event"))
            .as("%s names the selection", cell)
            .isEqualTo(expectsSelection);
      }
    }
  }

  /** 1,000 events precede the follow-up; the others are 1,000 in 10,000 person years. */
  @ParameterizedTest
  @ValueSource(strings = {"type: incidence", "type: poisson_regression, covariates: {d1: d1}"})
  void eventAtANegativeTimeDoesNotCount(String measure) {
    CompiledQuery query =
        TestQueries.compileMeasure(
            "{%s, time: days - 100, event: died, max: 1461}".formatted(measure),
            TestQueries.EXACT_EPSILON);
    List<PlaintextRecord> records =
        IntStream.range(0, 3_500)
            .mapToObj(x -> new Person(x < 1_000 ? 50 : 1_561, x < 2_000, x % 2 == 0, false, 60))
            .map(Person::toRecord)
            .toList();

    JsonNode cell =
        new TestPopulation(query.plan(), records)
            .releaseCell(query, _ -> 1, new SplittableRandom(1));

    assertThat(cell.at(cell.has("rate") ? "/rate" : "/rate_ratios/0").asDouble())
        .isCloseTo(0.1, within(1e-6));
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
