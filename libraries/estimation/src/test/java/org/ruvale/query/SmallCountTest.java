package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.LUDecomposition;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.simulation.PlaintextRelease;
import tools.jackson.databind.JsonNode;

/** Without noise, a result does not tell how many persons are in a group of fewer than 10. */
class SmallCountTest {
  private static final int PERSON_COUNT = 3000;
  private static final String VARIABLES =
      """
      variables:
        rare: {aggregate: exists, where: age = 1}
        rare_visits: {aggregate: count, where: age = 1}
        age: {aggregate: max, value: age}
        male: {aggregate: exists, where: sex = 'male'}
        bmi: {aggregate: max, value: bmi}
      """;

  /** The rare persons are a part of a fixed cohort, so the results must be equal. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: rate, event: rare}",
        "{type: cox_regression, time: CASE WHEN male THEN 8 ELSE 50 END, event: TRUE, entry: 1, bins: [0, 60], covariates: {n: {value: rare_visits, min: 0, max: 5}}}",
        "{type: rate, event: rare, weight: {inverse_probability: 0.01 * age, treatment: male}}",
        "{type: rate, event: male, weight: {inverse_probability: CASE WHEN rare THEN 0.1 ELSE 0.5 END, treatment: TRUE}}",
        "{type: mean, value: CASE WHEN rare THEN 9 WHEN age = 2 THEN -9 ELSE 0 END, min: -9, max: 9, weight: {inverse_probability: CASE WHEN male THEN 0.2 ELSE 0.5 END, treatment: TRUE}}",
        "{type: survival, time: CASE WHEN male THEN 5 ELSE 50 END, event: male, bins: [0, 10], weight: {inverse_probability: CASE WHEN rare THEN 0.1 ELSE 0.5 END, treatment: TRUE}}",
        "{type: survival, time: CASE WHEN rare THEN 2 WHEN male THEN 8 ELSE 50 END, event: male, competing_event: rare, bins: [0, 10]}",
        "{type: survival, time: CASE WHEN male THEN 8 ELSE 50 END, event: male, entry: CASE WHEN rare THEN 0 ELSE -1 END, bins: [0, 10]}",
        "{type: cox_regression, time: CASE WHEN male THEN 8 ELSE 50 END, event: male OR rare, entry: 1, bins: [0, 60], covariates: {rare: rare}}",
        "{type: mean, value: rare, min: 0, max: 1}",
        "{type: mean, value: NOT rare, min: 0, max: 1}",
        "{type: mean, value: rare_visits, min: 0, max: 2}",
        "{type: mean, value: rare_visits, min: 0, max: 100}",
        "{type: mean, value: CASE WHEN rare THEN 900 WHEN male THEN 0 ELSE 10 END, min: 0, max: 10}",
        "{type: mean, value: 1000000 - rare_visits, min: 0, max: 1000000}",
        "{type: mean, value: CASE WHEN rare THEN 100 ELSE 0 END, min: 0, max: 100}",
        "{type: mean, value: CASE WHEN rare THEN 100 WHEN male THEN 1 ELSE 0 END, min: 0, max: 100}",
        "{type: mean, value: CASE WHEN rare THEN 9 WHEN age = 2 THEN -9 WHEN age = 3 THEN 5 ELSE 0 END, min: -9, max: 9}",
        "{type: quantiles, value: rare_visits, bins: [0, 1, 2], probabilities: [0.5, 1]}",
        "{type: quantiles, value: CASE WHEN rare THEN 55 WHEN male THEN 40 ELSE 10 END, bins: [0, 30, 50, 60], probabilities: [0.3, 0.7, 0.999, 1]}",
        "{type: incidence, time: 365 * rare_visits, event: male, max: 730}",
        "{type: incidence, time: CASE WHEN rare THEN 0 ELSE 730 END, event: male, max: 730}",
        "{type: survival, time: CASE WHEN rare THEN 5 ELSE 50 END, event: rare, bins: [0, 10, 100]}",
        "{type: survival, time: CASE WHEN rare THEN 500 ELSE 50 END, event: TRUE, bins: [0, 100]}",
        "{type: survival, time: CASE WHEN rare THEN 5 WHEN male THEN 50 ELSE 500 END, event: male AND NOT rare, bins: [0, 10, 100]}",
        "{type: linear_regression, outcome: {value: rare_visits, min: 0, max: 9}, covariates: {male: male}}",
        "{type: linear_regression, outcome: male, covariates: {rare: rare}}",
        "{type: linear_regression, outcome: male, covariates: {x: {value: 100 * rare_visits, min: 0, max: 100}}}",
        "{type: logistic_regression, outcome: male, covariates: {x: {value: rare_visits, min: 0, max: 3}}}"
      })
  void resultIsTheSameForFourAndForNineRarePersons(String measure) {
    String query = VARIABLES + "measure: " + measure;

    assertThat(releaseResult(query, 4)).isEqualTo(releaseResult(query, 9));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: mean, value: 100 * rare_visits, min: 0, max: 1000}",
        "{type: mean, value: CASE WHEN rare THEN 100 WHEN male THEN 1 ELSE 0 END, min: 0, max: 100}",
        "{type: quantiles, value: rare_visits, bins: [0, 1, 2], probabilities: [0.5]}"
      })
  void sameMeasureIsReleasedForManyRarePersons(String measure) {
    assertThat(releaseResult(VARIABLES + "measure: " + measure, 1000).at("/cells/0/count").asInt())
        .isEqualTo(PERSON_COUNT);
  }

  /** The distances from min add up to less than once {@code max - min}. */
  @Test
  void meanWithWideBoundsIsReleased() {
    JsonNode result =
        releaseResult(
            VARIABLES
                + "measure: {type: mean, value: 1000 * rare_visits + age, min: 0, max: 1000000}",
            0);

    assertThat(result.at("/cells/0/count").asInt()).isEqualTo(PERSON_COUNT);
  }

