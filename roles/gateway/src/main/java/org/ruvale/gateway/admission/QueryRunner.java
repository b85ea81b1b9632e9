package org.ruvale.gateway.admission;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_DEBITED;

import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.QueryId;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.gateway.execution.ExecutionRequest;
import org.ruvale.gateway.execution.QueryExecutor;
import org.ruvale.gateway.execution.StandbyWeights;
import org.ruvale.node.Failpoints;
import org.ruvale.node.NodeContext;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.trace.Trace;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlError;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs admitted queries to a final state, each attempt at most once at a time on this gateway.
 * Several gateways may run one attempt: the ledger debits it once, and they compute the same
 * result.
 */
public final class QueryRunner {
  private static final Logger LOG = LoggerFactory.getLogger(QueryRunner.class);

  /** The least time for an adopted query, also after its deadline. */
  private static final Duration MIN_ADOPTED_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration DEBITED_TIMEOUT = Duration.ofMinutes(1);

  /** How long after its submission a debited query waits for this gateway to load its columns. */
  private static final Duration DICTIONARY_TIMEOUT = Duration.ofDays(1);

  /** Failures of this gateway. They leave the query open, to be adopted instead of refunded. */
  private static final Set<ErrorCode> INTERRUPTION_CODES =
      Set.of(ErrorCode.UNAVAILABLE, ErrorCode.CONTROL_UNAVAILABLE, ErrorCode.CONTROL_HISTORY_LOST);

  /** Failures that a rerun of a debited query can overcome. Any other ends the query. */
  private static final Set<ErrorCode> TRANSIENT_CODES =
      Set.of(ErrorCode.SITE_UNAVAILABLE, ErrorCode.AGGREGATOR_UNAVAILABLE, ErrorCode.OVERLOADED);

  private final NodeContext context;
  private final LedgerClient ledger;
  private final QueryExecutor executor;
  private final Map<ControlAttempt, CompletableFuture<ControlResponse>> runs =
      new ConcurrentHashMap<>();
  private final Map<ControlAttempt, QueryExecutor.Execution> executions = new ConcurrentHashMap<>();

  public QueryRunner(NodeContext context, LedgerClient ledger, QueryExecutor executor) {
    this.context = context;
    this.ledger = ledger;
    this.executor = executor;
    context.metrics().gaugeMapSize("ruvale.gateway.running.queries", List.of(), runs);
  }

  /** Returns whether {@code refusal} says nothing about the state of a query in the ledger. */
  public static boolean isInterruption(RefusedException refusal) {
    return INTERRUPTION_CODES.contains(ErrorCode.fromError(refusal.getError()));
  }

  QueryExecutor.Reservation reserveCapacity(
      String project, CompiledQuery compiled, Duration timeout) {
    return executor.reserveCapacity(project, getWeight(compiled), timeout);
  }

  Optional<CompletableFuture<ControlResponse>> findRun(ControlQuery query) {
    return Optional.ofNullable(runs.get(LedgerClient.toAttempt(query)));
  }

  Set<ControlAttempt> listRunningAttempts() {
    return Set.copyOf(executions.keySet());
  }

  /** Stops the evaluation of an attempt that is no longer open. */
  void stopRun(ControlAttempt attempt) {
    Optional.ofNullable(executions.get(attempt)).ifPresent(QueryExecutor.Execution::close);
  }

  /** Starts or joins the run of a query that this gateway has just admitted. */
  CompletableFuture<ControlResponse> runAdmitted(ControlQuery query, CompiledQuery compiled) {
    return startRun(query, () -> finishQuery(query, () -> compiled, getTimeout(query)));
  }

