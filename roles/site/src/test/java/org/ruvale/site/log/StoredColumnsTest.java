package org.ruvale.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.site.ingest.TestSite;

class StoredColumnsTest {
  @TempDir Path directory;

  @ExpectedToFail(
      value = "A standby layout has the columns and levels that its site has stored",
      withExceptions = AssertionError.class)
  @Test
  void standbyColumnsDoNotDependOnTheValuesOfOneRow() throws Exception {
    assertThat(selectColumns("north", "r1,measurement,7"))
        .isEqualTo(selectColumns("south", "r1,inpatient,"));
  }

  /** Returns the dictionary from which a site with only {@code row} builds its standby layout. */
  private DataDictionary selectColumns(String siteName, String row) throws Exception {
    var site = new TestSite(directory, siteName);
    site.ingestText("record_id,record_type,value\n" + row);
    var columns = new StoredColumns();
    columns.addBatches(site.log.listBatches(0, site.log.getRowCount()));
    return columns.selectColumns(DataDictionary.DEFAULT);
  }
}