  /** The rare persons are at {@code max} in one cohort, and above it in the other. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 9})
  void resultDoesNotShowThatAFewValuesAreClamped(int rareCount) {
    String query =
        VARIABLES
            + "measure: {type: mean, value: 'CASE WHEN rare THEN %d WHEN age = 2 THEN 999 ELSE age END', min: 0, max: 90}";

    assertThat(releaseResult(query.formatted(500), rareCount))
        .isEqualTo(releaseResult(query.formatted(90), rareCount));
  }

  /** Otherwise the events minus the clamped persons would be the rare ones. */
  @Test
  void clampedShareDoesNotGiveAnExactCount() {
    String query =
        VARIABLES + "measure: {type: mean, value: age + 100 * rare_visits, min: 0, max: 90}";

    assertThat(IntStream.range(11, 30))
        .map(count -> releaseResult(query, count).at("/cells/0/clamped_share").asDouble())
        .containsOnly(0.0067);
  }

  /** The rare persons are the only women with {@code x}. */
  @ParameterizedTest
  @ValueSource(strings = {"logistic", "linear"})
  void covarianceIsNullIfAPairOfLevelsIsRare(String model) {
    String query =
        VARIABLES
            + "measure: {type: %s_regression, outcome: age >= 50, covariates: {male: male, x: rare OR (male AND age BETWEEN 30 AND 70)}}"
                .formatted(model);

    assertThat(releaseResult(query, 5).at("/cells/0/coefficients"))
        .hasSize(3)
        .allMatch(JsonNode::isNumber);
    assertThat(releaseResult(query, 5).at("/cells/0/covariance").isNull()).isTrue();
    assertThat(releaseResult(query, 50).at("/cells/0/covariance")).hasSize(3);
  }

