package org.ruvale.readers.fhir;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.readers.ConvertedRecords;
import org.ruvale.readers.ScratchDirectory;

/** The JSON in these tests has single quotes, which {@link #writeFile} replaces. */
class FhirReaderTest {
  private static final String SUBJECT = "'subject':{'reference':'Patient/p1'}";
  private static final String SNOMED = "http://snomed.info/sct";
  private static final String LOINC = "http://loinc.org";
  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";

  @TempDir Path directory;

  @BeforeEach
  void writePatients() throws IOException {
    writeFile(
        "Patient.ndjson",
        """
        {'resourceType':'Patient','id':'p1','gender':'female','birthDate':'1950-03-07',\
        'identifier':[{'system':'urn:mrn','value':'M 1'},{'system':'urn:family','value':'F'}],\
        'name':[{'use':'maiden','family':'Old'},{'use':'official','family':'Varga','given':['Ilka',null,'M']}],\
        'address':[{'city':'Old','period':{'end':'2001'}},{'line':['5 Main St','Apt 2'],'city':'Ely','postalCode':'01234'}]}\
        """,
        """
        {'id':'p2','birthDate':'1961','deceasedDateTime':'2024-05-06T23:30:00-04:00',\
        'identifier':[{'system':'urn:family','value':'F'}],'resourceType':'Patient'}\
        """);
  }

