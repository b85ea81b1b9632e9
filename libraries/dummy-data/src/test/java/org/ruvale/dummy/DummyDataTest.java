package org.ruvale.dummy;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.schema.DataDictionary;

class DummyDataTest {
  private static final int PERSON_COUNT = 3000;
  private static final QuerySettings SETTINGS =
      new QuerySettings(
          DataDictionary.DEFAULT,
          DummyData.DEFAULT_SITES,
          DummyData.MAX_EPSILON,
          new BigDecimal("1e-9"),
          10);

  @Test
  void exactCodeMatchesOnlyAWholeCodeInItsOwnCase() {
    assertThat(countPersons("has_exact_code(medications, 'A10BA02')"))
        .isPositive()
        .isEqualTo(countPersons("has_code(medications, 'a10ba02')"));
    assertThat(countPersons("has_exact_code(medications, 'A10BA', 'a10ba02')")).isZero();
  }

  @Test
  void everyRecordEndsOnOrAfterItsStart() {
    assertThat(countPersons("end_date >= start_date")).isPositive().isEqualTo(countPersons("TRUE"));
  }

  /** A suppressed count is 0. */
  private static long countPersons(String condition) {
    String query =
        "index: {select: first, where: \"%s\"}\nmeasure: {type: count}\nepsilon: 1e15"
            .formatted(condition);
    return DummyData.runQuery(new QueryCompiler(SETTINGS).compile(query), SETTINGS, PERSON_COUNT)
        .at("/cells/0/count")
        .asLong(0);
  }
}
