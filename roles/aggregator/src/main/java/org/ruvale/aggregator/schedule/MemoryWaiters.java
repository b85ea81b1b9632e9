package org.ruvale.aggregator.schedule;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The leases that wait for admission on one triple. A lease holds its memory until all leases of
 * its query have their inputs, so two queries can each hold what the other waits for. The younger
 * one then yields (wound-wait), and the oldest query of the network always proceeds. Thread-safe.
 */
public final class MemoryWaiters {
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

  /** A lease that waits. Closing it removes it. */
  public final class Waiter implements AutoCloseable {
    private final QueryAge age;
    private final CompletableFuture<Boolean> forced = new CompletableFuture<>();

    private Waiter(QueryAge age) {
      this.age = age;
    }

    /** Completes if the lease must start at once, because its own query holds the memory. */
    CompletableFuture<Boolean> getForcedAdmission() {
      return forced;
    }

    @Override
    public void close() {
      waiters.remove(this);
    }
  }

  Waiter addWaiter(QueryAge age) {
    Waiter waiter = new Waiter(age);
    waiters.add(waiter);
    return waiter;
  }

  /**
   * For a lease that holds memory while it waits for the other leases of its query: admits those
   * that wait here, and returns whether an older query waits.
   */
  boolean mustYield(QueryAge age) {
    waiters.stream().filter(x -> x.age.equals(age)).forEach(x -> x.forced.complete(true));
    return waiters.stream().anyMatch(waiter -> waiter.age.compareTo(age) < 0);
  }
}