  @Test
  void standardErrorsOfTwoBooleansDoNotGiveARarePair() {
    String measure =
        "measure: {type: logistic_regression, outcome: age >= 50, covariates: {male: male, x: rare OR (male AND age BETWEEN 30 AND 70)}}";
    JsonNode cell = releaseResult(VARIABLES + measure, 5).at("/cells/0");

    // Newton's method on the logarithms of the cells, with a numerical Jacobian.
    RealVector logCounts = new ArrayRealVector(new double[] {6, 6, 3, 6});
    for (int iteration = 0; iteration < 100; iteration++) {
      RealVector errors = compareCells(cell, logCounts);
      RealMatrix jacobian = MatrixUtils.createRealMatrix(4, 4);
      for (int index = 0; index < 4; index++) {
        RealVector moved = logCounts.copy();
        moved.addToEntry(index, 1e-6);
        jacobian.setColumnVector(index, compareCells(cell, moved).subtract(errors).mapDivide(1e-6));
      }
      RealVector step = new LUDecomposition(jacobian, 0).getSolver().solve(errors);
      logCounts = logCounts.subtract(step.mapDivide(Math.max(1, 2 * step.getLInfNorm())));
    }

    assertThat(Math.exp(logCounts.getEntry(2))).isNotCloseTo(5, within(0.1));
  }

  /** Only the rare persons, of whom 4 or 20 have the outcome, differ in the two covariates. */
  @ParameterizedTest
  @ValueSource(strings = {"logistic", "linear"})
  void standardErrorDoesNotCountThePersonsWhoSeparateTwoTerms(String model) {
    String query =
        VARIABLES
            + "  early: {aggregate: exists, where: start_date < '1970-01-02'}\n"
            + "measure: {type: %s_regression, outcome: early, covariates: {male: male, x: male <> rare}}"
                .formatted(model);

    assertThat(releaseResult(query, 8).at("/cells/0/standard_errors/2").isNumber()).isFalse();
    assertThat(releaseResult(query, 40).at("/cells/0/standard_errors/2").isNumber()).isTrue();
  }

  /** The men have the weight 5, the rare women 10, and the other women 1. */
  @ExpectedToFail(
      value = "A weighted and an unweighted rate differ by a sum, as two means do",
      withExceptions = AssertionError.class)
  @Test
  void weightedAndUnweightedRateDoNotGiveASmallCount() {
    String measures =
        """
        measures:
          plain: {type: rate, event: male}
          weighted:
            type: rate
            event: male
            weight: {inverse_probability: CASE WHEN rare THEN 0.1 WHEN male THEN 0.2 ELSE 1 END, treatment: TRUE}
        """;

    assertThat(releaseResult(VARIABLES + measures, 4))
        .isEqualTo(releaseResult(VARIABLES + measures, 9));
  }

  /** Returns the log ratios of the count and the variances that these cells give to the shown. */
  private static RealVector compareCells(JsonNode cell, RealVector logCounts) {
    RealVector coefficients =
        new ArrayRealVector(
            cell.get("coefficients").valueStream().mapToDouble(JsonNode::doubleValue).toArray());
    RealMatrix information = MatrixUtils.createRealMatrix(3, 3);
    for (int index = 0; index < 4; index++) {
      RealVector row = new ArrayRealVector(new double[] {1, index & 1, index >> 1});
      double odds = Math.exp(row.dotProduct(coefficients));
      double weight = Math.exp(logCounts.getEntry(index)) * odds / Math.pow(1 + odds, 2);
      information = information.add(row.outerProduct(row).scalarMultiply(weight));
    }
    RealVector ratios =
        new ArrayRealVector(
            4, logCounts.map(Math::exp).getL1Norm() / cell.get("count").doubleValue());
    for (int index = 0; index < 3; index++) {
      double error = cell.get("standard_errors").get(index).doubleValue();
      ratios.setEntry(
          index, MatrixUtils.inverse(information).getEntry(index, index) / error / error);
    }
    return ratios.map(Math::log);
  }

