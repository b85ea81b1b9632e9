package org.ruvale.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.wire.ControlQuery;

class QueryRunnerTest {
  /** Control's clock is in 1970, so this machine's is far ahead of it. */
  @ParameterizedTest
  @CsvSource({"110000, 50", "159500, 2", "170000, 2", "0, 60"})
  void adoptedQueryHasTheRestOfItsTimeoutByControlsClock(
      long adoptedAtMillis, long expectedSeconds) {
    ControlQuery query =
        ControlQuery.newBuilder()
            .setSubmittedAtMillis(100_000)
            .setDeadlineMillis(160_000)
            .setAdoptedAtMillis(adoptedAtMillis)
            .build();

    assertThat(QueryRunner.computeAdoptedTimeout(query)).hasSeconds(expectedSeconds);
  }
}
