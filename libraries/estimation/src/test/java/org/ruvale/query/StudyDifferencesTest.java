package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;
import static org.ruvale.query.TestQueries.compileMeasure;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.simulation.PlaintextRelease;
import tools.jackson.databind.JsonNode;

/**
 * No two counts of a study differ by 1 to 9 persons. The variable {@code id} numbers the persons.
 */
@Tag("statistical")
class StudyDifferencesTest {
  private static final int PERSON_COUNT = 4_000;

  /** Each has the placeholders of an event and of a condition without which a value is null. */
  private static final List<String> MEASURE_FORMATS =
      List.of(
          "{type: count}",
          "{type: rate, event: %s}",
          "{type: mean, value: %s, min: 0, max: 1}",
          "{type: mean, value: CASE WHEN %2$s THEN age END, min: 0, max: 90}",
          "{type: quantiles, value: CASE WHEN %2$s THEN age END, bins: [0, 40, 91], probabilities: [0.5]}",
          "{type: incidence, event: %s, time: CASE WHEN %s THEN age END, max: 90}",
          "{type: survival, event: %s, time: CASE WHEN %s THEN age END, bins: [0, 60]}",
          "{type: rate, event: %s, standardize: {by: {old: CASE WHEN %s THEN age > 40 END}, weights: [1, 2]}}",
          "{type: logistic_regression, outcome: %s, covariates: {old: CASE WHEN %s THEN age > 40 END}}",
          "{type: linear_regression, outcome: %s, covariates: {old: CASE WHEN %s THEN age > 40 END}}");

  private record Condition(String text, BitSet persons) {}

  private record StudyMeasure(String text, BitSet events, BitSet complete) {}

  /** A number that a reader takes from a result, and the persons whose units it counts. */
  private record Count(String source, long value, BitSet persons) {}

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @CsvSource({
    "1e15, 1, true",
    "1e15, 3, true",
    "10, 1, true",
    "2, 1, true",
    "10, 2, true",
    "1e15, 1, false",
    "1e15, 3, false",
    "10, 1, false",
    "2, 1, false",
    "10, 2, false"
  })
  void noTwoCountsOfARandomStudyDifferByFewPersons(
      double epsilon, int unitLimit, boolean sharesGenerator) {
    // With a shared generator, the studies depend on how many noise samples each plan draws.
    assertThat(checkRandomStudies(epsilon, unitLimit, sharesGenerator))
        .isGreaterThan(sharesGenerator && epsilon < EXACT_EPSILON ? 580 : 600);
  }

  @ExpectedToFail(
      value = "The thresholds on sums of three counts withhold about 4% of the counts",
      withExceptions = AssertionError.class)
  @Test
  void noisyRandomStudiesOfASharedGeneratorShowOver600Counts() {
    assertThat(checkRandomStudies(10, 1, true)).isGreaterThan(600);
    assertThat(checkRandomStudies(2, 1, true)).isGreaterThan(600);
    assertThat(checkRandomStudies(10, 2, true)).isGreaterThan(600);
  }

  /** Checks each pair of counts in 100 studies, and returns the number of shown counts. */
  private static int checkRandomStudies(double epsilon, int unitLimit, boolean sharesGenerator) {
    var random = new SplittableRandom(21);
    var noise = sharesGenerator ? random : new SplittableRandom(21);
    int withheldCount = 0;
    int shownCount = 0;
    for (int run = 0; run < 100; run++) {
      Map<String, StudyMeasure> measures = new LinkedHashMap<>();
      IntStream.range(0, 5).forEach(index -> measures.put("m" + index, createMeasure(random)));
      int firstId = random.nextInt(3) * random.nextInt(8);
      String study =
          measures.entrySet().stream()
              .map(x -> "  " + x.getKey() + ": " + x.getValue().text + "\n")
              .collect(
                  Collectors.joining(
                      "", "measures:\n", "attrition: {kept: id >= " + firstId + "}"));
      BitSet cohort = selectRange(firstId, PERSON_COUNT);

      JsonNode result = releaseResult(study, epsilon, unitLimit, noise);

      var counts =
          new ArrayList<>(
              List.of(new Count("attrition", result.at("/attrition/0/count").asLong(), cohort)));
      measures.forEach((name, measure) ->
          counts.addAll(
              readCounts(name, measure, cohort, result.get("measures").get(name).get(0))));
      for (Count left : counts) {
        counts.forEach(right -> checkPair(left, right, counts.getFirst(), study + "\n" + result));
      }
      shownCount += counts.size();
      withheldCount += result.toString().contains("the difference from a count of") ? 1 : 0;
    }
    assertThat(withheldCount).as("studies that withhold a count").isBetween(20, 90);
    return shownCount;
  }

