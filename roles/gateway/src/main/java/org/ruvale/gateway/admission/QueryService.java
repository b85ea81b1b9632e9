package org.ruvale.gateway.admission;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.QueryId;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.ErrorCode;
import org.ruvale.gateway.execution.QueryExecutor;
import org.ruvale.node.Backoff;
import org.ruvale.node.Failpoints;
import org.ruvale.node.NodeContext;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.query.Pricing;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.ReleasedModels;
import org.ruvale.query.syntax.CanonicalQuery;
import org.ruvale.scheduling.OverloadedException;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlResponse;
import tools.jackson.databind.node.ObjectNode;

/**
 * Submits queries and waits for them. Methods block, and are meant for virtual threads. Each
 * returns control's response about one query, which is still open if the wait has passed.
 */
public record QueryService(
    NodeContext context, LedgerClient ledger, QueryRunner runner, QueryAdopter adopter) {
  private static final Duration REACHABILITY_INTERVAL = Duration.ofMillis(250);
  private static final Backoff POLL_BACKOFF =
      new Backoff(Duration.ofMillis(20), Duration.ofMillis(250));

  /** Returns the settings under which a new query is compiled. */
  public QuerySettings getQuerySettings() {
    return AdmittedPlans.getQuerySettings(
        context.network(), ledger.control().findState().orElse(NetworkState.EMPTY));
  }

  /** Admits a query, or finds it in the ledger, and waits for it. */
  public ControlResponse submitQuery(Submission submission, Duration wait) {
    long waitEndNanos = context.ticker().read() + wait.toNanos();
    QuerySettings settings = getQuerySettings();
    CompiledQuery compiled;
    try {
      compiled = compileQuery(submission, settings);
    } catch (InvalidQueryException e) {
      ControlQuery debited = findDebitedQuery(submission, settings).orElseThrow(() -> e);
      return awaitOutcome(ledger.readQuery(QueryId.fromQuery(debited)), waitEndNanos);
    }
    ControlAdmitQuery.Builder admission = submission.createAdmission(settings, compiled);
    admission
        .getQueryBuilder()
        .setBatchSlotCount(AdmittedPlans.getBatchSlotCount(context.network()));
    ControlResponse response;
    try (var _ = reserveCapacity(submission, admission, compiled)) {
      response = ledger.admitQuery(admission);
    }
    Failpoints.hit("gateway.admitted");
    ControlQuery query = response.getQueries(0);
    if (query.getState() == CONTROL_QUERY_RESERVED
        && query.getGateway().equals(context.self().name())
        && query.getPlanDigest().equals(AdmittedPlans.getDigest(compiled))) {
      response = awaitRun(runner.runAdmitted(query, compiled), waitEndNanos).orElse(response);
    }
    return awaitOutcome(response, waitEndNanos);
  }

  /** Returns the report of a dry run, which changes nothing in the ledger. */
  public ObjectNode previewQuery(Submission submission) {
    QuerySettings settings = getQuerySettings();
    try {
      CompiledQuery compiled = compileQuery(submission, settings);
      return ResultDocuments.buildDryRun(
          compiled, ledger.previewQuery(submission.createAdmission(settings, compiled)));
    } catch (InvalidQueryException e) {
      return ResultDocuments.describePreview(
          findDebitedQuery(submission, settings).orElseThrow(() -> e));
    }
  }

  /** Compiles a submission with the released models of its project. */
  public CompiledQuery compileQuery(Submission submission, QuerySettings settings) {
    return new QueryCompiler(settings)
        .compile(
            submission.document(),
            submission.pricing(),
            getModels(submission.credential().getProject()));
  }

  public ReleasedModels.Source getModels(String project) {
    return new ProjectModels(ledger, context.network(), project);
  }

  /** Waits for a query of {@code project}; another project's query does not exist for it. */
  public ControlResponse awaitQuery(String project, QueryId queryId, Duration wait) {
    ControlResponse response = ledger.readQuery(queryId);
    if (!response.getQueries(0).getProject().equals(project)) {
      throw new ControlException(ErrorCode.NOT_FOUND, "No such query");
    }
    return awaitOutcome(response, context.ticker().read() + wait.toNanos());
  }

  /**
   * Refuses a new query under overload, without a log entry. One in the ledger needs no capacity.
   */
  private QueryExecutor.Reservation reserveCapacity(
      Submission submission, ControlAdmitQuery.Builder admission, CompiledQuery compiled) {
    try {
      return runner.reserveCapacity(
          submission.credential().getProject(), compiled, submission.timeout());
    } catch (OverloadedException e) {
      ControlQuery known = ledger.previewQuery(admission);
      if (known.getAttempt() != 0 && (QueryStates.isOpen(known) || QueryStates.isDebited(known))) {
        return () -> {};
      }
      context.metrics().counter("ruvale.gateway.overload.refusals").increment();
      throw e;
    }
  }

  /** Finds an invalid query that was debited under an earlier release or other limits. */
  private Optional<ControlQuery> findDebitedQuery(Submission submission, QuerySettings settings) {
    CanonicalQuery canonical;
    try {
      canonical = CanonicalQuery.read(submission.document(), settings);
    } catch (InvalidQueryException e) {
      return Optional.empty();
    }
    // If the canonical form is valid, the error is in a part that it omits, such as an empty field.
    return ledger
        .findDebitedQuery(submission.createLookup(canonical))
        .filter(_ -> !isValid(canonical.text(), settings, submission.pricing()));
  }

  private static boolean isValid(String document, QuerySettings settings, Pricing pricing) {
    try {
      new QueryCompiler(settings).compile(document, pricing);
      return true;
    } catch (InvalidQueryException e) {
      return false;
    }
  }

  private ControlResponse awaitOutcome(ControlResponse first, long waitEndNanos) {
    ControlResponse response = first;
    int pollCount = 0;
    while (QueryStates.isOpen(response.getQueries(0))) {
      ControlQuery query = response.getQueries(0);
      Optional<CompletableFuture<ControlResponse>> run = runner.findRun(query);
      if (run.isEmpty() && !adopter.isRunElsewhere(query)) {
        run = Optional.of(runner.runAdopted(query));
      }
      if (context.ticker().read() - waitEndNanos >= 0) {
        break;
      }
      if (run.isPresent()) {
        response = awaitRun(run.get(), waitEndNanos).orElse(response);
      } else {
        Uninterruptibles.sleepUninterruptibly(POLL_BACKOFF.computeDelay(pollCount++));
        response = ledger.readQuery(QueryId.fromQuery(query));
      }
    }
    return response;
  }

  /** Refuses while this gateway is cut off from control, so that the client asks another one. */
  private Optional<ControlResponse> awaitRun(
      CompletableFuture<ControlResponse> run, long waitEndNanos) {
    while (true) {
      long remainingNanos = waitEndNanos - context.ticker().read();
      Optional<ControlResponse> response =
          pollRun(run, Math.min(remainingNanos, REACHABILITY_INTERVAL.toNanos()));
      if (response.isPresent() || remainingNanos <= REACHABILITY_INTERVAL.toNanos()) {
        return response;
      }
      ledger.control().checkReachable();
    }
  }

  private static Optional<ControlResponse> pollRun(
      CompletableFuture<ControlResponse> run, long timeoutNanos) {
    try {
      return Optional.ofNullable(
          Uninterruptibles.getUninterruptibly(run, timeoutNanos, TimeUnit.NANOSECONDS));
    } catch (TimeoutException e) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
