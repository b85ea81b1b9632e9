package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.ConfoundedPopulation.WEIGHT;
import static org.ruvale.query.TestQueries.COMPILER;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.ReleasedModels.ReleasedQuery;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The compilation of predictions, weights, splits and repeats. */
class StudyLanguageTest {
  private static final String COX =
      "measure: {type: cox_regression, time: exit_date - start_date, event: died, bins: [0, 730], ";
  private static final String REPEATED =
      """
      code_lists: {a: [D1], b: [D2, D3]}
      index: {select: first}
      variables:
        first_date: {aggregate: min, value: start_date, where: "has_code(diagnoses, outcome)"}
        outcome: {aggregate: exists, where: "record_type = 'death'", window: {anchor: first_date, from: 0}}
      epsilon: 1
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        COX + "entry: entry, covariates: {n: {value: entry, min: 0, max: 999}}} | so give it bins",
        COX
            + "split_at: [entry], covariates: {n: {value: 'COALESCE(entry, 0)', min: 0, max: 9}}} | replace min and max by bins",
        "measure: {type: cox_regression, time: entry, event: died, bins: [0, 1e15], entry: 1, covariates: {male: male}} | shorten it",
        COX
            + "split_at: [surgery_date], covariates: {late: surgery_date > start_date + 30}} | use COALESCE",
        COX
            + "split_at: [surgery_date], covariates: {operated: treated}} | surgery_date IS NOT NULL",
        COX
            + "split_at: [surgery_date, entry], covariates: {operated: surgery_date IS NOT NULL}} | no covariate changes at entry",
        COX + "split_at: [entry + 1], covariates: {male: male}} | expected the name of a variable",
        COX + "entry: entry * 0.5, covariates: {male: male}} | decimal places of time",
        COX
            + "strata: {a: {value: age, bins: [20, 30, 40, 50, 60, 70, 80, 90]}, b: {value: entry, bins: [0, 1, 2, 3, 4, 5, 6, 7]}}, covariates: {a: male, b: treated, c: competed}} | use fewer levels",
        "measure: {type: survival, time: entry, event: died, bins: [0, 9], entry: surgery_date} | a date needs the origin of time",
        "measure: {type: linear_regression, outcome: died, covariates: {male: male}, "
            + WEIGHT
            + "} | weight applies to a rate",
        "measure: {type: mean, value: entry, min: 0, max: 9, "
            + WEIGHT
            + "} | bound the value in cohort",
        "measure: {type: rate, event: died, weight: {inverse_probability: age, treatment: treated}} | expected the probability",
        "measure: {type: rate, event: died, weight: {inverse_probability: score, treatment: treated, max: 51}} | at most 50",
        "measure: {type: rate, event: died, standardize: {by: {m: male}, weights: [1, 1]}, "
            + WEIGHT
            + "} | not both",
        "measures: {a: {type: count}, b: {type: survival, time: entry, event: died, bins: [0, 9], competing_event: competed}} | give it its own query",
        "measure: {type: rate, event: died, for_each: {outcome: [a]}} | no variable of the measure reads the code list outcome"
      })
  void unsupportedCombinationIsRefusedWithItsFix(String fields, String message) {
    assertThatThrownBy(() -> COMPILER.compile(ConfoundedPopulation.formatQuery(fields, 1)))
        .isInstanceOf(InvalidQueryException.class)
        .hasMessageContaining(message);
  }

  @Test
  void repeatedMeasureHasThePlanOfItsCopiesAndOfItsCanonicalText() {
    CompiledQuery repeated =
        COMPILER.compile(
            REPEATED
                + "measures: {n: {type: count}, r: {type: rate, event: outcome, for_each: {outcome: [b, a]}}}");
    CompiledQuery copied =
        COMPILER.compile(
            """
            code_lists: {a: [D1], b: [D2, D3]}
            index: {select: first}
            variables:
              first_date_a: {aggregate: min, value: start_date, where: "has_code(diagnoses, a)"}
              first_date_b: {aggregate: min, value: start_date, where: "has_code(diagnoses, b)"}
              outcome_a: {aggregate: exists, where: "record_type = 'death'", window: {anchor: first_date_a, from: 0}}
              outcome_b: {aggregate: exists, where: "record_type = 'death'", window: {anchor: first_date_b, from: 0}}
            measures: {n: {type: count}, r_b: {type: rate, event: outcome_b}, r_a: {type: rate, event: outcome_a}}
            epsilon: 1
            """);

    assertThat(repeated.plan().digest()).isEqualTo(copied.plan().digest());
    assertThat(COMPILER.compile(repeated.canonicalText()).plan().digest())
        .isEqualTo(copied.plan().digest());
  }

  @ParameterizedTest
  @CsvSource({
    "'[a, a]', distinct names",
    "'[a, missing]', unknown code list missing",
    "'[I50.1]', expected the name of a code list"
  })
  void badListOfRepeatsIsRefused(String lists, String message) {
    assertThatThrownBy(() ->
            COMPILER.compile(
                REPEATED
                    + "measure: {type: rate, event: outcome, for_each: {outcome: "
                    + lists
                    + "}}"))
        .isInstanceOf(InvalidQueryException.class)
        .hasMessageContaining(message);
  }

  /** The residuals of a fit with an intercept add up to 0. */
  @ParameterizedTest
  @ValueSource(strings = {"logistic", "linear"})
  void meanPredictionIsTheObservedRateAndTheCanonicalTextHasTheModel(String type) {
    CompiledQuery model =
        COMPILER.compile(
            TestQueries.formatQuery(
                    "{type: %s_regression, outcome: died, covariates: {male: male, age: {value: age, min: 20, max: 89}, pressure: {value: pressure, bins: [0, 120, 140, 400]}}}"
                        .formatted(type),
                    TestQueries.EXACT_EPSILON,
                    1)
                .replace("record_type = 'death'", "\"COALESCE(record_type = 'death', FALSE)\""));
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    result.putArray("cells").add(releaseCell(model));
    String text =
        TestQueries.formatQuery(
                "{first: {type: mean, value: score, min: -1, max: 2}}",
                TestQueries.EXACT_EPSILON,
                1)
            .replace("variables:", "variables:\n  score: {predict: abc}");

    CompiledQuery query =
        COMPILER.compile(
            text,
            Pricing.DEFAULT,
            id -> Optional.of(new ReleasedQuery(model, result)).filter(_ -> id.equals("abc")));

    double rate =
        releaseCell(
                TestQueries.compileMeasure("{type: rate, event: died}", TestQueries.EXACT_EPSILON))
            .get("rate")
            .asDouble();
    assertThat(releaseCell(query).get("mean").asDouble()).isCloseTo(rate, within(1e-4));
    assertThat(COMPILER.compile(query.canonicalText()).plan().digest())
        .isEqualTo(query.plan().digest());
    assertThatThrownBy(() -> COMPILER.compile(text))
        .hasMessageContaining("only a gateway has the model");
    assertThatThrownBy(() ->
            COMPILER.compile(
                text.replace("  male:", "  man:"),
                Pricing.DEFAULT,
                _ -> Optional.of(new ReleasedQuery(model, result))))
        .hasMessageContainingAll("variables.score", "unknown variable male");
  }

  /** The covariate is a calendar year from 2020 to 2089, whose mean is about 2055. */
  @ParameterizedTest
  @CsvSource({"0.02, 2020", "-0.02, 2089"})
  void coxPredictionIsRelativeToTheBoundWithTheLowerHazard(double coefficient, int reference) {
    CompiledQuery query =
        compilePrediction("cox_regression, bins: [0, 730]", 2020, List.of(coefficient));

    double expected =
        TestPopulation.RECORDS.stream()
            .mapToDouble(x -> 2000 + x.values().getOrDefault("age", 0L))
            .map(year -> Math.exp(coefficient * (year - reference)))
            .average()
            .orElseThrow();
    assertThat(releaseCell(query).get("mean").asDouble()).isCloseTo(expected, within(0.01));
  }

  @Test
  void predictionThatCanSaturateIsRefused() {
    assertThatThrownBy(() -> compilePrediction("cox_regression, bins: [0, 730]", 0, List.of(0.02)))
        .hasMessageContainingAll("can reach 42", "min and max narrowed");
    assertThatThrownBy(
            () -> compilePrediction("poisson_regression, max: 730", 2020, List.of(-2.0, 0.02)))
        .hasMessageContaining("can reach 40");
    CompiledQuery centred =
        compilePrediction("poisson_regression, max: 730", 2020, List.of(-41.0, 0.02));
    assertThat(releaseCell(centred).get("mean").asDouble()).isCloseTo(1.18, within(0.02));
  }

  /** Returns the mean prediction of a released model of one year from {@code minYear} to 2089. */
  private static CompiledQuery compilePrediction(
      String typeFields, int minYear, List<Double> coefficients) {
    CompiledQuery model =
        TestQueries.compileMeasure(
            "{type: %s, time: days, event: died, covariates: {y: {value: age + 2000, min: %d, max: 2089}}}"
                .formatted(typeFields, minYear),
            1);
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    coefficients.forEach(result.putArray("cells").addObject().putArray("coefficients")::add);
    return COMPILER.compile(
        TestQueries.formatQuery(
                "{first: {type: mean, value: score, min: 0, max: 5}}", TestQueries.EXACT_EPSILON, 1)
            .replace("variables:", "variables:\n  score: {predict: abc}"),
        Pricing.DEFAULT,
        _ -> Optional.of(new ReleasedQuery(model, result)));
  }

  private static JsonNode releaseCell(CompiledQuery query) {
    return new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));
  }
}
