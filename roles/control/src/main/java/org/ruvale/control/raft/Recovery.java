package org.ruvale.control.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftPeer;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.ControlPeerPollReport;
import org.ruvale.wire.ControlPeerPollRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the {@link RecoveryFloor} of one start. A member cannot tell an old disk from a crash, so
 * every start does this. See journal/decisions/control-recovery.md for the argument.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  /**
   * An unreachable candidate is one term further ahead of the members that answer for each election
   * whose pre-vote passed and whose requests reached none of them.
   */
  private static final long FENCE_TERM_STEP = 1 << 16;

  private final RaftOptions options;
  private final RaftDirectory directory;
  private final RaftInstance instance;
  private final PeerPollTransport transport;
  private long waitStartNanos = System.nanoTime();
  private long lastWarningNanos = System.nanoTime();

  Recovery(
      RaftOptions options,
      RaftDirectory directory,
      RaftInstance instance,
      PeerPollTransport transport) {
    this.options = options;
    this.directory = directory;
    this.instance = instance;
    this.transport = transport;
  }

  /** Takes the next step, if any is due. Called periodically. */
  void advanceRecovery() throws IOException {
    if (instance.findFloor().isEmpty()) {
      establishFloor();
    } else if (instance.isCaughtUp()) {
      if (instance.isReady()) {
        directory.markComplete();
      }
    } else if (instance.getInfo().getLeaderId() != null) {
      Failpoints.hit("control.catching-up");
      waitStartNanos = System.nanoTime();
    } else if (hasGracePeriodPassed()) {
      // The floor may be an uncommitted entry whose only holder has failed since.
      establishFloor();
    }
  }

  /** Returns whether enough members answer for a new start to find its floor. */
  boolean canRejoin() throws IOException {
    return runPeerPoll(0).isSufficient();
  }

  /** Returns whether that would also hold if this member's storage were discarded. */
  boolean canRejoinEmpty() throws IOException {
    PeerPoll peerPoll = runPeerPoll(0);
    ControlPeerPollReport empty =
        ControlPeerPollReport.newBuilder().setIncomplete(true).setQuarantined(true).build();
    return new PeerPoll(peerPoll.memberCount(), empty, peerPoll.reports()).isSufficient();
  }

  private void establishFloor() throws IOException {
    PeerPoll peerPoll = runPeerPoll(0);
    if (peerPoll.isSufficient()
        && instance.findFloor().isEmpty()
        && !peerPoll.hasAllReports()
        && !peerPoll.hasLeaderReport()) {
      // A leader or candidate that did not answer may still count a message of the previous start.
      // Raising the term of f + 1 others leaves it without a majority.
      if (!hasGracePeriodPassed()) {
        return;
      }
      peerPoll = runPeerPoll(peerPoll.computeFloor().term() + FENCE_TERM_STEP);
    }
    if (!peerPoll.isSufficient()) {
      warnPeriodically(peerPoll);
      return;
    }
    Failpoints.hit("control.peers-polled");
    if (peerPoll.isNewNetwork()) {
      directory.markComplete();
    }
    instance.joinGroup(peerPoll.computeFloor());
    waitStartNanos = System.nanoTime();
    LOG.info("Joining with {} from {} reports", peerPoll.computeFloor(), peerPoll.reports().size());
  }

  private PeerPoll runPeerPoll(long fenceTerm) throws IOException {
    ControlPeerPollRequest request =
        ControlPeerPollRequest.newBuilder()
            .setResetFollower(instance.findFloor().isEmpty())
            .setFenceTerm(fenceTerm)
            .build();
    List<RaftPeer> members = options.members().get();
    List<CompletableFuture<Optional<ControlPeerPollReport>>> replies =
        members.stream()
            .map(member -> member.getId().toString())
            .filter(member -> !member.equals(options.name()))
            .map(member ->
                CompletableFuture.supplyAsync(
                    () -> transport.requestReport(member, request), Thread::startVirtualThread))
            .toList();
    return new PeerPoll(
        members.size(),
        instance.answerPeerPoll(options.name(), ControlPeerPollRequest.getDefaultInstance()),
        replies.stream().flatMap(reply -> reply.join().stream()).toList());
  }

  /** Without a leader, waiting for late members also covers a second old disk. */
  private boolean hasGracePeriodPassed() {
    return Duration.ofNanos(System.nanoTime() - waitStartNanos).toMillis()
        >= options.settings().recoveryGraceMillis();
  }

  private void warnPeriodically(PeerPoll peerPoll) {
    if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = System.nanoTime();
      LOG.warn(
          "Not voting: {} of {} other members answered, {} of them with a complete log."
              + " See docs/design/control.md.",
          peerPoll.reports().size(),
          peerPoll.memberCount() - 1,
          peerPoll.reports().stream().filter(report -> !report.getIncomplete()).count());
    }
  }
}
