package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;
import static org.ruvale.query.TestQueries.compileMeasure;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Draws bounds at random, from wide ones to those that clamp a third of the values, and compares
 * the results with R on the clamped values.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("statistical")
class ClampedEstimandTest {
  private static final int SEED = Integer.getInteger("clamping.seed", 1);
  private static final int DESIGN_FACTOR = Integer.getInteger("clamping.factor", 1);
  private static final List<Design> DESIGNS = drawDesigns();

  private static JsonNode expectedValues;

  record ClampedNumber(String name, int min, int max) {
    String formatFields() {
      return "value: %s, min: %d, max: %d".formatted(name, min, max);
    }
  }

  /** The first of {@code numbers} is the outcome of a mean or a linear model. */
  record Design(String type, List<ClampedNumber> numbers, int cohortSize, double epsilon) {
    String formatMeasure() {
      String outcome = numbers.getFirst().formatFields();
      if (type.equals("mean")) {
        return "{type: mean, " + outcome + "}";
      }
      String fields =
          switch (type) {
            case "linear" -> "outcome: {" + outcome + "}";
            case "logistic" -> "outcome: event";
            case "poisson" -> "time: days, event: died, max: 730";
            default -> "time: days, event: died, bins: [0, 60, 180, 365, 730]";
          };
      return numbers.stream()
          .skip(type.equals("linear") ? 1 : 0)
          .map(number -> "%s: {%s}, ".formatted(number.name, number.formatFields()))
          .collect(
              Collectors.joining(
                  "",
                  "{type: %s_regression, %s, covariates: {".formatted(type, fields),
                  "male: male}}"));
    }
  }

  @BeforeAll
  static void computeExpectedValuesInR(@TempDir Path directory) throws Exception {
    Path records = directory.resolve("records.csv");
    Path designs = directory.resolve("designs.json");
    TestPopulation.writeCsv(records);
    JsonMapper.shared().writeValue(designs, DESIGNS);
    expectedValues = RScripts.runScript("clamped_values.R", directory, records, designs);
  }

