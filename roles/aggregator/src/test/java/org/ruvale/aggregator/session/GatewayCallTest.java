package org.ruvale.aggregator.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.AggregatorEvent;

class GatewayCallTest {
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

  private static final class DiscardingObserver implements StreamObserver<AggregatorEvent> {
    @Override
    public void onNext(AggregatorEvent event) {}

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }

  @Test
  void staysOpenExactlyWhileHeartbeatsArrive() throws InterruptedException {
    GatewayCall call = new GatewayCall(new DiscardingObserver(), HEARTBEAT_TIMEOUT);

    for (int heartbeat = 0; heartbeat < 30; heartbeat++) {
      call.restartTimeout();
      Thread.sleep(HEARTBEAT_TIMEOUT.dividedBy(20));
    }

    assertThat(call.getEnd()).isNotDone();
    assertThat(call.getEnd()).succeedsWithin(HEARTBEAT_TIMEOUT.multipliedBy(10)).isEqualTo(false);
  }
}
