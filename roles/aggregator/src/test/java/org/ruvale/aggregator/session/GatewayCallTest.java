package org.ruvale.aggregator.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.AggregatorEvaluateResponse;

class GatewayCallTest {
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

  private static final class DiscardingObserver
      implements StreamObserver<AggregatorEvaluateResponse> {
    @Override
    public void onNext(AggregatorEvaluateResponse response) {}

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }

  @Test
  void waitsForTheDebitExactlyWhileHeartbeatsArrive() throws InterruptedException {
    GatewayCall call = new GatewayCall(new DiscardingObserver(), HEARTBEAT_TIMEOUT);
    CompletableFuture<Void> debit = call.requestDebit();
    for (int heartbeat = 0; heartbeat < 30; heartbeat++) {
      Thread.sleep(HEARTBEAT_TIMEOUT.dividedBy(20));
      call.restartTimeout();
    }
    assertThat(debit).isNotDone();

    assertThat(debit)
        .failsWithin(HEARTBEAT_TIMEOUT.multipliedBy(10))
        .withThrowableThat()
        .withMessageContaining("has not committed the debit");
  }
}
