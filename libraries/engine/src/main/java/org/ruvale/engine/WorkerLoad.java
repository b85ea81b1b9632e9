package org.ruvale.engine;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The leases that a worker has, and has had. Thread-safe. */
public final class WorkerLoad {
  private final LongAdder weight = new LongAdder();
  private final LongAdder evaluationCount = new LongAdder();

  /** Adds a lease's weight, and returns an idempotent action that removes it. */
  Runnable addLease(long leaseWeight) {
    weight.add(leaseWeight);
    AtomicLong remainingWeight = new AtomicLong(leaseWeight);
    return () -> weight.add(-remainingWeight.getAndSet(0));
  }

  void recordEvaluation() {
    evaluationCount.increment();
  }

  public long getWeight() {
    return weight.sum();
  }

  public long countEvaluations() {
    return evaluationCount.sum();
  }
}
