package org.ruvale.integration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.ruvale.client.GatewayClient;
import org.ruvale.config.Role;
import tools.jackson.databind.JsonNode;

/** An OMOP site and a FHIR site with the same 60 persons, through the command and over two days. */
@Tag("cluster")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReadersTest {
  private static final String OMOP_SITE = "hospital-01";
  private static final String FHIR_SITE = "hospital-02";
  private static final int PERSON_COUNT = 60;
  private static final String MEASUREMENT_HEADER =
      "measurement_id,person_id,measurement_concept_id,measurement_date,value_as_number\n";

  private TestCluster cluster;
  private GatewayClient researcher;
  private int queryCount;

  @BeforeAll
  void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "readers",
            TestCluster.createOptions()
                .setSites(List.of(OMOP_SITE, FHIR_SITE))
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeSetting(OMOP_SITE, "charset", "windows-1252")
                .setNodeSetting(OMOP_SITE, "decimal_separator", ","));
    researcher = cluster.createProject("readers-test");
  }

  @AfterAll
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void bothSitesFollowTheirSourcesAndTheirPersonsAreLinked() throws Exception {
    Path cdm = writeCdm();
    Object[] omop = {"--omop", cdm, "--identities", "patients"};
    assertThat(ingestInput(OMOP_SITE, omop).path("added").asInt()).isEqualTo(2 * PERSON_COUNT);
    assertThat(ingestInput(FHIR_SITE, "--fhir", writeFullExport()).path("added").asInt())
        .isEqualTo(PERSON_COUNT);

    String diabetes = expandConceptSet(cdm);
    String hasDiabetes = "record_type = 'condition' AND has_exact_code(concepts, diabetes)";
    String hasAspirin = "record_type = 'drug' AND has_exact_code(medications, '1191')";
    assertThat(countPersons(diabetes, hasDiabetes, hasAspirin)).isEqualTo(40);
    assertThat(countPersons("", "value = 7.125 AND hba1c = 7.1", hasAspirin)).isEqualTo(60);

    checkSecondDayOfOmop(omop);
    checkIncrementalExport();

    assertThat(countPersons("", "value = 7.125", "value > 7")).isEqualTo(54);
    // Person 0 is deleted, and so is the request of person 1.
    assertThat(countPersons("", hasAspirin, hasAspirin)).isEqualTo(58);
    String hasProcedure =
        "has_exact_code(procedures, '27447') AND sex = 'female' AND age >= 18"
            + " AND start_date = DATE '2024-03-01'";
    assertThat(countPersons(diabetes, hasProcedure, hasDiabetes)).isEqualTo(20);
  }

  @Test
  void mistakenOptionsAreRefusedAndReplaceNoInput() throws Exception {
    Path person = writeFile("other/person.csv", "person_id\n1\n");
    Path cdm = person.getParent();

    assertThat(runIngest(OMOP_SITE).exitStatus()).isEqualTo(2);
    assertThat(runIngest(OMOP_SITE, "--omop", cdm).errorOutput()).contains("--identities none");
    assertThat(
            runIngest(OMOP_SITE, "--omop", cdm, "--identities", "none", "--rejects", person)
                .errorOutput())
        .contains("--rejects needs a file other than the input");
    assertThat(person).hasContent("person_id\n1");
  }

  /** Corrects 1 measurement, deletes 5, and makes 2 invalid. */
  private void checkSecondDayOfOmop(Object[] omop) throws Exception {
    assertThat(ingestInput(OMOP_SITE, omop).path("unchanged").asInt()).isEqualTo(2 * PERSON_COUNT);
    writeFile(
        "cdm/measurement.csv",
        MEASUREMENT_HEADER
            + "0,0,3004410,2024-01-02,9\n1,1,3004410,2024-02-30,1\n2,999,3004410,2024-01-02,1\n"
            + formatLines(3, 55, person -> "%d,%1$d,3004410,2024-01-02,7.125".formatted(person)));

    assertThat(runIngest(OMOP_SITE, omop).errorOutput())
        .contains(
            "measurement.csv, line 3, column measurement_date: ",
            "measurement.csv, line 4: the table person has no row");
    Path rejects = cluster.directory.resolve("rejects.csv");
    JsonNode receipt =
        ingestInput(
            OMOP_SITE, Stream.concat(Stream.of(omop), Stream.of("--rejects", rejects)).toArray());

    assertThat(Stream.of("added", "corrected", "withdrawn", "rejected"))
        .map(field -> receipt.path(field).asInt())
        .containsExactly(0, 1, 5, 2);
    assertThat(Files.readAllLines(rejects))
        .hasSize(3)
        .anyMatch(line -> line.matches("4,.*measurement.csv, line 4: .*omop/measurement/2,.*"));
  }

  /** The export has no patient, and one of its procedures refers to an unknown one. */
  private void checkIncrementalExport() throws Exception {
    IntFunction<String> formatProcedure =
        person ->
            """
            {"resourceType":"Procedure","id":"%d","subject":{"reference":"Patient/p%1$d"},\
            "performedDateTime":"2024-03-02T02:00:00Z","code":{"coding":[{"code":"27447"}]}}\
            """
                .formatted(person);
    writeFile("increment/Procedure.ndjson", formatLines(30, PERSON_COUNT + 1, formatProcedure));
    Path increment =
        writeFile(
                "increment/deleted.ndjson",
                """
                {"resourceType":"Bundle","type":"transaction","entry":[\
                {"request":{"method":"DELETE","url":"Patient/p0"}},\
                {"request":{"method":"DELETE","url":"MedicationRequest/1"}}]}\
                """)
            .getParent();

    assertThat(runIngest(FHIR_SITE, "--fhir", increment).errorOutput())
        .contains(
            "Procedure.ndjson, line 1, column start_date: the date of a UTC timestamp",
            "Procedure.ndjson, line 31: neither the input nor a stored record");
    Path rejects = cluster.directory.resolve("rejects.csv");
    JsonNode receipt =
        ingestInput(
            FHIR_SITE, "--fhir", increment, "--time-zone", "America/Denver", "--rejects", rejects);

    assertThat(Stream.of("added", "withdrawn", "rejected"))
        .map(field -> receipt.path(field).asInt())
        .containsExactly(30, 2, 1);
  }

  /** Each third person has type 2 diabetes, its descendant, or the excluded descendant. */
  private Path writeCdm() throws IOException {
    writeFile(
        "cdm/person.csv",
        "person_id,gender_concept_id,year_of_birth\n"
            + formatLines(person -> person + ",8532," + getBirthDate(person).getYear()));
    writeFile(
        "cdm/patients.csv",
        "person_id,given_name,family_name,birth_date,city\n"
            + formatLines(person ->
                "%d,%s,%s,%s,Győr"
                    .formatted(
                        person, getName(person), getName(person + 60), getBirthDate(person))));
    writeFile(
        "cdm/condition_occurrence.csv",
        "condition_occurrence_id,person_id,condition_concept_id,condition_start_date\n"
            + formatLines(
                person -> "%d,%1$d,%d,2023-05-06".formatted(person, 201826 + person % 3)));
    writeFile(
        "cdm/measurement.csv",
        MEASUREMENT_HEADER
            + formatLines(person -> "%d,%1$d,3004410,2024-01-02,7.125".formatted(person)));
    writeFile(
        "cdm/concept_ancestor.csv",
        "ancestor_concept_id,descendant_concept_id\n201826,201827\n201826,201828\n");
    return writeFile(
            "cdm/concept.csv",
            "concept_id,vocabulary_id,concept_code\n201826,Test,a\n201827,Test,b\n201828,Test,c\n")
        .getParent();
  }

  private Path writeFullExport() throws IOException {
    writeFile(
        "full/Patient.ndjson",
        formatLines(person ->
            """
            {"resourceType":"Patient","id":"p%d","name":[{"given":["%s"],"family":"%s"}],\
            "birthDate":"%s","gender":"female","address":[{"city":"Győr"}]}\
            """
                .formatted(person, getName(person), getName(person + 60), getBirthDate(person))));
    return writeFile(
            "full/MedicationRequest.ndjson",
            formatLines(person ->
                """
                {"resourceType":"MedicationRequest","id":"%d","subject":{"reference":"Patient/p%1$d"},\
                "authoredOn":"2024-01-02","medicationCodeableConcept":{"coding":[{"code":"1191"}]}}\
                """
                    .formatted(person)))
        .getParent();
  }

  private String expandConceptSet(Path vocabulary) throws Exception {
    Path file =
        writeFile(
            "Diabetes.json",
            """
            {"items": [{"concept": {"CONCEPT_ID": 201826}, "includeDescendants": true},
                       {"concept": {"CONCEPT_ID": 201828}, "isExcluded": true}]}\
            """);
    return runCommand("code-list", "expand", "--vocabulary", vocabulary, file).output();
  }

  private static String getName(int seed) {
    var random = new SplittableRandom(seed);
    return Stream.generate(() ->
            "" + "bdfgklmnprstv".charAt(random.nextInt(13)) + "aeiou".charAt(random.nextInt(5)))
        .limit(4)
        .collect(joining());
  }

  private static LocalDate getBirthDate(int person) {
    return LocalDate.of(1940, 2, 3).plusDays(271L * person);
  }

  private static String formatLines(IntFunction<String> formatLine) {
    return formatLines(0, PERSON_COUNT, formatLine);
  }

  private static String formatLines(
      int firstPerson, int endPerson, IntFunction<String> formatLine) {
    return IntStream.range(firstPerson, endPerson)
        .mapToObj(formatLine)
        .collect(joining("\n", "", "\n"));
  }

  private Path writeFile(String name, String text) throws IOException {
    Path file = cluster.directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  private CommandResult runIngest(String site, Object... arguments) throws Exception {
    return runCommand(
        Stream.concat(
                Stream.of(
                    "ingest", "--json", "--cluster", cluster.local.getDirectory(), "--site", site),
                Stream.of(arguments))
            .toArray());
  }

  private JsonNode ingestInput(String site, Object... arguments) throws Exception {
    CommandResult result = runIngest(site, arguments);
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    return result.parseOutput();
  }

  /** Counts the persons who have a record for each condition. */
  private long countPersons(String codeLists, String firstCondition, String secondCondition)
      throws Exception {
    String query =
        """
        variables:
          has_first: {aggregate: exists, where: "%s"}
          has_second: {aggregate: exists, where: "%s"}
        cohort: has_first AND has_second
        measure: {type: count}
        epsilon: %d
        """
            .formatted(firstCondition, secondCondition, 1_000_000 + queryCount++);
    return researcher.runQuery(query + codeLists).parseBody().at("/cells/0/count").asLong(0);
  }
}
