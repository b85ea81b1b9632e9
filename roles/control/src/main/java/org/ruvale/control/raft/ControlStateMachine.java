package org.ruvale.control.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.ruvale.control.state.ControlState;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlResponse;

/** Connects {@link ControlState} to Ratis. An exception in it closes the Ratis server. */
final class ControlStateMachine extends BaseStateMachine {
  private final ControlState state;
  private final CheckpointStorage storage;
  private final SnapshotDownloader downloader;
  private volatile LifeCycle.State lifeCycleState = LifeCycle.State.NEW;
  private volatile @Nullable Throwable logFailure;

  ControlStateMachine(ControlState state, SnapshotDownloader downloader) {
    this.downloader = downloader;
    this.state = state;
    storage = new CheckpointStorage(state);
  }

  static Message toMessage(MessageLite message) {
    return Message.valueOf(UnsafeByteOperations.unsafeWrap(message.toByteArray()));
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    reinitialize();
  }

  @Override
  public void reinitialize() throws IOException {
    storage.loadLatestSnapshot().ifPresent(this::setLastAppliedTermIndex);
    lifeCycleState = LifeCycle.State.RUNNING;
  }

  /** Completes with null if the leader has no newer snapshot, as Ratis expects. */
  @Override
  @SuppressWarnings("NullAway")
  public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstLeaderEntry) {
    if (firstLeaderEntry.getIndex() == 0) {
      // Ratis notifies each follower whose appender it restarts, although the log has all entries.
      return CompletableFuture.completedFuture(null);
    }
    String leader = role.getFollowerInfo().getLeaderInfo().getId().getId().toStringUtf8();
    return downloader
        .startDownload(
            leader,
            getLastAppliedTermIndex().getIndex(),
            storage.getLatestSnapshot(),
            storage::addSnapshot)
        .thenApply(installed -> installed.filter(this::canLoadWithoutRestart).orElse(null));
  }

  /** Ratis moves its log writer back to an installed snapshot, but keeps the entries after it. */
  private boolean canLoadWithoutRestart(TermIndex snapshot) {
    try {
      TermIndex lastEntry =
          getServer().join().getDivision(getGroupId()).getRaftLog().getLastEntryTermIndex();
      if (lastEntry != null && lastEntry.getIndex() > snapshot.getIndex()) {
        throw new IOException("The log continues after the downloaded snapshot " + snapshot);
      }
      return true;
    } catch (IOException e) {
      logFailure = e;
      return false;
    }
  }

  /** After one failed write, Ratis keeps running but fails every later write. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    logFailure = cause;
  }

  void verifySnapshot() throws IOException {
    storage.verifyLatestSnapshot();
  }

  void checkLogWritable() throws IOException {
    if (logFailure != null) {
      throw new IOException("The log accepts no write until a restart", logFailure);
    }
  }

  @Override
  public void pause() {
    lifeCycleState = LifeCycle.State.PAUSED;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return lifeCycleState;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex lastEntry = getLastAppliedTermIndex();
    storage.takeSnapshot(lastEntry);
    return lastEntry.getIndex();
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    Failpoints.delayThread("control.applying");
    try {
      ControlLogEntry entry =
          ControlLogEntry.parseFrom(
              logEntry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
      ControlResponse response = state.applyEntry(entry, logEntry.getIndex());
      updateLastAppliedTermIndex(logEntry.getTerm(), logEntry.getIndex());
      return CompletableFuture.completedFuture(toMessage(response));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
