package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.query.TestQueries.COMPILER;

import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;
import tools.jackson.databind.JsonNode;

/** Variables that name variables, index dates and periods, on one person with known answers. */
class DependentVariablesTest {
  private static final String MONTHS = "periods: {every: month, from: 2024-01-01, count: 4}";

  /** The records have the costs 1 to 5. */
  private static final List<Map<String, Long>> RECORDS =
      List.of(
          createRecord("2023-01-10", 1),
          createRecord("2023-12-31", 2),
          createRecord("2024-01-31", 3),
          createRecord("2024-02-29", 4),
          createRecord("2024-04-01", 5));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          sites: [north]            | aggregate: sum, value: cost, window: {anchor: second, from: 1, to: 60} | 7
          sites: [north]            | aggregate: sum, value: cost, window: {anchor: second + 1, to: 58, from: 0} | 3
          sites: [north]            | aggregate: count, window: {anchor: never, from: 0}                    | 0
          sites: [north]            | aggregate: count, where: start_date > second AND never IS NULL        | 3
          sites: [north]            | aggregate: last, value: start_date - second                           | 92
          sites: [north]            | aggregate: count, where: cost > 3                                     | 2
          sites: [north]            | aggregate: min_span, count: 3                                         | 60
          sites: [north]            | aggregate: min_span, count: 3, where: cost <> 3                       | 92
          sites: [north]            | aggregate: min_span, count: 6                                         | null
          sites: [north]            | aggregate: first, value: age_on(second)                               | 17
          sites: [north]            | aggregate: max, value: age_on('2024-02-29')                           | 17
          sites: [north]            | aggregate: max, value: age_on('2024-03-01')                           | 18
          sites: [north]            | aggregate: last, value: age_on('1990-01-01')                          | -1
          index: {select: last}     | aggregate: index, value: start_date - second                          | 92
          index: {date: 2024-01-31} | aggregate: sum, value: cost, window: {anchor: start_date, from: -31, to: 0} | 5
          index: {date: 2024-01-31} | aggregate: last, value: start_date - index.date                       | 61
          MONTHS                    | aggregate: sum, value: cost, window: period                           | 3 4 null 5
          MONTHS                    | aggregate: count, window: {anchor: period.start_date, from: -32, to: -1} | 1 2 2 1
          MONTHS                    | aggregate: last, value: age_on(period.start_date)                     | 17 17 18 18
          MONTHS                    | aggregate: last, value: period.end_date - period.start_date           | 30 28 30 29
          """)
  void variableHasItsValue(String units, String definition, String expectedValues) {
    CompiledQuery query =
        COMPILER.compile(
            """
            %s
            variables:
              a: {%s}
              second: {aggregate: first, value: start_date, where: cost = 2}
              never: {aggregate: first, value: start_date, where: cost = 9}
              cost: {aggregate: min, value: cost}
            group_by: {a: {value: a, bins: %s}}
            measure: {type: count}
            epsilon: 1e15
            """
                .formatted(
                    units.replace("MONTHS", MONTHS),
                    definition,
                    IntStream.range(-1, 100).boxed().toList()));
    long[] totals =
        Arrays.stream(PlanSimulator.computeTotals(query.plan(), RECORDS))
            .map(x -> 20 * x)
            .toArray();

    assertThat(
            PlanSimulator.releaseCells(query, totals, new Random(1))
                .valueStream()
                .filter(cell -> cell.has("count"))
                .map(cell -> cell.at("/group/a").toString().replaceAll("\"\\[|,.*", ""))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedValues);
  }

  @ExpectedToFail(
      value = "The cap of 90 applies to each age, and not to the birth month",
      withExceptions = AssertionError.class)
  @Test
  void ageOnAnEarlierDateDoesNotSeparateAgesAbove90() {
    Plan plan =
        COMPILER
            .compile(
                """
                variables: {a: {aggregate: last, value: age_on(start_date - 7305)}}
                cohort: a >= 80
                measure: {type: count}
                epsilon: 1
                """)
            .plan();
    List<long[]> totals =
        Stream.of(1920, 1930)
            .map(year -> {
              Map<String, Long> values = new HashMap<>(createRecord("2024-01-01", 1));
              values.put("age", 90L);
              values.put(
                  ColumnEncoding.BIRTH_MONTH.name(),
                  ColumnEncoding.computeBirthMonth(LocalDate.of(year, 1, 1)));
              return PlanSimulator.computeTotals(plan, List.of(values));
            })
            .toList();

    assertThat(totals.getFirst()).isEqualTo(totals.getLast());
  }

  @Test
  void incidenceHasThePersonTimeOfEachPeriod() {
    CompiledQuery query =
        COMPILER.compile(
            MONTHS
                + """

