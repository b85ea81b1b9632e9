package org.ruvale.control.raft;

import com.google.common.annotations.VisibleForTesting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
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
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.ruvale.control.state.ControlState;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPeerPollReport;
import org.ruvale.wire.ControlPeerPollRequest;
import org.ruvale.wire.ControlResponse;

/**
 * One start of the Ratis server, behind a message filter that is closed until {@link #joinGroup}.
 */
final class RaftInstance implements AutoCloseable {
  /**
   * The log ends before a downloaded snapshot, or contradicts it. Ratis would keep its open
   * segment, report its last entry in elections, and send its entries to followers.
   */
  static final class OutdatedLogException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** The stored members cannot elect a leader, as in a backup that is restored on new machines. */
  static final class OutdatedMembersException extends IOException {
    private static final long serialVersionUID = 1;

    private final LogEntryProto replacement;

    OutdatedMembersException(LogEntryProto replacement) {
      this.replacement = replacement;
    }

    LogEntryProto getReplacement() {
      return replacement;
    }
  }

  /** No sequence of elections raises the term this far without committing an entry. */
  private static final long MIN_LOST_TERM_STEP = 1 << 20;

  private final ControlState state;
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
    this.state = state;
    directory.prepareStorage();
    messageFilter = new RaftMessageFilter(directory, options::isMember);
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
      checkMembersCanElect(options.members().get());
      replaceLostTerm();
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    readBarrier = new ReadBarrier(division, transport);
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  @VisibleForTesting
  RaftServer.Division getDivision() {
    return division;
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

  /** Returns the failure of a read of the stored log or state, if any has failed. */
  Optional<Throwable> findReadFailure() {
    return messageFilter.findReadFailure().or(state::findReadFailure);
  }

  /** Returns whether a download has failed its checksums since the last call. */
  boolean takeVerificationRequest() {
    return snapshotFiles.takeVerificationRequest() || downloader.takeVerificationRequest();
  }

  /** Ratis's leader ignores the higher term of a follower whose appender it has restarted. */
  void adoptFollowerTerm() throws IOException {
    if (messageFilter.getFollowerTerm() > getInfo().getCurrentTerm()) {
      raiseTerm(messageFilter.getFollowerTerm());
    }
  }

  Map<RaftPeerId, String> getPeerAddresses() {
    return messageFilter.getPeerAddresses();
  }

  void verifySnapshot() throws IOException {
    stateMachine.verifySnapshot();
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
        .setTerm(Math.max(getInfo().getCurrentTerm(), lastEntry.getTerm()))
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

  /**
   * Only a leader can change the members, and no leader can be elected once the description lacks a
   * majority of them. The others' reports still decide whether this member joins: a group of the
   * same size does so only if a majority has complete disks, which takes a copy of a backup.
   */
  private void checkMembersCanElect(List<RaftPeer> described) throws OutdatedMembersException {
    RaftConfiguration stored = division.getRaftConf();
    if (directory.isComplete()
        && described.size() >= stored.getCurrentPeers().size()
        && !ReadBarrier.hasQuorum(stored, Set.copyOf(described))) {
      throw new OutdatedMembersException(
          LogEntryProto.newBuilder()
              .setTerm(getLastEntry().getTerm())
              .setIndex(Math.max(getLastEntry().getIndex() + 1, stored.getLogEntryIndex()))
              .setConfigurationEntry(
                  RaftConfigurationProto.newBuilder()
                      .addAllPeers(ProtoUtils.toRaftPeerProtos(described)))
              .build());
    }
  }

  /**
   * Moves beyond every term in which this member may have voted, if its stored term is lost. The
   * step is random, so that a second loss does not lead to the same terms.
   */
  private void replaceLostTerm() throws IOException {
    long lastTerm = getLastEntry().getTerm();
    if (getInfo().getCurrentTerm() < lastTerm
        && getInfo().getLifeCycleState() == LifeCycle.State.RUNNING) {
      raiseTerm(lastTerm + new SecureRandom().nextLong(MIN_LOST_TERM_STEP, Integer.MAX_VALUE));
    }
  }

  private static boolean isLogBehindSnapshot(RaftServer.Division division) {
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    if (lastEntry == null || snapshot == null) {
      return false;
    }
    TermIndex counterpart = division.getRaftLog().getTermIndex(snapshot.getIndex());
    return lastEntry.getIndex() < snapshot.getIndex()
        || (counterpart != null && counterpart.getTerm() != snapshot.getTerm());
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
