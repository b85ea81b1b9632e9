package org.ruvale.gateway.execution;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.QueryId;
import org.ruvale.wire.AdmissionTicket;
import org.ruvale.wire.AggregatorAdmittedPlan;

/**
 * An admitted query.
 *
 * @param queryId the identifier under which the ledger holds the query's reservation or debit
 * @param canonicalQuery the canonical query text, which every worker compiles for itself
 * @param weight the estimated cost for each record, at least 1
 * @param wideColumns the texts of the columns that workers cache at their first use
 * @param submittedAt on control's clock, so that all gateways' queries have one order
 * @param deadline the time after which the query is refused instead of retried
 * @param adoptionCount the runs that gateways have started after the first
 * @param ticket shows the sites that control has admitted the query; empty for an adopted query
 */
public record ExecutionRequest(
    String project,
    QueryId queryId,
    String canonicalQuery,
    AggregatorAdmittedPlan admittedPlan,
    EpochNumber epoch,
    long weight,
    List<String> wideColumns,
    Instant submittedAt,
    Instant deadline,
    int adoptionCount,
    AdmissionTicket ticket) {
  /** What a query costs whatever its plan, in the unit of {@code weight}. */
  static final long FIXED_PRICE = 300;

  /** Compaction makes most of a heavy plan's gates cheap, so its weight overstates its cost. */
  private static final long MAX_PRICE = 10 * FIXED_PRICE;

  private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofMinutes(30);
  private static final int MAX_DOUBLING_COUNT = 6;

  /**
   * Returns how long an attempt may run after the debit. It ends one that hangs, and doubles with
   * each adoption, so that a slower evaluation still finishes.
   */
  Duration computeAttemptTimeout() {
    return FIRST_ATTEMPT_TIMEOUT.multipliedBy(1L << Math.min(adoptionCount, MAX_DOUBLING_COUNT));
  }

  /** Returns a query's expected cost. It must not depend on record values. */
  static long computePrice(long weight) {
    return Math.min(MAX_PRICE, FIXED_PRICE + weight);
  }

  /**
   * Returns a price in multiples of the cheapest query's, which is the scheduler's unit of cost.
   */
  static double computeRelativePrice(long weight) {
    return (double) computePrice(weight) / FIXED_PRICE;
  }

  double getRelativePrice() {
    return computeRelativePrice(weight);
  }
}
