package org.ruvale.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.syntax.CanonicalQuery;

class CanonicalQueryTest {
  private static final String COUNT = "measure: {type: count}\nepsilon: 1\n";
  private static final QuerySettings SETTINGS = createSettings(10, "north", "east", "south");

  static Stream<List<String>> listStoredIdentities() throws IOException {
    return Splitter.on("---\n")
        .splitToStream(Resources.toString(Resources.getResource("stored-identities.txt"), UTF_8))
        .skip(1)
        .map(Splitter.on("\n=> ").trimResults()::splitToList);
  }

  @ParameterizedTest
  @MethodSource("listStoredIdentities")
  void keepsTheIdentityThatAReleaseStored(List<String> entry) {
    QuerySettings changed = createSettings(25, "north", "east", "south", "added");

    CanonicalQuery query = CanonicalQuery.read(entry.getFirst(), SETTINGS);

    assertThat(query.version1Text()).isEqualTo(entry.getLast());
    assertThat(CanonicalQuery.read(entry.getFirst(), changed)).isEqualTo(query);
    assertThat(CanonicalQuery.read(query.text(), changed).text()).isEqualTo(query.text());
    assertThat(CanonicalQuery.read(entry.getLast(), changed).version1Text())
        .isEqualTo(entry.getLast());
  }

  @Test
  void nestedConnectivesAndTheOrderOfMeasuresDifferOnlyInVersion2() {
    for (List<String> fields :
        List.of(
            List.of("cohort: a AND b AND c", "cohort: (a AND b) AND c"),
            List.of("cohort: NOT (a OR b OR c)", "cohort: NOT (a OR (b OR c))"),
            List.of(
                "measures: {n: {type: count}, r: {type: rate, event: a}}",
                "measures: {r: {type: rate, event: a}, n: {type: count}}"))) {
      CanonicalQuery first = CanonicalQuery.read(fields.getFirst(), SETTINGS);
      CanonicalQuery second = CanonicalQuery.read(fields.getLast(), SETTINGS);
      assertThat(second.text()).isEqualTo(first.text()).isEqualTo(first.version2Text());
      assertThat(second.version2Text()).isNotEqualTo(first.version2Text());
    }
    assertThat(CanonicalQuery.read("cohort: (a AND b) AND c", SETTINGS).version2Text())
        .isEqualTo("{\"cohort\":\"(a AND b) AND c\"}");
    assertThat(CanonicalQuery.read("cohort: (a OR b) AND c", SETTINGS).text())
        .isEqualTo("{\"cohort\":\"(a OR b) AND c\"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "group_by: {g: {value: x, bins: %s}}",
        "measure: {type: quantiles, value: x, bins: %s}",
        "measure: {type: rate, standardize: {by: {g: {value: x, bins: %s}}}}",
        "measures: {m: {type: cox_regression, covariates: {g: {value: x, bins: %s}}}}"
      })
  void decimalPlacesOfBinsDifferOnlyInVersion2(String format) {
    CanonicalQuery integers = CanonicalQuery.read(format.formatted("[0, 1.5, 100000]"), SETTINGS);
    CanonicalQuery decimals = CanonicalQuery.read(format.formatted("[0.0, 1.50, 1e5]"), SETTINGS);

    assertThat(decimals.text()).isEqualTo(integers.text()).isEqualTo(integers.version2Text());
    assertThat(decimals.version2Text()).contains("[0.0,1.50,1E+5]");
  }

  @ParameterizedTest
  @CsvSource({
    "medications, L01.x, L01X, false",
    "index.medications, L01x, L01X, false",
    "procedures, 5-820.x, 5-820X, false",
    "diagnoses, E11.x9, E11X9, false",
    "medications, l01x, L01X, true",
    "index.diagnoses, I60.x, I60X, true"
  })
  void ambiguousPatternHasItsOwnIdentityOfVersion1(
      String column, String pattern, String normalized, boolean isEqual) {
    String format = "code_lists: {c: [%s]}\ncohort: has_code(" + column + ", c)";
    String stored = CanonicalQuery.read(format.formatted(normalized), SETTINGS).version1Text();

    assertThat(
            CanonicalQuery.read(format.formatted(pattern), SETTINGS).version1Text().equals(stored))
        .isEqualTo(isEqual);
  }