  @ParameterizedTest
  @ValueSource(strings = {"id < %d", "id >= %d", "id < 1000 OR id >= 5000 - %d"})
  void laterRateIsNullWithAReasonUnlessEnoughPersonsDiffer(String event) {
    String study =
        "measures: {a: {type: rate, event: id < 1000}, b: {type: rate, event: " + event + "}}";

    JsonNode few = releaseExactly(study.formatted(1004));

    assertThat(few).isEqualTo(releaseExactly(study.formatted(1009)));
    assertThat(few.at("/a/0/events").asInt()).isEqualTo(1000);
    assertThat(few.at("/b/0/warning").asString())
        .startsWith(
            "events, rate, confidence_interval: null, because the difference from a count of 'a'");
    assertThat(releaseExactly(study.formatted(1011)).at("/b/0/events").asInt()).isIn(1011, 2989);
  }

  @Test
  void threeRatesDoNotGiveASmallCount() {
    JsonNode measures =
        releaseExactly(
            "measures: {a: {type: rate, event: id < 500}, b: {type: rate, event: id BETWEEN 500 AND"
                + " 1199}, all: {type: rate, event: id < 1203}}");

    assertThat(
            measures.at("/all/0/events").asInt(0)
                - measures.at("/a/0/events").asInt(0)
                - measures.at("/b/0/events").asInt(0))
        .isNotEqualTo(3);
  }

  /** The last event differs from a combination of the others by the persons from 3,900 on. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id < 500; id BETWEEN 500 AND 1199; id < 1200",
        "id < 500; id >= 1200; id BETWEEN 500 AND 1199",
        "id < 900; id BETWEEN 500 AND 1199; id BETWEEN 500 AND 899; id < 1200",
        "id < 100; id BETWEEN 100 AND 299; id BETWEEN 300 AND 699; id BETWEEN 700 AND 1499;"
            + " id BETWEEN 1500 AND 1549; id BETWEEN 1550 AND 1574; id < 1575"
      })
  void combinationIsWithheldUnlessItIsOfEnoughPersonsOrProvablyOfNone(String events) {
    List<String> conditions = Splitter.on("; ").splitToList(events);
    String study =
        IntStream.range(0, conditions.size())
            .mapToObj(
                index -> "m%d: {type: rate, event: %s".formatted(index, conditions.get(index)))
            .collect(Collectors.joining("}, ", "measures: {", "%s}}"));
    String last = "/m" + (conditions.size() - 1) + "/0";
    String toggle = ") <> (id BETWEEN 3900 AND %d)";
    String toggled =
        study.replace(conditions.getLast() + "%s", "(" + conditions.getLast() + toggle);

    JsonNode few = releaseExactly(toggled.formatted(3900));

    assertThat(few).isEqualTo(releaseExactly(toggled.formatted(3908)));
    assertThat(few.at(last + "/warning").asString()).contains("'m0' combined with one of 'm1'");
    assertThat(few.findValues("events")).filteredOn(JsonNode::isNull).hasSize(1);
    assertThat(releaseExactly(toggled.formatted(3910)).findValues("warning")).isEmpty();
    assertThat(releaseExactly(study.formatted("")).findValues("warning")).isEmpty();
  }

  /** Compares with each person's contribution to each sum of shown counts with signs. */
  @ParameterizedTest
  @CsvSource({"1e15, 1", "1e15, 2", "5, 1"})
  void noSumOfRandomCountsIsOfFewPersons(double epsilon, int unitLimit) {
    var random = new SplittableRandom(3);
    int combinationCount = 0;
    for (int run = 0; run < 40; run++) {
      List<Condition> events =
          Stream.generate(() -> createCondition("id", random)).limit(5).toList();
      String study =
          IntStream.range(0, events.size())
              .mapToObj(
                  index -> "m%d: {type: rate, event: %s}".formatted(index, events.get(index).text))
              .collect(Collectors.joining(", ", "measures: {", "}"));

      JsonNode measures = releaseResult(study, epsilon, unitLimit, random.split()).get("measures");

      List<BitSet> shown =
          IntStream.range(0, events.size())
              .filter(index -> measures.at("/m" + index + "/0/events").isNumber())
              .mapToObj(index -> events.get(index).persons)
              .toList();
      for (List<Integer> signs :
          Lists.cartesianProduct(Collections.nCopies(shown.size(), List.of(-1, 0, 1)))) {
        var personCounts = new int[2 * shown.size() + 1];
        for (int id = 0; id < PERSON_COUNT; id++) {
          int sum = shown.size();
          for (int index = 0; index < shown.size(); index++) {
            sum += shown.get(index).get(id) ? signs.get(index) : 0;
          }
          personCounts[sum]++;
        }
        assertThat(PERSON_COUNT - Ints.max(personCounts))
            .as("signs %s in%n%s%n%s", signs, study, measures)
            .isNotIn(1, 2, 3, 4, 5, 6, 7, 8, 9);
      }
      combinationCount += measures.toString().contains("combined with") ? 1 : 0;
    }
    assertThat(combinationCount).as("studies that withhold a combination").isPositive();
  }

