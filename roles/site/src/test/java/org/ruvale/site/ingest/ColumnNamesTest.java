package org.ruvale.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.Row;

/** Columns of a network of release 0.2.0 whose names differ only in punctuation. */
class ColumnNamesTest {
  private static final List<String> COLUMNS = List.of("record_id", "q1_1", "q11");

  @Test
  void exactNameSelectsItsColumn() {
    assertThat(resolveHeader(InputFormat.DEFAULT, "record_id", "Q11", "q1_1"))
        .isEqualTo(Map.of("record_id", 0, "q11", 1, "q1_1", 2));
    var format = new InputFormat(Map.of("Pain", "q11"), List.of(), null, "UTF-8", null, null);
    assertThat(resolveHeader(format, "record_id", "Pain"))
        .isEqualTo(Map.of("record_id", 0, "q11", 1));
  }

  @Test
  void refusesANameThatIsSimilarToTwoColumns() {
    assertThatThrownBy(() -> resolveHeader(InputFormat.DEFAULT, "record_id", "q1.1"))
        .hasMessageContaining("q1_1 or q11");
  }

  private static Map<String, Integer> resolveHeader(InputFormat format, String... names) {
    return Header.resolve(new Row(1, List.of(names)), COLUMNS, format).cellIndexes();
  }
}
