package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.query.simulation.PlaintextTally;
import tools.jackson.databind.JsonNode;

/** Each person has one record a year from the age of 40, and {@code limit} keeps the first two. */
class TruncatedShareTest {
  private static final int PERSON_COUNT = 20_000;
  private static final int LIMIT = 2;
  private static final int RUN_COUNT = 100;

  /** Every fifth person has {@code recordCount} records; the others have one, at the age of 42. */
  @ParameterizedTest
  @CsvSource({
    "TRUE, 0, 6",
    "age >= 42, 42, 6",
    "age >= 41, 41, 3",
    "age >= 42 AND NOT returned, 42, 6",
    "TRUE, 0, 30",
    "age >= 42, 42, 45"
  })
  void intervalCoversTheShareOfTheCohortsRecords(String cohort, int minAge, int recordCount) {
    IntUnaryOperator getRecordCount = person -> person % 5 == 0 ? recordCount : 1;
    LongPredicate qualifies = index -> 40 + index >= minAge;
    double truncatedCount = LongStream.range(LIMIT, recordCount).filter(qualifies).count();
    double unitCount = 4 + LongStream.range(0, LIMIT).filter(qualifies).count();
    double expected = truncatedCount / (truncatedCount + unitCount);

    JsonNode exact = releaseResults(cohort, getRecordCount, EXACT_EPSILON).getFirst();
    List<JsonNode> noisy = releaseResults(cohort, getRecordCount, 1);

    assertThat(exact.get("truncated_share").asDouble()).isCloseTo(expected, within(0.0051));
    assertThat(exact.at("/cells/0/count").asDouble()).isEqualTo(unitCount * PERSON_COUNT / 5);
    assertThat(noisy).allMatch(result -> result.has("warning"));
    assertThat(noisy)
        .filteredOn(result -> coversShare(result, expected))
        .hasSizeGreaterThanOrEqualTo(RUN_COUNT * 95 / 100);
  }

  @Test
  void intervalIsOpenIfPersonsHaveMoreRecordsThanAreCounted() {
    JsonNode result =
        releaseResults("TRUE", person -> person < 20 ? 2_000 : 1, EXACT_EPSILON).getFirst();

    assertThat(coversShare(result, 20 * 1_998 / 59_980.0)).as("%s", result).isTrue();
    assertThat(result.get("truncated_share").isNull()).isTrue();
    assertThat(result.get("warning").asString()).contains("or more");
  }

  /** The true share is 0.5%, which the noise hides. */
  @Test
  void hiddenShareIsBoundedByItsNoiseAndNotCalledLeftOut() {
    List<JsonNode> results = releaseResults("TRUE", person -> person < 100 ? 3 : 1, 1);

    assertThat(results).filteredOn(x -> coversShare(x, 100 / 20_200.0)).hasSize(RUN_COUNT);
    assertThat(results)
        .filteredOn(x -> x.at("/truncated_share_interval/1").asDouble() < 0.08)
        .hasSizeGreaterThanOrEqualTo(RUN_COUNT * 9 / 10);
    assertThat(results).noneMatch(x -> x.path("warning").asString("").contains("left out"));
  }

  private static boolean coversShare(JsonNode result, double share) {
    JsonNode interval = result.get("truncated_share_interval");
    return interval.get(0).asDouble() <= share && share <= interval.get(1).asDouble();
  }

  private static List<JsonNode> releaseResults(
      String cohort, IntUnaryOperator getRecordCount, double epsilon) {
    CompiledQuery query =
        COMPILER.compile(
            """
            index: {select: all, limit: %d}
            variables:
              age: {aggregate: index, value: age}
              returned: {aggregate: exists, window: {anchor: start_date, from: 1, to: 5}}
            cohort: %s
            measure: {type: count}
            epsilon: %s
            """
                .formatted(LIMIT, cohort, epsilon));
    long[] totals =
        new PlaintextTally(query.plan())
            .computeTotals(
                IntStream.range(0, PERSON_COUNT)
                    .mapToObj(person -> createRecords(getRecordCount.applyAsInt(person)))
                    .map(records -> PlanSimulator.evaluateColumns(query.plan(), records))
                    .toList());
    var random = new SplittableRandom(1);
    return IntStream.range(0, RUN_COUNT)
        .mapToObj(_ -> PlanSimulator.releaseResult(query, totals, random))
        .toList();
  }

  private static List<Map<String, Long>> createRecords(int count) {
    return LongStream.range(0, count)
        .mapToObj(x -> Map.of("age", count == 1 ? 42 : Math.min(90, 40 + x), "start_date", 10 * x))
        .toList();
  }
}
