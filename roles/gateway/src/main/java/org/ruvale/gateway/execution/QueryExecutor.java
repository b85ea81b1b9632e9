package org.ruvale.gateway.execution;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.ruvale.error.RefusedException;
import org.ruvale.scheduling.OverloadedException;

/** Evaluates admitted queries on the aggregators, and retries until their deadline. */
public interface QueryExecutor extends AutoCloseable {
  /**
   * A running query. Its methods block, and throw a {@link RefusedException}, whose cause never
   * depends on record values, or a {@link CancellationException} after {@link #close}.
   */
  interface Execution extends AutoCloseable {
    /** Waits until the workers have the sites' shares. A refusal up to here can be refunded. */
    void awaitInputs();

    /**
     * Lets the workers open values, so the debit must be durable. Returns the circuit's released
     * integers, which are the same for every execution of one plan on one epoch.
     */
    long[] computeOutput();

    /** Stops the execution unless it has finished. Thread-safe. */
    @Override
    void close();
  }

  /** Capacity that is held for a query while the ledger admits it. */
  @FunctionalInterface
  interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Reserves capacity for a new query, from its plan's {@code weight} and the load alone.
   *
   * @throws OverloadedException if the query is not expected to finish within {@code timeout}
   */
  default Reservation reserveCapacity(String project, long weight, Duration timeout) {
    return () -> {};
  }

  /** Returns the sites whose standby shares a query would use now. */
  default Set<String> listStandbySites() {
    return Set.of();
  }

  /** Returns the operators that run the queries now, in party order. */
  default List<String> listCommittee() {
    return List.of();
  }

  /** Starts a query. One that is {@code alreadyDebited} is retried on overloaded workers too. */
  Execution startExecution(ExecutionRequest request, boolean alreadyDebited);

  @Override
  void close();
}
