package org.ruvale.transport;

import com.google.common.base.Ticker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The incoming lanes of one session. They can arrive before the gateway's request opens it. */
final class Mailbox {
  /**
   * A connection that is lent to a lane.
   *
   * @param readBytes completed when the lane has finished; cancelled to close the connection
   */
  record IncomingLane(TlsChannel channel, CompletableFuture<Long> readBytes) {}

  private record LaneKey(String peer, long lane) {}

  private final Map<LaneKey, CompletableFuture<IncomingLane>> lanes = new HashMap<>();
  private final Map<String, SessionFailure> earlyAborts = new HashMap<>();
  private final CompletableFuture<SessionFailure> failure = new CompletableFuture<>();

  /** Null until the session opens. */
  private @Nullable List<String> peers;

  private final Ticker ticker;
  private long changedAtNanos;

  Mailbox(Ticker ticker) {
    this.ticker = ticker;
    changedAtNanos = ticker.read();
  }

  /** Returns false if the session's id was used before. */
  synchronized boolean open(List<String> sessionPeers) {
    if (peers != null) {
      return false;
    }
    peers = List.copyOf(sessionPeers);
    changedAtNanos = ticker.read();
    earlyAborts.forEach(this::failFromPeer);
    return true;
  }

  /** Waits until {@code peer} starts a lane, or throws the session's failure. */
  IncomingLane awaitLane(String peer, long lane) {
    try {
      return getLane(peer, lane).join();
    } catch (CancellationException e) {
      throw failure.resultNow();
    }
  }

  /** Offers a connection to its lane; returns false if the session has ended or already has one. */
  synchronized boolean deliverLane(String peer, long lane, IncomingLane incoming) {
    return getLane(peer, lane).complete(incoming);
  }

  private synchronized CompletableFuture<IncomingLane> getLane(String peer, long lane) {
    var incoming = lanes.computeIfAbsent(new LaneKey(peer, lane), _ -> new CompletableFuture<>());
    if (failure.isDone()) {
      incoming.cancel(false);
    }
    return incoming;
  }

  /** Fails the session only if {@code peer} takes part in it. */
  synchronized void failFromPeer(String peer, SessionFailure cause) {
    if (peers == null) {
      earlyAborts.put(peer, cause);
    } else if (peers.contains(peer)) {
      fail(cause);
    }
  }

  /** Fails every current and later read. The first cause stays. */
  synchronized void fail(SessionFailure cause) {
    if (failure.complete(cause)) {
      changedAtNanos = ticker.read();
      for (CompletableFuture<IncomingLane> lane : lanes.values()) {
        if (!lane.cancel(false)) {
          lane.resultNow().readBytes().cancel(false);
        }
      }
      lanes.clear();
    }
  }

  void checkOpen() {
    if (failure.isDone()) {
      throw failure.resultNow();
    }
  }

  /** Returns a future of the failure. Its dependents must not block. */
  CompletableFuture<SessionFailure> getFailure() {
    return failure;
  }

  /** Returns the session's peers while it runs, and else none. */
  synchronized List<String> getActivePeers() {
    return peers == null || failure.isDone() ? List.of() : peers;
  }

  /** Returns when the mailbox was last created, opened or closed. */
  synchronized long getChangedAtNanos() {
    return changedAtNanos;
  }
}
