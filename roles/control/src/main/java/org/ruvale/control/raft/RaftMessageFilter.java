package org.ruvale.control.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Filters the Raft messages of one start of a member. Until it has a {@link RecoveryFloor}, the
 * member neither votes, campaigns nor accepts entries. Afterwards it votes only above the floor.
 * The message filter also syncs the log directory before an acknowledgement, which Ratis omits.
 */
final class RaftMessageFilter {
  /** Ratis's appender can miss the signal for a new entry, and then sleeps until its heartbeat. */
  private static final long MAX_APPENDER_WAIT_MILLIS = 20;

  private static final long DOWNLOAD_POLL_MILLIS = 20;

  private record Appender(LeaderState leader, LogAppender appender) {}

  private final RaftDirectory directory;
  private final Predicate<String> isMember;
  private final Map<RaftPeerId, Appender> appenders = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, String> peerAddresses = new ConcurrentHashMap<>();
  private final AtomicLong fenceTerm = new AtomicLong();
  private final AtomicLong followerTerm = new AtomicLong();
  private long downloadIndex;
  private volatile @Nullable RecoveryFloor floor;

  private volatile @Nullable Throwable readFailure;

  /** {@code isMember} tells whether the network description has the control node with a name. */
  RaftMessageFilter(RaftDirectory directory, Predicate<String> isMember) {
    this.directory = directory;
    this.isMember = isMember;
  }

  /** Returns why this leader could not read an entry of its log for a follower. */
  Optional<Throwable> findReadFailure() {
    return Optional.ofNullable(readFailure);
  }

  /** Returns the highest term with which a follower has refused this member as its leader. */
  long getFollowerTerm() {
    return followerTerm.get();
  }

  /** Returns the first address of each peer that Ratis has added, also from its stored log. */
  Map<RaftPeerId, String> getPeerAddresses() {
    return Map.copyOf(peerAddresses);
  }

  Optional<RecoveryFloor> findFloor() {
    return Optional.ofNullable(floor);
  }

  void setFloor(RecoveryFloor floor) {
    this.floor = floor;
  }

  /** Withholds acknowledgements below {@code term}, including those of appends in progress. */
  void raiseFence(long term) {
    fenceTerm.accumulateAndGet(term, Math::max);
  }

  /**
   * Makes this leader forget how much of the log {@code follower} has. Ratis never lowers that
   * index, so a follower with an older disk would otherwise stall until leadership moves.
   */
  void resetFollower(RaftPeerId follower) {
    Appender current = appenders.get(follower);
    if (current != null) {
      current.leader().restart(current.appender());
    }
  }

  /** Returns Ratis's gRPC transport with this message filter on both directions. */
  RpcFactory createTransport(Parameters parameters) {
    return new GrpcFactory(parameters) {
      private @Nullable GrpcServicesImpl services;

      @Override
      public GrpcServices newRaftServerRpc(RaftServer server) {
        var sequencer = new AppendSequencer(server);
        services =
            (GrpcServicesImpl)
                super.newRaftServerRpc(filterCalls(RaftServer.class, server, sequencer));
        return filterCalls(GrpcServices.class, services, sequencer);
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        var flushMonitor = new FlushMonitor();
        LogAppender appender =
            new GrpcLogAppender(division, leader, follower) {
              @Override
              public GrpcServicesImpl getServerRpc() {
                return requireNonNull(services);
              }

              @Override
              public @Nullable TermIndex shouldNotifyToInstallSnapshot() {
                return requireNewestSnapshot(
                    super.shouldNotifyToInstallSnapshot(), division, follower);
              }

              @Override
              public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(
                  long callId, boolean heartbeat) throws RaftLogIOException {
                if (flushMonitor.isStalled(division.getRaftLog())) {
                  // This leader cannot commit. Without its heartbeats, the others elect a new one.
                  return null;
                }
                try {
                  return super.newAppendEntriesRequest(callId, heartbeat);
                } catch (RaftLogIOException e) {
                  // A concurrent purge or a shutdown also fails a read.
                  if (isRunning()
                      && follower.getNextIndex() >= division.getRaftLog().getStartIndex()) {
                    readFailure = e;
                  }
                  throw e;
                }
              }

              @Override
              public boolean onFollowerTerm(long term) {
                followerTerm.accumulateAndGet(term, Math::max);
                return super.onFollowerTerm(term);
              }

              @Override
              public long getWaitTimeMs() {
                // Without a wait, Ratis would poll a follower that downloads a snapshot, or a
                // stalled log, in a busy loop.
                return follower.getNextIndex() < division.getRaftLog().getStartIndex()
                        || flushMonitor.isStalled(division.getRaftLog())
                    ? DOWNLOAD_POLL_MILLIS
                    : Math.min(super.getWaitTimeMs(), MAX_APPENDER_WAIT_MILLIS);
              }
            };
        appenders.put(follower.getId(), new Appender(leader, appender));
        return appender;
      }
    };
  }