  @Test
  void setsThatTheCohortMakesEqualOrComplementaryAreShown() {
    JsonNode measures =
        releaseExactly(
            "cohort: id < 1000 OR id >= 2500\nmeasures: {a: {type: rate, event: id < 1000},"
                + " b: {type: rate, event: id >= 2500}, c: {type: rate, event: id < 2000}}");

    assertThat(measures.findValues("events")).hasToString("[1000, 1500, 1000]");
    assertThat(
            releaseExactly(
                    "measures: {a: {type: mean, value: 'LEAST(GREATEST(id, 999), 1000)', min: 999, max: 1000},"
                        + " b: {type: rate, event: id > 999}}")
                .at("/b/0/events")
                .asInt(0))
        .isEqualTo(3000);
  }

  @ExpectedToFail(value = "Sums of values are not compared", withExceptions = AssertionError.class)
  @Test
  void twoMeansDoNotGiveASmallCount() {
    JsonNode measures =
        releaseExactly(
            "measures: {a: {type: mean, value: age, min: 0, max: 100}, b: {type: mean, value: age + 1"
                + " + CASE WHEN id < 3 THEN 1 ELSE 0 END, min: 0, max: 100}}");

    double difference = measures.at("/b/0/mean").asDouble(0) - measures.at("/a/0/mean").asDouble(0);
    assertThat(Math.round((difference - 1) * PERSON_COUNT)).isNotEqualTo(3);
  }

  @ExpectedToFail(
      value = "The digits of an exact ratio determine its denominator",
      withExceptions = AssertionError.class)
  @Test
  void digitsOfAnEstimateDoNotGiveASmallMissingCount() {
    JsonNode cell =
        releaseExactly(
                "measures: {n: {type: count}, a: {type: mean, value: CASE WHEN id >= 3 THEN id < 1004"
                    + " END, min: 0, max: 1}}")
            .at("/a/0");
    double mean = cell.get("mean").asDouble();

    assertThat(
            IntStream.range(1, 10)
                .mapToDouble(missing -> mean * (cell.get("count").asInt() - missing))
                .filter(sum -> Math.abs(sum - Math.rint(sum)) < 1e-4))
        .isEmpty();
  }

  @ExpectedToFail(
      value = "The events and the survival determine the persons at risk",
      withExceptions = AssertionError.class)
  @Test
  void roundedSurvivalDoesNotGiveASmallMissingCount() {
    JsonNode interval =
        releaseExactly(
                "cohort: id < 500\nmeasures: {n: {type: count}, a: {type: survival, event: id < 403,"
                    + " time: CASE WHEN age <> 0 OR id > 200 THEN CASE WHEN id < 403 THEN 0 ELSE 1 END"
                    + " END, bins: [0, 1]}}")
            .at("/a/0/intervals/0");
    double survival = Math.round(1000 * interval.path("survival").asDouble(0)) / 1000.0;

    long denominator = Math.round(interval.path("events").asInt(0) / (1 - survival));
    assertThat(interval.path("at_risk").asInt(0) - denominator).isNotEqualTo(3);
  }

  /** With an event of many terms, no truth table shows that a life table's counts add up. */
  @Test
  void curvesThatShareTheirCountsHaveAResult() {
    String event =
        IntStream.rangeClosed(1, 8)
            .mapToObj("%1$d * id + age < %1$d * 2000"::formatted)
            .collect(Collectors.joining(" AND "));
    String curve = "{type: survival, event: " + event + ", time: age, bins: [0, 20, 40]}";

    JsonNode measures = releaseExactly("measures: {a: " + curve + ", b: " + curve + "}");

    assertThat(measures.at("/a/0/intervals/0/events").asInt(0)).as("%s", measures).isPositive();
    assertThat(measures.get("b")).isEqualTo(measures.get("a"));
  }

