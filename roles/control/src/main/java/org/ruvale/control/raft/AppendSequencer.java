package org.ruvale.control.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Enforces the rules of Raft for a follower's appends that Ratis 3.3 omits: it commits only entries
 * that match the leader's, and acknowledges only flushed ones, in its current term. Thread-safe.
 */
final class AppendSequencer {
  /**
   * Ratis's request timeout. The installation of a snapshot drops the replies to queued appends.
   */
  private static final long REPLY_TIMEOUT_MILLIS = 3000;

  private static final Executor FLUSH_POLL_EXECUTOR =
      CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final RaftServer server;
  private CompletableFuture<?> lastReply = CompletableFuture.completedFuture(null);

  AppendSequencer(RaftServer server) {
    this.server = server;
  }

  RaftServer.Division getDivision() throws IOException {
    return server.getDivision(RaftOptions.GROUP_ID);
  }

  CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    if (request.getEntriesCount() == 0) {
      return server.appendEntriesAsync(limitCommitIndex(request));
    }
    RaftServer.Division division = getDivision();
    CompletableFuture<AppendEntriesReplyProto> reply;
    // Ratis checks the term under its lock, but changes the log after releasing it.
    synchronized (this) {
      // A duplicate's reply must not overtake the truncation that its original has queued.
      reply =
          server
              .appendEntriesAsync(limitCommitIndex(request))
              .thenCombine(lastReply, (value, _) -> value);
      lastReply =
          reply
              .copy()
              .orTimeout(REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .handle((_, _) -> true);
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(REPLY_TIMEOUT_MILLIS);
    return reply.thenCompose(value -> awaitFlush(division, value, deadlineNanos));
  }

  /** Without a previous entry, Ratis assumes that the follower's entry 0 matches the leader's. */
  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long matchIndex =
        request.getEntriesCount() == 0
            ? RaftLog.INVALID_LOG_INDEX
            : request.getEntriesList().getLast().getIndex();
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), matchIndex))
        .build();
  }

  /** Ratis replies before the flush to a duplicate, and to an append that follows a truncation. */
  private static CompletableFuture<AppendEntriesReplyProto> awaitFlush(
      RaftServer.Division division, AppendEntriesReplyProto reply, long deadlineNanos) {
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
      return CompletableFuture.completedFuture(reply);
    }
    boolean flushed = division.getRaftLog().getFlushIndex() >= reply.getMatchIndex();
    long term = division.getInfo().getCurrentTerm();
    if (term != reply.getTerm()) {
      return CompletableFuture.completedFuture(
          reply.toBuilder()
              .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
              .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
              .setTerm(term)
              .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
              .build());
    }
    if (flushed) {
      return CompletableFuture.completedFuture(reply);
    }
    if (System.nanoTime() - deadlineNanos > 0) {
      return CompletableFuture.failedFuture(
          new IOException("The log is not flushed up to index " + reply.getMatchIndex()));
    }
    return CompletableFuture.completedFuture(reply)
        .thenComposeAsync(_ -> awaitFlush(division, reply, deadlineNanos), FLUSH_POLL_EXECUTOR);
  }

  /** Returns once every append that has passed Ratis's check of its term is in the log. */
  synchronized void awaitStartedAppends() {}

  /** Handles a vote request while no append is between its check of the term and the log. */
  synchronized RequestVoteReplyProto requestVote(RequestVoteRequestProto request)
      throws IOException {
    return server.requestVote(request);
  }
}
