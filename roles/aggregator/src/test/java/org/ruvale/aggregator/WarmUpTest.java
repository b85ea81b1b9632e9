package org.ruvale.aggregator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.ruvale.controlclient.NetworkState;

class WarmUpTest {
  @Test
  void generatedQueriesTakeSeveralRoutes() {
    assertThat(Set.copyOf(WarmUp.runQueries())).hasSizeGreaterThan(1);
  }

  @Test
  void smallNetworkNeedsNoWarmUp() {
    WarmUp warmUp = new WarmUp(() -> {});
    warmUp.startIfNeeded(NetworkState.EMPTY);

    assertThat(warmUp.checkReadiness()).isTrue();
  }
}
