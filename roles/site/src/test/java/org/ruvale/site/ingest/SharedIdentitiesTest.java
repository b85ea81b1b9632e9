package org.ruvale.site.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.encoding.Identity;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.BatchSummary;

/** The name that a site enters for unidentified patients reaches no encoder. */
class SharedIdentitiesTest {
  private static final String HEADER =
      "record_id,patient_id,given_name,family_name,birth_date,sex,street,postal_code\n";

  private TestSite site;

  @BeforeEach
  void createSite(@TempDir Path directory) throws IOException {
    site = new TestSite(directory, "site");
  }

  @ParameterizedTest
  @CsvSource({
    "150,false,1970-07-09",
    "15,false,1970-07-09",
    "15,true,1970-07-09",
    "15,false,1900-01-01"
  })
  void dropsADefaultIdentityHoweverItsRowsAreDividedIntoFiles(
      int fileRowCount, boolean repeatsEarlierRows, String birthDate) throws Exception {
    for (int start = 0; start < 150; start += fileRowCount) {
      BatchSummary summary =
          ingestRows(
              repeatsEarlierRows ? 0 : start,
              start + fileRowCount,
              row -> "p" + row + ",Notfall,Aufnahme," + birthDate + ",,,");

      assertThat(summary.changes().added()).isEqualTo(fileRowCount);
      assertThat(summary.changes().corrected()).isZero();
      assertThat(
              summary.quality().notes().stream().anyMatch(note -> note.contains("no longer link")))
          .isEqualTo(start < 32 && start + fileRowCount >= 32);
    }

    assertThat(readEncodedFamilyNames().values()).hasSize(150).containsOnly("");
  }

  @Test
  void linksAgainOnceFewPatientNumbersHaveTheIdentity() throws Exception {
    ingestRows(0, 40, row -> "p" + row + ",Vera,Lind,1975-05-19,,,");
    ingestRows(0, 30, _ -> "p0,Vera,Lind,1975-05-19,,,");

    assertThat(readEncodedFamilyNames().values()).hasSize(40).containsOnly("Lind");
  }

  @Test
  void keepsAPatientWhoHasOneSexAndAddressUnder60Numbers() throws Exception {
    ingestRows(0, 60, row -> "p" + row + ",Vera,Lind,1975-05-19,female,1 Elm Road,LS1");

    assertThat(readEncodedFamilyNames().values()).hasSize(60).containsOnly("Lind");
  }

  @ExpectedToFail(
      value = "These are also the rows of one patient with several numbers",
      withExceptions = AssertionError.class)
  @Test
  void dropsADefaultIdentityOf31Patients() throws Exception {
    ingestRows(0, 31, row -> "p" + row + ",Notfall,Aufnahme,1970-07-09,,,");

    assertThat(readEncodedFamilyNames().values()).containsOnly("");
  }

  private BatchSummary ingestRows(int start, int end, IntFunction<String> formatIdentifiers)
      throws Exception {
    return site.ingestText(
        IntStream.range(start, end)
            .mapToObj(row -> "r" + row + "," + formatIdentifiers.apply(row))
            .collect(joining("\n", HEADER, "\n")));
  }

  /** Returns what the encoder gets of each record's last row. */
  private Map<String, String> readEncodedFamilyNames() {
    Map<String, String> familyNames = new HashMap<>();
    site.log
        .listRowGroups(0, site.log.getRowCount())
        .forEach(group -> {
          for (Identity identity : Identities.readIdentities(site.log.readRowGroup(group))) {
            familyNames.put(
                identity.recordId(),
                Identities.removeSharedIdentity(identity, group.batch()).familyName());
          }
        });
    return familyNames;
  }
}
