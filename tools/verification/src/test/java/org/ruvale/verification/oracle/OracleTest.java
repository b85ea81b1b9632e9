package org.ruvale.verification.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.ruvale.verification.oracle.EpochLinks.NO_PERSON;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.verification.evaluation.Oracles;
import org.ruvale.verification.oracle.ExpectedResult.GroupCounts;

/** Checks the oracle itself, on cases that are small enough to work out without it. */
class OracleTest {
  private static final String HEADER =
      "record_id,deleted,birth_date,sex,record_type,start_date,end_date,diagnoses,bmi\n";
  private static final String READMISSION =
      """
      index: {select: first, where: "record_type = 'inpatient'"}
      variables:
        readmitted:
          aggregate: exists
          where: record_type = 'inpatient'
          window: {anchor: end_date, from: 1, to: 30}
      measure: {type: rate, event: readmitted}
      """;

  private static final String BMI_VARIABLE = "variables: {bmi: {aggregate: last, value: bmi}}";

  @TempDir Path directory;
  private Oracle oracle;

  @BeforeEach
  void loadRecords() throws IOException {
    oracle = Oracles.createOracle(directory, List.of("a", "b"), DataDictionary.DEFAULT);
    addBatch(
        "a",
        """
        1,,2000-02-29,F,inpatient,2025-02-28,2025-03-05,i50.9|E11,20.5
        2,,1920-01-01,m,inpatient,2025-01-01,,J18.9,
        3,,1980-25-03,x,outpatient,,,,30.0
        """);
    addBatch(
        "b",
        """
        1,,2000-02-29,F,inpatient,2025-04-04,,J1|I50,21.5
        2,,1920-01-01,m,inpatient,2025-02-01,,J19,
        3,,1920-01-01,m,emergency,2025-01-01,,,25.0
        """);
    oracle.addEpoch(new EpochLinks(1, new long[][] {{1, 2, 3}, {1, 2, 2}}));
  }

  @AfterEach
  void closeOracle() throws IOException {
    oracle.close();
  }

  @Test
  void windowIncludesDay30AtAnotherSiteButNotDay31() {
    assertThat(oracle.evaluateQuery(READMISSION, 1).listGroups())
        .containsExactly(new GroupCounts(List.of(), 2, 1));
    assertThat(oracle.evaluateUnlinked(READMISSION, 1).listGroups())
        .containsExactly(new GroupCounts(List.of(), 4, 0));
    assertThat(oracle.evaluateQuery(READMISSION + "sites: [b]", 1).listGroups())
        .containsExactly(new GroupCounts(List.of(), 2, 0));
  }

  @Test
  void birthDateIsADefaultOnlyIfTheSiteStoredNoneOfItsAges() throws IOException {
    String order = "record_id,has_age\n1,1\n2,1\n3,0\n4,0\n5,0\n6,1\n";
    oracle.setRowOrder("a", Files.writeString(directory.resolve("order.csv"), order));
    addBatch(
        "a",
        """
        4,,1955-05-05,F,inpatient,2025-06-01,,,
        5,,1965-05-05,F,inpatient,2025-06-01,,,
        6,,1965-05-05,F,inpatient,2025-06-01,,,
        """);
    oracle.addEpoch(new EpochLinks(2, new long[][] {{1, 2, 3, 4, 5, 6}, {1, 2, 2}}));
    String query = "index: {select: first, where: age BETWEEN 60 AND 70}\nmeasure: {type: count}";
    assertThat(oracle.evaluateQuery(query, 2).listGroups())
        .containsExactly(new GroupCounts(List.of(), 2, 0));
  }

