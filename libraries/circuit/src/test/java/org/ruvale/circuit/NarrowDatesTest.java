package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.expression.ColumnEncoding.DATE_RANGE;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.simulation.PlaintextRecord;

/**
 * A study period narrows the dates of the circuits. The reference is the same query with its period
 * written as a difference, from which the planner infers nothing.
 */
class NarrowDatesTest {
  private record Study(long firstDay, long lastDay, String anchor, long from, long to) {
    Plan compilePlan(boolean showsPeriod) {
      String period =
          showsPeriod
              ? "%s BETWEEN '%s' AND '%s'"
                  .formatted(anchor, LocalDate.ofEpochDay(firstDay), LocalDate.ofEpochDay(lastDay))
              : "%s - DATE '1969-12-31' BETWEEN %d AND %d"
                  .formatted(anchor, firstDay + 1, lastDay + 1);
      String window = "window: {anchor: %s, from: %d, to: %d}";
      return SampleQuery.compilePlan(
          """
          index: {select: %s, where: "age < 60 AND %s"}
          variables:
            age: {aggregate: index, value: age}
            visits: {aggregate: count, %s}
            latest: {aggregate: last, value: age, where: age > 9, %s}
          measures:
            age: {type: mean, value: age, min: 0, max: 90}
            visits: {type: mean, value: visits, min: 0, max: 90}
            latest: {type: mean, value: latest, min: 0, max: 90}
          epsilon: 1000
          """
              .formatted(
                  List.of("first", "last", "all, limit: 2").get(Math.floorMod(firstDay, 3)),
                  period,
                  window.formatted(anchor, from, to),
                  window.formatted(anchor, from + (to - from) / 2, to)));
    }

    /** Most dates are at an edge of the period or of a window, or equal one modulo 2^9 to 2^15. */
    PlaintextRecord generateRecord(Random random) {
      Map<String, Long> values = new HashMap<>(Map.of("age", random.nextLong(91)));
      if (random.nextInt(30) > 0) {
        long day =
            (random.nextBoolean() ? firstDay : lastDay)
                + List.of(0L, 0L, from, to, random.nextLong(from, to + 1)).get(random.nextInt(5))
                + random.nextInt(-1, 2)
                + (random.nextInt(3) == 0 ? random.nextLong(-2, 3) << random.nextInt(9, 16) : 0);
        long start = Math.clamp(day, DATE_RANGE.min(), DATE_RANGE.max());
        values.put("start_date", start);
        values.put("end_date", Math.min(DATE_RANGE.max(), start + random.nextInt(2)));
      }
      return new PlaintextRecord(values, Map.of());
    }
  }

  @Test
  void plaintextTotalsEqualThoseOfWholeDates() {
    Random random = new Random(1);
    for (int run = 0; run < 150; run++) {
      Study study = generateStudy(random);
      Plan narrow = study.compilePlan(true);
      Plan whole = study.compilePlan(false);
      assertThat(ReferenceEvaluator.computeTotals(narrow, generateBuckets(study, narrow)))
          .as("%s", study)
          .isEqualTo(ReferenceEvaluator.computeTotals(whole, generateBuckets(study, whole)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void sharedTotalsEqualThoseOfWholeDates(int seed) {
    Study study = generateStudy(new Random(seed * 7_919L));
    Plan narrow = study.compilePlan(true);
    Plan whole = study.compilePlan(false);
    long[] expected = ReferenceEvaluator.computeTotals(whole, generateBuckets(study, whole));

    assertThat(Arrays.stream(expected).filter(total -> total != 0)).hasSizeGreaterThan(5);
    assertThat(
            QueryCircuitTest.computeTotals(
                new InMemoryNetwork(), narrow, generateBuckets(study, narrow), seed % 2 == 0))
        .isEqualTo(expected);
  }

  @Test
  void aPeriodOfTwoYearsSavesAFifthOfTheBits() {
    long firstDay = LocalDate.of(2023, 3, 1).toEpochDay();
    var study = new Study(firstDay, firstDay + 730, "start_date", -365, -1);
    var shape = new Chunk.Shape(48, true, Set.of());

    assertThat(new QueryCircuit(study.compilePlan(true), 0).estimateDenseBitsPerPerson(shape))
        .isLessThan(
            new QueryCircuit(study.compilePlan(false), 0).estimateDenseBitsPerPerson(shape)
                * 4
                / 5);
  }

  /** A quarter of the periods touch an end of the range of dates. */
  private static Study generateStudy(Random random) {
    long length = random.nextLong(2L << random.nextInt(13));
    long firstDay =
        Math.clamp(
            random.nextLong(DATE_RANGE.min() - 10_000, DATE_RANGE.max() + 10_000),
            DATE_RANGE.min(),
            DATE_RANGE.max() - length);
    long span = random.nextLong(4L << random.nextInt(11));
    long from =
        List.of(0L, 1L, -span - 1, -span / 2, random.nextLong(-3_000, 3_000))
            .get(random.nextInt(5));
    return new Study(
        firstDay,
        firstDay + length,
        random.nextInt(4) == 0 ? "end_date" : "start_date",
        from,
        from + span);
  }

  private static List<TestBucket> generateBuckets(Study study, Plan plan) {
    Random random = new Random(study.firstDay());
    return IntStream.of(1, 2, 7, 40)
        .mapToObj(slotCount ->
            TestBucket.generate(
                random, slotCount, 30, _ -> study.generateRecord(random).evaluateColumns(plan)))
        .toList();
  }
}
