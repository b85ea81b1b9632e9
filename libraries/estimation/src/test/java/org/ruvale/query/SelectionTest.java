package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.TestQueries.COMPILER;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextTally;

/** A plan's selection keeps every person who adds to a total, and excludes others. */
class SelectionTest {
  private static final String DEFINITIONS =
      """
      code_lists: {a: [A10], b: [B10]}
      episodes: {stay: {where: record_type = 'inpatient', max_gap: 1}}
      variables:
        a: {aggregate: exists, where: "has_code(diagnoses, a)"}
        b: {aggregate: count, where: "has_code(diagnoses, b)"}
        old: {aggregate: exists, where: age > 70}
        age: {aggregate: max, value: age}
        long_stay: {aggregate: exists, from: stay, where: end_date - start_date > 3}
        either: {aggregate: exists, from: stay, where: "has_code(diagnoses, a) OR end_date > '1970-01-10'"}
        moved: {aggregate: exists, where: "has_code(diagnoses, b) AND site <> %s"}
      measure: {type: count}
      epsilon: 1
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        " | a | 1",
        " | a AND b >= 2 AND NOT old | 2",
        " | a OR b > 0 | 1",
        " | a AND (old OR b = 0) | 1",
        " | a AND b > 0 AND old AND long_stay | 3",
        " | age < 30 | 1",
        " | long_stay | 1",
        " | either AND NOT a | 1",
        "select: first, where: age > 50 | old | 1",
        "select: last, where: age > 50 | a | 2",
        "select: first | moved | 2",
        "select: first, from: stay | NOT moved | 1",
        "select: first, from: stay, where: end_date - start_date > 3 AND age > 20 | TRUE | 1",
        "select: all, limit: 2, from: stay, where: NOT (end_date < '1970-01-09' AND age > 20) | a | 2",
      })
  void selectionIsASupersetOfTheCohort(String index, String cohort, int conditionCount) {
    Plan plan = compilePlan(index, "cohort: " + cohort);
    assertThat(plan.selection().conditions()).hasSize(conditionCount);

    Random random = new Random(1);
    int countedPersonCount = 0;
    int excludedPersonCount = 0;
    for (int person = 0; person < 1_000; person++) {
      List<long[]> records =
          Stream.generate(() -> generateRecord(random).evaluateColumns(plan))
              .limit(1 + random.nextInt(6))
              .toList();
      boolean isSelected =
          plan.selection().conditions().stream().allMatch(x -> holdsForAny(x, records));
      long[] totals = new PlaintextTally(plan).computeTotals(List.of(records));
      boolean isCounted = Arrays.stream(totals).anyMatch(total -> total != 0);

      assertThat(isSelected || !isCounted).as("person %d", person).isTrue();
      countedPersonCount += isCounted ? 1 : 0;
      excludedPersonCount += isSelected ? 0 : 1;
    }
    assertThat(countedPersonCount).isPositive();
    assertThat(excludedPersonCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cohort: NOT a",
        "cohort: b < 2",
        "cohort: a OR NOT old",
        "cohort: age IS NULL",
        "cohort: NOT long_stay",
        "attrition: {exposed: a}"
      })
  void conditionThatNeedsNoRecordSelectsNothing(String field) {
    assertThat(compilePlan(null, field).selection()).isNull();
  }

  private static Plan compilePlan(String index, String field) {
    String definitions =
        index == null
            ? DEFINITIONS.formatted("'north'")
            : DEFINITIONS.formatted("index.site") + "index: {" + index + "}\n";
    return COMPILER.compile(definitions + field).plan();
  }

  private static boolean holdsForAny(Expression condition, List<long[]> records) {
    return records.stream()
        .map(x -> new ExpressionInterpreter(input -> x[((Input.SharedColumn) input).index()]))
        .anyMatch(record -> record.evaluateExpression(condition) == 1);
  }

  /** No record lasts over 3 days, so that only an episode of several records does. */
  private static PlaintextRecord generateRecord(Random random) {
    Map<String, Long> values = new HashMap<>();
    values.put("site", random.nextLong(3));
    values.put("record_type", random.nextLong(2));
    if (random.nextInt(8) > 0) {
      long start = random.nextLong(12);
      values.put("start_date", start);
      values.put("end_date", start + random.nextLong(4));
      values.put("age", random.nextLong(91));
    }
    String code = List.of("A10", "B10", "C10").get(random.nextInt(3));
    return new PlaintextRecord(values, Map.of("diagnoses", List.of(code)));
  }
}
