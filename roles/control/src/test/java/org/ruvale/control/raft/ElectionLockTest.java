package org.ruvale.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElectionLockTest {
  private static final String VOTE_INJECTION_POINT = "RaftServerImpl.requestVote";
  private static final List<String> MEMBERS = List.of("lock-a", "lock-b", "lock-c");

  @TempDir Path directory;

  @Test
  void candidateKeepsItsTermWhileAHandlerHoldsTheServersLock() throws Exception {
    try (var group = new RaftTestGroup(directory)) {
      group.addPeers(MEMBERS.toArray(String[]::new));
      group.startMembers(MEMBERS.toArray(String[]::new));
      group.waitUntilReady();
      group.commitKey("before");
      String leader = group.findLeader().orElseThrow();
      var termChanges = new LinkedBlockingQueue<Long>();
      // Each request for a vote waits until another thread holds the candidate's lock.
      CodeInjectionForTesting.put(
          VOTE_INJECTION_POINT,
          (_, candidate, _) -> {
            if (MEMBERS.contains(String.valueOf(candidate)) && termChanges.size() < 6) {
              holdLock(group, String.valueOf(candidate), termChanges);
            }
            return true;
          });
      try {
        group.stopMembers(leader);
        group.commitKey("after");
      } finally {
        CodeInjectionForTesting.remove(VOTE_INJECTION_POINT);
      }
      assertThat(termChanges).isNotEmpty().containsOnly(0L);
    }
  }

  /** Returns once the lock is held. Adds by how much the term rises before it is released. */
  private static void holdLock(RaftTestGroup group, String member, Queue<Long> termChanges) {
    var locked = new CountDownLatch(1);
    Thread.startVirtualThread(() -> {
      try {
        RaftServer.Division division = group.getMember(member).getInstance().getDivision();
        synchronized (division) {
          long term = division.getInfo().getCurrentTerm();
          locked.countDown();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(60));
          termChanges.add(division.getInfo().getCurrentTerm() - term);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        locked.countDown();
      }
    });
    Uninterruptibles.awaitUninterruptibly(locked);
  }
}