  /**
   * Returns the entry before which a follower must have a snapshot, or null for none. If its
   * snapshot ends just before the leader's log, and the leader has a newer one, Ratis cannot name
   * the previous entry of an append. The follower would report "already installed" until the next
   * purge.
   */
  private static @Nullable TermIndex requireNewestSnapshot(
      @Nullable TermIndex firstEntry, RaftServer.Division division, FollowerInfo follower) {
    SnapshotInfo newest = division.getStateMachine().getLatestSnapshot();
    return firstEntry != null
            && firstEntry.getIndex() > 0
            && firstEntry.getIndex() == follower.getNextIndex()
            && newest != null
            && newest.getIndex() >= firstEntry.getIndex()
        ? TermIndex.valueOf(newest.getTerm(), newest.getIndex() + 1)
        : firstEntry;
  }

  private <T> T filterCalls(Class<T> type, T target, AppendSequencer sequencer) {
    return Reflection.newProxy(
        type, (_, method, arguments) -> filterCall(target, method, arguments, sequencer));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns the future to Ratis.
  private Object filterCall(
      Object target, Method method, Object @Nullable [] arguments, AppendSequencer sequencer)
      throws Throwable {
    Object request = arguments == null ? null : arguments[0];
    if (method.getName().equals("addRaftPeers") && request instanceof Collection<?> peers) {
      for (RaftPeer peer : Iterables.filter(peers, RaftPeer.class)) {
        peerAddresses.putIfAbsent(peer.getId(), peer.getAddress());
      }
    }
    if (request instanceof AppendEntriesRequestProto append) {
      checkSender(append.getServerRequest());
      CompletableFuture<?> reply = sequencer.appendEntries(append);
      return append.getEntriesCount() == 0
          ? reply
          : reply.thenApply(value -> releaseAcknowledgement(append, value));
    }
    if (request instanceof RequestVoteRequestProto vote) {
      if (vote.getPreVote() && !(target instanceof RaftServer)) {
        ElectionLock.lockElection(sequencer.getDivision());
      }
      checkSender(vote.getServerRequest());
      checkAllowed(findFloor().filter(current -> current.allowsVote(vote)).isPresent());
      if (!vote.getPreVote()) {
        checkAllowed(vote.getCandidateTerm() >= fenceTerm.get());
        sequencer.awaitStartedAppends();
        Object reply =
            target instanceof RaftServer
                ? sequencer.requestVote(vote)
                : invokeMethod(target, method, arguments);
        directory.syncLogDirectory();
        return reply;
      }
    } else if (request instanceof InstallSnapshotRequestProto installation) {
      checkSender(installation.getServerRequest());
      if (target instanceof RaftServer server) {
        return installSnapshot(server, installation);
      }
    }
    return invokeMethod(target, method, arguments);
  }

  /** During a download, Ratis rejects every notification with a lower index, as of a new leader. */
  private synchronized InstallSnapshotReplyProto installSnapshot(
      RaftServer server, InstallSnapshotRequestProto request) throws IOException {
    InstallSnapshotRequestProto.Builder raised = request.toBuilder();
    var firstEntry = raised.getNotificationBuilder().getFirstAvailableTermIndexBuilder();
    firstEntry.setIndex(Math.max(firstEntry.getIndex(), downloadIndex));
    InstallSnapshotReplyProto reply = server.installSnapshot(raised.build());
    if (reply.getResult() != InstallSnapshotResult.NOT_LEADER) {
      downloadIndex =
          reply.getResult() == InstallSnapshotResult.IN_PROGRESS ? firstEntry.getIndex() : 0;
    }
    return reply;
  }

  static Object invokeMethod(Object target, Method method, Object @Nullable [] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** A removed leader must lose its majority, since no client calls it. */
  private void checkSender(RaftRpcRequestProto request) throws IOException {
    checkAllowed(floor != null);
    String sender = request.getRequestorId().toStringUtf8();
    if (!isMember.test(sender)) {
      throw new ServerNotReadyException(sender + " is not in the network description");
    }
  }

  private Object releaseAcknowledgement(AppendEntriesRequestProto append, Object reply) {
    try {
      directory.syncNewSegments();
      checkAllowed(append.getLeaderTerm() >= fenceTerm.get());
      return reply;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private static void checkAllowed(boolean allowed) throws IOException {
    if (!allowed) {
      throw new ServerNotReadyException("The message is withheld while a member recovers");
    }
  }
}