  /** Three persons of age 40 have the event; the curve's last bin excludes them. */
  @ParameterizedTest
  @ValueSource(strings = {"[0, 19, 39]", "[0, 9, 19, 29, 39]", "[0, 19, 39, 59]"})
  void eventsOfSeveralIntervalsAreComparedWithOtherCounts(String bins) {
    String curve = "a: {type: survival, event: id < 2000, time: age, bins: " + bins + "}";
    String rate = "b: {type: rate, event: id < 2000 AND (age < 40 OR age = 40 AND id < %d)}";
    String study = "measures: {%s, %s}";

    JsonNode rateLast = releaseExactly(study.formatted(curve, rate.formatted(240)));
    JsonNode curveLast = releaseExactly(study.formatted(rate.formatted(240), curve));

    assertThat(rateLast.at("/a/0/intervals/1/events").isNumber()).isTrue();
    assertThat(rateLast.at("/b/0/events").isNull()).isTrue();
    assertThat(curveLast.at("/b/0/events").asInt(0)).isEqualTo(1003);
    assertThat(curveLast.at("/a/0/intervals/1/events").isNull()).isTrue();
    assertThat(releaseExactly(study.formatted(curve, rate.formatted(2000))).findValues("warning"))
        .isEmpty();
  }

  @Test
  void closeCountsOfDifferentPersonsAreShown() {
    JsonNode measures =
        releaseExactly(
            "measures: {a: {type: rate, event: id < 1000}, b: {type: rate, event: id BETWEEN 500 AND 1503}}");

    assertThat(measures.findValues("events")).hasToString("[1000, 1004]");
  }

