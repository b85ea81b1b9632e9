package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.ruvale.engine.Assignment;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/** The attempts whose gateways have a call to this worker. Thread-safe. */
public final class OpenAttempts {
  private final Map<Long, CompletableFuture<AttemptShares>> attemptsById =
      new ConcurrentHashMap<>();

  /** Adds {@code attempt} until {@code call} ends. */
  void addAttempt(long id, AttemptShares attempt, GatewayCall call) {
    CompletableFuture<AttemptShares> entry =
        attemptsById.computeIfAbsent(id, _ -> new CompletableFuture<>());
    Assignment.checkRequest(entry.complete(attempt), "the attempt id is in use");
    var _ = call.getEnd().thenRun(() -> attemptsById.remove(id, entry));
  }

  /** Waits for an attempt, since another worker's request can arrive before the gateway's. */
  AttemptShares awaitAttempt(long id) {
    CompletableFuture<AttemptShares> entry =
        attemptsById.computeIfAbsent(id, _ -> new CompletableFuture<>());
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(entry, GatewayCall.HEARTBEAT_TIMEOUT));
    } catch (ExecutionException | TimeoutException e) {
      attemptsById.remove(id, entry);
      throw new SessionFailure(Kind.TRANSIENT, "The gateway has not opened the attempt");
    }
  }

  long countAttempts() {
    return attemptsById.values().stream().filter(CompletableFuture::isDone).count();
  }
}