  private Path writeFile(String name, String... lines) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, String.join("\n", lines).replace('\'', '"') + "\n");
  }

  private static String formatResource(String type, String id, String... elements) {
    return Stream.of(elements)
        .map(element -> "," + element)
        .collect(joining("", "{'resourceType':'%s','id':'%s'".formatted(type, id), "}"));
  }

  private static String formatConcept(String element, String... systemsAndCodes) {
    return IntStream.range(0, systemsAndCodes.length / 2)
        .mapToObj(index ->
            "{'system':'%s','code':'%s'}"
                .formatted(systemsAndCodes[2 * index], systemsAndCodes[2 * index + 1]))
        .collect(joining(",", "'" + element + "':{'coding':[", "]}"));
  }

  private static ConvertedRecords convertExport(FhirReader reader) throws IOException {
    try (var scratch = new ScratchDirectory()) {
      return ConvertedRecords.readConversion(reader.convertRecords(scratch.getPath()));
    }
  }

  private ConvertedRecords convertExport() throws IOException {
    return convertExport(new FhirReader(directory, List.of(), null, false));
  }

  @Test
  void eventsHaveTheirTypesDatesAndCodesWhateverTheOrderOfFiles() throws IOException {
    writeFile(
        "1.ndjson",
        formatResource(
            "Encounter",
            "e",
            SUBJECT,
            "'class':{'code':'IMP'}",
            "'period':{'start':'2024-01-02T23:00:00-05:00','end':'2024-01-09'}",
            "'diagnosis':[{'condition':{'reference':'Condition/x'},'rank':2},{'condition':{'reference':'Condition/c'},'rank':1}]"));
    writeFile(
        "2.ndjson",
        formatResource(
            "Condition",
            "c",
            SUBJECT,
            "'onsetDateTime':'2024-01-02'",
            "'abatementDateTime':'2024-03-04'",
            formatConcept(
                "code",
                SNOMED,
                "84114007",
                "http://hl7.org/fhir/sid/icd-10-cm",
                "I50.9",
                "http://hl7.org/fhir/sid/icd-9-cm",
                "V58.61",
                "urn:local",
                "316139")),
        formatResource("Condition", "recorded", SUBJECT, "'recordedDate':'2024-02-03'"),
        formatResource(
            "Condition",
            "partial",
            SUBJECT,
            "'onsetDateTime':'1998'",
            "'recordedDate':'2024-02-03'"));
    writeFile(
        "3.ndjson",
        formatResource(
            "Procedure",
            "p",
            SUBJECT,
            "'performedPeriod':{'start':'2024-01-03'}",
            formatConcept("code", "http://www.ama-assn.org/go/cpt", "27447")));
    writeFile(
        "4.ndjson",
        formatResource(
            "MedicationRequest",
            "inline",
            SUBJECT,
            "'authoredOn':'2024-01-04'",
            formatConcept("medicationCodeableConcept", RXNORM, "1191", "urn:formulary", "161")),
        formatResource(
            "MedicationStatement",
            "external",
            SUBJECT,
            "'medicationReference':{'reference':'Medication/m'}"),
        formatResource(
            "MedicationDispense",
            "contained",
            SUBJECT,
            "'whenHandedOver':'2024-01-05'",
            "'type':{'text':'refill'}",
            "'medicationReference':{'reference':'#m'}",
            "'contained':[%s]"
                .formatted(
                    formatResource("Medication", "m", formatConcept("code", RXNORM, "5640")))));
    writeFile(
        "5.ndjson",
        formatResource(
            "Medication", "m", formatConcept("code", "http://www.whocc.no/atc", "A10BA02")));
    writeFile("6.ndjson", formatResource("Immunization", "i"));
    writeFile("log.ndjson", "{'eventId':'kickoff'}");

    ConvertedRecords actual = convertExport();
    String[] columns = {
      "record_type", "start_date", "end_date", "diagnoses", "procedures", "medications", "concepts"
    };

    assertThat(
            actual.records().keySet().stream()
                .map(id -> id + " " + actual.formatCells(id, columns)))
        .containsExactlyInAnyOrder(
            "fhir/Patient/p1 ;;;;;;",
            "fhir/Patient/p2 death;2024-05-06T23:30:00-04:00;;;;;",
            "fhir/Encounter/e inpatient;2024-01-02T23:00:00-05:00;2024-01-09;I50.9;;;",
            "fhir/Condition/c condition;2024-01-02;2024-03-04;I50.9;;;84114007|I50.9|V58.61",
            "fhir/Condition/recorded condition;2024-02-03;;;;;",
            "fhir/Condition/partial condition;;;;;;",
            "fhir/Procedure/p procedure;2024-01-03;;;27447;;",
            "fhir/MedicationRequest/inline drug;2024-01-04;;;;1191;",
            "fhir/MedicationStatement/external drug;;;;;A10BA02;",
            "fhir/MedicationDispense/contained drug;2024-01-05;;;;5640;");
    String[] identity = PatientIdentity.COLUMNS.toArray(String[]::new);
    assertThat(actual.formatCells("fhir/Encounter/e", identity))
        .isEqualTo("p1;female;1950-03-07;;Ilka;Varga;5 Main St Apt 2;Ely;01234");
    assertThat(actual.formatCells("fhir/Patient/p2", identity))
        .isEqualTo("p2;unknown;1961;1961;;;;;");
    assertThat(actual.formatCells("fhir/Patient/p1", "deleted", "patient_id")).isEqualTo("true;");
    assertThat(actual.notes())
        .contains(
            "resources that are not read: Immunization 1",
            "dates without a day, which are left empty: 1");
  }

  @Test
  void observationsHaveOneValue() throws IOException {
    String hba1c = formatConcept("code", LOINC, "4548-4");
    writeFile(
        "Observation.ndjson",
        formatResource(
            "Observation", "0", SUBJECT, hba1c, "'valueQuantity':{'value':7.25,'code':'%'}"),
        formatResource(
            "Observation", "1", SUBJECT, hba1c, "'valueQuantity':{'value':19,'code':'mmol/mol'}"),
        formatResource(
            "Observation", "2", SUBJECT, hba1c, "'valueQuantity':{'value':4,'comparator':'<'}"),
        formatResource("Observation", "3", SUBJECT, "'valueInteger':-3"),
        formatResource(
            "Observation",
            "4",
            SUBJECT,
            formatConcept("code", LOINC, "85354-9"),
            "'component':[{%s,'valueQuantity':{'value':80}},{%s,'valueQuantity':{'value':131,'code':'mm[Hg]'}}]"
                .formatted(
                    formatConcept("code", LOINC, "8462-4"),
                    formatConcept("code", LOINC, "8480-6"))));

    ConvertedRecords actual = convertExport();

    assertThat(List.of(0, 1, 2, 3, 4))
        .map(id ->
            actual.formatCells(
                "fhir/Observation/" + id, "concepts", "value", "hba1c", "systolic_bp"))
        .containsExactly(
            "4548-4;7.25;7.25;", "4548-4;19;;", "4548-4;;;", ";-3;;", "85354-9|8480-6;131;;131");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'reference':'https://example.org/fhir/Patient/p1'}",
        "{'reference':'Patient/p1/_history/3'}",
        "{'reference':'urn:uuid:p1'}",
        "{'reference':'Patient?identifier=urn:mrn|M 1'}",
        "{'reference':'Patient?identifier=urn%3Amrn%7CM%201'}",
        "{'reference':'Patient?identifier=M 1'}",
        "{'reference':'Patient?_id=p1'}",
        "{'type':'Patient','identifier':{'system':'urn:mrn','value':'M 1'}}",
        "{'reference':'#x'},'contained':[{'resourceType':'Patient','id':'x','name':[{'family':'Varga'}]}]"
      })
  void subjectIsResolved(String subject) throws IOException {
    writeFile("Procedure.ndjson", formatResource("Procedure", "1", "'subject':" + subject));

    assertThat(convertExport().formatCells("fhir/Procedure/1", "family_name")).isEqualTo("Varga");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          'subject':{'reference':'Patient?identifier=urn:family|F'} => several resources share
          'subject':{'reference':'Patient?identifier=urn:mrn|Varga'} => lacks the Patient
          'subject':{'display':'Varga'} => no reference such as Patient/ID
          'subject':{'reference':'#Varga'} => no contained resource
          'subject':'Varga' => the element subject has the wrong JSON type
          'status':'active' => no subject
          'subject':{'reference':'Patient/p1'},'medicationReference':{'reference':'Medication/m'} => --references
          """)
  void invalidResourceNamesItsLineAndLeavesTheNextOneIntact(String elements, String cause)
      throws IOException {
    writeFile(
        "drugs.ndjson",
        "",
        formatResource("MedicationRequest", "1", elements, "'note':[{'text':'x'}]"),
        formatResource("MedicationRequest", "2", SUBJECT));

    ConvertedRecords actual = convertExport();

    assertThat(actual.formatCells("fhir/MedicationRequest/1", "error"))
        .contains("drugs.ndjson, line 2: ", cause)
        .doesNotContain("Varga");
    assertThat(actual.formatCells("fhir/MedicationRequest/2", "record_type")).isEqualTo("drug");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          Observation => 'status':'entered-in-error'
          Encounter => 'status':'cancelled'
          Procedure => 'status':'not-done'
          MedicationStatement => 'status':'not-taken'
          MedicationRequest => 'status':'active','doNotPerform':true
          MedicationRequest => 'status':'active','intent':'proposal'
          Condition => 'verificationStatus':{'coding':[{'code':'refuted'}]}
          """)
  void eventThatDidNotHappenIsWithdrawn(String type, String state) throws IOException {
    writeFile("events.ndjson", formatResource(type, "1", SUBJECT, state));

    assertThat(convertExport().formatCells("fhir/" + type + "/1", "deleted")).isEqualTo("true");
  }

  @Test
  void newestVersionAndDeletionsWin() throws IOException {
    writeFile(
        "Procedure.ndjson",
        formatResource("Procedure", "1", SUBJECT, "'meta':{'lastUpdated':'2024-01-01T09:00:00Z'}"),
        formatResource(
            "Procedure",
            "1",
            "'status':'not-done'",
            "'meta':{'lastUpdated':'2024-01-01T10:00:00+02:00'}"),
        formatResource("Procedure", "2", SUBJECT));
    writeFile(
        "Deleted/0.ndjson",
        Stream.of("Procedure/2", "https://example.org/fhir/Condition/7", "Patient/p9", "Device/1")
            .map(url -> "{'request':{'method':'DELETE','url':'%s'}}".formatted(url))
            .collect(
                joining(",", "{'resourceType':'Bundle','type':'transaction','entry':[", "]}")));

    ConvertedRecords actual = convertExport();

    assertThat(List.of("Procedure/1", "Procedure/2", "Condition/7", "Patient/p9"))
        .map(name -> actual.formatCells("fhir/" + name, "deleted", "patient_id"))
        .containsExactly(";p1", "true;", "true;", "true;p9");
    assertThat(actual.records()).hasSize(6);
  }

  @Test
  void incrementalExportLeavesThePatientToTheSiteOrAnEarlierExport(@TempDir Path increment)
      throws IOException {
    Files.move(
        writeFile("Procedure.ndjson", formatResource("Procedure", "1", SUBJECT)),
        increment.resolve("Procedure.ndjson"));
    String[] columns = {"patient_id", "sex", "family_name"};

    assertThat(
            convertExport(new FhirReader(increment, List.of(), null, false))
                .formatCells("fhir/Procedure/1", columns))
        .isEqualTo("p1;;");
    ConvertedRecords completed =
        convertExport(new FhirReader(increment, List.of(directory), null, false));
    assertThat(completed.formatCells("fhir/Procedure/1", columns)).isEqualTo("p1;female;Varga");
    assertThat(completed.records()).hasSize(1);
  }

  @Test
  void patientIdComesFromTheChosenIdentifier() throws IOException {
    writeFile(
        "Procedure.ndjson",
        formatResource("Procedure", "1", SUBJECT),
        formatResource("Procedure", "2", SUBJECT.replace("p1", "p2")),
        formatResource("Procedure", "3", SUBJECT.replace("p1", "p3")),
        "{'resourceType':'Bundle','entry':[{'request':{'method':'DELETE','url':'Patient/p1'}},"
            + "{'request':{'method':'DELETE','url':'Patient/p3'}}]}");

    ConvertedRecords actual = convertExport(new FhirReader(directory, List.of(), "urn:mrn", false));

    assertThat(actual.formatCells("fhir/Procedure/1", "patient_id")).isEqualTo("M 1");
    assertThat(actual.formatCells("fhir/Patient/p1", "deleted", "patient_id"))
        .isEqualTo("true;M 1");
    for (String name : List.of("Procedure/2", "Patient/p2")) {
      assertThat(actual.formatCells("fhir/" + name, "error")).contains("--patient-identifier");
    }
    for (String name : List.of("Procedure/3", "Patient/p3")) {
      assertThat(actual.formatCells("fhir/" + name, "error")).contains("--references");
    }
    assertThat(
            convertExport(new FhirReader(directory, List.of(), "urn:family", false))
                .formatCells("fhir/Patient/p1", "deleted", "patient_id"))
        .isEqualTo("true;");
  }

  @Test
  void manifestRefusesAnIncompleteDownloadAndAnIncrementalSnapshot() throws IOException {
    String manifest =
        "{'request':'https://example.org/$export%s','output':[{'type':'Patient','count':%d}]}";

    writeFile("manifest.json", manifest.formatted("", 2));
    assertThat(convertExport(new FhirReader(directory, List.of(), null, true)).prefixes())
        .containsExactly("fhir/Patient/");
    writeFile("manifest.json", manifest.formatted("", 3));
    assertThatThrownBy(this::convertExport)
        .hasMessageContaining("at least 3 resources of type Patient");
    writeFile("manifest.json", manifest.formatted("?_since=2024-01-01", 2));
    assertThatThrownBy(() -> convertExport(new FhirReader(directory, List.of(), null, true)))
        .hasMessageContaining("_since");
  }

  @Test
  void linesAreNumberedAcrossBlocksOfAGzipFile() throws IOException {
    var text = new StringBuilder("\ufeff");
    for (int line = 1; line <= 30_000; line++) {
      String note = "'note':[{'text':'%s'}]".formatted("é".repeat(line == 9000 ? 1 << 20 : 20));
      text.append(
          formatResource(
              "Procedure", "" + line, line % 10_000 == 1 ? "'subject':1" : SUBJECT, note));
      text.append(line == 30_000 ? "" : "\r\n");
    }
    Path file = directory.resolve("Procedure.ndjson.gz");
    try (var gzip = new GZIPOutputStream(Files.newOutputStream(file))) {
      gzip.write(text.toString().replace('\'', '"').getBytes(UTF_8));
    }

    ConvertedRecords actual = convertExport();

    assertThat(actual.records()).hasSize(30_002);
    for (int line : List.of(1, 10_001, 20_001)) {
      assertThat(actual.formatCells("fhir/Procedure/" + line, "error"))
          .contains(", line " + line + ": ");
    }
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 20));
    assertThatThrownBy(this::convertExport)
        .hasMessageContainingAll("Procedure.ndjson.gz", "truncated");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          {'resourceType':'Procedure','id':'2','subject':{'display':'Varga => truncated
          {'resourceType':'Procedure','id':'2' => truncated
          {'resourceType':'Device','name':Varga} => not JSON
          ['Varga'] => one JSON object
          {'resourceType':'PROCEDURE','id':'2'} => no valid resourceType
          {'name':'Varga'} => no valid resourceType
          {'resourceType':'Procedure'} => no id
          {'resourceType':'Bundle','entry':[{'resource':{}}]} => no DELETE
          {'resourceType':'Bundle','entry':[{'request':{'method':'DELETE','url':'Condition?code=Varga'}}]} => request.url
          """)
  void malformedLineFailsTheExport(String line, String cause) throws IOException {
    String valid = formatResource("Procedure", "1", SUBJECT);
    writeFile("Procedure.ndjson", valid, line, valid);

    assertThatThrownBy(this::convertExport)
        .hasMessageContainingAll("Procedure.ndjson, line 2: ", cause)
        .hasMessageNotContaining("Varga");
  }

  @Test
  void otherEncodingIsRefused() throws IOException {
    Path file = directory.resolve("Patient.ndjson");
    Files.writeString(file, Files.readString(file), UTF_16);

    assertThatThrownBy(this::convertExport)
        .hasMessageContainingAll("Patient.ndjson, line 1", "UTF-8");
  }
}
