package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatWinsorized;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hipparchus.distribution.discrete.BinomialDistribution;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.SurvivalDesign.Person;
import org.ruvale.query.simulation.PlaintextRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Draws cohorts from each {@link SurvivalDesign}, and checks that the released intervals cover the
 * value that R computes from the population's exact times.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("statistical")
class TimeToEventCoverageTest {
  private static final int DESIGN_COUNT = Integer.getInteger("coverage.designs", 30);
  private static final List<Integer> COHORT_SIZES = List.of(1_000, 5_000, 50_000, 1_000_000);

  private static final Map<String, String> MEASURE_FIELDS =
      Map.of(
          "survival", "type: survival",
          "table", "type: cox_regression, covariates: {d1: d1, d2: d2}",
          "newton",
              "type: cox_regression, covariates: {d1: d1, d2: d2, age: {value: age, min: 40, max: 89}}");

  private static final String CSV_HEADER = "design,days,died,d1,d2,age,end";

  private static JsonNode designValues;

  /** The runs of one estimate. */
  private record Outcome(String name, int releasedCount, int missCount) {
    /** A coverage of 95% fails this with a probability below 1e-4. */
    boolean isNominal() {
      return releasedCount == 0
          || missCount
              <= new BinomialDistribution(releasedCount, 0.05).inverseCumulativeProbability(0.9999);
    }
  }

  @BeforeAll
  static void computeDesignValuesInR(@TempDir Path directory) throws Exception {
    var lines = new ArrayList<>(List.of(CSV_HEADER));
    for (int seed = 0; seed < DESIGN_COUNT; seed++) {
      SurvivalDesign design = SurvivalDesign.drawDesign(seed);
      String suffix = "," + design.listEdges().getLast();
      design.createPersons().forEach(x -> lines.add(design.seed() + "," + x.formatCsv() + suffix));
    }
    designValues = fitInR(lines, directory);
  }