  @Test
  void laterBatchRemovesTheAgeOfAnEarlierRow() throws IOException {
    setRowOrder("1,1,\n2,1,\n3,0,\n4,1,\n5,0,\n4,0,4\n6,1,\n");
    addBatch("a", "4,,1955-05-05,F,inpatient,2025-06-01,,,\n");
    addBatch("a", "5,,1955-05-05,F,inpatient,2025-06-01,,,\n");
    addBatch("a", "6,,1965-05-05,F,inpatient,2025-06-01,,,\n");
    oracle.addEpoch(new EpochLinks(2, new long[][] {{1, 2, 3, 4}, {1, 2, 2}}));
    oracle.addEpoch(
        new EpochLinks(3, new long[][] {{1, 2, 3, EpochLinks.NO_PERSON, 5, 4, 6}, {1, 2, 2}}));
    String query = "index: {select: first, where: age = %d}\nmeasure: {type: count}";
    assertThat(oracle.evaluateQuery(query.formatted(70), 2).listGroups())
        .containsExactly(new GroupCounts(List.of(), 1, 0));
    assertThat(oracle.evaluateQuery(query.formatted(70), 3).listGroups())
        .allMatch(new GroupCounts(List.of(), 0, 0)::equals);
    assertThat(oracle.evaluateQuery(query.formatted(60), 3).listGroups())
        .containsExactly(new GroupCounts(List.of(), 1, 0));
  }

  /** A site repeats rows when it starts or stops encoding their name. */
  @Test
  void copiesThatKeepTheirAgesChangeNoAnswer() throws IOException {
    setRowOrder("1,1,\n2,1,\n3,0,\n4,1,\n5,1,\n1,1,5\n2,1,5\n3,0,5\n4,1,5\n5,1,5\n6,0,\n");
    addBatch("a", "4,,1954-04-04,F,,2025-06-01,,,\n5,,1955-05-05,F,,2025-06-01,,,\n");
    addBatch("a", "6,,,,,,,,\n");
    long[] persons = {NO_PERSON, NO_PERSON, NO_PERSON, NO_PERSON, NO_PERSON, 1, 2, 3, 4, 5, 3};
    oracle.addEpoch(new EpochLinks(2, new long[][] {persons, {1, 2, 2}}));
    assertThat(oracle.evaluateQuery(READMISSION, 2).listGroups())
        .containsExactly(new GroupCounts(List.of(), 2, 1));
    String query = "index: {select: first, where: age BETWEEN 70 AND 71}\nmeasure: {type: count}";
    assertThat(oracle.evaluateQuery(query, 2).listGroups())
        .containsExactly(new GroupCounts(List.of(), 2, 0));
  }

  /** Record 2 is withdrawn, 3 has no valid birth date, 4 is in the file, and 9 is unknown. */
  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1", "4, 0", "9, 0"})
  void copyMustMatchALiveRecord(String recordId, int hasAge) throws IOException {
    setRowOrder("1,1,\n2,1,\n3,0,\n2,0,\n4,0,\n%s,%d,4\n".formatted(recordId, hasAge));
    addBatch("a", "2,true,,,,,,,\n");
    assertThatIllegalStateException()
        .isThrownBy(() -> addBatch("a", "4,,,,,,,,\n"))
        .withMessageContaining("copies 1 rows, of which 0 match");
  }

  @Test
  void withdrawalThatAFileRepeatsMayBeCopied() throws IOException {
    setRowOrder("1,1,\n2,1,\n3,0,\n2,0,\n4,0,\n2,0,4\n");
    addBatch("a", "2,true,,,,,,,\n");
    addBatch("a", "4,,,,,,,,\n2,true,,,,,,,\n");
    long[] persons = {1, NO_PERSON, 2, NO_PERSON, 3, NO_PERSON};
    oracle.addEpoch(new EpochLinks(2, new long[][] {persons, {1, 2, 2}}));
    assertThat(oracle.evaluateQuery("measure: {type: count}", 2).listGroups())
        .containsExactly(new GroupCounts(List.of(), 3, 0));
  }