  /** The gateway finds a paid query by this identity if the compiler refuses it. */
  @ParameterizedTest
  @ValueSource(strings = {"470-RT", "M17-R", "27447-LTRT", "A10BA-A11"})
  void refusedRangeKeepsItsIdentityOfVersion2(String pattern) {
    String document =
        "code_lists: {c: [%1$s]}\ncohort: has_code(procedures, c, '%1$s')".formatted(pattern);

    assertThat(CanonicalQuery.read(document, SETTINGS).version2Text())
        .isEqualTo(
            "{\"code_lists\":{\"c\":[\"%1$s\"]},\"cohort\":\"has_code(procedures, c, '%1$s')\"}",
            pattern);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u00a0", "\u202f", "\u2003"})
  void typographicSpacesAreSpacesExceptInTheUsersText(String space) {
    String document =
        """
        title:_Table~1:~cohort
        sites:
        __-_north_
        cohort: x = 'a,~b'
        measure:_{type:_rate,_event: y_}
        epsilon: 1_
        """
            .replace("~", space);

    assertThat(CanonicalQuery.read(document.replace("_", space), SETTINGS))
        .isEqualTo(CanonicalQuery.read(document.replace("_", " "), SETTINGS))
        .returns("Table~1:~cohort".replace("~", space), CanonicalQuery::title)
        .matches(query -> query.text().contains("a," + space + "b"));
  }

  @Test
  void exactCodesOfAListKeepTheirCaseInEveryIdentity() {
    String format = "code_lists: {c: [%s]}\ncohort: has_exact_code(procedures, c)";

    assertThat(CanonicalQuery.read(format.formatted("66h.."), SETTINGS))
        .extracting(
            CanonicalQuery::text, CanonicalQuery::version2Text, CanonicalQuery::version1Text)
        .doesNotContain(CanonicalQuery.read(format.formatted("66H"), SETTINGS).text());
  }

  @Test
  void titleAndEpochAreNotPartOfTheIdentity() {
    CanonicalQuery query = CanonicalQuery.read(COUNT + "title: Table 1\nepoch: 4", SETTINGS);

    assertThat(query.text()).isEqualTo(CanonicalQuery.read(COUNT, SETTINGS).text());
    assertThat(query.title()).isEqualTo("Table 1");
    assertThat(query.epoch()).hasValue(4);
  }

  @Test
  void differentQueriesHaveDifferentIdentities() {
    assertThat(
            Stream.of(
                    "",
                    "sites: [north, east, south]",
                    "group_by: {a: x, b: y}",
                    "group_by: {b: y, a: x}",
                    "measures: {a: {type: rate, event: x}, b: {type: rate, event: y}}",
                    "measures: {b: {type: rate, event: y}, a: {type: rate, event: x}}",
                    "attrition: {a: x, b: y}",
                    "attrition: {b: y, a: x}",
                    "cohort: x = 'a'",
                    "cohort: x = 'A'",
                    "code_lists: {c: [I50]}\ncohort: has_code(diagnoses, c)",
                    "code_lists: {c: [I51]}\ncohort: has_code(diagnoses, c)",
                    "code_lists: {c: [L01X]}\ncohort: has_code(medications, c)",
                    "code_lists: {c: [L01.x]}\ncohort: has_code(medications, c)",
                    "code_lists: {c: [I50]}\nfuture_field: has_code(diagnoses, c)",
                    "code_lists: {c: [I51]}\nfuture_field: has_code(diagnoses, c)")
                .map(fields -> CanonicalQuery.read(COUNT + fields, SETTINGS).text()))
        .doesNotHaveDuplicates();
  }

  private static QuerySettings createSettings(int minCellSize, String... sites) {
    return new QuerySettings(
        new DataDictionary(
            DataDictionary.DEFAULT.columns(), Map.of("renal", List.of("N18", "n17.0"))),
        List.of(sites),
        BigDecimal.TEN,
        new BigDecimal("1e-9"),
        minCellSize);
  }
}
