package org.ruvale.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.site.ingest.TestSite;

/** Requests of a gateway whose dictionary is earlier or later than the site's. */
class RequestedColumnsTest {
  private static final DataDictionary EARLIER = DataDictionary.DEFAULT;
  private static final DataDictionary LATER = EARLIER.withEventTypes();

  @Test
  void expressionWithFewerLevelsIsServedOnlyBelowTheFirstBatchWithMore(@TempDir Path directory)
      throws Exception {
    var site = new TestSite(directory, "site");
    site.ingestText("record_id,record_type\nr1,death");
    site.ingestText("record_id,record_type\nr2,observation_period");
    String recordType = formatValue(EARLIER, "record_type");
    var earlierEpoch =
        new RequestedColumns(LATER, EARLIER.listColumnDigests(), site.log.listBatches(0, 1));
    var laterEpoch =
        new RequestedColumns(LATER, EARLIER.listColumnDigests(), site.log.listBatches(0, 2));

    assertThat(earlierEpoch.parseColumn(recordType).getWidth()).isEqualTo(3);
    assertThatThrownBy(() -> laterEpoch.parseColumn(recordType))
        .hasMessageContaining("levels of record_type");
    assertThat(laterEpoch.parseColumn(formatValue(EARLIER, "cost")).getWidth()).isEqualTo(20);
    assertThat(laterEpoch.parseColumn(formatValue(LATER, "record_type")).getWidth()).isEqualTo(4);
  }

  @Test
  void onlyAColumnThatTheSiteLacksOrDefinesOtherwiseIsRefused() {
    DataDictionary gateway = addStage("I", "II");
    String stage = formatValue(gateway, "stage");
    for (DataDictionary site : List.of(EARLIER, addStage("I"), addStage("II", "I"))) {
      var columns = new RequestedColumns(site, gateway.listColumnDigests(), List.of());
      assertThatThrownBy(() -> columns.parseColumn(stage))
          .isInstanceOf(IllegalArgumentException.class);
      assertThat(columns.parseColumn(formatValue(gateway, "sex")).getWidth()).isEqualTo(2);
    }
  }

  private static DataDictionary addStage(String... levels) {
    return EARLIER.withColumns(
        Stream.concat(
            EARLIER.columns().stream(), Stream.of(Column.ofCategory("stage", List.of(levels)))));
  }

  private static String formatValue(DataDictionary dictionary, String column) {
    return RecordExpression.of(
            ColumnEncoding.createValueInput(dictionary.findColumn(column).orElseThrow()))
        .text();
  }
}
