package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.query.TestQueries.COMPILER;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.plan.Plan;

/** The meaning of {@code episodes}, {@code from} and {@code index.column}, in plaintext. */
class EpisodesTest {
  private static final long INPATIENT = 0;
  private static final long OUTPATIENT = 2;
  private static final String STAY =
      "episodes: {stay: {where: record_type = 'inpatient', max_gap: 1}}\n";
  private static final String COUNT = "\nmeasure: {type: count}\nepsilon: 1\n";

  /** In (site, row) order. The stays are days 10 to 25, 27 to 30, and 60. */
  private static final List<Map<String, Long>> RECORDS =
      List.of(
          createRecord(0, INPATIENT, 21, 25, 1),
          createRecord(0, INPATIENT, 12, 13, 2),
          createRecord(0, OUTPATIENT, 26, 26, 3),
          createRecord(0, INPATIENT, 27, 27, 4),
          createRecord(1, INPATIENT, 60, 60, 5),
          createRecord(1, INPATIENT, 10, 20, 6),
          createRecord(2, INPATIENT, 27, 30, 7),
          Map.of("site", 2L, "record_type", INPATIENT, "age", 8L));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "first, from: stay | index, value: end_date - start_date | 15",
        "first, from: stay | index, from: stay, value: index.age | 6",
        "first | index, value: end_date - start_date | 10",
        "last, from: stay, where: end_date > start_date | index, value: age | 4",
        "first, from: stay, where: age < 6 | index, value: age | 4",
        "first | count, from: stay | 3",
        "first, from: stay | count, from: stay, exclude_index: true | 2",
        "first | sum, from: stay, value: end_date - start_date | 18",
        "first | last, from: stay, value: age | 5",
        "first, from: stay | count, from: stay, window: {anchor: end_date, from: 1, to: 30} | 1",
        "first, from: stay | count, window: {anchor: end_date, from: 1, to: 30} | 3",
        "first | count, window: {anchor: end_date, from: 1, to: 30} | 4",
        "first, from: stay | count, from: stay, where: site <> index.site | 1",
        "first | count, where: site <> INDEX . site | 6",
        "first, from: stay | sum, value: age, where: start_date BETWEEN index.start_date AND index.end_date | 9",
        "first, from: stay | max, from: stay, value: start_date - index.end_date | 35",
        "first | count, where: index.bmi IS NULL AND age > index.age | 2",
        "first | count, where: NOT bmi = index.bmi | 0",
      })
  void variableHasItsDocumentedValue(String index, String variable, long expected) {
    CompiledQuery query =
        compileHistogram("%sindex: {select: %s}".formatted(STAY, index), variable);

    assertThat(computeValue(query, RECORDS)).isEqualTo(expected);
  }

  /** Position 2d stands for day d, so that ranges on consecutive days do not touch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void episodesAreTheRunsOfCoveredDays(int maxGap) {
    CompiledQuery query =
        compileHistogram(
            "episodes: {stay: {max_gap: %d}}".formatted(maxGap),
            "sum, from: stay, value: (end_date - start_date + 1) * age");
    Random random = new Random(maxGap);
    for (int person = 0; person < 300; person++) {
      List<Map<String, Long>> records = new ArrayList<>();
      BitSet covered = new BitSet();
      long[] firstAgeByDay = new long[60];
      for (int age = 1 + random.nextInt(12); age > 0; age--) {
        int start = random.nextInt(firstAgeByDay.length);
        int end = start + random.nextInt(random.nextBoolean() ? 2 : 12);
        records.add(createRecord(0, INPATIENT, start, end, age));
        covered.set(2 * start, 2 * (end + maxGap) + 1);
        firstAgeByDay[start] = Math.max(firstAgeByDay[start], age);
      }
      long expected =
          covered.stream()
              .filter(position -> position == 0 || !covered.get(position - 1))
              .mapToLong(from ->
                  ((covered.nextClearBit(from) + 1 - from) / 2 - maxGap) * firstAgeByDay[from / 2])
              .sum();

      assertThat(computeValue(query, records)).as("%s", records).isEqualTo(expected);
    }
  }

  @Test
  void refusesANullTestOfAnEpisodesEndDate() {
    String format =
        """
        episodes: {stay: {max_gap: 0}}
        index: {select: first, from: stay, where: "%s"}
        variables: {discharge: {aggregate: index, value: end_date}}
        cohort: "%s"
        measure: {type: count}
        epsilon: 1
        """;
    for (String query :
        List.of(
            format.formatted("end_date IS NULL", "TRUE"),
            format.formatted("COALESCE(end_date, '2025-12-31') > start_date", "TRUE"),
            format.formatted("TRUE", "discharge IS NOT NULL"))) {
      assertThatThrownBy(() -> TestQueries.COMPILER.compile(query))
          .isInstanceOf(InvalidQueryException.class)
          .hasMessageContaining("an episode's end_date is never null");
    }
  }

  @Test
  void sitesShareOneBitForEachConjunctionOfTheirConditions() {
    Plan plan =
        COMPILER
            .compile(
                STAY
                    + """
                    index: {select: first, from: stay, where: "has_code(diagnoses, 'I50') AND age > 17"}
                    variables:
                      x: {aggregate: exists, from: stay, where: age > 64 AND site <> index.site AND cost > 9}
                    measure: {type: rate, event: x}
                    epsilon: 1
                    """)
            .plan();

    assertThat(plan.columns().stream().map(RecordExpression::getWidth))
        .containsExactlyInAnyOrder(16, 16, 2, 1, 1, 1);
  }

  @Test
  void unusedEpisodesCostNothing() {
    Plan plan =
        COMPILER.compile(STAY + "variables: {x: {aggregate: count, from: stay}}" + COUNT).plan();

    assertThat(plan.episodes()).isEmpty();
    assertThat(plan.columns()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "episodes: {stay: {}} | the field 'max_gap' is required, as in max_gap: 1",
        "episodes: {stay: {max_gap: -1}} | expected an integer from 0 to 100000",
        "episodes: {stay: {maxgap: 1}} | did you mean 'max_gap'?",
        "episodes: {stay: {where: }} | the field is empty",
        "episodes: [stay] | as in episodes: {stay:",
        "episodes: {a: {max_gap: 0}, b: {max_gap: 1}, c: {max_gap: 2}, d: {max_gap: 3}, e: {max_gap: 4}} | at most 4 entries",
        "episodes: {stay: {where: site = index.site}}, index: {select: first} | index.site can appear only in the variables",
        "index: {select: first, from: stay} | unknown episodes stay; from names an entry",
        "episodes: {stay: {max_gap: 1}}, index: {select: first, from: stays} | did you mean 'stay'?",
        "index: {select: first, where: index.age > 1} | index.age can appear only in the variables",
        "variables: {x: {aggregate: max, value: index.age}} | of a query with an index",
        "index: {select: first}, variables: {x: {aggregate: max, value: index.agee}} | did you mean 'age'?",
        "index: {select: first}, variables: {x: {aggregate: max, value: index.birth_date}} | is an identifier",
        "index: {select: first}, variables: {x: {aggregate: max, value: index.}} | expected a column",
        "variables: {x: {aggregate: max, value: stay.age}} | only index and period can qualify a name",
        "index: {select: first}, cohort: index.age > 1 | {aggregate: index, value: age}",
        "episodes: {stay: {max_gap: 1}}, index: {select: first, from: stay}, variables: {x: {aggregate: count, exclude_index: true}} | needs the same from",
        "episodes: {stay: {max_gap: 1}}, index: {select: first}, variables: {x: {aggregate: index, from: stay, value: age}} | needs the same from",
      })
  void invalidDocumentNamesTheFix(String fields, String expectedMessage) {
    assertThatThrownBy(
            () -> COMPILER.compile("{measure: {type: count}, epsilon: 1, " + fields + "}"))
        .isInstanceOf(InvalidQueryException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static CompiledQuery compileHistogram(String fields, String variable) {
    return COMPILER.compile(
        """
        %s
        variables: {x: {aggregate: %s}}
        group_by: {x: {value: x, bins: %s}}
        measure: {type: count}
        epsilon: 1
        """
            .formatted(fields, variable, IntStream.range(0, 1_000).boxed().toList()));
  }

  /** Returns the index of the person's group, which is the value of the variable. */
  private static long computeValue(CompiledQuery query, List<Map<String, Long>> records) {
    return Longs.indexOf(PlanSimulator.computeTotals(query.plan(), records), 1)
        / query.plan().tabulation().getTotalCount();
  }

  private static Map<String, Long> createRecord(
      long site, long recordType, long start, long end, long age) {
    return Map.of(
        "site", site, "record_type", recordType, "start_date", start, "end_date", end, "age", age);
  }
}
