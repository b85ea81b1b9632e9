package org.ruvale.control.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.ruvale.control.state.ControlState;
import org.ruvale.protocol.wire.ControlLogEntry;
import org.ruvale.protocol.wire.ControlPeerPollReport;
import org.ruvale.protocol.wire.ControlPeerPollRequest;
import org.ruvale.protocol.wire.ControlResponse;

/**
 * One start of the Ratis server, behind a message filter that is closed until {@link #joinGroup}.
 */
final class RaftInstance implements AutoCloseable {
  /**
   * The log ends before the snapshot, as after a crash right after a download. Ratis would keep its
   * open segment, and report that entry as its last in elections.
   */
  static final class OutdatedLogException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final RaftDirectory directory;
  private final RaftMessageFilter messageFilter;
  private final ControlStateMachine stateMachine;
  private final SnapshotDownloader downloader;
  private final SnapshotFiles snapshotFiles;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ReadBarrier readBarrier;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callId = new AtomicLong();
  private final long proposer = new SecureRandom().nextLong();

  RaftInstance(
      RaftOptions options,
      RaftDirectory directory,
      ControlState state,
      PeerPollTransport transport,
      Function<String, SnapshotSource> snapshotSources)
      throws IOException {
    this.directory = directory;
    directory.prepareStorage();
    messageFilter = new RaftMessageFilter(directory);
    downloader = new SnapshotDownloader(directory.getDownloadPath(), snapshotSources);
    stateMachine = new ControlStateMachine(state, downloader);
    snapshotFiles = new SnapshotFiles(stateMachine::getLatestSnapshot);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(options.name()))
            .setGroup(RaftGroup.valueOf(RaftOptions.GROUP_ID, options.members().get()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(options.createProperties(directory.getStoragePath()))
            .setParameters(options.createParameters(messageFilter))
            .setStateMachine(stateMachine)
            .build();
    try {
      server.start();
      division = server.getDivision(RaftOptions.GROUP_ID);
      checkLogContinuesSnapshot(division);
      if (isLogBehindSnapshot(division)) {
        throw new OutdatedLogException();
      }
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    readBarrier = new ReadBarrier(division, transport);
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  SnapshotDownloader getDownloader() {
    return downloader;
  }

  SnapshotSource getSnapshotSource() {
    return snapshotFiles;
  }

  void checkLogWritable() throws IOException {
    stateMachine.checkLogWritable();
  }

  Optional<RecoveryFloor> findFloor() {
    return messageFilter.findFloor();
  }

  void joinGroup(RecoveryFloor floor) throws IOException {
    raiseTerm(floor.term());
    messageFilter.setFloor(floor);
  }

  /** Returns whether the durable log holds all that this member may have acknowledged before. */
  boolean isCaughtUp() {
    return findFloor().filter(floor -> floor.isReachedBy(getLastEntry())).isPresent();
  }

  /** Returns whether this member is caught up, knows a leader and has applied its first entry. */
  boolean isReady() {
    return getInfo().getLeaderId() != null
        && isCaughtUp()
        && division.getStateMachine().getLastAppliedTermIndex().getTerm()
            == getInfo().getCurrentTerm();
  }

  ControlPeerPollReport answerPeerPoll(String caller, ControlPeerPollRequest request)
      throws IOException {
    if (request.getTermOnly()) {
      long trustedTerm = findFloor().isPresent() ? getInfo().getCurrentTerm() : 0;
      return ControlPeerPollReport.newBuilder().setTerm(trustedTerm).build();
    }
    raiseTerm(request.getFenceTerm());
    long term = getInfo().getCurrentTerm();
    boolean leader = getInfo().isLeader();
    RaftPeerId follower = RaftPeerId.valueOf(caller);
    // Ratis would not recreate the appender of a member that it is still adding.
    if (leader && request.getResetFollower() && division.getRaftConf().getPeer(follower) != null) {
      messageFilter.resetFollower(follower);
    }
    TermIndex lastEntry = getLastEntry();
    return ControlPeerPollReport.newBuilder()
        .setLeader(leader && term == getInfo().getCurrentTerm())
        .setTerm(getInfo().getCurrentTerm())
        .setLastTerm(lastEntry.getTerm())
        .setLastIndex(lastEntry.getIndex())
        .setIncomplete(!directory.isComplete())
        .setQuarantined(directory.hasQuarantine())
        .build();
  }

  /** Completes once {@code entry} is durable on a majority and applied here. */
  CompletableFuture<ControlResponse> submitCommand(ControlLogEntry entry) throws IOException {
    Message message =
        ControlStateMachine.toMessage(entry.toBuilder().setProposer(proposer).build());
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(RaftOptions.GROUP_ID)
            .setCallId(callId.incrementAndGet())
            .setMessage(message)
            .setType(RaftClientRequest.writeRequestType())
            .build();
    return server.submitClientRequestAsync(request).thenApply(this::readResponse);
  }

  CompletableFuture<Boolean> confirmLeadership() {
    return readBarrier.confirmLeadership();
  }

  Collection<RaftPeer> getMembers() {
    return division.getRaftConf().getCurrentPeers();
  }

  CompletableFuture<RaftClientReply> setMembers(List<RaftPeer> members) throws IOException {
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            clientId, server.getId(), RaftOptions.GROUP_ID, callId.incrementAndGet(), members));
  }

  @Override
  public void close() throws IOException {
    try (downloader) {
      server.close();
    }
  }

  /** Without its snapshot, a compacted log would let Ratis vote and lead, but never apply. */
  private static void checkLogContinuesSnapshot(RaftServer.Division division) throws IOException {
    long startIndex = division.getRaftLog().getStartIndex();
    long appliedIndex = division.getStateMachine().getLastAppliedTermIndex().getIndex();
    if (startIndex > appliedIndex + 1) {
      throw new IOException(
          "The log starts at index " + startIndex + ", but the snapshot ends at " + appliedIndex);
    }
  }

  private static boolean isLogBehindSnapshot(RaftServer.Division division) {
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return lastEntry != null && snapshot != null && lastEntry.getIndex() < snapshot.getIndex();
  }

  private ControlResponse readResponse(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      throw new CompletionException(reply.getException());
    }
    try {
      directory.syncNewSegments();
      return ControlResponse.parseFrom(reply.getMessage().getContent().asReadOnlyByteBuffer());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  TermIndex getLastEntry() {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return Stream.of(
            division.getRaftLog().getLastEntryTermIndex(),
            snapshot == null ? null : snapshot.getTermIndex(),
            RecoveryFloor.EMPTY_LOG)
        .filter(Objects::nonNull)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Moves to {@code term} through a local vote request that names a member with an empty log. */
  private void raiseTerm(long term) throws IOException {
    messageFilter.raiseFence(term);
    // A server that is not in its stored configuration handles no vote until a leader adds it.
    if (term > getInfo().getCurrentTerm()
        && getInfo().getLifeCycleState() == LifeCycle.State.RUNNING) {
      server.requestVote(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(getMembers().iterator().next().getId().toByteString())
                      .setReplyId(server.getId().toByteString())
                      .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftOptions.GROUP_ID)))
              .setCandidateTerm(term)
              .build());
    }
  }
}
