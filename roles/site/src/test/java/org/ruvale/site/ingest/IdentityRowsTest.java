package org.ruvale.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.site.segment.RowGroup;

class IdentityRowsTest {
  private static final String HEADER =
      "record_id,deleted,patient_id,given_name,family_name,birth_date,sex,street,postal_code,start_date\n";

  @TempDir Path directory;

  @Test
  void storedSummariesEqualThoseOfASegmentWithoutThem() throws Exception {
    var site = new TestSite(directory, "site");
    site.ingestText(HEADER + "r0,,p0,Ann,Lee,1980-02-03,F,,,\n");
    site.ingestText(
        HEADER
            + """
            r0,true,,,,,,,,
            r1,,p1,Replaced,Row,1950-01-02,M,,,2024-01-01
            r2,,p2,Baby,Müller,2024-01-01,F,2 Oak Road,LS2,2024-01-05
            r3,,,John,Doe,1970-07-09,M,,,2024-01-01
            r4,,unknown,,,1961,,,,2024-01-01
            r5,,p5,Kim,Berg,1900-01-01,F,,LS5,2024-01-01
            r6,,p6,Kim,Berg,1981-02-30,F,,,2024-01-01
            r7,,p7,Kim,Berg,1981-02-11,F,,,
            r1,,p1,Vera,Lind,1975-05-19,F,1 Elm Road,LS1,2024-01-01
            """);
    RowGroup rowGroup = site.readRowGroups().getLast();

    assertThat(rowGroup.hasColumn(RowGroup.IDENTITY_SUMMARY)).isTrue();
    assertThat(formatRows(IdentityRows.readStoredRows(rowGroup)))
        .hasSize(8)
        .doesNotHaveDuplicates()
        .isEqualTo(formatRows(IdentityRows.computeRows(rowGroup)));
  }

  /** Other words would need a new version of the segment format. */
  @Test
  void keepsTheStoredLayout() throws Exception {
    var site = new TestSite(directory, "site");
    site.ingestText(HEADER + "r1,,p1,Vera,Lind,1975-05-19,F,1 Elm Road,LS1,2024-01-01\n");

    assertThat(formatRows(IdentityRows.readStoredRows(site.readRowGroups().getFirst())))
        .containsExactly("407528fc81edc293 06c16f2a957fa605");
  }

  private static List<String> formatRows(IdentityRows rows) {
    List<String> texts = new ArrayList<>();
    rows.forEachRow(
        (nameAndDate, details) -> texts.add("%016x %016x".formatted(nameAndDate, details)));
    return texts;
  }
}
