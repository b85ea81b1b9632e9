package org.ruvale.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void doublesUpToTheLimitWithoutOverflow() {
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));

    assertThat(Stream.of(0, 1, 3, 4, 64, Integer.MAX_VALUE).map(backoff::computeDelay))
        .map(Duration::toMillis)
        .containsExactly(100L, 200L, 800L, 1000L, 1000L, 1000L);
  }
}
