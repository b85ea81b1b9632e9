package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class SqlSemanticsTest {
  /** A man of 70 at the site "east", with HbA1c 6.5; bmi, cost and record_type are null. */
  private static final Map<String, Long> RECORD =
      Map.of(
          "age",
          70L,
          "sex",
          1L,
          "site",
          1L,
          "hba1c",
          65L,
          "start_date",
          LocalDate.parse("2024-02-29").toEpochDay(),
          "end_date",
          LocalDate.parse("2024-03-03").toEpochDay());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "bmi > 30 | null",
        "NOT bmi > 30 | null",
        "bmi > 30 AND age < 18 | false",
        "bmi > 30 AND age > 18 | null",
        "bmi > 30 OR age > 18 | true",
        "NOT (bmi > 30 OR age < 18) | null",
        "age NOT BETWEEN bmi AND 60 | true",
        "age IN (1, NULL) | null",
        "age NOT IN (1, 2) | true",
        "age IN (70, NULL) | true",
        "record_type <> 'death' | null",
        "bmi + 1 IS NULL AND diagnoses IS NULL AND age IS NOT NULL | true",
        "hba1c >= 6.5 AND hba1c < 6.51 AND hba1c * hba1c = 42.25 | true",
        "2 + 3 * -age - -1 = -207 | true",
        "COALESCE(bmi, cost, hba1c, 0) = 6.5 | true",
        "LEAST(bmi, age, 80) = 70 AND GREATEST(bmi, 1, hba1c) = 6.5 | true",
        "LEAST(bmi, cost) IS NULL | true",
        "end_date - start_date = 3 AND start_date + 1 = '2024-03-01' | true",
        "'2024-03-01' - start_date = 1 AND end_date - 3 = DATE '2024-02-29' | true",
        "year(start_date) = 2024 AND month(start_date + 1) = 3 AND year(end_date) - age = 1954 | true",
        "site | east",
        "site < 'north' AND sex > 'female' | true",
        "CASE WHEN bmi > 30 THEN 'a' WHEN age > 65 THEN 'b' ELSE 'c' END | b",
        "CASE sex WHEN 'female' THEN 1 WHEN 'male' THEN -2.5 END | -2.5",
        "CASE WHEN age < 18 THEN 'child' END | null",
        "COALESCE(record_type, 'unknown') | unknown",
      })
  void expressionHasItsSqlValue(String expression, String expectedLabel) {
    CompiledQuery query =
        TestQueries.COMPILER.compile(
            """
            index: {select: first, where: year(start_date) = 2024}
            variables: {x: {aggregate: index, value: "%s"}}
            group_by: {x: x}
            measure: {type: count}
            epsilon: 1e15
            """
                .formatted(expression));
    long[] totals = PlanSimulator.computeTotals(query.plan(), List.of(RECORD));

    JsonNode cells =
        PlanSimulator.releaseCells(
            query, Arrays.stream(totals).map(x -> 20 * x).toArray(), new Random(1));

    assertThat(cells.valueStream().filter(cell -> cell.has("count")))
        .extracting(cell -> cell.at("/group/x").toString().replace("\"", ""))
        .containsExactly(expectedLabel);
  }
}
