package org.ruvale.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.control.ControlSettings;

/** One Ratis follower with control's options, to which the test sends the leaders' messages. */
class FollowerAppendTest {
  private RaftTestGroup group;
  private RaftServer server;
  private RaftServer.Division division;
  private AppendSequencer sequencer;

  @BeforeEach
  void startFollower(@TempDir Path directory) throws IOException {
    group = new RaftTestGroup(directory);
    group.addPeers("a", "b", "c");
    int port = HostAndPort.fromString(group.peers.getFirst().getAddress()).getPort();
    var options =
        new RaftOptions(
            "a",
            () -> group.peers,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            directory,
            null,
            new AcceptedPeers(_ -> false),
            new ControlSettings(600_000, 300, 10_000, 1 << 20, 60, 10, 90));
    var filter = new RaftMessageFilter(new RaftDirectory(directory), options::isMember);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf("a"))
            .setGroup(RaftGroup.valueOf(RaftOptions.GROUP_ID, group.peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(options.createProperties(directory))
            .setParameters(options.createParameters(filter))
            .setStateMachine(new BaseStateMachine())
            .build();
    server.start();
    division = server.getDivision(RaftOptions.GROUP_ID);
    sequencer = new AppendSequencer(server);
  }

  @AfterEach
  void stopFollower() throws IOException {
    server.close();
  }

  @Test
  void heartbeatOfASecondLeaderDoesNotCommitTheFirstLeadersEntry() throws Exception {
    sequencer.appendEntries(createAppend("b", 1, 0, 1).build()).get();

    sequencer.appendEntries(createAppend("c", 2, 0, 0).setLeaderCommit(1).build()).get();
    var reply = sequencer.appendEntries(createAppend("c", 2, 0, 2).build()).get();

    assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    assertThat(division.getRaftLog().getTermIndex(0)).isEqualTo(TermIndex.valueOf(2, 0));
  }

  @Test
  void appendFromIndexZeroCommitsNoEntryBeyondItsOwn() throws Exception {
    var twoEntries = createAppend("b", 1, 0, 2);
    sequencer.appendEntries(twoEntries.build()).get();

    sequencer
        .appendEntries(
            createAppend("c", 2, 0, 0)
                .addEntries(twoEntries.getEntries(0))
                .setLeaderCommit(5)
                .build())
        .get();

    assertThat(division.getRaftLog().getLastCommittedIndex()).isZero();
  }

  @Test
  void acknowledgesARepeatedLongerAppendOnlyOnceAllItsEntriesAreFlushed() throws Exception {
    for (long first = 0; first < 400; first += 10) {
      List<CompletableFuture<Boolean>> replies = new ArrayList<>();
      for (int count : List.of(5, 10, 10)) {
        replies.add(
            sequencer
                .appendEntries(createAppend("b", 1, first, count).build())
                .thenApply(
                    reply -> division.getRaftLog().getFlushIndex() >= reply.getMatchIndex()));
      }
      assertThat(replies).map(CompletableFuture::join).containsOnly(true);
      assertThat(division.getRaftLog().getNextIndex()).isEqualTo(first + 10);
    }
  }

  @Test
  void neverVotesForALogThatLacksAnEntryWhichItAcknowledges() throws Exception {
    for (long term = 1, index = 0; term < 80; term += 2) {
      Optional<TermIndex> previous =
          Optional.ofNullable(division.getRaftLog().getLastEntryTermIndex());
      var append = createAppend("b", term, index++, 1);
      previous.ifPresent(entry -> append.setPreviousLog(entry.toProto()));
      var vote =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(createHeader("c"))
              .setCandidateTerm(term + 1);
      previous.ifPresent(entry -> vote.setCandidateLastEntry(entry.toProto()));

      var reply = sequencer.appendEntries(append.build());
      boolean granted = sequencer.requestVote(vote.build()).getServerReply().getSuccess();

      boolean acknowledged =
          reply.get().getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS;
      assertThat(granted && acknowledged).as("term %d", term).isFalse();
    }
  }

  private AppendEntriesRequestProto.Builder createAppend(
      String leader, long term, long firstIndex, int count) {
    var append =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(leader))
            .setLeaderTerm(term)
            .setLeaderCommit(-1);
    if (firstIndex > 0) {
      append.setPreviousLog(TermIndex.valueOf(term, firstIndex - 1).toProto());
    }
    var members =
        RaftConfigurationProto.newBuilder().addAllPeers(ProtoUtils.toRaftPeerProtos(group.peers));
    LongStream.range(firstIndex, firstIndex + count)
        .forEach(index ->
            append.addEntries(
                LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setConfigurationEntry(members)));
    return append;
  }

  private static RaftRpcRequestProto.Builder createHeader(String sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf(sender).toByteString())
        .setReplyId(RaftPeerId.valueOf("a").toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftOptions.GROUP_ID));
  }
}
