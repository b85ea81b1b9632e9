package org.ruvale.gateway.execution;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExecutionRequestTest {
  @ParameterizedTest
  @CsvSource({"0, 30", "1, 60", "3, 240", "6, 1920", "70, 1920"})
  void attemptTimeoutDoublesWithEachAdoption(int adoptionCount, long expectedMinutes) {
    var request =
        new ExecutionRequest("p", null, "", null, null, 1, null, null, null, adoptionCount, null);

    assertThat(request.computeAttemptTimeout()).hasMinutes(expectedMinutes);
  }
}