  /** Several of the diagnoses have nearly equal counts. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 20_000, 50_000})
  void tableOneLosesNoValueAndHasOneDenominator(int cohortSize) {
    String rates =
        List.of("male", "event", "died", "d1", "d2", "d3", "d4", "d5", "d6", "d7").stream()
            .map("%1$s: {type: rate, event: %1$s}"::formatted)
            .collect(Collectors.joining(", "));
    CompiledQuery query =
        compileMeasure(
            "{age: {type: mean, value: age, min: 0, max: 90}, bmi: {type: mean, value: bmi, min: 10, max: 80}, "
                + rates
                + "}\nattrition: {adult: age >= 25}",
            1);
    var population = new TestPopulation(query.plan());
    var random = new SplittableRandom(cohortSize);

    for (int run = 0; run < 100; run++) {
      long[] totals = population.sumTotals(TestPopulation.sampleWeights(cohortSize, random));
      JsonNode result = PlanSimulator.releaseResult(query, totals, random);

      assertThat(result.findValues("warning")).isEmpty();
      assertThat(result.get("measures").findParents("count"))
          .hasSizeGreaterThanOrEqualTo(cohortSize < 20_000 ? 7 : 12)
          .extracting(cell -> cell.get("count").asLong() + cell.path("missing").asLong(0))
          .containsOnly(result.at("/attrition/0/count").asLong());
    }
  }

  @Test
  void refusesTooManyComparisons() {
    String curves =
        "{a: {type: survival, time: days, event: died, bins: %1$s}, b: {type: survival, time: age, event: male, bins: %1$s}}";

    assertThatThrownBy(
            () -> compileMeasure(curves.formatted(IntStream.range(0, 60).boxed().toList()), 1))
        .hasMessageContaining("counts in each group, more than 256");
    assertThatThrownBy(() ->
            compileMeasure(
                curves.formatted(IntStream.range(0, 25).boxed().toList())
                    + "\ngroup_by: {a: d1, b: d2, c: d3}",
                1))
        .hasMessageContaining("pairs of counts in all groups");
  }

  private static void checkPair(Count left, Count right, Count total, String description) {
    var difference = (BitSet) left.persons.clone();
    difference.xor(right.persons);
    for (int personCount :
        List.of(difference.cardinality(), total.persons.cardinality() - difference.cardinality())) {
      assertThat(personCount == 0 || personCount >= 10)
          .as(
              "%s and %s differ by %s persons in%n%s",
              left.source, right.source, personCount, description)
          .isTrue();
    }
    if (difference.isEmpty()) {
      assertThat(left.value)
          .as("%s and %s in%n%s", left.source, right.source, description)
          .isEqualTo(right.value);
    }
  }

  private static List<Count> readCounts(
      String name, StudyMeasure measure, BitSet cohort, JsonNode cell) {
    BitSet complete = intersectSets(cohort, measure.complete);
    BitSet counted = cell.hasNonNull("missing") ? complete : cohort;
    BitSet events = intersectSets(complete, measure.events);
    BitSet exits =
        complete.stream()
            .filter(id -> getAge(id) < 60)
            .collect(BitSet::new, BitSet::set, BitSet::or);
    var censored = (BitSet) exits.clone();
    censored.andNot(events);
    var counts = new ArrayList<Count>();
    Map.of(
            "/count",
            counted,
            "/events",
            events,
            "/xty/0",
            events,
            "/intervals/0/at_risk",
            counted,
            "/intervals/0/events",
            intersectSets(exits, events),
            "/intervals/0/censored",
            censored)
        .forEach((pointer, persons) -> {
          if (cell.at(pointer).isNumber()) {
            counts.add(new Count(name + pointer, cell.at(pointer).asLong(), persons));
          }
        });
    if (measure.text.endsWith("max: 1}") && cell.hasNonNull("mean")) {
      long sum = Math.round(cell.get("mean").asDouble() * cell.get("count").asLong());
      counts.add(new Count(name + "/mean", sum, events));
    }
    if (cell.hasNonNull("crude_rate")) {
      long denominator =
          Math.round(cell.get("events").asLong() / cell.get("crude_rate").asDouble());
      counts.add(new Count(name + "/crude_rate", denominator, counted));
    }
    return counts;
  }

  private static StudyMeasure createMeasure(RandomGenerator random) {
    String format = MEASURE_FORMATS.get(random.nextInt(MEASURE_FORMATS.size()));
    Condition event = createCondition("id", random);
    // Another spelling, since the compiler refuses a time that is provably null without the event.
    Condition complete = createCondition("2 * id - id", random);
    return new StudyMeasure(
        format.formatted(event.text, complete.text),
        event.persons,
        format.contains("CASE") ? complete.persons : selectRange(0, PERSON_COUNT));
  }

  /** Returns a range or its complement, whose ends are at or near multiples of 1,000. */
  private static Condition createCondition(String value, RandomGenerator random) {
    int from = 1000 * random.nextInt(2) + random.nextInt(2) * random.nextInt(14);
    int to = 1000 * random.nextInt(2, 5) - random.nextInt(2) * random.nextInt(14);
    BitSet persons = selectRange(from, to);
    boolean isNegated = random.nextInt(4) == 0;
    persons.flip(0, isNegated ? PERSON_COUNT : 0);
    return new Condition(
        value + " %sBETWEEN %d AND %d".formatted(isNegated ? "NOT " : "", from, to - 1), persons);
  }

  private static BitSet selectRange(int from, int to) {
    var persons = new BitSet();
    persons.set(from, to);
    return persons;
  }

  private static BitSet intersectSets(BitSet left, BitSet right) {
    var intersection = (BitSet) left.clone();
    intersection.and(right);
    return intersection;
  }

  private static long getAge(long id) {
    return 37 * id % 80;
  }

  private static JsonNode releaseExactly(String study) {
    return releaseResult(study, EXACT_EPSILON, 1, new SplittableRandom(1)).get("measures");
  }

  private static JsonNode releaseResult(
      String study, double epsilon, int unitLimit, RandomGenerator random) {
    CompiledQuery query =
        COMPILER.compile(
            """
            index: {select: %s}
            variables:
              id: {aggregate: index, value: "COALESCE(cost, 0)"}
              age: {aggregate: index, value: age}
            %s
            epsilon: %s
            """
                .formatted(unitLimit == 1 ? "first" : "all, limit: " + unitLimit, study, epsilon));
    List<List<long[]>> persons =
        LongStream.range(0, PERSON_COUNT)
            .mapToObj(id -> Map.of("cost", id, "age", getAge(id), "start_date", 0L))
            .map(
                x -> PlanSimulator.evaluateColumns(query.plan(), Collections.nCopies(unitLimit, x)))
            .toList();
    return PlanSimulator.buildResult(
        query, PlaintextRelease.releasePersons(query.plan(), persons, random));
  }
}