  @Test
  void copiesMayChangeTheAgesOfOnlyAFewBirthDates() throws IOException {
    setRowOrder("1,1,\n2,1,\n3,0,\n4,1,\n5,1,\n1,0,5\n2,0,5\n4,0,5\n5,0,5\n6,0,\n");
    addBatch("a", "4,,1954-04-04,F,,2025-06-01,,,\n5,,1955-05-05,F,,2025-06-01,,,\n");
    assertThatIllegalStateException()
        .isThrownBy(() -> addBatch("a", "6,,,,,,,,\n"))
        .withMessageContaining("changes the ages of 4 birth dates");
  }

  @Test
  void aggregatesFollowRecordOrderAndNullLogic() {
    assertThat(listValues("{aggregate: first, value: age}")).containsExactly("24", "90", "null");
    assertThat(listValues("{aggregate: first, value: record_type}"))
        .containsExactly("inpatient", "null");
    assertThat(listValues("{aggregate: last, value: bmi}")).containsExactly("21.5", "25", "null");
    assertThat(listValues("{aggregate: sum, value: bmi * 2}")).containsExactly("50", "60", "84");
    assertThat(listValues("{aggregate: max, value: sex}"))
        .containsExactly("female", "male", "null");
    assertThat(listValues("{aggregate: max, value: month(end_date + 27)}"))
        .containsExactly("2", "5", "null");
    assertThat(listValues("{aggregate: count, where: \"has_code(diagnoses, 'J12-J18', 'e1')\"}"))
        .containsExactly("0", "1");
    assertThat(
            listValues("{aggregate: count, where: \"has_code(principal_diagnosis, 'I50', 'J')\"}"))
        .containsExactly("0", "2");
    assertThat(listValues("{aggregate: count, where: \"NOT start_date > '2025-01-01'\"}"))
        .containsExactly("0", "2");
  }

  @Test
  void episodesMergeAcrossSitesUpToTheirGap() {
    String query =
        """
        episodes: {stay: {where: "record_type = 'inpatient'", max_gap: %d}}
        index: {select: first, from: stay}
        variables:
          days: {aggregate: index, value: end_date - start_date}
          bmi: {aggregate: index, value: bmi, where: index.age < 50}
          elsewhere: {aggregate: count, from: stay, where: site <> index.site}
        group_by: {days: days, bmi: bmi, elsewhere: elsewhere}
        measure: {type: count}
        """;
    assertThat(listLabels(query.formatted(29))).containsExactlyInAnyOrder("5 20.5 1", "0 null 1");
    assertThat(listLabels(query.formatted(30))).containsExactlyInAnyOrder("35 20.5 0", "0 null 1");
    assertThat(listLabels(query.formatted(31))).containsExactlyInAnyOrder("35 20.5 0", "31 null 0");
  }

  @Test
  void deferredRowIsInNoPersonAndReplacesNoRow() throws IOException {
    addBatch("b", "1,true,,,,,,,\n2,,,,inpatient,2025-01-31,,,\n");
    addBatch("b", "2,,,,inpatient,2025-01-30,,,\n");
    long[][] withDeferredRow = {{1, 2, 3}, {1, NO_PERSON, 2, NO_PERSON, 2, 2}};
    assertThatIllegalStateException()
        .isThrownBy(
            () -> oracle.addEpoch(new EpochLinks(2, withDeferredRow).withDeferredRows(1, 3, 5)))
        .withMessageContaining("row 4: a deferred");
    long[][] expected = {{1, 2, 3}, {1, NO_PERSON, 2, NO_PERSON, NO_PERSON, 2}};
    assertThatIllegalStateException()
        .isThrownBy(() -> oracle.addEpoch(new EpochLinks(2, expected)))
        .withMessageContaining("row 0: ");
    oracle.addEpoch(new EpochLinks(2, expected).withDeferredRows(1, 3, 5));
  }

