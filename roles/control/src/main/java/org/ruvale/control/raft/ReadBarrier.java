package org.ruvale.control.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.ruvale.wire.ControlPeerPollRequest;

/**
 * Confirms that a leader still leads, by asking a majority for their term. Ratis's own linearizable
 * read skips that once a commit index has been confirmed, so a leader that resumes after a pause
 * answers from stale state. Reads that arrive during a round share the next one.
 *
 * <p>It also waits until the leader has applied what was committed, since a client can learn of an
 * entry from a follower's watch first.
 */
final class ReadBarrier {
  private static final ControlPeerPollRequest TERM_REQUEST =
      ControlPeerPollRequest.newBuilder().setTermOnly(true).build();

  private static final long APPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RaftServer.Division division;
  private final PeerPollTransport transport;
  private @Nullable CompletableFuture<Boolean> nextRound;
  private boolean running;

  ReadBarrier(RaftServer.Division division, PeerPollTransport transport) {
    this.division = division;
    this.transport = transport;
  }

  /** Completes with whether this member was the leader at some time after the call. */
  synchronized CompletableFuture<Boolean> confirmLeadership() {
    CompletableFuture<Boolean> round = nextRound != null ? nextRound : new CompletableFuture<>();
    nextRound = round;
    if (!running) {
      startNextRound();
    }
    return round;
  }

  private synchronized void startNextRound() {
    CompletableFuture<Boolean> round = nextRound;
    nextRound = null;
    running = round != null;
    if (round != null) {
      Thread.startVirtualThread(() -> {
        boolean confirmed = false;
        try {
          confirmed = runRound();
        } finally {
          startNextRound();
          round.complete(confirmed);
        }
      });
    }
  }

  private boolean runRound() {
    long term = division.getInfo().getCurrentTerm();
    if (!division.getInfo().isLeaderReady()) {
      return false;
    }
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    RaftConfiguration configuration = division.getRaftConf();
    Set<RaftPeer> confirming = new HashSet<>(Set.of(division.getPeer()));
    Set<RaftPeer> others = new HashSet<>(configuration.getAllPeers());
    others.removeAll(confirming);
    BlockingQueue<Optional<RaftPeer>> replies = new LinkedBlockingQueue<>();
    for (RaftPeer peer : others) {
      Thread.startVirtualThread(() -> replies.add(requestConfirmation(peer, term)));
    }
    for (int pending = others.size(); !hasQuorum(configuration, confirming); pending--) {
      if (pending == 0) {
        return false;
      }
      Uninterruptibles.takeUninterruptibly(replies).ifPresent(confirming::add);
    }
    return division.getInfo().getCurrentTerm() == term && waitUntilApplied(commitIndex);
  }

  private boolean waitUntilApplied(long index) {
    long deadline = System.nanoTime() + APPLY_TIMEOUT_NANOS;
    while (division.getInfo().getLastAppliedIndex() < index) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
    return true;
  }

  private Optional<RaftPeer> requestConfirmation(RaftPeer peer, long term) {
    return transport
        .requestReport(peer.getId().toString(), TERM_REQUEST)
        .filter(report -> report.getTerm() == term)
        .map(_ -> peer);
  }

  /** During a membership change, both the previous and the current members need a majority. */
  static boolean hasQuorum(RaftConfiguration configuration, Set<RaftPeer> confirming) {
    return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
        .allMatch(members ->
            members.isEmpty()
                || members.stream().filter(confirming::contains).count() > members.size() / 2);
  }
}
