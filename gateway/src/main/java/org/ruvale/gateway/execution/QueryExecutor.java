package org.ruvale.gateway.execution;

import org.ruvale.protocol.error.RefusedException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Evaluates admitted queries on the aggregators, and retries until their deadline. */
public interface QueryExecutor extends AutoCloseable {
  /** Turns a query's reservation into a debit. */
  @FunctionalInterface
  interface DebitCommitter {
    /** For a query whose debit is already in the ledger, such as one that another gateway began. */
    DebitCommitter ALREADY_DEBITED = () -> {};

    /**
     * Returns once the debit is durable. Runs on a virtual thread and may block. An exception ends
     * the execution and becomes its failure.
     */
    void commitDebit();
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

  /**
   * Evaluates the query, calls {@code committer} at most once when the sites have answered and
   * before anything depends on record values, and then reconstructs the output.
   *
   * <p>The future gives the circuit's released integers, which are the same for every execution of
   * one plan on one epoch. It fails with an {@link RefusedException}, or with the
   * exception of {@code committer}. If {@code committer} was not called, nothing has been released
   * and the reservation can be refunded. Cancelling the future stops the execution.
   */
  CompletableFuture<long[]> execute(ExecutionRequest request, DebitCommitter committer);

  @Override
  void close();
}
