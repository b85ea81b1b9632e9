package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CheckedCluster.EXACT_EPSILON;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.config.Role;
import org.ruvale.query.schema.CodeSystem;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import tools.jackson.databind.JsonNode;

/**
 * Known counts of codes and dates, from a live site and from an offline site's standby shares. Both
 * have the same rows, each of which is one person.
 */
@Tag("cluster")
class RecordSemanticsTest {
  private static final String LIVE_SITE = "hospital-01";
  private static final String STANDBY_SITE = "hospital-02";
  private static final String SAME_DAY_SITE = "hospital-03";
  private static final String HEADER =
      "record_id,diagnoses,procedures,medications,read_codes,lab_codes,start_date,end_date,birth_date,birth_year\n";

  private static CheckedCluster checked;
  private static long epoch;
  private static List<Long> sameDayEpochs;

  @BeforeAll
  static void loadCluster() throws Exception {
    List<Column> columns =
        Stream.concat(
                DataDictionary.DEFAULT.columns().stream(),
                Stream.of(
                    Column.ofCodes("read_codes", CodeSystem.READ),
                    Column.ofCodes("lab_codes", CodeSystem.LOINC)))
            .toList();
    checked =
        new CheckedCluster(
            "record-semantics",
            TestCluster.createOptions()
                .setSites(List.of(LIVE_SITE, STANDBY_SITE, SAME_DAY_SITE))
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setDictionary(new DataDictionary(columns))
                .enableStandbyShares(STANDBY_SITE));
    sameDayEpochs =
        List.of(
            checked.ingestFile(SAME_DAY_SITE, writeSameDayRecords(100, "I50", "J18")),
            checked.ingestFile(SAME_DAY_SITE, writeSameDayRecords(120, "I50")),
            checked.ingestFile(SAME_DAY_SITE, writeSameDayRecords(130, "J18")));
    checked.ingestFile(LIVE_SITE, writeRecords());
    epoch = checked.ingestFile(STANDBY_SITE, writeRecords());
    checked.oracle.addEpoch(checked.links.readLinks(epoch));
    var local = checked.cluster.local;
    local.stop(
        local.getNetwork().getNodes(Role.SITE, STANDBY_SITE).stream()
            .map(node -> local.getNode(node.name()))
            .toList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    checked.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          has_exact_code(medications, '1191') | 20
          has_code(medications, '1191*') | 50
          has_exact_code(procedures, '66h..') | 20
          has_exact_code(procedures, upper_case) | 30
          has_exact_code(procedures, lower_case) | 20
          has_exact_code(procedures, '4548-4') | 45
          has_exact_code(procedures, '45484') | 30
          has_code(procedures, '66H') | 50
          has_code(read_codes, lower_case) | 65
          has_code(read_codes, upper_case) | 30
          has_exact_code(read_codes, '66h..') | 20
          has_exact_code(lab_codes, '4548-4') | 50
          has_code(diagnoses, 'C76-C80') | 20
          has_code(principal_diagnosis, 'C7A-C7B') | 30
          has_code(diagnoses, 'C43-C44') | 45
          has_code(diagnoses, 'H01.00A', 'QA0') | 50
          has_code(diagnoses, 'S02.11B') | 45
          has_exact_code(diagnoses, 'c787') | 20
          end_date IS NULL | 30
          end_date IS NOT NULL | 65
          start_date <= '2025-03-05' AND (end_date IS NULL OR end_date >= '2025-03-05') | 50
          COALESCE(end_date, '2025-12-31') >= '2025-03-05' | 50
          end_date = start_date | 75
          """)
  void countsTheSameAtBothSites(String condition, long expectedCount) throws Exception {
    assertCounts(createCountQuery(condition), expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          has_code(medications, '1191') | has_exact_code
          has_code(lab_codes, '4548') | has_exact_code
          has_code(procedures, '66h..') | letter case
          has_code(diagnoses, '44054006') | icd10 codes
          """)
  void refusesAMisleadingPrefixWithoutADebit(String condition, String expectedMessage)
      throws Exception {
    GatewayClient researcher =
        checked.cluster.createProject("p" + Math.abs((long) condition.hashCode()));
    JsonNode before = researcher.fetchProject();

    assertThatThrownBy(
            () -> researcher.runQuery(createCountQuery(condition), QueryOptions.DEFAULT, _ -> {}))
        .isInstanceOfSatisfying(
            RefusalException.class,
            refusal -> assertThat(refusal.getProblem().toString()).contains(expectedMessage));
    assertThat(researcher.fetchProject()).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          discharge IS NULL | 30
          COALESCE(discharge, '2025-12-31') >= '2025-03-05' | 50
          discharge = '2025-03-01' | 75
          is_open | 30
          """)
  void variablesShowAnEmptyEndDateOfTheIndexRecord(String cohort, long expectedCount)
      throws Exception {
    assertCounts(
        """
        index: {select: first}
        variables:
          discharge: {aggregate: index, value: end_date}
          is_open: {aggregate: exists, where: index.end_date IS NULL}
        cohort: "%s"
        measure: {type: count}
        epsilon: %s
        """
            .formatted(cohort, EXACT_EPSILON),
        expectedCount);
  }

  /** The persons are born in March 1990, in 1990 and in 1925; the last two have only a year. */
  @ParameterizedTest
  @CsvSource({
    "2025-03-31, 34, 20",
    "2025-04-01, 35, 50",
    "2025-01-01, 35, 30",
    "2005-01-01, 80, 45",
    "2025-01-01, 90, 45"
  })
  void ageOnADateCountsABirthdayFromTheNextFirstOfAMonth(String date, int age, long expectedCount)
      throws Exception {
    String query =
        createCountQuery("age_on('%s') = %d".formatted(date, age))
            + "sites: [%s]".formatted(LIVE_SITE);

    assertThat(checked.checkQuery(query, epoch).at("/cells/0/count").asLong())
        .isEqualTo(expectedCount);
  }

  @Test
  void standbySharesHaveNoBirthMonth() {
    String query =
        createCountQuery("age_on('2025-01-01') = 35") + "sites: [%s]".formatted(STANDBY_SITE);

    assertThatThrownBy(() ->
            checked.checkQuery(
                query, QueryOptions.DEFAULT.withEpoch(epoch).withTimeout(Duration.ofSeconds(3))))
        .hasMessageContainingAll("site_unavailable", STANDBY_SITE);
  }

  @ParameterizedTest
  @CsvSource({"first", "last"})
  void correctionDoesNotChangeWhichRecordOfADayIsTheIndex(String selection) throws Exception {
    String query =
        """
        sites: [%s]
        index: {select: %s}
        variables: {heart_failure: {aggregate: index, value: "has_code(diagnoses, 'I50')"}}
        cohort: heart_failure
        measure: {type: count}
        epsilon: %s
        """
            .formatted(SAME_DAY_SITE, selection, EXACT_EPSILON);
    Set<Long> counts = new TreeSet<>();
    for (long sameDayEpoch : sameDayEpochs) {
      counts.add(checked.checkQuery(query, sameDayEpoch).at("/cells/0/count").asLong());
    }
    assertThat(counts).singleElement().satisfies(count -> assertThat(count).isBetween(50L, 150L));
  }

  /** Gives each of 200 patients one record of the same day for each of {@code diagnoses}. */
  private static Path writeSameDayRecords(int cost, String... diagnoses) throws IOException {
    var text = new StringBuilder("record_id,patient_id,start_date,diagnoses,cost\n");
    for (int patient = 0; patient < 200; patient++) {
      for (String diagnosis : diagnoses) {
        text.append("%2$s-%1$d,p%1$d,2025-03-01,%2$s,%3$d\n".formatted(patient, diagnosis, cost));
      }
    }
    return Files.writeString(Files.createTempFile(checked.cluster.directory, "day", ".csv"), text);
  }

  private static void assertCounts(String query, long expectedCount) throws Exception {
    for (String site : List.of(LIVE_SITE, STANDBY_SITE)) {
      JsonNode result = checked.checkQuery(query + "sites: [%s]\n".formatted(site), epoch);
      assertThat(result.at("/cells/0/count").asLong()).as(site).isEqualTo(expectedCount);
    }
  }

  private static String createCountQuery(String condition) {
    return """
    code_lists: {upper_case: [66H..], lower_case: [66h..]}
    index: {select: first, where: "%s"}
    measure: {type: count}
    epsilon: %s
    """
        .formatted(condition, EXACT_EPSILON);
  }

  private static Path writeRecords() throws IOException {
    Map<String, Integer> countsByRow = new LinkedHashMap<>();
    countsByRow.put("C78.7|H01.00A,66h..,1191,66h..,4548-4,2025-03-01,2025-03-11", 20);
    countsByRow.put("C7A.090|QA0.8,66H..|45484,1191222,66H..,45484,2025-03-01,", 30);
    countsByRow.put("C4A.9|S02.11BG,4548-4,A10BA02,66h1.,17856-6,2025-03-01,2025-03-01", 45);
    var text = new StringBuilder(HEADER);
    countsByRow.forEach((row, count) -> {
      for (int index = 0; index < count; index++) {
        String birth =
            count == 20 ? "1990-03-%02d,".formatted(2 + index) : count == 30 ? ",1990" : ",1925";
        text.append("r%d-%d,%s,%s\n".formatted(count, index, row, birth));
      }
    });
    return Files.writeString(Files.createTempFile(checked.cluster.directory, "rows", ".csv"), text);
  }
}
