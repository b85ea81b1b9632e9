package org.ruvale.gateway.execution;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an attempt, and at most one hedge beside it. Both compute the same output, and the first to
 * finish cancels the other. Only the first attempt's failure counts.
 */
final class AttemptRace {
  /** An attempt, which calls {@code checkpoint} regularly and ends with its exception. */
  interface Runner {
    long[] runAttempt(Runnable checkpoint) throws Attempt.FailedException;
  }

  /** A second attempt, and where it runs. */
  record Hedge(List<Triple> triples, Runner runner) {}

  private final Supplier<Optional<Hedge>> offerHedge;
  private volatile boolean finished;
  private @Nullable CompletableFuture<long[]> hedge;
  private List<Triple> hedgeTriples = List.of();
  private boolean hedgeWon;

  /** {@code offerHedge} is polled until it returns an attempt, which is then certain to run. */
  AttemptRace(Supplier<Optional<Hedge>> offerHedge) {
    this.offerHedge = offerHedge;
  }

  long[] runRace(Runner first) throws Attempt.FailedException {
    try {
      return first.runAttempt(this::pollHedge);
    } catch (Attempt.FailedException | RuntimeException e) {
      if (hedge != null && hedge.state() == CompletableFuture.State.SUCCESS) {
        hedgeWon = true;
        return hedge.resultNow();
      }
      throw e;
    } finally {
      finished = true;
    }
  }

  boolean hasHedgeWon() {
    return hedgeWon;
  }

  List<Triple> getHedgeTriples() {
    return hedgeTriples;
  }

  private void pollHedge() {
    if (hedge == null) {
      hedge = offerHedge.get().map(this::startHedge).orElse(null);
    } else if (hedge.state() == CompletableFuture.State.SUCCESS) {
      throw new CancellationException("the hedge has finished");
    }
  }

  private CompletableFuture<long[]> startHedge(Hedge offer) {
    hedgeTriples = offer.triples();
    CompletableFuture<long[]> output = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      try {
        output.complete(offer.runner().runAttempt(this::checkUnfinished));
      } catch (Attempt.FailedException | RuntimeException e) {
        output.completeExceptionally(e);
      }
    });
    return output;
  }

  private void checkUnfinished() {
    if (finished) {
      throw new CancellationException("the first attempt has finished");
    }
  }
}