  @Test
  void eachEpochSeesItsOwnRowsAndLinks() throws IOException {
    addBatch("b", "1,true,,,,,,,\n2,,,,inpatient,2025-01-31,,,\n");
    assertThatIllegalStateException()
        .isThrownBy(() ->
            oracle.addEpoch(
                new EpochLinks(2, new long[][] {{1, 2, 3}, {1, NO_PERSON, 2, NO_PERSON, 2}})))
        .withMessageContaining("withdrawn row is in a person");
    oracle.addEpoch(
        new EpochLinks(2, new long[][] {{1, 2, 3}, {NO_PERSON, NO_PERSON, 2, NO_PERSON, 2}}));
    oracle.addEpoch(
        new EpochLinks(3, new long[][] {{1, 2, 3}, {NO_PERSON, NO_PERSON, 2, NO_PERSON, 4}}));
    assertThat(
            LongStream.of(1, 2, 3)
                .mapToObj(
                    epoch -> oracle.evaluateQuery(READMISSION, epoch).listGroups().getFirst()))
        .containsExactly(
            new GroupCounts(List.of(), 2, 1),
            new GroupCounts(List.of(), 2, 1),
            new GroupCounts(List.of(), 3, 0));
  }

  @Test
  void comparisonIsExactAtLargeEpsilonAndBoundedAtOrdinaryEpsilon() throws IOException {
    StringBuilder rows = new StringBuilder();
    LongStream.range(4, 501).forEach(id -> rows.append(id).append(",,,,,,,,\n"));
    addBatch("a", rows.toString());
    oracle.addEpoch(
        new EpochLinks(2, new long[][] {LongStream.rangeClosed(1, 500).toArray(), {1, 2, 2}}));
    String exact = "{measure: {type: count}, epsilon: 1e15}";
    String noisy = "{measure: {type: count}, epsilon: 1}";
    assertThat(oracle.findMismatches(exact, formatResult(2, "\"count\": 500"))).isEmpty();
    assertThat(oracle.findMismatches(exact, formatResult(2, "\"count\": 501"))).hasSize(1);
    assertThat(oracle.findMismatches(noisy, formatResult(2, "\"count\": 510"))).isEmpty();
    assertThat(oracle.findMismatches(noisy, formatResult(2, "\"count\": 540"))).hasSize(1);
    assertThat(oracle.findMismatches(noisy, formatResult(2, "\"suppressed\": true"))).hasSize(1);
    assertThat(oracle.findMismatches(noisy, formatResult(1, "\"count\": 3"))).hasSize(1);
    assertThat(oracle.findMismatches(noisy, formatResult(1, "\"suppressed\": true"))).isEmpty();
  }

  @Test
  void attritionCountsAreExactOrRoundedAndPaddedForGroups() throws IOException {
    addNumberedPersons();
    String query = "{%s, attrition: {large: bmi >= 30}, measure: {type: count}, epsilon: 1e15%s}";
    String plain = query.formatted(BMI_VARIABLE, "");
    String grouped =
        query.formatted(BMI_VARIABLE, ", group_by: {g: {value: bmi, bins: [30, %s, 80]}}");
    String result =
        "{'epoch': 2, 'sites': ['a', 'b'], 'attrition': [{'step': 'large', 'count': %d, 'excluded': %d}], 'cells': [%s]}";
    String total = "{'group': {}, 'count': 300}";
    String released =
        "{'group': {'g': '[30,40)'}, 'count': 100}, {'group': {'g': '[40,80)'}, 'count': 200}";
    String suppressed =
        "{'group': {'g': '[30,59.7)'}, 'count': 297}, {'group': {'g': '[59.7,80)'}, 'suppressed': true}";

    assertThat(
            IntStream.range(270, 330)
                .filter(x -> isAccepted(plain, result.formatted(x, 200, total))))
        .containsExactly(300);
    assertThat(isAccepted(plain, result.formatted(300, 199, total))).isFalse();
    assertThat(
            IntStream.range(270, 330)
                .filter(x -> isAccepted(grouped.formatted(40), result.formatted(x, 200, released))))
        .isEqualTo(IntStream.rangeClosed(290, 310).boxed().toList());
    assertThat(
            IntStream.range(270, 330)
                .filter(x ->
                    isAccepted(grouped.formatted("59.7"), result.formatted(x, 200, suppressed))))
        .isEqualTo(IntStream.rangeClosed(290, 320).boxed().toList());
  }