  private static JsonNode fitInR(List<String> lines, Path directory) throws Exception {
    Path records = directory.resolve("records.csv");
    Path values = directory.resolve("values.json");
    Path log = directory.resolve("r.log");
    Files.write(records, lines);
    ProcessBuilder command =
        new ProcessBuilder(
                "Rscript", "src/test/r/design_values.R", records.toString(), values.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    command.environment().putAll(Map.of("OMP_NUM_THREADS", "1", "OPENBLAS_NUM_THREADS", "1"));
    assertThat(command.start().waitFor()).as(Files.readString(log)).isZero();
    return JsonMapper.shared().readTree(values);
  }

  /** A survival curve whose bins extend past the follow-up has no last estimate. */
  @ParameterizedTest
  @CsvSource({"table, 100, 0.99", "newton, 8, 0.9", "survival, 100, 0.6"})
  void releasedIntervalsCoverInRandomDesigns(String kind, int runCount, double minReleasedShare) {
    List<List<List<Outcome>>> designs =
        IntStream.range(0, DESIGN_COUNT)
            .parallel()
            .mapToObj(seed -> simulateDesign(SurvivalDesign.drawDesign(seed), kind, runCount))
            .toList();

    for (int index = 0; index < COHORT_SIZES.size(); index++) {
      int sizeIndex = index;
      List<Outcome> outcomes = designs.stream().flatMap(x -> x.get(sizeIndex).stream()).toList();
      var total =
          new Outcome(
              kind + " of " + COHORT_SIZES.get(index),
              outcomes.stream().mapToInt(Outcome::releasedCount).sum(),
              outcomes.stream().mapToInt(Outcome::missCount).sum());
      double releasedShare = (double) total.releasedCount / runCount / outcomes.size();
      System.out.printf("%s, %.0f%% released%n", total, 100 * releasedShare);
      assertThat(outcomes.stream().filter(x -> !x.isNominal())).isEmpty();
      assertThat(total).matches(Outcome::isNominal);
      if (COHORT_SIZES.get(index) >= 50_000) {
        assertThat(releasedShare).isGreaterThanOrEqualTo(minReleasedShare);
      }
    }
  }

  /** Nobody is followed beyond day 1,270 of the bins' 1,826. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"[0, 1826] | 0", "[0, 365, 1300] | 1", "[0, 365, 1180] | 2"})
  void survivalNeedsPersonsAtRiskAtTheEdge(String bins, int expectedCount) {
    var random = new SplittableRandom(1);
    CompiledQuery query =
        compileMeasure("{type: survival, time: days, event: died, bins: %s}".formatted(bins), 1);
    TestPopulation population =
        createPopulation(
            query,
            _ -> {
              long eventDay = (long) (2000 * random.nextExponential());
              long lastDay = random.nextLong(1180, 1271);
              return new Person(Math.min(eventDay, lastDay), eventDay <= lastDay, false, false, 60);
            });

    JsonNode cell = population.releaseCell(query, _ -> 1, random);

    assertThat(cell.findValues("survival")).filteredOn(JsonNode::isNumber).hasSize(expectedCount);
  }

  /** Nine tenths are censored on the first day, and a tenth of the others die on day 200. */
  @Test
  void survivalIntervalAllowsForCensoringBeforeTheEventsOfASubinterval() {
    CompiledQuery query =
        compileMeasure("{type: survival, time: days, event: died, bins: [0, 1826]}", 1);
    TestPopulation population =
        createPopulation(
            query,
            index ->
                new Person(
                    index % 10 > 0 ? 0 : index % 100 == 0 ? 200 : 2000,
                    index % 100 == 0,
                    false,
                    false,
                    60));

    JsonNode bounds =
        population
            .releaseCell(query, _ -> 1, new SplittableRandom(1))
            .at("/intervals/0/confidence_interval");

    assertThat(0.9).isBetween(bounds.get(0).asDouble(), bounds.get(1).asDouble());
  }

  /** The reference level expects about as many events as its threshold, or fewer. */
  @ParameterizedTest
  @CsvSource({"1000", "1200", "1400", "1700", "2200"})
  void logisticIntervalsCoverNearTheThreshold(int cohortSize) {
    CompiledQuery query =
        compileMeasure("{type: logistic_regression, outcome: died, covariates: {d1: d1}}", 1);
    TestPopulation population =
        createPopulation(
            query,
            index ->
                new Person(
                    1, index / 2 % (index % 2 == 0 ? 20 : 5) == 0, index % 2 == 1, false, 60));
    List<Double> expected = List.of(Math.log(1 / 19.0), Math.log(19 / 4.0));

    List<Outcome> outcomes =
        simulateCohorts("logistic", query, population, expected, cohortSize, 3000);

    assertThat(outcomes).allMatch(x -> x.releasedCount > 0).allMatch(Outcome::isNominal);
  }

  /** The covariates exclude each other, so the pattern with the highest risk is empty. */
  @Test
  void coxFitWithAnImpossiblePatternIsReleasedAndCovers() {
    CompiledQuery query =
        compileMeasure(
            "{type: cox_regression, time: days, event: died, bins: [0, 365, 915],"
                + " covariates: {d1: d1, d2: d2, old: age >= 65}}",
            1);
    var random = new SplittableRandom(1);
    TestPopulation population =
        createPopulation(
            query,
            index -> {
              boolean d1 = index % 10 < 2;
              boolean d2 = index % 10 == 2;
              double risk = Math.exp(d1 ? 2 : d2 ? 3 : 0);
              long eventDay = (long) (7000 * random.nextExponential() / risk);
              long lastDay = random.nextLong(915);
              return new Person(
                  Math.min(eventDay, lastDay),
                  eventDay <= lastDay,
                  d1,
                  d2,
                  random.nextLong(40, 90));
            });

    List<Outcome> outcomes =
        simulateCohorts("Cox", query, population, List.of(2.0, 3.0, 0.0), 3_000, 200);

    assertThat(outcomes).allMatch(x -> x.releasedCount >= 198).allMatch(Outcome::isNominal);
  }

  /** Nobody is 90 years old. */
  @ParameterizedTest
  @CsvSource({"1", "1e15"})
  void emptyLevelOfACoxModelCostsOnlyItsOwnCoefficient(double epsilon) {
    CompiledQuery query =
        compileMeasure(
            "{type: cox_regression, time: days, event: died, bins: [0, 730],"
                + " covariates: {age: {value: age, bins: [20, 65, 90, 91]}, male: male}}",
            epsilon);

    JsonNode cell =
        new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));

