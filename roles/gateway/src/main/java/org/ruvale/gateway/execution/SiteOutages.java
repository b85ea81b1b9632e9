package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/**
 * Parks the queries that need an unavailable site. However many wait, two a second try again, so
 * they take no time from other queries. The first one that succeeds wakes the rest.
 */
final class SiteOutages {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final Ticker ticker;

  private final class Outage {
    final CountDownLatch ended = new CountDownLatch(1);
    private long retryAtNanos = ticker.read();

    synchronized boolean claimRetry() {
      long now = ticker.read();
      if (now - retryAtNanos < 0) {
        return false;
      }
      retryAtNanos = now + RETRY_INTERVAL.toNanos();
      return true;
    }
  }

  private final Map<String, Outage> outagesBySite = new ConcurrentHashMap<>();

  SiteOutages(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Waits until the caller may try {@code site} again, or until {@code checkActive} throws. */
  void awaitRetry(String site, Runnable checkActive) {
    Outage outage = outagesBySite.computeIfAbsent(site, _ -> new Outage());
    while (!Uninterruptibles.awaitUninterruptibly(outage.ended, CHECK_INTERVAL)
        && !outage.claimRetry()) {
      checkActive.run();
    }
  }

  /** Wakes the queries that wait for {@code site}, because one of them has been evaluated. */
  void endOutage(String site) {
    Outage outage = outagesBySite.remove(site);
    if (outage != null) {
      outage.ended.countDown();
    }
  }
}