  @Test
  void withheldCountNeedsACloseCountThatTheResultDetermines() throws IOException {
    addNumberedPersons();
    String query =
        "{"
            + BMI_VARIABLE
            + ", measures: {%s, last: {type: rate, event: bmi < %s}}, epsilon: 1e15}";
    String result =
        "{'epoch': 2, 'sites': ['a', 'b'], 'measures': {%s, 'last': [{'group': {}, 'count': 500, 'events': null, 'rate': null, 'confidence_interval': null, 'warning': 'events, rate, confidence_interval: null, because the difference from a count of a combined with one of b'}]}}";
    String rates =
        "a: {type: rate, event: bmi < 20}, b: {type: rate, event: bmi BETWEEN 20 AND 29.9}";
    String rateCell =
        "[{'group': {}, 'count': 500, 'events': 100, 'rate': 0.2, 'confidence_interval': [0.1, 0.3]}]";
    String rateResult = result.formatted("'a': " + rateCell + ", 'b': " + rateCell);
    // A mean of many values does not determine the number of those at min.
    String mean = "a: {type: mean, value: 'GREATEST(bmi, 30)', min: 30, max: 60}";

    assertThat(listMismatches(query.formatted(rates, "30.3"), rateResult))
        .noneMatch(x -> x.contains("withholds"));
    assertThat(listMismatches(query.formatted(rates, "32"), rateResult))
        .anyMatch(x -> x.contains("withholds"));
    assertThat(
            listMismatches(
                query.formatted(mean, "30.3"),
                result.formatted("'a': [{'group': {}, 'count': 500, 'mean': 38.97}]")))
        .anyMatch(x -> x.contains("withholds"));
  }

  @ParameterizedTest
  @CsvSource({
    "60, the noise hides it, false",
    "60, it is biased by values above max, false",
    "59.3, it is biased by values above max, false",
    "40, it is biased by values above max, false",
    "40, the noise hides it, false"
  })
  void nullStandardDeviationNeedsATrueReason(String max, String reason, boolean isExpected)
      throws IOException {
    addNumberedPersons();
    String query =
        "{%s, measure: {type: mean, value: bmi, min: 10, max: %s}, epsilon: 1e15}"
            .formatted(BMI_VARIABLE, max);
    String cell =
        "'count': 500, 'standard_deviation': null, 'note': 'standard_deviation is null: %s'"
            .formatted(reason);

    assertThat(
            listMismatches(query, formatResult(2, cell)).stream()
                .noneMatch(x -> x.contains("standard_deviation")))
        .isEqualTo(isExpected);
  }

  /** The time is null for a bmi from 30 to 39.9. */
  @ParameterizedTest
  @CsvSource({
    "bmi >= 39, without, true",
    "bmi >= 39, with, false",
    "bmi BETWEEN 29 AND 40, with, true",
    "bmi >= 35, without, false",
    "bmi >= 35, with, false"
  })
  void estimateWithheldForNullTimesNeedsATrueReason(
      String event, String direction, boolean isExpected) throws IOException {
    addNumberedPersons();
    String query =
        ("{%s, measure: {type: survival, time: 'CASE WHEN bmi < 30 OR bmi >= 40 THEN bmi END',"
                + " event: %s, bins: [0, 20]}, epsilon: 1e15}")
            .formatted(BMI_VARIABLE, event);
    String cell =
        "'warning': 'because time is null far more often %s the event'".formatted(direction);

    assertThat(
            listMismatches(query, formatResult(2, cell)).stream()
                .noneMatch(x -> x.contains("withholds its estimate")))
        .isEqualTo(isExpected);
  }

