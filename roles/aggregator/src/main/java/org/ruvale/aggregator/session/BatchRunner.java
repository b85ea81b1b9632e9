package org.ruvale.aggregator.session;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.aggregator.link.TripleLink;
import org.ruvale.aggregator.schedule.FairQueue;
import org.ruvale.aggregator.schedule.PrioritySemaphore;
import org.ruvale.mpc.party.Party;

/**
 * Runs a session's protocols, each on a lane and a platform thread of its own. The three workers
 * must start them in the same order.
 */
record BatchRunner(
    Worker worker, Assignment assignment, SessionLinks links, TripleChannel channel) {
  private static final byte[] START_SIGNAL = {1};

  /** One party's steps for a batch. {@code batchIndex} is equal on the three workers. */
  @FunctionalInterface
  interface BatchProtocol<T, R> {
    R runBatch(Party party, List<T> batch, int batchIndex);
  }

  /**
   * Starts each batch when the leader's scheduler allows it, and returns all results.
   *
   * @param ticket null except on the leader
   * @param getBytes about what a worker sends for an item
   */
  <T, R> List<R> runBatches(
      List<List<T>> batches,
      ToLongFunction<T> getBytes,
      FairQueue.@Nullable Ticket ticket,
      BatchProtocol<T, R> protocol) {
    List<CompletableFuture<R>> runs = new ArrayList<>();
    for (List<T> batch : batches) {
      long sentBytes = batch.stream().mapToLong(getBytes).sum();
      int batchIndex = runs.size();
      PrioritySemaphore.Permit permit = awaitBatchStart(sentBytes, ticket);
      runs.add(
          startLane(party -> {
            try (permit) {
              return worker
                  .throughputMeter()
                  .measureBatch(sentBytes, () -> protocol.runBatch(party, batch, batchIndex));
            }
          }));
    }
    return channel.awaitResult(TaskFutures.collectResults(runs));
  }

  /** Starts {@code protocol} at once. Its failure aborts the session. */
  <R> CompletableFuture<R> startLane(Function<Party, R> protocol) {
    TripleLink lane = channel.openLane();
    Party party = channel.createParty(lane);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            R result = protocol.apply(party);
            party.flush();
            lane.finish();
            return result;
          } catch (RuntimeException | Error e) {
            throw links.abort(worker.handleFailure(e));
          }
        },
        worker.computeThreads());
  }

  <R> R runLane(Function<Party, R> protocol) {
    return channel.awaitResult(startLane(protocol));
  }

  /** Runs a step without communication. */
  <R> R compute(Supplier<R> step) {
    return channel.awaitResult(CompletableFuture.supplyAsync(step, worker.computeThreads()));
  }

  private PrioritySemaphore.@Nullable Permit awaitBatchStart(
      long sentBytes, FairQueue.@Nullable Ticket ticket) {
    if (ticket == null) {
      channel.getControlLink().getStream(assignment.getLeaderPeer()).receiveMessage();
      return null;
    }
    PrioritySemaphore.Permit permit = worker.scheduler().awaitBatch(ticket, sentBytes, links);
    channel.getControlLink().broadcastMessage(START_SIGNAL);
    return permit;
  }
}
