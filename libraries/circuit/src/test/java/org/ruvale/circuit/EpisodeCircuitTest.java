package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.simulation.PlaintextRecord;

/** Compares the circuits of episodes and index references with the plaintext reference. */
class EpisodeCircuitTest {
  /** The stored form of this date has bit 15 clear, and that of a date 20 days later has it set. */
  private static final long FIRST_DAY = LocalDate.of(1989, 9, 5).toEpochDay();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "where: age < 70 | select: first, from: stay, where: age < 40 | 1000",
        "max_gap: 1 | select: last, from: stay, where: end_date - start_date > 3 | 128",
        "where: age < 70, max_gap: 7 | select: all, limit: 3, from: stay | 96",
        "where: year(start_date) = 1989, max_gap: 1 | select: first, from: stay | 48",
        "where: start_date = '1989-09-07' | select: first, from: contact | 33",
        "max_gap: 100000 | select: last, where: age > 30 | 64",
        "where: FALSE | select: first | 20",
      })
  void totalsEqualTheReference(String episodes, String index, int maxSlotCount) {
    Plan plan = compilePlan(episodes, index);
    Random random = new Random(maxSlotCount);
    List<TestBucket> buckets =
        IntStream.of(1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 24, maxSlotCount)
            .mapToObj(slotCount ->
                TestBucket.generate(
                    random,
                    slotCount,
                    Math.max(8, 600 / slotCount),
                    _ -> generateRecord(random, slotCount).evaluateColumns(plan)))
            .toList();

    long[] expected = ReferenceEvaluator.computeTotals(plan, buckets);
    assertThat(Arrays.stream(expected).filter(total -> total != 0)).hasSizeGreaterThan(8);
    assertThat(TestRuns.computeCompactedTotals(plan, buckets, ShuffleStage.RECORDS))
        .isEqualTo(expected);
  }

  @Test
  void aWindowFromAnEpisodesEndHasNoCachedMatrix() {
    Plan plan = SampleQuery.EPISODES.compilePlan();

    assertThat(new QueryCircuit(plan, 0).listDerivations())
        .singleElement()
        .matches(derivation -> derivation.getKey().startsWith("order-"));
  }

  @Test
  void sortingCostsLessThanComparingAllPairs() {
    var circuit = new QueryCircuit(SampleQuery.EPISODES.compilePlan(), 0);

    assertThat(circuit.estimateDenseBitsPerPerson(new Chunk.Shape(1_024, true, Set.of())) / 1_024)
        .isLessThan(3_000);
  }

  /**
   * The dates have many ties, overlaps and gaps for any slot count, and some extremes and nulls.
   */
  private static PlaintextRecord generateRecord(Random random, int slotCount) {
    Map<String, Long> values = new HashMap<>(Map.of("age", random.nextLong(91)));
    long minDay = ColumnEncoding.DATE_RANGE.min();
    long maxDay = ColumnEncoding.DATE_RANGE.max();
    if (random.nextInt(20) > 0) {
      long start =
          switch (random.nextInt(20)) {
            case 0 -> minDay;
            case 1 -> maxDay;
            default -> FIRST_DAY + random.nextInt(5 * slotCount);
          };
      long duration = random.nextInt(random.nextInt(8) == 0 ? 40 : 4);
      values.put("start_date", start);
      values.put("end_date", Math.min(maxDay, start + duration));
    }
    return new PlaintextRecord(values, Map.of());
  }

  private static Plan compilePlan(String episodes, String index) {
    return SampleQuery.compilePlan(
        """
        episodes:
          stay: {%s}
          contact: {max_gap: 2}
        index: {%s}
        variables:
          days: {aggregate: index, value: end_date - start_date}
          age: {aggregate: index, value: age}
          elsewhere:
            aggregate: count
            from: stay
            where: age <> index.age AND end_date > index.end_date + 1
            window: {anchor: end_date, from: 1, to: 30}
          total: {aggregate: sum, from: stay, value: end_date - start_date + age}
          latest: {aggregate: last, from: contact, value: age}
          wait: {aggregate: min, value: start_date - index.end_date, window: {anchor: end_date, from: 1}}
        measures:
          days: {type: mean, value: days + age, min: 0, max: 70000}
          elsewhere: {type: mean, value: elsewhere + latest, min: 0, max: 120}
          total: {type: mean, value: total, min: 0, max: 100000}
          wait: {type: mean, value: wait, min: 0, max: 70000}
        epsilon: 1000
        """
            .formatted(episodes, index));
  }
}