                variables: {seen: {aggregate: exists, window: period}}
                measure: {type: incidence, event: seen, time: period.end_date - period.start_date + 1, max: 31}
                epsilon: 1e15
                """);
    long[] seen = PlanSimulator.computeTotals(query.plan(), RECORDS);
    long[] unseen = PlanSimulator.computeTotals(query.plan(), RECORDS.subList(0, 1));
    long[] totals =
        IntStream.range(0, seen.length).mapToLong(i -> 50 * (seen[i] + unseen[i])).toArray();

    JsonNode cells = PlanSimulator.releaseCells(query, totals, new Random(1));

    assertThat(cells.findValuesAsString("period"))
        .containsExactly("2024-01-01", "2024-02-01", "2024-03-01", "2024-04-01");
    assertThat(cells.findValues("person_years"))
        .map(x -> Math.round(365.25 * x.asDouble()))
        .containsExactly(3100L, 2900L, 3000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          variables: {a: {aggregate: exists, where: b}, b: {aggregate: exists, where: a}} | a -> b -> a
          variables: {a: {aggregate: exists, where: NOT a}}                      | depends on itself
          variables: {dose: {aggregate: exists}, a: {aggregate: exists, where: dos}} | did you mean 'dose'
          variables: {n: {aggregate: count}, a: {aggregate: exists, window: {anchor: n}}} | expected a date
          variables: {a: {aggregate: exists, window: {anchor: start_date + 1}}}  | cannot read a record's own columns
          variables: {a: {aggregate: exists, window: period}}                    | needs periods
          variables: {a: {aggregate: exists, window: month}}                     | expected period, or a mapping
          variables: {a: {aggregate: min_span}}                                  | as in count: 3
          variables: {a: {aggregate: last, value: age_on(age)}}                  | expected a date
          variables: {age: {aggregate: last, value: age_on(end_date)}, a: {aggregate: exists, where: age > 1}} | rename the variable
          cohort: age_on('2024-01-01') > 1                                       | move it into a variable
          index: {date: 2024-02-30}                                              | not a valid date
          index: {date: 2024-01-01, where: age > 1}                              | put conditions in cohort
          index: {date: 2024-01-01};variables: {a: {aggregate: index, value: age}} | use aggregate: last
          index: {date: 2024-01-01};variables: {a: {aggregate: exists, where: age > index.age}} | write index.date
          periods: {every: year, from: 2024-01-01, count: 60}                    | lower count
          periods: {every: day, from: 2024-01-01, count: 257}                    | from 1 to 256
          MONTHS;index: {select: all, limit: 2}                                  | use select: first or last
          MONTHS;index: {select: first, where: start_date < period.start_date}   | move the condition to a variable
          MONTHS;attrition: {all: TRUE}                                          | move its conditions to cohort
          MONTHS;group_by: {period: TRUE}                                        | periods adds the group period
          MONTHS;cohort: period.length > 1                                       | only period.start_date and period.end_date
          """)
  void invalidQueryIsRefusedWithItsFix(String fields, String expectedMessage) {
    String query =
        fields.replace("MONTHS", MONTHS).replace(';', '\n')
            + "\nmeasure: {type: count}\nepsilon: 1";

    assertThatThrownBy(() -> COMPILER.compile(query))
        .isInstanceOf(InvalidQueryException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void cohortSelectsThePersonsWhoHaveTheAnchorOfARequiredVariable() {
    Plan plan =
        COMPILER
            .compile(
                """
                variables:
                  dose: {aggregate: first, value: start_date, where: "has_code(medications, 'C09')"}
                  years: {aggregate: last, value: age_on(dose)}
                cohort: years >= 40
                measure: {type: count}
                epsilon: 1
                """)
            .plan();

    var column = (Input.SharedColumn) plan.selection().conditions().getFirst().getInput();
    assertThat(plan.columns().get(column.index()).text()).contains("has_code medications C09");
  }

  @Test
  void newtonFitIsRefusedWithPeriods() {
    assertThatThrownBy(() ->
            COMPILER.compile(
                TestQueries.formatQuery("logistic regression, a number", 1, 1) + MONTHS))
        .hasMessageContaining("cannot be fitted in each of several periods");
  }

  @ParameterizedTest
  @CsvSource({"3, shared bits", "60, use fewer periods or variables"})
  void tooManyPeriodsTimesVariablesAreRefusedQuickly(int variableCount, String expectedMessage) {
    String query =
        IntStream.range(0, variableCount)
                .mapToObj(
                    "  v%1$d: {aggregate: exists, where: cost = %1$d, window: period}\n"::formatted)
                .collect(Collectors.joining("", "variables:\n", "cohort: TRUE"))
            + IntStream.range(0, variableCount)
                .mapToObj(" AND v%d"::formatted)
                .collect(Collectors.joining())
            + "\nperiods: {every: week, from: 2020-01-06, count: 256}\nmeasure: {type: count}\nepsilon: 1";

    Assertions.assertTimeout(
        Duration.ofSeconds(10),
        () ->
            assertThatThrownBy(() -> COMPILER.compile(query))
                .hasMessageContaining(expectedMessage));
  }

  @Test
  void canonicalTextKeepsTheCaseOfAnAnchorAndCompilesToTheSamePlan() {
    String query =
        MONTHS
            + """

            variables:
              d: {aggregate: first, value: start_date}
              D: {aggregate: last, value: start_date, window: period}
              a: {aggregate: exists, window: {anchor: %s, from: 1}}
            measure: {type: rate, event: a}
            epsilon: 1
            """;
    List<CompiledQuery> queries =
        Stream.of("d", "D").map(x -> COMPILER.compile(query.formatted(x))).toList();

    assertThat(queries.get(0).canonicalText()).isNotEqualTo(queries.get(1).canonicalText());
    assertThat(queries)
        .allMatch(
            x -> COMPILER.compile(x.canonicalText()).plan().digest().equals(x.plan().digest()));
  }

  private static Map<String, Long> createRecord(String date, long cost) {
    return Map.of(
        "start_date",
        LocalDate.parse(date).toEpochDay(),
        "cost",
        cost,
        ColumnEncoding.BIRTH_MONTH.name(),
        ColumnEncoding.computeBirthMonth(LocalDate.of(2006, 2, 10)));
  }
}