    assertThat(cell.get("coefficients"))
        .extracting(JsonNode::isNull)
        .containsExactly(false, true, false);
  }

  /** Times are lognormal, and nobody is censored. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "278 | 272 | 0.043 | [0, 330] | false",
        "278 | 272 | 0.043 | [0, 240, 250, 260, 270, 280, 290, 300, 330] | true",
        "6 | 4.2 | 0.5 | [0, 1825] | false",
        "6 | 4.2 | 0.5 | [0, 60] | true"
      })
  void coxTableHasNoFitIfOneIntervalExhaustsTheRiskSet(
      double median, double exposedMedian, double logDeviation, String bins, boolean expectsFit) {
    CompiledQuery query =
        compileMeasure(
            "{type: cox_regression, time: days, event: died, bins: %s, covariates: {d1: d1}}"
                .formatted(bins),
            1);
    var random = new SplittableRandom(1);
    TestPopulation population =
        createPopulation(
            query,
            index -> {
              boolean d1 = index % 2 == 1;
              double factor = Math.exp(logDeviation * random.nextGaussian());
              return new Person(
                  (long) ((d1 ? exposedMedian : median) * factor), true, d1, false, 60);
            });

    JsonNode cell =
        population.releaseCell(query, TestPopulation.sampleWeights(10_000, random), random);

    assertThat(cell.at("/coefficients/0").isNumber()).as("%s", cell).isEqualTo(expectsFit);
    assertThat(cell.path("warning").asString("").contains("narrower bins")).isEqualTo(!expectsFit);
  }

  /** Both levels have one Weibull hazard, and the exposed are followed for at most 30 days. */
  @ParameterizedTest
  @CsvSource({"2", "3"})
  void newtonCoxFitCoversIfTheHazardFallsInTheFirstInterval(int inverseShape) {
    CompiledQuery query =
        compileMeasure(
            "{%s, time: days, event: died, bins: [0, 1825]}"
                .formatted(MEASURE_FIELDS.get("newton")),
            1);
    var random = new SplittableRandom(1);
    TestPopulation population =
        createPopulation(
            query,
            index -> {
              boolean d1 = index % 2 == 1;
              // Both levels have the same quantiles, so the population's coefficient is 0.
              double quantile = (index - index % 2 + 1.0) / TestPopulation.SIZE;
              long eventDay = (long) (3000 * Math.pow(-Math.log(quantile), inverseShape));
              long lastDay = d1 ? random.nextLong(1, 31) : random.nextLong(30, 1825);
              return new Person(
                  Math.min(eventDay, lastDay),
                  eventDay <= lastDay,
                  d1,
                  random.nextBoolean(),
                  random.nextLong(40, 90));
            });

    List<Outcome> outcomes = simulateCohorts("Cox", query, population, List.of(0.0), 16_000, 40);

    assertThat(outcomes).allMatch(x -> x.releasedCount >= 36).allMatch(Outcome::isNominal);
  }

  /** The exposed are followed for under a third of the time; seven covariates have no effect. */
  @Test
  void coxFitOfTenCovariatesCoversWithVeryUnequalFollowUp() {
    SurvivalDesign design = SurvivalDesign.drawDesign(26);
    CompiledQuery query =
        compileMeasure(
            ("{type: cox_regression, time: days, event: died, bins: %s, covariates: {d1: d1, d2: d2,"
                    + " age: {value: age, min: 40, max: 89}, d3: d3, d4: d4, d5: d5, d6: d6, d7: d7,"
                    + " p: d3 <> d4, q: d5 <> d6}}")
                .formatted(design.listEdges()),
            1);
    var random = new SplittableRandom(1);
    var records = new ArrayList<PlaintextRecord>();
    for (Person person : design.createPersons()) {
      PlaintextRecord record = person.toRecord();
      var codes = new ArrayList<>(record.codes().get("diagnoses"));
      IntStream.rangeClosed(3, 7)
          .filter(_ -> random.nextBoolean())
          .forEach(x -> codes.add("D" + x));
      records.add(new PlaintextRecord(record.values(), Map.of("diagnoses", codes)));
    }
    var population = new TestPopulation(query.plan(), records);
    List<Double> expected = List.of(designValues.at("/26/newton/values/0").asDouble());

    assertThat(simulateCohorts("Cox", query, population, expected, 12_000, 120))
        .allMatch(x -> x.releasedCount >= 114)
        .allMatch(Outcome::isNominal);
  }

  /**
   * Until day 190 the hazard is constant. A share of the remaining persons then has the event
   * within a few days of day 265, in the last interval of the model.
   */
  @ParameterizedTest
  @CsvSource({
    "table, 0.9, 0.4, 0.4, 1",
    "table, 1.5, 0, 0.6, 1",
    "table, 0.1, 0.4, 0.4, 0.75",
    "newton, 1.5, 0, 0.6, 1"
  })
  void coxFitCoversIfOneIntervalHasConcentratedEvents(
      String kind,
      double earlyHazard,
      double earlyLogRatio,
      double lateLogRatio,
      double lateRisk,
      @TempDir Path directory)
      throws Exception {
    CompiledQuery query =
        compileMeasure(
            "{%s, time: days, event: died, bins: [0, 330]}".formatted(MEASURE_FIELDS.get(kind)), 1);
    var random = new SplittableRandom(1);
    var persons = new ArrayList<Person>();
    var lines = new ArrayList<>(List.of(CSV_HEADER));
    for (int index = 0; index < TestPopulation.SIZE; index++) {
      boolean d1 = index % 2 == 1;
      double days = 190 * random.nextExponential() / earlyHazard / Math.exp(d1 ? earlyLogRatio : 0);
      if (days >= 190) {
        double hazard = random.nextExponential() / Math.exp(d1 ? lateLogRatio : 0);
        days = hazard < -Math.log1p(-lateRisk) / 1.25 ? 265 + 3 * Math.log(hazard) : 400;
      }
      persons.add(
          new Person((long) days, days < 400, d1, random.nextBoolean(), random.nextLong(40, 90)));
      lines.add("0," + persons.getLast().formatCsv() + ",330");
    }
    double expected = fitInR(lines, directory).at("/0/%s/values/0".formatted(kind)).asDouble();

    List<Outcome> outcomes =
        simulateCohorts(
            "Cox", query, createPopulation(query, persons::get), List.of(expected), 50_000, 20);

    assertThat(outcomes).allMatch(x -> x.releasedCount == 20).allMatch(Outcome::isNominal);
  }

  /**
   * Both levels have one hazard, with a peak near {@code peakDay}. The exposed are censored from
   * {@code firstCensoredDay} to {@code lastCensoredDay}, and the others on day 1,825.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "table | [0, 1825] | 1460 | 1380 | 1380",
        "table | [0, 365, 730, 1095, 1460, 1825] | 1460 | 1380 | 1380",
        "table | [0, 1825] | 1400 | 1200 | 1500",
        "table | [0, 1825] | 1200 | 1300 | 1300",
        "newton | [0, 1825] | 1400 | 1200 | 1500",
        "newton | [0, 365, 730, 1095, 1460, 1825] | 1400 | 1200 | 1500",
        "newton | [0, 1825] | 1460 | 1380 | 1380"
      })
  void coxFitCoversIfOneLevelIsCensoredNearAHazardPeak(
      String kind,
      String bins,
      int peakDay,
      int firstCensoredDay,
      int lastCensoredDay,
      @TempDir Path directory)
      throws Exception {
    CompiledQuery query =
        compileMeasure(
            "{%s, time: days, event: died, bins: %s}".formatted(MEASURE_FIELDS.get(kind), bins), 1);
    var random = new SplittableRandom(1);
    var persons = new ArrayList<Person>();
    var lines = new ArrayList<>(List.of(CSV_HEADER));
    for (int index = 0; index < TestPopulation.SIZE; index++) {
      boolean d1 = index % 2 == 1;
      double eventDay =
          random.nextDouble() < 0.3
              ? random.nextGaussian(peakDay, 20)
              : 6000 * random.nextExponential();
      long lastDay = d1 ? random.nextLong(firstCensoredDay, lastCensoredDay + 1) : 1825;
      persons.add(
          new Person(
              (long) Math.min(eventDay, (double) lastDay),
              eventDay < lastDay,
              d1,
              random.nextBoolean(),
              random.nextLong(40, 90)));
      lines.add("0," + persons.getLast().formatCsv() + ",1825");
    }
    double expected = fitInR(lines, directory).at("/0/%s/values/0".formatted(kind)).asDouble();
    TestPopulation population = createPopulation(query, persons::get);

    for (int cohortSize : List.of(10_000, 100_000)) {
      assertThat(simulateCohorts("Cox", query, population, List.of(expected), cohortSize, 20))
          .allMatch(x -> x.releasedCount >= 18)
          .allMatch(Outcome::isNominal);
    }
  }

  /** 15% have the event in the first 3 days, and 60% of the exposed are censored within 14 days. */
  @Test
  void coxFitCoversIfOneLevelIsCensoredAfterAnInitialPeak(@TempDir Path directory)
      throws Exception {
    CompiledQuery query =
        compileMeasure(
            "{%s, time: days, event: died, bins: [0, 1825]}".formatted(MEASURE_FIELDS.get("table")),
            1);
    var random = new SplittableRandom(1);
    var persons = new ArrayList<Person>();
    var lines = new ArrayList<>(List.of(CSV_HEADER));
    for (int index = 0; index < TestPopulation.SIZE; index++) {
      boolean d1 = index % 2 == 1;
      double eventDay =
          random.nextDouble() < 0.15 ? random.nextDouble(3) : 6000 * random.nextExponential();
      long lastDay = d1 && random.nextDouble() < 0.6 ? random.nextLong(1, 15) : 1825;
      persons.add(
          new Person(
              (long) Math.min(eventDay, (double) lastDay),
              eventDay < lastDay,
              d1,
              random.nextBoolean(),
              60 + index % 7));
      lines.add("0," + persons.getLast().formatCsv() + ",1825");
    }
    double expected = fitInR(lines, directory).at("/0/table/values/0").asDouble();

    assertThat(
            simulateCohorts(
                "Cox",
                query,
                createPopulation(query, persons::get),
                List.of(expected),
                100_000,
                20))
        .allMatch(x -> x.releasedCount == 20)
        .allMatch(Outcome::isNominal);
  }

  /**
   * The hazard is constant, except that the events of days 1,250 to 1,800 are all on day 1,525. The
   * exposed are censored on day 1,500.
   */
  @ExpectedToFail(
      value = "The interval has the count and the mean time of a constant hazard's events",
      withExceptions = AssertionError.class)
  @Test
  void coxFitCoversIfAPeakOffsetsAGapInItsInterval(@TempDir Path directory) throws Exception {
    var random = new SplittableRandom(1);
    var persons = new ArrayList<Person>();
    var lines = new ArrayList<>(List.of(CSV_HEADER));
    for (int index = 0; index < TestPopulation.SIZE; index++) {
      boolean d1 = index % 2 == 1;
      long day = (long) (3000 * random.nextExponential());
      long eventDay = day >= 1250 && day <= 1800 ? 1525 : day;
      long lastDay = d1 ? 1500 : 1825;
      persons.add(
          new Person(
              Math.min(eventDay, lastDay),
              eventDay < lastDay,
              d1,
              random.nextBoolean(),
              60 + index % 7));
      lines.add("0," + persons.getLast().formatCsv() + ",1825");
    }
    double expected = fitInR(lines, directory).at("/0/table/values/0").asDouble();
    CompiledQuery query =
        compileMeasure(
            "{%s, time: days, event: died, bins: [0, 1825]}".formatted(MEASURE_FIELDS.get("table")),
            1);

    assertThat(
            simulateCohorts(
                "Cox",
                query,
                createPopulation(query, persons::get),
                List.of(expected),
                100_000,
                20))
        .allMatch(Outcome::isNominal);
  }

  /** The allowance was developed on the seeds below 150, so these designs are held out. */
  @ParameterizedTest
  @CsvSource({"table, 20", "newton, 4"})
  void coxFitCoversInRandomDesignsWithAHazardPeak(
      String kind, int runCount, @TempDir Path directory) throws Exception {
    List<PeakDesign> designs =
        IntStream.range(1000, 1000 + DESIGN_COUNT).mapToObj(PeakDesign::drawDesign).toList();

    List<Outcome> outcomes = simulateCoxDesigns(designs, kind, 1_000_000, runCount, directory);

    assertThat(outcomes.stream().filter(x -> !x.isNominal())).isEmpty();
    assertThat(outcomes.stream().mapToDouble(x -> x.releasedCount).average().orElseThrow())
        .isGreaterThanOrEqualTo(0.9 * runCount);
  }

  /** A recent drug under a rising hazard, a steeply falling hazard, and times of visits. */
  @ParameterizedTest
  @CsvSource({
    "newton, 3, 3034, 2.5, 0.5, 600, 2500, 1",
    "newton, 0.35, 2000, 2, 0.08, 0, 0, 1",
    "table, 1, 5320, 1.9, 0.25, 2500, 800, 182"
  })
  void coxFitCoversAStrongEffect(
      String kind,
      double weibullShape,
      double scaleDays,
      double logRatio,
      double exposedShare,
      int exposedDays,
      int unexposedDays,
      int visitDays,
      @TempDir Path directory)
      throws Exception {
    var design =
        new StrongEffectDesign(
            1,
            weibullShape,
            scaleDays,
            logRatio,
            exposedShare,
            exposedDays,
            unexposedDays,
            visitDays);

    assertThat(simulateCoxDesigns(List.of(design), kind, 20_000, 40, directory))
        .allMatch(x -> x.releasedCount >= 30)
        .allMatch(Outcome::isNominal);
  }

  /** The allowances were developed on the seeds from 2,000 to 2,099. */
  @ParameterizedTest
  @CsvSource({"table, 20", "newton, 4"})
  void coxFitCoversInRandomDesignsWithAStrongEffect(
      String kind, int runCount, @TempDir Path directory) throws Exception {
    List<StrongEffectDesign> designs =
        IntStream.range(3000, 3000 + DESIGN_COUNT)
            .mapToObj(StrongEffectDesign::drawDesign)
            .toList();

    List<Outcome> outcomes = simulateCoxDesigns(designs, kind, 60_000, runCount, directory);

    assertThat(outcomes.stream().filter(x -> !x.isNominal())).isEmpty();
    assertThat(outcomes.stream().mapToDouble(x -> x.releasedCount).average().orElseThrow())
        .isGreaterThanOrEqualTo(0.9 * runCount);
  }

  /** The hazard rises, and the persons above the mean age are followed for at most 400 days. */
  @ParameterizedTest
  @ValueSource(doubles = {2, 5, 10})
  void newtonCoxFitCoversASkewedNumberWithUnequalFollowUp(double epsilon, @TempDir Path directory)
      throws Exception {
    var design = new SkewedNumberDesign(1, 3, 1560, 7, 0.15, 400, 2500);

    assertThat(simulateSkewedDesigns(List.of(design), epsilon, 20, directory))
        .allMatch(x -> x.releasedCount >= 15)
        .allMatch(Outcome::isNominal);
  }

  /** The allowance was developed on other seeds. */
  @Test
  void newtonCoxFitCoversInRandomDesignsWithASkewedNumber(@TempDir Path directory)
      throws Exception {
    List<SkewedNumberDesign> designs =
        IntStream.range(9000, 9016).mapToObj(SkewedNumberDesign::drawDesign).toList();

    List<Outcome> outcomes = simulateSkewedDesigns(designs, 5, 6, directory);

    assertThat(outcomes.stream().filter(x -> !x.isNominal())).isEmpty();
    assertThat(outcomes.stream().mapToDouble(x -> x.releasedCount).average().orElseThrow())
        .isGreaterThanOrEqualTo(0.8 * 6);
  }

  @Test
  void newtonCoxFitCoversIfNoiseHidesTheTailOfASkewedNumber(@TempDir Path directory)
      throws Exception {
    var design = new SkewedNumberDesign(15_000, 3.72, 1316, 6.49, 0.155, 520, 2500);

    assertThat(simulateSkewedDesigns(List.of(design), 1, 30, directory))
        .allMatch(Outcome::isNominal);
  }

  /** Winsorizes {@code age}, so that no allowance for clamping hides a bias. */
  private static List<Outcome> simulateSkewedDesigns(
      List<SkewedNumberDesign> designs, double epsilon, int runCount, Path directory)
      throws Exception {
    JsonNode values = fitDesignsInR(designs, directory);
    CompiledQuery query =
        compileMeasure(
            ("{type: cox_regression, time: days, event: died, bins: [0, 1826],"
                    + " covariates: {d1: d1, d2: d2, age: %s}}")
                .formatted(formatWinsorized("age", 34, 91)),
            epsilon);
    return designs.parallelStream()
        .flatMap(design -> {
          List<Double> expected =
              values
                  .at("/%d/newton/values".formatted(design.seed()))
                  .valueStream()
                  .map(JsonNode::asDouble)
                  .toList();
          TestPopulation population = createPopulation(query, design.createPersons()::get);
          return simulateCohorts(design.toString(), query, population, expected, 20_000, runCount)
              .stream();
        })
        .toList();
  }

  /** The exposed are followed for at most 600 days, so their later cells have only noise. */
  @Test
  void coxTableIsReleasedIfALevelHasNoFollowUpInLateIntervals(@TempDir Path directory)
      throws Exception {
    assertThat(simulateLateIntervals(directory))
        .allMatch(x -> x.releasedCount >= 95)
        .allMatch(Outcome::isNominal);
  }

  private static List<Outcome> simulateLateIntervals(Path directory) throws Exception {
    var design = new StrongEffectDesign(1, 3, 3020, 2.5, 0.5, 600, 2500, 1);
    double expected = fitDesignsInR(List.of(design), directory).at("/1/table/values/0").asDouble();
    CompiledQuery query =
        compileMeasure(
            "{type: cox_regression, time: days, event: died, bins: [0, 600, 3650],"
                + " covariates: {d1: d1}}",
            1);
    TestPopulation population = createPopulation(query, design.createPersons()::get);
    return simulateCohorts("Cox", query, population, List.of(expected), 20_000, 100);
  }

  private static JsonNode fitDesignsInR(List<? extends CoxDesign> designs, Path directory)
      throws Exception {
    var lines = new ArrayList<>(List.of(CSV_HEADER));
    for (CoxDesign design : designs) {
      String suffix = "," + design.listEdges().getLast();
      design.createPersons().forEach(x -> lines.add(design.seed() + "," + x.formatCsv() + suffix));
    }
    return fitInR(lines, directory);
  }

  /** Returns the outcome of the exposure's coefficient in each design. */
  private static List<Outcome> simulateCoxDesigns(
      List<? extends CoxDesign> designs, String kind, int cohortSize, int runCount, Path directory)
      throws Exception {
    JsonNode values = fitDesignsInR(designs, directory);
    return designs.parallelStream()
        .flatMap(design -> {
          CompiledQuery query =
              compileMeasure(
                  "{%s, time: days, event: died, bins: %s}"
                      .formatted(MEASURE_FIELDS.get(kind), design.listEdges()),
                  1);
          double expected = values.at("/%d/%s/values/0".formatted(design.seed(), kind)).asDouble();
          TestPopulation population = createPopulation(query, design.createPersons()::get);
          return simulateCohorts(
              design.toString(), query, population, List.of(expected), cohortSize, runCount)
              .stream();
        })
        .toList();
  }

  /** All events are early. Half of a rare level has one, so its dispersion exceeds the cohort's. */
  @ParameterizedTest
  @ValueSource(strings = {"d1: d1", "d1: d1, age: {value: age, min: 0, max: 90}"})
  void poissonIntervalAllowsForTheDispersionOfItsLevel(String covariates) {
    CompiledQuery query =
        compileMeasure(
            "{type: poisson_regression, time: days, event: died, max: 365, covariates: {%s}}"
                .formatted(covariates),
            5);
    var random = new SplittableRandom(1);
    TestPopulation population =
        createPopulation(
            query,
            index -> {
              boolean d1 = index % 25 == 0;
              boolean died = index / 25 % (d1 ? 2 : 10) == 0;
              return new Person(died ? 1 : 365, died, d1, false, random.nextLong(40, 90));
            });
    double expected = Math.log((1 + 9 * 365.0) / (1 + 365));

    Coverage coverage =
        IntStream.range(0, 200)
            .mapToObj(_ ->
                population.releaseCell(query, TestPopulation.sampleWeights(50_000, random), random))
            .map(cell -> Coverage.checkInterval(cell.at("/confidence_intervals/1"), expected))
            .reduce(Coverage.EMPTY, Coverage::addRuns);

    assertThat(coverage).matches(x -> x.releasedCount() == 200).matches(Coverage::isNominal);
  }

  /** The hazard cap censors the exposed's late follow-up, in which they have few events. */
  @ParameterizedTest
  @CsvSource({"0.35, 1", "0.35, 1.5", "0.5, 2"})
  void newtonPoissonFitCoversIfTheHazardFalls(double weibullShape, double logRatio) {
    CompiledQuery query =
        compileMeasure(
            "{type: poisson_regression, time: days, event: died, max: 1826,"
                + " covariates: {d1: d1, age: {value: age, min: 0, max: 90}}}",
            1);
    var random = new SplittableRandom(1);
    double[] eventCounts = new double[2];
    double[] personDays = new double[2];
    TestPopulation population =
        createPopulation(
            query,
            index -> {
              int level = index % 12 == 0 ? 1 : 0;
              double hazard = random.nextExponential() / Math.exp(level * logRatio);
              long days = (long) Math.min(1825, 2000 * Math.pow(hazard, 1 / weibullShape));
              eventCounts[level] += days < 1825 ? 1 : 0;
              personDays[level] += (double) days;
              return new Person(days, days < 1825, level == 1, false, random.nextLong(40, 90));
            });
    double expected = Math.log(eventCounts[1] / personDays[1] * personDays[0] / eventCounts[0]);

    Coverage coverage =
        IntStream.range(0, 40)
            .mapToObj(_ ->
                population.releaseCell(query, TestPopulation.sampleWeights(20_000, random), random))
            .map(cell -> Coverage.checkInterval(cell.at("/confidence_intervals/1"), expected))
            .reduce(Coverage.EMPTY, Coverage::addRuns);

    assertThat(coverage).matches(x -> x.releasedCount() >= 36).matches(Coverage::isNominal);
  }

  /** Half of the persons die on the first day, so the events vary twice as much as Poisson's. */
  @Test
  void incidenceCoversIfEventsAreEarly() {
    CompiledQuery query = compileMeasure("{type: incidence, time: days, event: died, max: 365}", 1);
    TestPopulation population =
        createPopulation(
            query, index -> new Person(index % 2 == 0 ? 1 : 365, index % 2 == 0, false, false, 60));
    var random = new SplittableRandom(1);

    Coverage coverage =
        IntStream.range(0, 400)
            .mapToObj(_ ->
                population.releaseCell(query, TestPopulation.sampleWeights(10_000, random), random))
            .map(cell -> Coverage.checkInterval(cell.path("confidence_interval"), 365.25 / 366))
            .reduce(Coverage.EMPTY, Coverage::addRuns);

    assertThat(coverage).matches(x -> x.releasedCount() == 400).matches(Coverage::isNominal);
  }

  private static TestPopulation createPopulation(CompiledQuery query, IntFunction<Person> persons) {
    return new TestPopulation(
        query.plan(),
        IntStream.range(0, TestPopulation.SIZE).mapToObj(persons).map(Person::toRecord).toList());
  }

  /** Returns the outcomes of each of {@link #COHORT_SIZES}. */
  private static List<List<Outcome>> simulateDesign(
      SurvivalDesign design, String kind, int runCount) {
    CompiledQuery query =
        compileMeasure(
            "{%s, time: days, event: died, bins: %s}"
                .formatted(MEASURE_FIELDS.get(kind), design.listEdges()),
            1);
    TestPopulation population = createPopulation(query, design.createPersons()::get);
    List<Double> expected =
        designValues
            .at("/%d/%s/values".formatted(design.seed(), kind))
            .valueStream()
            .map(JsonNode::asDouble)
            .toList();
    return COHORT_SIZES.stream()
        .map(
            size -> simulateCohorts(design.toString(), query, population, expected, size, runCount))
        .toList();
  }

  private static List<Outcome> simulateCohorts(
      String name,
      CompiledQuery query,
      TestPopulation population,
      List<Double> expected,
      int cohortSize,
      int runCount) {
    var random = new SplittableRandom(31L * name.hashCode() + cohortSize);
    int[] releasedCounts = new int[expected.size()];
    int[] missCounts = new int[expected.size()];
    for (int run = 0; run < runCount; run++) {
      JsonNode cell =
          population.releaseCell(query, TestPopulation.sampleWeights(cohortSize, random), random);
      for (int index = 0; index < expected.size(); index++) {
        JsonNode bounds =
            cell.has("intervals")
                ? cell.get("intervals")
                    .get(cell.get("intervals").size() - 1)
                    .get("confidence_interval")
                : cell.path("confidence_intervals").path(index);
        if (bounds.path(0).isNumber()) {
          double value = expected.get(index);
          releasedCounts[index]++;
          missCounts[index] +=
              bounds.get(0).asDouble() <= value && value <= bounds.get(1).asDouble() ? 0 : 1;
        } else {
          assertThat(cell.get("suppressed").asBoolean() || cell.findValue("warning") != null)
              .as("%s gives a reason", cell)
              .isTrue();
        }
      }
    }
    return IntStream.range(0, expected.size())
        .mapToObj(i ->
            new Outcome(
                "estimate %d of %d persons in %s".formatted(i, cohortSize, name),
                releasedCounts[i],
                missCounts[i]))
        .toList();
  }
}
