package org.ruvale.gateway.execution;

import java.time.Instant;
import org.ruvale.protocol.wire.AdmissionTicket;
import org.ruvale.protocol.wire.AggregatorAdmittedPlan;

/**
 * An admitted query.
 *
 * @param queryId the identifier under which the ledger holds the query's reservation or debit
 * @param canonicalQuery the canonical query text, which every worker compiles for itself
 * @param weight the estimated cost for each record, at least 1
 * @param deadline the time after which the query is refused instead of retried
 * @param ticket shows the sites that control has admitted the query; empty for an adopted query
 */
public record ExecutionRequest(
    String project,
    String queryId,
    String canonicalQuery,
    AggregatorAdmittedPlan admittedPlan,
    long epoch,
    long weight,
    Instant deadline,
    AdmissionTicket ticket) {}
