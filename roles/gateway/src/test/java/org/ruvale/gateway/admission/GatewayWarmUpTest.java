package org.ruvale.gateway.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatewayWarmUpTest {
  @Test
  void buildsAResultOfEachQuery() {
    assertThat(GatewayWarmUp.buildResults())
        .map(result -> new String(result, UTF_8))
        .hasSizeGreaterThan(1)
        .allMatch(result -> result.contains("\"status\":\"released\""));
  }
}
