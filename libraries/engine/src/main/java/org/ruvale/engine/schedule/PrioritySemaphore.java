package org.ruvale.engine.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.ruvale.transport.SessionLinks;

/** A weighted semaphore that serves the waiter with the lowest priority value first. */
public final class PrioritySemaphore {
  private final long capacity;
  private final PriorityQueue<Permit> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong((Permit permit) -> permit.priority)
              .thenComparingLong(permit -> permit.sequenceNumber));
  private final AtomicLong requestCount = new AtomicLong();
  private long usedWeight;

  /** A request for capacity. Closing it returns the capacity, or withdraws the request. */
  public final class Permit implements AutoCloseable {
    private long priority;
    private final long sequenceNumber = requestCount.getAndIncrement();
    private long weight;
    private final CompletableFuture<Boolean> granted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    private Permit(long priority, long weight) {
      this.priority = priority;
      this.weight = weight;
    }

    /** Waits for the capacity; returns false if the permit was closed first. */
    public boolean awaitGrant() {
      return granted.join();
    }

    /** Waits for the capacity, or throws the failure of {@code links}. Returns this permit. */
    Permit awaitGrant(SessionLinks links) {
      if (!awaitGrant()) {
        links.checkOpen();
      }
      return this;
    }

    /** Makes the end of {@code links} close this permit, and returns it. */
    Permit closeWith(SessionLinks links) {
      links.addEndListener(_ -> close());
      return this;
    }

    /** Returns the part of a granted permit's weight that exceeds {@code maxWeight}. */
    public void reduceWeight(long maxWeight) {
      synchronized (PrioritySemaphore.this) {
        long excess = Math.max(0, weight - maxWeight);
        weight -= excess;
        usedWeight -= excess;
      }
      grantWaiters();
    }

    /** Puts a waiting request before all that have not been moved. */
    void moveToFront() {
      synchronized (PrioritySemaphore.this) {
        if (waiters.remove(this)) {
          priority = Long.MIN_VALUE;
          waiters.add(this);
        }
      }
      grantWaiters();
    }

    /** Grants a waiting request now, even beyond the capacity. */
    void forceGrant() {
      synchronized (PrioritySemaphore.this) {
        if (!waiters.remove(this)) {
          return;
        }
        usedWeight += weight;
      }
      granted.complete(true);
    }

    /** Makes {@code other} close with this permit, and returns this one. */
    Permit attachPermit(Permit other) {
      var _ = closed.thenRun(other::close);
      return this;
    }

    @Override
    public void close() {
      if (closed.complete(true)) {
        granted.complete(false);
        release(this);
      }
    }
  }

  public PrioritySemaphore(long capacity) {
    this.capacity = capacity;
  }

  /** Queues a request. A {@code weight} above the capacity takes all of it. */
  public Permit request(long priority, long weight) {
    Permit permit = new Permit(priority, Math.min(weight, capacity));
    synchronized (this) {
      waiters.add(permit);
    }
    grantWaiters();
    return permit;
  }

  /** Returns a granted permit if {@code weight} is free now, and never waits. */
  synchronized Optional<Permit> tryAcquire(long weight) {
    return waiters.isEmpty() && usedWeight + weight <= capacity
        ? Optional.of(request(0, weight))
        : Optional.empty();
  }

  private void release(Permit permit) {
    synchronized (this) {
      if (!waiters.remove(permit)) {
        usedWeight -= permit.weight;
        permit.weight = 0;
      }
    }
    grantWaiters();
  }

  private void grantWaiters() {
    List<Permit> grantedPermits = new ArrayList<>();
    synchronized (this) {
      while (!waiters.isEmpty() && usedWeight + waiters.element().weight <= capacity) {
        Permit permit = waiters.remove();
        usedWeight += permit.weight;
        grantedPermits.add(permit);
      }
    }
    grantedPermits.forEach(permit -> permit.granted.complete(true));
  }
}