  /** Starts or joins the run of an open query that its gateway has left unfinished. */
  CompletableFuture<ControlResponse> runAdopted(ControlQuery listed) {
    return startRun(
        listed,
        () -> {
          ControlResponse current = ledger.adoptQuery(listed);
          if (current.getQueries(0).getGateway().equals(context.self().name())) {
            // The response to an adoption omits the query text.
            current = ledger.readQuery(QueryId.fromQuery(listed));
          }
          ControlQuery query = current.getQueries(0);
          if (!QueryStates.isOpen(query)
              || query.getAttempt() != listed.getAttempt()
              || !query.getGateway().equals(context.self().name())) {
            return current;
          }
          LOG.info("Adopting query {} of {}", query.getId(), listed.getGateway());
          boolean own = listed.getGateway().equals(context.self().name());
          context
              .metrics()
              .counter("ruvale.gateway.adoptions", "from", own ? "self" : "peer")
              .increment();
          return finishQuery(
              query, () -> recompileQuery(context.network(), query), computeAdoptedTimeout(query));
        });
  }

  private CompletableFuture<ControlResponse> startRun(
      ControlQuery query, Supplier<ControlResponse> task) {
    ControlAttempt attempt = LedgerClient.toAttempt(query);
    CompletableFuture<ControlResponse> run = new CompletableFuture<>();
    CompletableFuture<ControlResponse> existing = runs.putIfAbsent(attempt, run);
    if (existing != null) {
      return existing;
    }
    var _ =
        CompletableFuture.supplyAsync(task, Thread::startVirtualThread)
            .whenComplete((response, failure) -> {
              runs.remove(attempt);
              if (failure == null) {
                run.complete(response);
              } else if (failure.getCause() instanceof RefusedException e && isInterruption(e)) {
                run.completeExceptionally(
                    new UnknownOutcomeException(e.getError(), QueryId.fromQuery(query)));
              } else {
                run.completeExceptionally(failure);
              }
            });
    return run;
  }

  /** Returns the ledger's entry afterwards; throws the refusal of a query that stays debited. */
  private ControlResponse finishQuery(
      ControlQuery query, Supplier<CompiledQuery> compiler, Duration timeout) {
    Timer.Sample sample = Timer.start();
    String outcome = "released";
    try {
      return releaseQuery(query, compiler.get(), timeout);
    } catch (RuntimeException e) {
      ControlError refusal = describeFailure(query, e);
      outcome = refusal.getCode();
      if (e instanceof CancellationException) {
        ControlResponse current = ledger.readQuery(QueryId.fromQuery(query));
        if (!QueryStates.isOpen(current.getQueries(0))
            || current.getQueries(0).getAttempt() != query.getAttempt()) {
          outcome = "stopped";
          return current;
        }
      }
      if (INTERRUPTION_CODES.contains(ErrorCode.fromError(refusal))) {
        throw new ControlException(refusal);
      }
      ControlResponse response =
          ledger.refundQuery(
              query, refusal, !TRANSIENT_CODES.contains(ErrorCode.fromError(refusal)));
      if (response.getQueries(0).getState() == CONTROL_QUERY_DEBITED
          && response.getQueries(0).getAttempt() == query.getAttempt()) {
        throw new UnfinishedQueryException(QueryId.fromQuery(query), refusal);
      }
      return response;
    } finally {
      sample.stop(context.metrics().timer("ruvale.gateway.queries", "outcome", outcome));
    }
  }

  /** The steps of an admitted query: fetch and select, debit, evaluate, store. */
  private ControlResponse releaseQuery(
      ControlQuery query, CompiledQuery compiled, Duration timeout) {
    boolean debited = QueryStates.isDebited(query);
    ControlAttempt attempt = LedgerClient.toAttempt(query);
    ExecutionRequest request = createRequest(query, compiled, debited ? DEBITED_TIMEOUT : timeout);
    Trace trace = new Trace(query.getId());
    try (QueryExecutor.Execution execution = executor.startExecution(request, debited)) {
      executions.put(attempt, execution);
      execution.awaitInputs();
      trace.endPhase("inputs");
      Failpoints.hit("gateway.fetched");
      if (!debited) {
        ledger.debitQuery(query);
        trace.endPhase("debit");
        Failpoints.hit("gateway.debited");
      }
      long[] output = execution.computeOutput();
      trace.endPhase("output");
      Failpoints.hit("gateway.reconstructed");
      ControlResponse response =
          ledger.storeResult(
              query,
              compiled.canonicalText(),
              ResultDocuments.buildResult(
                  compiled,
                  query,
                  ledger.control().getEpoch(EpochNumber.fromQuery(query)),
                  output));
      trace.endPhase("store");
      Failpoints.hit("gateway.stored");
      return response;
    } finally {
      executions.remove(attempt);
    }
  }

