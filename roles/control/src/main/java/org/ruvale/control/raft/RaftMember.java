package org.ruvale.control.raft;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;
import org.ruvale.control.state.ControlState;
import org.ruvale.node.Loops;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPeerPollReport;
import org.ruvale.wire.ControlPeerPollRequest;
import org.ruvale.wire.ControlResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one member running: starts Ratis, recovers, restarts it after a storage failure, replaces
 * corrupt storage, and as leader follows the membership of the network description.
 */
public final class RaftMember implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration SCRUB_INTERVAL = Duration.ofHours(1);

  /** The JDK, Ratis and RocksDB report these operating system errors only in messages. */
  private static final Pattern ENVIRONMENT_FAILURE =
      Pattern.compile(
          "No space left|quota exceeded|File too large|Read-only file"
              + "|Permission denied|Too many open|\\block\\b");

  private final RaftOptions options;
  private final ControlState state;
  private final PeerPollTransport transport;
  private final Function<String, SnapshotSource> snapshotSources;
  private final RaftDirectory directory;
  private final Thread supervisor;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile @Nullable RaftInstance instance;
  private CompletableFuture<?> membershipChange = CompletableFuture.completedFuture(null);
  private final StallTimer stallTimer = new StallTimer(Ticker.systemTicker());
  private long lastScrubNanos = System.nanoTime();
  private @Nullable Throwable corruption;

  /** {@code snapshotSources} returns the source of the member with a name. */
  public RaftMember(
      RaftOptions options,
      ControlState state,
      PeerPollTransport transport,
      Function<String, SnapshotSource> snapshotSources) {
    this.snapshotSources = snapshotSources;
    this.options = options;
    this.state = state;
    this.transport = transport;
    directory = new RaftDirectory(options.directory());
    supervisor =
        Thread.ofPlatform()
            .name("control-supervisor")
            .unstarted(Loops.exitOnFailure(this::superviseInstances));
  }

  public void start() {
    supervisor.start();
  }

  /** A ready member also counts in the others' recovery, so an operator may stop the next one. */
  public boolean isReady() {
    return findInstance().filter(RaftInstance::isReady).isPresent() && directory.isComplete();
  }

  /** Returns whether this member believes that it leads. Only a commit or a barrier proves it. */
  public boolean isLeader() {
    return findInstance().filter(current -> current.getInfo().isLeaderReady()).isPresent();
  }

  /** Returns the leader that this member follows; empty if it knows none, or leads itself. */
  public Optional<String> findOtherLeader() {
    return findInstance()
        .map(current -> current.getInfo().getLeaderId())
        .map(RaftPeerId::toString)
        .filter(leader -> !leader.equals(options.name()));
  }

  public Map<String, Object> getStatusDetails() {
    return findInstance()
        .map(current ->
            Map.<String, Object>of(
                "leader",
                Objects.toString(current.getInfo().getLeaderId(), ""),
                "term",
                current.getInfo().getCurrentTerm(),
                "applied_index",
                current.getInfo().getLastAppliedIndex(),
                "last_entry",
                current.getLastEntry().toString(),
                "caught_up",
                current.isCaughtUp(),
                "download_remaining_bytes",
                current.getDownloader().getRemainingBytes(),
                "members",
                current.getMembers().stream()
                    .map(member -> member.getId().toString())
                    .sorted()
                    .toList()))
        .orElse(Map.of());
  }

  /** Commits and applies {@code entry}. If the future fails, the outcome is unknown. */
  public CompletableFuture<ControlResponse> submitCommand(ControlLogEntry entry) {
    try {
      return getLeaderInstance().submitCommand(entry);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Completes when a read of the state is linearizable. */
  public CompletableFuture<?> awaitReadBarrier() {
    try {
      return getLeaderInstance()
          .confirmLeadership()
          .thenAccept(confirmed ->
              Preconditions.checkState(
                  confirmed, "%s is not confirmed as the leader", options.name()));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  public ControlPeerPollReport answerPeerPoll(String caller, ControlPeerPollRequest request)
      throws IOException {
    return getInstance().answerPeerPoll(caller, request);
  }

  public SnapshotSource getSnapshotSource() throws IOException {
    return getInstance().getSnapshotSource();
  }

  @Override
  public void close() {
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(supervisor);
  }

  private Optional<RaftInstance> findInstance() {
    return Optional.ofNullable(instance).filter(current -> current.getInfo().isAlive());
  }

  RaftInstance getInstance() throws IOException {
    return findInstance()
        .orElseThrow(() -> new IOException(options.name() + " has not loaded its log"));
  }

  private RaftInstance getLeaderInstance() throws IOException {
    return findInstance()
        .filter(current -> current.getInfo().isLeaderReady())
        .orElseThrow(() -> new IOException(options.name() + " is not the leader"));
  }

  private void superviseInstances() {
    do {
      options.acceptedPeers().clearCertificates();
      corruption = null;
      Map<RaftPeerId, String> addresses = new HashMap<>();
      try (state;
          RaftInstance current = startInstance()) {
        instance = current;
        stallTimer.restartTimer();
        Recovery recovery = new Recovery(options, directory, current, transport);
        while (current.getInfo().isAlive() && !awaitClose(POLL_INTERVAL)) {
          current.checkLogWritable();
          current.adoptFollowerTerm();
          recovery.advanceRecovery();
          restartIfStalled(current, recovery);
          restartIfCorrupt(current, recovery);
          if ((options.acceptedPeers().hasRevokedCertificate()
                  || hasMovedMember(current, addresses))
              && recovery.canRejoin()) {
            LOG.warn(
                "Restarting the Raft server to close the links of a revoked, removed or moved member");
            break;
          }
          reconcileMembers(current);
        }
      } catch (IOException | RuntimeException e) {
        LOG.error("The Raft server failed and will restart", e);
      }
      instance = null;
    } while (!awaitClose(RESTART_DELAY));
  }

  /**
   * Ratis stays a candidate forever if it once fails to store its term. A restart is always safe,
   * but needs more members than voting does, so it happens only when enough of them answer. The
   * timeout doubles, so that a long catch-up finishes.
   */
  private void restartIfStalled(RaftInstance current, Recovery recovery) throws IOException {
    DivisionInfo info = current.getInfo();
    if (current.isReady()) {
      stallTimer.recordReady();
    } else if (current.findFloor().isEmpty() || current.getDownloader().isRunning()) {
      stallTimer.restartTimer();
    } else if (stallTimer.hasStalled(info.getCurrentTerm(), info.getLastAppliedIndex())
        && recovery.canRejoin()) {
      throw new IOException(
          "No progress for " + stallTimer.doubleTimeout() + ": " + getStatusDetails());
    }
  }

  /** A start verifies all files, and replaces them if the others can supply a copy. */
  private void restartIfCorrupt(RaftInstance current, Recovery recovery) throws IOException {
    if (corruption == null) {
      corruption = current.findReadFailure().orElse(null);
    }
    if (corruption == null
        && (current.takeVerificationRequest()
            || System.nanoTime() - lastScrubNanos > SCRUB_INTERVAL.toNanos())) {
      lastScrubNanos = System.nanoTime();
      try {
        current.verifySnapshot();
      } catch (IOException e) {
        corruption = isCorruption(e) ? e : null;
      }
    }
    if (corruption != null && recovery.canRejoinEmpty()) {
      throw new IOException("A stored file is unreadable", corruption);
    }
  }

  /**
   * Ratis keeps the first address of each member, which {@code addresses} records, until it stops.
   */
  private boolean hasMovedMember(RaftInstance current, Map<RaftPeerId, String> addresses) {
    List<RaftPeer> members = options.members().get();
    members.forEach(member -> addresses.putIfAbsent(member.getId(), member.getAddress()));
    // The stored configurations also name removed members, which can return at another address.
    current.getPeerAddresses().forEach(addresses::putIfAbsent);
    return members.stream()
        .anyMatch(member -> !member.getAddress().equals(addresses.get(member.getId())));
  }

  /** Storage is corrupt if two starts fail on it, while the disk has room before and after. */
  private RaftInstance startInstance() throws IOException {
    boolean hadStorage = Files.exists(directory.getStoragePath());
    for (int failureCount = 0; ; failureCount++) {
      try {
        if (failureCount > 0) {
          directory.truncateTornEntries();
        }
        return openStorage();
      } catch (IOException | RuntimeException e) {
        if (!hadStorage || !isCorruption(e) || !options.isMember(options.name())) {
          throw e;
        }
        state.close();
        directory.checkWritable();
        if (failureCount > 0) {
          LOG.error("Moved corrupt storage to {}", directory.quarantineStorage(), e);
          return openStorage();
        }
      }
    }
  }

  private RaftInstance openStorage() throws IOException {
    while (true) {
      try {
        return new RaftInstance(options, directory, state, transport, snapshotSources);
      } catch (RaftInstance.OutdatedLogException e) {
        directory.deleteLogSegments();
      } catch (RaftInstance.OutdatedMembersException e) {
        LOG.warn(
            "The network description lacks a majority of the stored members; using its members");
        directory.writeConfiguration(e.getReplacement());
      }
    }
  }

  /** Returns whether the files' content caused {@code failure}, rather than the environment. */
  static boolean isCorruption(Exception failure) {
    return Throwables.getCausalChain(failure).stream()
        .noneMatch(cause ->
            cause instanceof Error
                || cause instanceof UnsupportedOperationException
                || cause instanceof BindException
                || cause instanceof AccessDeniedException
                || ENVIRONMENT_FAILURE.matcher(String.valueOf(cause.getMessage())).find());
  }

  /** Starts a membership change once every member that it adds is reachable. */
  private void reconcileMembers(RaftInstance current) throws IOException {
    if (!current.getInfo().isLeaderReady() || !membershipChange.isDone()) {
      return;
    }
    List<RaftPeer> expected = options.members().get();
    Set<RaftPeer> actual = Set.copyOf(current.getMembers());
    if (!actual.equals(Set.copyOf(expected))
        && expected.stream().allMatch(peer -> actual.contains(peer) || isReachable(peer))) {
      LOG.info("Changing the members from {} to {}", actual, expected);
      membershipChange = current.setMembers(expected);
    }
  }

  private boolean isReachable(RaftPeer peer) {
    return transport
        .requestReport(peer.getId().toString(), ControlPeerPollRequest.getDefaultInstance())
        .isPresent();
  }

  private boolean awaitClose(Duration timeout) {
    return Uninterruptibles.awaitUninterruptibly(closed, timeout);
  }
}
