package org.ruvale.gateway.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SiteOutagesTest {
  private static final int QUERY_COUNT = 1000;

  private final SiteOutages outages = new SiteOutages(Ticker.systemTicker());

  @Test
  void retriesFewQueriesUntilTheOutageEndsAndThenAll() throws InterruptedException {
    CountDownLatch parked = new CountDownLatch(QUERY_COUNT);
    Semaphore retries = new Semaphore(0);
    for (int i = 0; i < QUERY_COUNT; i++) {
      Thread.startVirtualThread(() -> {
        // Counts each query once: at its first check, or when it may retry.
        AtomicBoolean counted = new AtomicBoolean();
        Runnable countOnce =
            () -> {
              if (!counted.getAndSet(true)) {
                parked.countDown();
              }
            };
        outages.awaitRetry("a", countOnce);
        countOnce.run();
        retries.release();
      });
    }
    parked.await();
    retries.acquire();
    outages.endOutage("b");
    assertThat(retries.availablePermits()).isLessThan(QUERY_COUNT / 5);

    outages.endOutage("a");
    retries.acquire(QUERY_COUNT - 1);
  }
}
