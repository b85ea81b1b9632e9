package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Draws cohorts from each {@link FitDesign}'s population, and compares the released intervals with
 * R's fit of that population. It prints the manual's table of those designs.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("statistical")
class FitDesignTest {
  private static final int RUN_COUNT = Integer.getInteger("fit.runs", 20);
  private static final int SEED = Integer.getInteger("fit.seed", 1);

  /** {@code medianWidth} is relative to R's interval for a cohort of that size. */
  record Outcome(Coverage coverage, double releasedShare, double medianWidth) {
    @Override
    public String toString() {
      return coverage.releasedCount() == 0
          ? "none"
          : "%.1f%% of %.0f%%, %.2f"
              .formatted(
                  100 - 100.0 * coverage.missCount() / coverage.releasedCount(),
                  100 * releasedShare,
                  medianWidth);
    }
  }

  @ParameterizedTest
  @FieldSource("org.ruvale.query.FitDesign#ALL")
  void intervalsOf50000PersonsCoverAndAreNarrow(FitDesign design, @TempDir Path directory)
      throws Exception {
    Outcome outcome =
        simulateDesign(design, Integer.getInteger("fit.persons", 50_000), SEED, directory);

    System.out.println("| " + design + " | " + outcome + " |");
    assertThat(outcome.coverage).matches(Coverage::isNominal);
    assertThat(outcome.releasedShare).isGreaterThanOrEqualTo(0.95);
    assertThat(outcome.medianWidth).isLessThanOrEqualTo(2);
  }

  @Test
  void exposureCoversInRandomDesigns(@TempDir Path directory) throws Exception {
    int designCount = Integer.getInteger("fit.designs", 3);
    Coverage total = Coverage.EMPTY;
    var failures = new ArrayList<FitDesign>();
    for (int index = 0; index < designCount; index++) {
      FitDesign design = FitDesign.drawDesign(1_000 * SEED + index);
      Outcome outcome = simulateDesign(design, index % 2 == 0 ? 50_000 : 15_000, SEED, directory);
      System.out.println(design + ": " + outcome);
      total = total.addRuns(outcome.coverage);
      if (!outcome.coverage.isNominal()) {
        failures.add(design);
      }
    }

    System.out.println("random designs: " + total);
    assertThat(failures).isEmpty();
    assertThat(total).matches(Coverage::isNominal);
    assertThat(total.releasedCount()).isGreaterThanOrEqualTo(designCount * RUN_COUNT * 9 / 10);
  }

  @ExpectedToFail(
      value = "About 3 of 10 intervals miss R's fit of this population",
      withExceptions = AssertionError.class)
  @Test
  void exposureCoversInTheWorstRandomDesign(@TempDir Path directory) throws Exception {
    assertThat(simulateDesign(FitDesign.drawDesign(202_034), 50_000, 202, directory).coverage)
        .matches(Coverage::isNominal);
  }

  private static Outcome simulateDesign(FitDesign design, int cohortSize, int seed, Path directory)
      throws Exception {
    var random = new SplittableRandom(seed);
    List<FitDesign.Person> persons =
        Stream.generate(() -> design.drawPerson().apply(random))
            .limit(TestPopulation.SIZE)
            .toList();
    List<double[]> expected = fitInR(design, persons, directory);
    CompiledQuery query = TestQueries.COMPILER.compile(design.formatQuery(1));
    var population =
        new TestPopulation(query.plan(), persons.stream().map(design::createRecord).toList());
    int first = design.hasExposure() ? expected.size() - 1 : 0;
    int interceptCount = design.model().equals("cox") ? 0 : 1;
    Coverage coverage = Coverage.EMPTY;
    var widths = new ArrayList<Double>();
    for (int run = 0; run < RUN_COUNT; run++) {
      JsonNode cell =
          population.releaseCell(query, TestPopulation.sampleWeights(cohortSize, random), random);
      for (int index = first; index < expected.size(); index++) {
        JsonNode interval = cell.path("confidence_intervals").path(interceptCount + index);
        coverage = coverage.addRuns(Coverage.checkInterval(interval, expected.get(index)[0]));
        if (interval.path(0).isNumber()) {
          double error = expected.get(index)[1] * Math.sqrt((double) persons.size() / cohortSize);
          widths.add((interval.get(1).asDouble() - interval.get(0).asDouble()) / (3.92 * error));
        }
      }
    }
    Collections.sort(widths);
    return new Outcome(
        coverage,
        (double) widths.size() / RUN_COUNT / (expected.size() - first),
        widths.isEmpty() ? Double.NaN : widths.get(widths.size() / 2));
  }

  /** Returns each slope and its standard error. */
  private static List<double[]> fitInR(
      FitDesign design, List<FitDesign.Person> persons, Path directory) throws Exception {
    Path records = directory.resolve("records.csv");
    Path values = directory.resolve("values.txt");
    Path log = directory.resolve("r.log");
    var lines = new ArrayList<String>();
    lines.add(
        "event,days," + String.join(",", design.terms().stream().map(x -> x.name()).toList()));
    persons.forEach(person -> lines.add(design.formatCsv(person)));
    Files.write(records, lines);
    ProcessBuilder command =
        new ProcessBuilder("Rscript", "src/test/r/fit_values.R", design.model(), records.toString())
            .redirectError(log.toFile())
            .redirectOutput(values.toFile());
    command.environment().putAll(Map.of("OMP_NUM_THREADS", "1", "OPENBLAS_NUM_THREADS", "1"));
    assertThat(command.start().waitFor()).as(Files.readString(log)).isZero();
    return Files.readAllLines(values).stream()
        .map(line -> Arrays.stream(line.split(" ", -1)).mapToDouble(Double::parseDouble).toArray())
        .toList();
  }
}