  private ExecutionRequest createRequest(
      ControlQuery query, CompiledQuery compiled, Duration timeout) {
    return new ExecutionRequest(
        query.getProject(),
        QueryId.fromQuery(query),
        compiled.canonicalText(),
        AdmittedPlans.fromQuery(query),
        EpochNumber.fromQuery(query),
        getWeight(compiled),
        compiled.plan().columns().stream()
            .filter(RecordExpression::isWide)
            .map(RecordExpression::text)
            .toList(),
        Instant.ofEpochMilli(query.getSubmittedAtMillis()),
        context.clock().instant().plus(timeout),
        query.getAdoptionCount(),
        query.getTicket());
  }

  /** Returns the admitted plan of the adopted {@code query}, or throws its refusal. */
  static CompiledQuery recompileQuery(NetworkConfig network, ControlQuery query) {
    ErrorCode code = ErrorCode.RESERVATION_EXPIRED;
    String message =
        "The release or the network's limits have changed since the query was admitted";
    if (QueryStates.isDebited(query)) {
      code = ErrorCode.PLAN_CHANGED;
      if (isAwaitingDictionary(network, query)) {
        code = ErrorCode.UNAVAILABLE;
        message = "This gateway's network description lacks a column or level of the query";
      }
    }
    try {
      Optional<CompiledQuery> compiled =
          AdmittedPlans.compileQuery(network, query.getText(), AdmittedPlans.fromQuery(query));
      if (compiled.isPresent()) {
        return compiled.get();
      }
    } catch (InvalidQueryException e) {
      message += ": " + e.getMessage();
    }
    throw new ControlException(code, message);
  }

  /** Returns whether {@code network} lacks a definition of {@code query}, within the timeout. */
  private static boolean isAwaitingDictionary(NetworkConfig network, ControlQuery query) {
    List<Integer> digests = query.getDictionaryDigestsList();
    return query.getAdoptedAtMillis() - query.getSubmittedAtMillis() < DICTIONARY_TIMEOUT.toMillis()
        && !network
            .dictionary()
            .selectDefinitions(digests)
            .listColumnDigests()
            .containsAll(digests);
  }

  private long getWeight(CompiledQuery compiled) {
    return 1
        + compiled.estimatedGatesPerRecord()
        + StandbyWeights.estimateGatesPerRecord(compiled.plan(), executor.listStandbySites());
  }

  /** Uses only control's times, since this gateway's clock can differ from control's. */
  static Duration computeAdoptedTimeout(ControlQuery query) {
    Duration remaining = Duration.ofMillis(query.getDeadlineMillis() - query.getAdoptedAtMillis());
    return Comparators.max(MIN_ADOPTED_TIMEOUT, Comparators.min(remaining, getTimeout(query)));
  }

  private static Duration getTimeout(ControlQuery query) {
    return Duration.ofMillis(query.getDeadlineMillis() - query.getSubmittedAtMillis());
  }

  private static ControlError describeFailure(ControlQuery query, RuntimeException exception) {
    Throwable failure = exception instanceof CompletionException ? exception.getCause() : exception;
    return switch (failure) {
      case RefusedException e -> e.getError();
      case CancellationException _ -> ErrorCode.UNAVAILABLE.createError("The gateway is stopping");
      case null, default -> {
        LOG.error("Query {} failed", query.getId(), exception);
        yield ErrorCode.INTERNAL_ERROR.createError("The gateway failed; its log has the cause");
      }
    };
  }
}