  /** The width is compared with the estimates' own error, which has the sampling and the noise. */
  @ParameterizedTest
  @ValueSource(strings = {"mean", "linear", "logistic", "poisson", "cox"})
  void intervalsCoverTheClampedValueAndMatchTheError(String type) {
    int runCount = type.matches("mean|linear") ? 200 : 12;
    Coverage total = Coverage.EMPTY;
    int estimateCount = 0;
    double maxWidthRatio = 0;
    for (Design design : listDesigns(type)) {
      CompiledQuery query = compileMeasure(design.formatMeasure(), design.epsilon);
      var population = new TestPopulation(query.plan());
      var random = new SplittableRandom(DESIGNS.indexOf(design));
      List<JsonNode> cells =
          Stream.generate(() -> TestPopulation.sampleWeights(design.cohortSize, random))
              .limit(runCount)
              .map(weights -> population.releaseCell(query, weights, random))
              .toList();
      JsonNode values = expectedValues.get(DESIGNS.indexOf(design)).get("values");
      for (int index = 0; index < values.size(); index++) {
        double expected = values.get(index).asDouble();
        Coverage coverage = Coverage.EMPTY;
        double squaredError = 0;
        double width = 0;
        for (JsonNode cell : cells) {
          JsonNode estimate = getEstimate(cell, index);
          JsonNode interval =
              cell.at(cell.has("mean") ? "/confidence_interval" : "/confidence_intervals/" + index);
          coverage = coverage.addRuns(Coverage.checkInterval(interval, expected));
          if (estimate.isNumber()) {
            squaredError += Math.pow(estimate.asDouble() - expected, 2);
            width += interval.get(1).asDouble() - interval.get(0).asDouble();
          } else {
            assertThat(cell.has("warning")).as("%s gives a reason", cell).isTrue();
          }
        }
        assertThat(coverage).as("%s of %s", index, design).matches(Coverage::isNominal);
        if (coverage.releasedCount() >= 150) {
          double ratio = width / (3.92 * Math.sqrt(squaredError * coverage.releasedCount()));
          assertThat(ratio).as("width %s of %s", index, design).isLessThan(2);
          maxWidthRatio = Math.max(maxWidthRatio, ratio);
        }
        total = total.addRuns(coverage);
        estimateCount += runCount;
      }
    }
    System.out.printf(
        "clamped %s: %s of %d, width at most %.2f%n", type, total, estimateCount, maxWidthRatio);
    assertThat(total).matches(Coverage::isNominal);
    assertThat(total.releasedCount()).isGreaterThan(estimateCount / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mean", "linear"})
  void estimatesAndSharesWithoutNoiseEqualR(String type) {
    for (Design design : listDesigns(type)) {
      CompiledQuery query = compileMeasure(design.formatMeasure(), EXACT_EPSILON);
      JsonNode cell =
          new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));
      JsonNode expected = expectedValues.get(DESIGNS.indexOf(design));
      for (int index = 0; index < design.numbers.size(); index++) {
        String outcomeField = type.equals("mean") ? "/clamped_share" : "/outcome_clamped_share";
        JsonNode shown = cell.at(index == 0 ? outcomeField : "/clamped_shares/" + index);
        double share = expected.get("shares").get(index).asDouble();
        assertThat(shown.isNumber() ? shown.asDouble() : 0)
            .as("%s of %s", index, cell)
            .isCloseTo(share, within(0.05 * share + 10.5 / cell.get("count").asDouble()));
      }
      if (type.equals("mean")) {
        assertThat(cell.get(cell.has("clamped_mean") ? "clamped_mean" : "mean").asDouble())
            .isCloseTo(expected.at("/values/0").asDouble(), within(1e-4));
        assertThat(cell.get("standard_deviation").asDouble())
            .isCloseTo(expected.at("/deviation/0").asDouble(), within(1e-4));
      }
    }
  }

  private static JsonNode getEstimate(JsonNode cell, int index) {
    return cell.at(cell.has("mean") ? "/mean" : "/coefficients/" + index);
  }

  private static List<Design> listDesigns(String type) {
    return DESIGNS.stream().filter(design -> design.type.equals(type)).toList();
  }

  private static List<Design> drawDesigns() {
    var random = new SplittableRandom(SEED);
    return Stream.of("mean", "linear", "logistic", "poisson", "cox")
        .flatMap(type ->
            IntStream.range(0, DESIGN_FACTOR * (type.equals("mean") ? 32 : 12))
                .mapToObj(index -> drawDesign(type, index, random)))
        .toList();
  }

  private static Design drawDesign(String type, int index, SplittableRandom random) {
    ClampedNumber pressure = drawBounds("pressure", 134, 17, random);
    ClampedNumber age = drawBounds("age", 55, 12, random);
    var cost = new ClampedNumber("cost", 0, (int) (10_000 * Math.exp(random.nextDouble(3))));
    if (type.equals("mean")) {
      return new Design(
          type,
          List.of(List.of(pressure, age, cost, drawBounds("bmi", 26, 4, random)).get(index % 4)),
          List.of(1_000, 5_000, 20_000, 1_000_000).get(index / 4 % 4),
          List.of(0.5, 1.0, 10.0).get(random.nextInt(3)));
    }
    return new Design(
        type,
        type.equals("linear") ? List.of(pressure, age, cost) : List.of(age, pressure),
        List.of(10_000, 50_000, 1_000_000).get(index % 3),
        1);
  }

  private static ClampedNumber drawBounds(
      String name, int centre, int spread, SplittableRandom random) {
    return new ClampedNumber(
        name,
        centre - random.nextInt(spread, 4 * spread),
        centre + random.nextInt(spread, 4 * spread));
  }
}
