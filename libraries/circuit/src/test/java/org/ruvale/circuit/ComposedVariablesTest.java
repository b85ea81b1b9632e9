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

/** Compares the circuits of periods, and of variables that read variables, with the reference. */
class ComposedVariablesTest {
  private static final LocalDate FIRST_DATE = LocalDate.of(2023, 1, 1);

  private static final String MONTHLY_RATE =
      """
      periods: {every: month, from: 2023-01-01, count: %d}
      variables:
        age: {aggregate: last, value: age_on(period.start_date)}
        sex: {aggregate: last, value: sex}
        observed: {aggregate: exists, where: "start_date <= period.start_date AND end_date >= period.start_date"}
        prescribed: {aggregate: exists, where: "has_code(medications, 'N02A')", window: period}
      cohort: observed AND age >= 18
      group_by: {sex: sex}
      measure: {type: rate, event: prescribed}
      epsilon: 1
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "index: {select: first, where: age < 70} | index.start_date | RECORDS",
        "index: {select: all, limit: 3} | index.end_date | UNITS",
        "index: {date: 2023-02-10} | index.date | RECORDS",
        "periods: {every: month, from: 2023-01-01, count: 4} | period.start_date | UNITS",
        "periods: {every: week, from: 2023-01-20, count: 3} | period.end_date | RECORDS",
      })
  void totalsEqualTheReference(String units, String date, ShuffleStage stage) {
    Plan plan =
        SampleQuery.compilePlan(
            """
            %1$s
            variables:
              dose: {aggregate: first, value: start_date, where: age < 60, window: {anchor: %2$s, from: -20}}
              switch: {aggregate: min, value: start_date, where: age >= 60, window: {anchor: dose, from: 1}}
              bleeds: {aggregate: count, window: {anchor: switch, from: 0, to: 30}}
              years: {aggregate: last, value: age_on(%2$s)}
              age_at_dose: {aggregate: first, value: age_on(dose)}
              excess: {aggregate: sum, value: age - age_at_dose, where: bleeds > 0 OR end_date > dose}
              span: {aggregate: min_span, count: 3, window: {anchor: %2$s, to: 40}}
            cohort: dose IS NOT NULL
            group_by: {age: {value: years, bins: [0, 18, 65]}}
            measures:
              bleeds: {type: rate, event: bleeds > 1}
              excess: {type: mean, value: excess, min: -900, max: 900}
              span: {type: mean, value: span, min: 0, max: 70000}
            epsilon: 1000
            """
                .formatted(units, date));

    assertTotalsEqualTheReference(plan, stage);
  }

  @Test
  void monthlyRatesEqualTheReference() {
    assertTotalsEqualTheReference(
        SampleQuery.compilePlan(MONTHLY_RATE.formatted(6)), ShuffleStage.RECORDS);
  }

  /** The birth month and the sex are selected once, and a period's number needs no gate. */
  @Test
  void aFurtherPeriodCostsAFractionOfTheFirst() {
    var shape = new Chunk.Shape(4, false, Set.of());
    long[] bitCounts =
        IntStream.of(1, 36)
            .mapToObj(count -> SampleQuery.compilePlan(MONTHLY_RATE.formatted(count)))
            .mapToLong(plan -> new QueryCircuit(plan, 0).estimateDenseBitsPerPerson(shape))
            .toArray();

    assertThat((bitCounts[1] - bitCounts[0]) / 35).isLessThan(25).isLessThan(bitCounts[0] / 8);
  }

  private static void assertTotalsEqualTheReference(Plan plan, ShuffleStage stage) {
    Random random = new Random(1);
    List<TestBucket> buckets =
        IntStream.of(1, 2, 3, 4, 5, 8, 12, 48)
            .mapToObj(slotCount ->
                TestBucket.generate(
                    random,
                    slotCount,
                    600 / slotCount,
                    _ -> generateRecord(random).evaluateColumns(plan)))
            .toList();

    long[] expected = ReferenceEvaluator.computeTotals(plan, buckets);
    assertThat(Arrays.stream(expected).filter(total -> total != 0)).hasSizeGreaterThan(20);
    assertThat(TestRuns.computeCompactedTotals(plan, buckets, stage)).isEqualTo(expected);
  }

  private static PlaintextRecord generateRecord(Random random) {
    Map<String, Long> values = new HashMap<>(Map.of("sex", random.nextLong(3)));
    if (random.nextInt(10) > 0) {
      values.put("age", random.nextLong(91));
      LocalDate birthDate = FIRST_DATE.plusMonths(6).minusDays(random.nextInt(100 * 365));
      values.put(ColumnEncoding.BIRTH_MONTH.name(), ColumnEncoding.computeBirthMonth(birthDate));
    }
    if (random.nextInt(20) > 0) {
      long start =
          random.nextInt(20) == 0
              ? ColumnEncoding.DATE_RANGE.min()
              : FIRST_DATE.toEpochDay() + random.nextInt(150);
      values.put("start_date", start);
      values.put("end_date", start + random.nextInt(60));
    }
    return new PlaintextRecord(
        values, random.nextBoolean() ? Map.of("medications", List.of("N02AA01")) : Map.of());
  }
}
