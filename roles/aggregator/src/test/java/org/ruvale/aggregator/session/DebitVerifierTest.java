package org.ruvale.aggregator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.ruvale.transport.SessionFailure;

class DebitVerifierTest {
  @Test
  void writeThatHangsFailsTheSessionAndNamesTheWorker() {
    CompletableFuture<Void> disk = new CompletableFuture<>();

    assertThatThrownBy(() -> DebitVerifier.awaitWrite("a-1", Duration.ofMillis(50), disk::join))
        .isInstanceOfSatisfying(
            SessionFailure.class,
            failure -> assertThat(failure.getFailure().getWorker()).isEqualTo("a-1"));

    disk.complete(null);
    DebitVerifier.awaitWrite("a-1", Duration.ofMinutes(1), disk::join);
  }
}
