package org.ruvale.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ruvale.engine.schedule.BatchPermit;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.trace.Activity;
import org.ruvale.trace.Trace;
import org.ruvale.transport.SessionLinks;
import org.ruvale.transport.TracedLink;
import org.ruvale.transport.TripleLink;

/**
 * Runs a session's protocols, each on a lane and a platform thread of its own. The three workers
 * must start them in the same order.
 *
 * @param tripleCount the triples that evaluate the query at the same time
 * @param roleSeed from the plan, so that message sizes are a function of the plan and the layout
 */
record BatchRunner(
    Worker worker,
    Assignment assignment,
    SessionLinks links,
    TripleChannel channel,
    Trace trace,
    int tripleCount,
    long roleSeed) {
  private static final byte[] START_SIGNAL = {1};

  /** One party's steps for a batch. {@code batchIndex} is from {@link BatchRoles}. */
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
      Scheduler.@Nullable Ticket ticket,
      BatchProtocol<T, R> protocol) {
    List<CompletableFuture<R>> runs = new ArrayList<>();
    BatchRoles roles = new BatchRoles(roleSeed);
    List<Long> sentBytes =
        batches.stream().map(batch -> batch.stream().mapToLong(getBytes).sum()).toList();
    List<Supplier<BatchPermit>> permits =
        ticket == null
            ? List.of()
            : sentBytes.stream()
                .map(bytes -> ticket.requestBatch(bytes, tripleCount, links))
                .toList();
    for (List<T> batch : batches) {
      int batchIndex = roles.assignIndex(sentBytes.get(runs.size()));
      BatchPermit permit = awaitBatchStart(ticket == null ? null : permits.get(runs.size()));
      runs.add(
          startLane(
              permit == null ? link -> link : permit::throttleLink,
              party -> {
                try (permit) {
                  return protocol.runBatch(party, batch, batchIndex);
                }
              }));
    }
    return channel.awaitResult(TaskFutures.collectResults(runs));
  }

  /** Starts {@code protocol} at once. Its failure aborts the session. */
  <R> CompletableFuture<R> startLane(Function<Party, R> protocol) {
    return startLane(link -> link, protocol);
  }

  private <R> CompletableFuture<R> startLane(
      UnaryOperator<Link> throttleLink, Function<Party, R> protocol) {
    TripleLink lane = channel.openLane();

    PairKeys keys = channel.createKeys();
    return CompletableFuture.supplyAsync(
        () -> {
          try (Activity activity = trace.startActivity()) {
            var party =
                new Party(
                    channel.getPartyIndex(),
                    throttleLink.apply(new TracedLink(lane, activity)),
                    keys);
            R result = protocol.apply(party);
            party.verify();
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
    Supplier<R> tracedStep =
        () -> {
          try (Activity _ = trace.startActivity()) {
            return step.get();
          }
        };
    return channel.awaitResult(CompletableFuture.supplyAsync(tracedStep, worker.computeThreads()));
  }

  private @Nullable BatchPermit awaitBatchStart(@Nullable Supplier<BatchPermit> awaitPermit) {
    if (awaitPermit == null) {
      channel.getControlLink().getStream(assignment.getLeaderPeer()).receiveMessage();
      return null;
    }
    BatchPermit permit = awaitPermit.get();
    channel.getControlLink().broadcastMessage(START_SIGNAL);
    return permit;
  }
}
