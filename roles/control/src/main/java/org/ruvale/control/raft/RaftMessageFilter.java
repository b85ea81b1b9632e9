package org.ruvale.control.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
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
  private final Map<RaftPeerId, Appender> appenders = new ConcurrentHashMap<>();
  private final AtomicLong fenceTerm = new AtomicLong();
  private volatile @Nullable RecoveryFloor floor;

  RaftMessageFilter(RaftDirectory directory) {
    this.directory = directory;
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
        services = (GrpcServicesImpl) super.newRaftServerRpc(filterCalls(RaftServer.class, server));
        return filterCalls(GrpcServices.class, services);
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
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
              public long getWaitTimeMs() {
                // Without a wait, Ratis would poll a follower that downloads a snapshot in a busy
                // loop.
                return follower.getNextIndex() < division.getRaftLog().getStartIndex()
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
            && firstEntry.getIndex() == follower.getNextIndex()
            && newest != null
            && newest.getIndex() >= firstEntry.getIndex()
        ? TermIndex.valueOf(newest.getTerm(), newest.getIndex() + 1)
        : firstEntry;
  }

  private <T> T filterCalls(Class<T> type, T target) {
    return Reflection.newProxy(
        type, (_, method, arguments) -> filterCall(target, method, arguments));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns the future to Ratis.
  private Object filterCall(Object target, Method method, Object @Nullable [] arguments)
      throws Throwable {
    Object request = arguments == null ? null : arguments[0];
    if (request instanceof RequestVoteRequestProto vote) {
      checkAllowed(findFloor().filter(current -> current.allowsVote(vote)).isPresent());
      checkAllowed(vote.getPreVote() || vote.getCandidateTerm() >= fenceTerm.get());
    } else if (request instanceof AppendEntriesRequestProto
        || request instanceof InstallSnapshotRequestProto) {
      checkAllowed(floor != null);
    }
    try {
      Object result = method.invoke(target, arguments);
      if (request instanceof RequestVoteRequestProto vote && !vote.getPreVote()) {
        directory.syncLogDirectory();
      } else if (request instanceof AppendEntriesRequestProto append
          && append.getEntriesCount() > 0
          && result instanceof CompletableFuture<?> reply) {
        return reply.thenApply(value -> releaseAcknowledgement(append, value));
      }
      return result;
    } catch (InvocationTargetException e) {
      throw requireNonNull(e.getCause());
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
