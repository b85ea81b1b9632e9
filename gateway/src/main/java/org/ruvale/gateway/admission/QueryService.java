package org.ruvale.gateway.admission;

import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.Budget;
import org.ruvale.protocol.control.ControlException;
import org.ruvale.protocol.control.QueryStates;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.ControlCredential;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.protocol.wire.ControlResponse;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;

/**
 * Submits queries and waits for them. Methods block, and are meant for virtual threads. Each
 * returns control's response about one query, which is still open if the wait has passed.
 */
public record QueryService(
    NodeContext context, LedgerClient ledger, QueryRunner runner, QueryAdopter adopter) {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);

  public static CompiledQuery compileQuery(NetworkConfig network, String text) {
    return new QueryCompiler(network.getQuerySettings()).compile(text);
  }

  static ByteString getPlanDigest(CompiledQuery compiled) {
    return ByteString.copyFrom(compiled.plan().digest().asBytes());
  }

  /**
   * Admits a query, or finds it in the ledger, and waits for it.
   *
   * @param epoch 0 for the epoch of the same query's stored result, or else the newest
   * @param timeout the time after which a query that is not debited is refused
   */
  public ControlResponse submitQuery(
      ControlCredential credential,
      CompiledQuery compiled,
      long epoch,
      Duration timeout,
      Duration wait) {
    long waitEndNanos = System.nanoTime() + wait.toNanos();
    ControlQuery submission =
        ControlQuery.newBuilder()
            .setPlanDigest(getPlanDigest(compiled))
            .setText(compiled.canonicalText())
            .setEpoch(epoch)
            .setCost(new Budget(compiled.epsilon(), compiled.delta()).toMessage())
            .addAllSites(compiled.plan().sites())
            .build();
    ControlResponse response = ledger.admitQuery(credential, submission, compiled, timeout);
    Failpoints.hit("gateway.admitted");
    ControlQuery query = response.getQueries(0);
    if (query.getState() == CONTROL_QUERY_RESERVED
        && query.getGateway().equals(context.self().name())) {
      response = awaitRun(runner.runAdmitted(query, compiled), waitEndNanos).orElse(response);
    }
    return awaitOutcome(response, waitEndNanos);
  }

  /** Waits for a query of {@code project}; another project's query does not exist for it. */
  public ControlResponse awaitQuery(String project, String queryId, Duration wait) {
    ControlResponse response = ledger.readQuery(queryId);
    if (!response.getQueries(0).getProject().equals(project)) {
      throw new ControlException(ControlException.NOT_FOUND, "No such query");
    }
    return awaitOutcome(response, System.nanoTime() + wait.toNanos());
  }

  private ControlResponse awaitOutcome(ControlResponse first, long waitEndNanos) {
    ControlResponse response = first;
    Duration pollInterval = MIN_POLL_INTERVAL;
    while (QueryStates.isOpen(response.getQueries(0))) {
      ControlQuery query = response.getQueries(0);
      Optional<CompletableFuture<ControlResponse>> run = runner.findRun(query);
      if (run.isEmpty() && !adopter.isRunElsewhere(query)) {
        run = Optional.of(runner.runAdopted(query));
      }
      if (System.nanoTime() - waitEndNanos >= 0) {
        break;
      }
      if (run.isPresent()) {
        response = awaitRun(run.get(), waitEndNanos).orElse(response);
      } else {
        Uninterruptibles.sleepUninterruptibly(pollInterval);
        pollInterval = Comparators.min(pollInterval.plus(MIN_POLL_INTERVAL), MAX_POLL_INTERVAL);
        response = ledger.readQuery(query.getId());
      }
    }
    return response;
  }

  private static Optional<ControlResponse> awaitRun(
      CompletableFuture<ControlResponse> run, long waitEndNanos) {
    try {
      return Optional.ofNullable(
          Uninterruptibles.getUninterruptibly(
              run, waitEndNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException e) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