  /**
   * With over 16 groups, a number is fitted to a table. The rare persons have its highest value.
   */
  @ParameterizedTest
  @CsvSource({"3, 'WHEN age > 70 THEN 2', /covariance", "2, '', /standard_errors"})
  void tableFitDoesNotGiveThePersonsWithOneValueOfANumber(int max, String branch, String pointer) {
    String query =
        VARIABLES
            + """
            group_by: {band: {value: age, bins: [0, 90, 91, 92, 93, 94, 95, 96, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106]}}
            measure:
              type: logistic_regression
              outcome: male
              covariates: {x: {value: 'CASE WHEN rare THEN %d %s WHEN age > 40 THEN 1 ELSE 0 END', min: 0, max: %1$d}}
            """
                .formatted(max, branch);

    assertThat(releaseResult(query, 4).at("/cells/0" + pointer).isNull()).isTrue();
    assertThat(releaseResult(query, 40).at("/cells/0" + pointer)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"3, 'WHEN age > 70 THEN 2', /covariance", "2, '', /standard_errors"})
  void newtonFitDoesNotGiveThePersonsWithOneValueOfANumber(int max, String branch, String pointer) {
    String query =
        VARIABLES
            + """
            measure:
              type: logistic_regression
              outcome: male
              covariates: {x: {value: 'CASE WHEN rare THEN %d %s WHEN age > 40 THEN 1 ELSE 0 END', min: 0, max: %1$d}}
            """
                .formatted(max, branch);

    assertThat(releaseResult(query, 4).at("/cells/0" + pointer).isNull()).isTrue();
    assertThat(releaseResult(query, 80).at("/cells/0/standard_errors"))
        .hasSize(2)
        .allMatch(JsonNode::isNumber);
  }

  @Test
  void regressionCountIncludesTheLevelThatItsFitOmits() {
    String measure =
        "measure: {type: logistic_regression, outcome: age >= 50, covariates: {rare: rare}}";

    assertThat(releaseResult(VARIABLES + measure, 5).at("/cells/0/count").asInt())
        .isEqualTo(PERSON_COUNT);
  }

  @Test
  void attritionAndMeasuresDoNotDifferByASmallCount() {
    String query =
        VARIABLES
            + """
            attrition: {known: age IS NOT NULL, female: NOT male, common: NOT rare}
            measures: {persons: {type: count}}
            """;

    assertThat(releaseResult(query, 5).get("attrition"))
        .hasToString(
            """
            [{"step":"known","count":3000,"excluded":null},\
            {"step":"female","count":null,"excluded":null,"warning":"attrition: the count after \
            'female' is null, because the step 'common' excludes too few persons for this epsilon"},\
            {"step":"common","count":1495,"excluded":null}]\
            """);
    assertThat(releaseResult(query, 50).get("attrition").findValues("excluded"))
        .hasToString("[null, 1500, 50]");
    assertThat(releaseResult(query, 50).at("/measures/persons/0/count").asInt()).isEqualTo(1450);
  }

  @Test
  void attritionDoesNotGiveTheTotalOfSuppressedGroups() {
    String query =
        VARIABLES + "attrition: {female: NOT male}\ngroup_by: {rare: rare}\nmeasure: {type: count}";

    JsonNode result = releaseResult(query.replace("NOT male", "NOT male OR age = 20"), 5);

    assertThat(result.at("/cells/1/suppressed").asBoolean()).isTrue();
    assertThat(result.at("/attrition/0/count").asInt() % 20).isZero();
  }

  @Test
  void countIncludesMissingValuesThatAreTooFewToShow() {
    String query =
        VARIABLES
            + "measures: {persons: {type: count}, bmi: {type: mean, value: bmi, min: 10, max: 40}}";

    JsonNode few = releaseResult(query, 5).at("/measures/bmi/0");
    JsonNode many = releaseResult(query, 50).at("/measures/bmi/0");

    assertThat(List.of(few.get("count"), few.get("missing"))).hasToString("[3000, null]");
    assertThat(List.of(many.get("count"), many.get("missing"))).hasToString("[2950, 50]");
    assertThat(many.get("mean").asDouble()).isCloseTo(25, within(1e-9));
  }