  /** Each level has 100 events in 2,500 days, so the coefficient is 0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'coefficients': [2.6817, 0], 'standard_errors': [0.1, 0.14] | true",
        "'coefficients': [2.6817, 0.05], 'standard_errors': [0.1, 100] | false",
        "'coefficients': [2.6817, null], 'standard_errors': [0.1, null], 'warning': 'noise' | false",
        "'coefficients': null, 'warning': 'noise' | false"
      })
  void segmentFitNeedsEachSupportedCoefficientWithinTheOraclesError(
      String fields, boolean isExpected) throws IOException {
    addNumberedPersons();
    String query =
        ("{%s, measure: {type: poisson_regression, time: 10, max: 10, event: bmi < 20 OR bmi >= 50,"
                + " weight: {inverse_probability: 'CASE WHEN bmi < 35 THEN 1.0 ELSE 0.5 END', treatment: TRUE, max: 2},"
                + " covariates: {large: bmi >= 35}}, epsilon: 1e15}")
            .formatted(BMI_VARIABLE);

    assertThat(
            isAccepted(
                query, formatResult(2, "'count': 500, 'terms': ['intercept', 'large'], " + fields)))
        .isEqualTo(isExpected);
  }

  /** Four persons separate {@code a} from {@code b}, so only those two coefficients may be null. */
  @Test
  void withheldCoefficientDoesNotExemptTheOthers() throws IOException {
    addNumberedPersons();
    String query =
        ("{%s, measure: {type: logistic_regression, outcome: bmi < 20 OR bmi BETWEEN 35.2 AND 45.1,"
                + " covariates: {a: bmi >= 35, b: bmi >= 35.4}}, epsilon: 1e15}")
            .formatted(BMI_VARIABLE);
    DoubleFunction<String> formatCell =
        odds ->
            ("'count': 500, 'terms': ['intercept', 'a', 'b'], 'coefficients': [%s, null, null], 'odds_ratios': [%s, null, null],"
                    + " 'standard_errors': [0.13, null, null], 'covariance': null, 'warning': 'too few persons'")
                .formatted(Math.log(odds), odds);

    assertThat(
            DoubleStream.of(100.0 / 150, 0.7)
                .filter(x -> isAccepted(query, formatResult(2, formatCell.apply(x)))))
        .containsExactly(100.0 / 150);
  }

  /** Adds epoch 2, in which 500 persons have a last bmi from 10.0 to 59.9, each a different one. */
  private void addNumberedPersons() throws IOException {
    addBatch(
        "a",
        IntStream.range(0, 500)
            .mapToObj(i -> "%d,,,,,2026-01-01,,,%d.%d\n".formatted(i + 4, 10 + i / 10, i % 10))
            .collect(Collectors.joining()));
    long[] persons =
        LongStream.concat(LongStream.rangeClosed(1, 3), LongStream.rangeClosed(1, 500)).toArray();
    oracle.addEpoch(new EpochLinks(2, new long[][] {persons, {1, 2, 2}}));
  }

  private boolean isAccepted(String query, String result) {
    return listMismatches(query, result).isEmpty();
  }

  /** {@code result} can have single quotes. */
  private List<String> listMismatches(String query, String result) {
    return oracle.findMismatches(query, result.replace('\'', '"'));
  }

  private static String formatResult(long epoch, String cellFields) {
    return "{\"epoch\": %d, \"sites\": [\"a\", \"b\"], \"cells\": [{\"group\": {}, %s}]}"
        .formatted(epoch, cellFields);
  }

  private List<String> listValues(String variable) {
    String query =
        "{variables: {x: %s}, group_by: {x: x}, measure: {type: count}}".formatted(variable);
    return listLabels(query);
  }

  private List<String> listLabels(String query) {
    return oracle.evaluateQuery(query, 1).listGroups().stream()
        .map(group -> String.join(" ", group.labels()))
        .toList();
  }

  private void setRowOrder(String rows) throws IOException {
    String header = "record_id,has_age,correcting_batch_row\n";
    oracle.setRowOrder("a", Files.writeString(directory.resolve("order.csv"), header + rows));
  }

  private void addBatch(String site, String rows) throws IOException {
    oracle.addBatch(
        site, Files.writeString(Files.createTempFile(directory, site, ".csv"), HEADER + rows));
  }
}
