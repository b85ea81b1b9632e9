package org.ruvale.engine.schedule;

import static java.util.Comparator.comparing;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The leases that wait for admission on one triple. A lease holds its memory until all leases of
 * its query have their inputs, so two queries can each hold what the other waits for. The younger
 * one then yields (wound-wait), and the oldest query of the network always proceeds. Thread-safe.
 */
final class MemoryWaiters {
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

  /** A lease that waits. Closing it removes it. */
  final class Waiter implements AutoCloseable {
    private final QueryAge age;
    private final CompletableFuture<Boolean> forced = new CompletableFuture<>();
    private final CompletableFuture<Boolean> promoted = new CompletableFuture<>();

    private Waiter(QueryAge age) {
      this.age = age;
    }

    /**
     * Completes when the lease is part of a deadlock, and must wait for no other query's columns.
     */
    CompletableFuture<?> getUrgency() {
      return CompletableFuture.anyOf(forced, promoted);
    }

    /** Returns {@code permit}, which is the lease's request for memory. */
    PrioritySemaphore.Permit attachPermit(PrioritySemaphore.Permit permit) {
      var _ = forced.thenRun(permit::forceGrant);
      var _ = promoted.thenRun(permit::moveToFront);
      return permit;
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
   * that wait here, and returns whether an older query waits. The oldest then gets the next free
   * memory, or else two leases of a higher priority could yield to each other forever.
   */
  boolean mustYield(QueryAge age) {
    waiters.stream().filter(x -> x.age.equals(age)).forEach(x -> x.forced.complete(true));
    Optional<Waiter> oldest =
        waiters.stream().filter(x -> x.age.compareTo(age) < 0).min(comparing(x -> x.age));
    oldest.ifPresent(waiter -> waiter.promoted.complete(true));
    return oldest.isPresent();
  }
}
