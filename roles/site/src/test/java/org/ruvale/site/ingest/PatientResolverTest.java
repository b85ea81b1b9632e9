package org.ruvale.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.site.segment.RowGroup;

class PatientResolverTest {
  private static final String HEADER =
      "record_id,deleted,patient_id,family_name,sex,birth_date,birth_year,start_date\n";

  private TestSite site;

  @BeforeEach
  void storeRecords(@TempDir Path directory) throws Exception {
    site = new TestSite(directory, "site");
    site.ingestText(
        HEADER
            + """
            fhir/1,,a,Old,female,1950-03-07,,2020-01-01
            fhir/2,,b,Berg,male,1961,1961,2020-01-01
            fhir/3,,a,Old,female,1950-03-07,,2020-01-01
            fhir/4,,a,Old,female,1950-03-07,,2020-01-01
            """);
    site.ingestText(
        HEADER
            + """
            fhir/3,,b,Berg,male,1961,1961,2020-01-01
            fhir/5,,a,New,female,1950-03-07,,2021-01-01
            """);
    site.ingestText(HEADER + "csv/1,,a,Stranger,male,1990-01-02,,\ncsv/2,,c,Stranger,male,,,\n");
    site.patientPrefix = "fhir/";
  }

  private static <T> List<T> getLastTwo(List<T> cells) {
    return cells.subList(cells.size() - 2, cells.size());
  }

  @Test
  void rowGetsTheLastIdentityUnderThePrefixAndItsAge() throws Exception {
    site.ingestText(HEADER + "fhir/8,,a,,,,,2024-01-01\nfhir/9,,b,,,,,2024-01-01\n");

    assertThat(getLastTwo(site.readTexts(RowGroup.getIdentifierColumn("family_name"))))
        .containsExactly("New", "Berg");
    assertThat(getLastTwo(site.readValues("age"))).containsExactly(73L, 63L);
  }

  @Test
  void unknownPatientIsAnErrorUnlessOptedOut() {
    assertThatThrownBy(() -> site.ingestText(HEADER + "fhir/8,,opted-out,,,,,\nfhir/9,,c,,,,,\n"))
        .hasMessageContainingAll("with 1 error,", "line 3: neither the input nor a stored record");
  }

  @Test
  void rejectedRowHasOnlyItsUploadedCells() throws Exception {
    site.rejectedRows = new RejectedRows();
    site.ingestText(HEADER + "fhir/8,,a,,,,,invalid\nfhir/9,,b,,,,,2024-01-01\n,,b,,,,,\n");

    assertThat(site.rejectedRows.listRows())
        .extracting(row -> String.join(",", row.cells()))
        .containsExactly("fhir/8,,a,,,,,invalid", ",,b,,,,,");
    assertThat(site.rejectedRows.listRows().toString()).doesNotContain("New", "Berg", "1950");
  }

  @Test
  void noMessageComparesAStoredBirthDateWithStartDate() throws Exception {
    String rows = "fhir/7,,a,,,,,1949-01-01\nfhir/8,,a,,,,,1949-01-01\nfhir/9,,a,,,,,1949-01-01\n";

    assertThat(site.ingestText(HEADER + rows).toString()).doesNotContain("after start_date");
    assertThatThrownBy(() -> site.ingestText(HEADER + rows.replace("a,,,", "d,Dahl,,1950-03-07")))
        .hasMessageContaining("after start_date");
  }

  @Test
  void noteOnAgesDoesNotDependOnAStoredBirthDate() throws Exception {
    String rows = "fhir/7,,d,Dahl,,1950,,2024-01-01\nfhir/8,,a,,,,,1949-01-01\n";

    assertThat(site.ingestText(HEADER + rows).toString())
        .contains("partial_birth_date")
        .doesNotContain("no row has an age");
  }

  @Test
  void deletedPatientLosesOnlyItsOwnRecordsUnderThePrefix() throws Exception {
    int storedCount = site.readRecordIds().size();

    // fhir/3 belongs to another patient since the second batch, and fhir/4 from this one on.
    site.ingestText(
        HEADER + "fhir/4,,b,,,,,2020-01-01\nfhir/6,,a,New,female,,,\nfhir/Patient/a,true,a,,,,,\n");

    assertThat(site.readRecordIds().stream().skip(storedCount))
        .containsExactlyInAnyOrder("fhir/1", "fhir/4", "fhir/5");
    assertThat(site.readValues(RowGroup.DELETED)).filteredOn(value -> value == 1).hasSize(2);
    assertThat(site.readTexts(RowGroup.getIdentifierColumn("family_name")))
        .filteredOn("Berg"::equals)
        .hasSize(3);
  }
}