  /** Each rare person has 7 records, of which the limit leaves out 4. */
  @Test
  void truncatedShareIsReportedOrBounded() {
    String query = "index: {select: all, limit: 3}\nmeasure: {type: count}";

    JsonNode many = releaseResult(query, 500, 7);
    JsonNode few = releaseResult(query, 4, 7);

    // 2,000 of 6,000 records, with two digits, as more would give the number of units.
    assertThat(many.get("truncated_share")).hasToString("0.33");
    assertThat(many.get("warning").asString())
        .startsWith("about 33% of the index records are past limit: 3");
    assertThat(few.get("truncated_share").isNull()).isTrue();
    assertThat(few.at("/truncated_share_interval/1").asDouble()).isBetween(16.0 / 3024, 0.05);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void truncatedShareIsTheSameForAllSizesOfASuppressedCohort(int rareRecordCount) {
    String query =
        """
        index: {select: all, limit: 2}
        variables: {rare: {aggregate: index, value: age = 1}}
        cohort: rare
        measure: {type: count}\
        """;

    assertThat(releaseResult(query, 9, rareRecordCount))
        .isEqualTo(releaseResult(query, 1, rareRecordCount));
  }

  /** The rare persons are female, and one in 70 of the others has the age 20. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "outcome: {value: age, min: 0, max: 90}, covariates: {male: male, x: {value: 'CASE WHEN male THEN age ELSE rare_visits END', min: 0, max: 90}}",
        "outcome: {value: 'CASE WHEN male THEN age ELSE rare_visits END', min: 0, max: 90}, covariates: {male: male}",
        "outcome: {value: age, min: 0, max: 90}, covariates: {x: {value: 'CASE WHEN rare THEN 1 WHEN male THEN 2 ELSE 0 END', min: 0, max: 2}}",
        "outcome: {value: age, min: 0, max: 90}, covariates: {x: {value: 'CASE WHEN male THEN age ELSE rare_visits END', min: 0, max: 90}, z: {value: 'CASE WHEN male THEN 0 ELSE age END', min: 0, max: 90}}"
      })
  void momentsAreNullIfANumberCountsTheRarePersons(String model) {
    String query = VARIABLES + "measure: {type: linear_regression, " + model + "}";

    JsonNode cell = releaseResult(query, 3).at("/cells/0");

    assertThat(List.of("xtx", "xty", "yty")).allMatch(field -> cell.get(field).isNull());
    assertThat(cell.get("coefficients")).hasSizeGreaterThan(1).allMatch(JsonNode::isNumber);
  }

  /** Two entries of the moments would differ by the rare persons, or by twice their number. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{x: {value: 'rare_visits + CASE WHEN male OR rare THEN 1 ELSE 0 END', min: 0, max: 5}}",
        "{x: {value: 'CASE WHEN rare THEN 3 WHEN age = 2 THEN 0 WHEN male THEN 2 ELSE 1 END', min: 0, max: 3}}",
        "{x: {value: 'CASE WHEN rare THEN 30 WHEN age = 2 THEN 0 WHEN male THEN 20 ELSE 10 END', min: 0, max: 30}}",
        "{x: {value: age + rare_visits, min: 0, max: 90}}",
        "{x: {value: age + 5 - rare_visits, min: -7, max: 100}}"
      })
  void momentsAreNullIfTheirDifferenceCountsTheRarePersons(String covariates) {
    String query =
        VARIABLES
            + "measure: {type: linear_regression, outcome: {value: age, min: 0, max: 90},"
            + " covariates: %s}".formatted(covariates);

    JsonNode cell = releaseResult(query, 8).at("/cells/0");

    assertThat(List.of("xtx", "xty", "yty")).allMatch(field -> cell.get(field).isNull());
    assertThat(cell.get("coefficients")).hasSize(2).allMatch(JsonNode::isNumber);
    assertThat(releaseResult(query, 100).at("/cells/0/xtx")).hasSize(2);
  }

  @Test
  void momentsAreShownIfANumberCountsManyPersons() {
    String measure =
        "measure: {type: linear_regression, outcome: {value: age, min: 0, max: 90}, covariates:"
            + " {x: {value: 'CASE WHEN rare THEN 1 WHEN male THEN 2 ELSE 0 END', min: 0, max: 2}}}";

    assertThat(releaseResult(VARIABLES + measure, 1000).at("/cells/0/xtx"))
        .hasToString("[[3000,4000],[4000,7000]]");
  }

  /** With nearly all weight on the women, the rate would be their few events over 1,500. */
  @Test
  void standardizedRateDoesNotShowOneStratumsFewEvents() {
    String query =
        VARIABLES
            + "measure: {type: rate, event: rare OR (male AND age > 50),"
            + " standardize: {by: {male: male}, weights: [1000000, 1]}}";

    assertThat(releaseResult(query, 3).at("/cells/0/rate").isNull()).isTrue();
    assertThat(releaseResult(query, 300).at("/cells/0/rate").asDouble())
        .isCloseTo(0.2, within(1e-5));
  }

  /** The attack enumerates the women's events and number; 3 and 1,500 are the true ones. */
  @Test
  void digitsOfAStandardizedRateDoNotDetermineAStratumsFewEvents() {
    JsonNode cell =
        releaseResult(
                VARIABLES
                    + "measure: {type: rate, event: rare OR (male AND age > 80),"
                    + " standardize: {by: {male: male}, weights: [0.63, 0.37]}}",
                3)
            .at("/cells/0");
    double rate = cell.get("rate").asDouble();
    double maxError = Math.pow(10, -BigDecimal.valueOf(rate).scale()) / 2;
    int eventCount = cell.get("events").asInt();

    assertThat(rate).isCloseTo((0.63 * 3 + 0.37 * (eventCount - 3)) / 1500, within(1e-4));
    for (int rareCount = 0; rareCount < 10; rareCount++) {
      double femaleSum = 0.63 * rareCount;
      double maleSum = 0.37 * (eventCount - rareCount);
      assertThat(IntStream.range(1, PERSON_COUNT))
          .as("%s events in %s", rareCount, cell)
          .anyMatch(x -> Math.abs(femaleSum / x + maleSum / (PERSON_COUNT - x) - rate) <= maxError);
    }
  }

  @Test
  void meanDoesNotCountTheExceptionsFromOneValue() {
    String query =
        VARIABLES + "measure: {type: mean, value: 'COALESCE(bmi, 25.1)', min: 10, max: 80}";

    assertThat(releaseResult(query, 4)).isEqualTo(releaseResult(query, 9));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void meanAndDeviationAreShownWithoutExceptionsAndWithEnough(int rareCount) {
    String query =
        VARIABLES + "measure: {type: mean, value: 'COALESCE(bmi, 25.1)', min: 10, max: 80}";

    JsonNode cell = releaseResult(query, rareCount).at("/cells/0");

    assertThat(cell.get("mean").asDouble())
        .isCloseTo(25 + 0.1 * rareCount / PERSON_COUNT, within(1e-7));
    assertThat(cell.get("standard_deviation").asDouble())
        .isCloseTo(0.1 * Math.sqrt((double) rareCount / PERSON_COUNT), within(1e-4));
  }

  /** The width of the interval would give the variance too. */
  @Test
  void intervalOfAMeanIsTheSameForAllFewExceptionsFromTwoValues() {
    String query =
        VARIABLES
            + "measure: {type: mean, value: CASE WHEN male THEN 2 ELSE 1 + 2 * rare_visits END, min: 0, max: 9}";

    double[] widths =
        IntStream.of(2, 9)
            .mapToObj(count -> releaseResult(query, count).at("/cells/0/confidence_interval"))
            .mapToDouble(x -> x.get(1).asDouble() - x.get(0).asDouble())
            .toArray();

    assertThat(widths[0]).isCloseTo(widths[1], within(1e-8)).isBetween(0.035, 0.04);
  }

  @Test
  void meanIsShownIfManyPersonsHaveAnotherValue() {
    String query =
        VARIABLES + "measure: {type: mean, value: 'COALESCE(bmi, 25.1)', min: 10, max: 80}";

    assertThat(releaseResult(query, 30).at("/cells/0/mean").asDouble()).isEqualTo(25.001);
  }

  @Test
  void meanAndDeviationDoNotCountTheExceptionsFromTwoValues() {
    String query =
        VARIABLES
            + "measure: {type: mean, value: CASE WHEN male THEN 2 ELSE 1 + 2 * rare_visits END,"
            + " min: 0, max: 9}";

    JsonNode cell = releaseResult(query, 3).at("/cells/0");

    double mean = cell.path("mean").asDouble(0);
    double variance = Math.pow(cell.path("standard_deviation").asDouble(0), 2);
    double sum = (PERSON_COUNT - 1) * variance + PERSON_COUNT * (mean - 1) * (mean - 2);
    assertThat(Math.round(sum / 2)).isNotEqualTo(3);
  }

  /** The released group has each size modulo 20, so the total is at each distance from an edge. */
  @Test
  void attritionIsTheSameForAllSizesOfASuppressedGroup() {
    CompiledQuery query =
        COMPILER.compile(
            "index: {select: first}\nvariables: {old: {aggregate: index, value: age > 50}}\n"
                + "attrition: {known: old IS NOT NULL}\ngroup_by: {old: old}\n"
                + "measure: {type: count}\nepsilon: "
                + EXACT_EPSILON);
    for (int youngCount = 100; youngCount < 120; youngCount++) {
      var tables = new HashSet<JsonNode>();
      for (int oldCount = 0; oldCount < 10; oldCount++) {
        var persons = new ArrayList<List<long[]>>();
        for (int person = 0; person < youngCount + oldCount; person++) {
          Map<String, Long> record = Map.of("age", person < oldCount ? 80L : 30L, "start_date", 0L);
          persons.add(PlanSimulator.evaluateColumns(query.plan(), List.of(record)));
        }
        long[] output =
            PlaintextRelease.releasePersons(query.plan(), persons, new SplittableRandom(1));
        tables.add(PlanSimulator.buildResult(query, output).get("attrition"));
      }
      assertThat(tables).as("%d persons in the released group", youngCount).hasSize(1);
    }
  }

  private static JsonNode releaseResult(String query, int rareCount) {
    return releaseResult(query, rareCount, 1);
  }

  /** The first half of the persons are female. The rare ones come first, and have no BMI. */
  private static JsonNode releaseResult(String text, int rareCount, int rareRecordCount) {
    CompiledQuery query = COMPILER.compile(text + "\nepsilon: " + EXACT_EPSILON);
    var persons = new ArrayList<List<long[]>>();
    for (int person = 0; person < PERSON_COUNT; person++) {
      long sex = person < PERSON_COUNT / 2 ? 0 : 1;
      Map<String, Long> record =
          person < rareCount
              ? Map.of("age", 1L, "sex", sex, "start_date", person % 2L)
              : Map.of(
                  "age", 20L + person % 70, "sex", sex, "start_date", person % 2L, "bmi", 250L);
      persons.add(
          PlanSimulator.evaluateColumns(
              query.plan(), Collections.nCopies(person < rareCount ? rareRecordCount : 1, record)));
    }
    return PlanSimulator.buildResult(
        query, PlaintextRelease.releasePersons(query.plan(), persons, new SplittableRandom(1)));
  }
}
