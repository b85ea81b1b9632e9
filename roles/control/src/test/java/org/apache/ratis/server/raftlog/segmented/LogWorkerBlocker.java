package org.apache.ratis.server.raftlog.segmented;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/**
 * Blocks the thread that writes a member's log, as a hung disk does. Its tasks are package-private.
 */
public final class LogWorkerBlocker {
  private final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> queues =
      new ConcurrentHashMap<>();
  private final CountDownLatch released = new CountDownLatch(1);

  /** Applies to the members that start afterwards, in all tests of this process. */
  @SuppressWarnings("unchecked")
  public LogWorkerBlocker() {
    CodeInjectionForTesting.put(
        SegmentedRaftLogWorker.RUN_WORKER,
        (member, _, arguments) -> {
          queues.put(
              String.valueOf(member), (DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]);
          return true;
        });
  }

  public void blockWrites(String member) {
    queues
        .get(member)
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() {
                Uninterruptibles.awaitUninterruptibly(released);
              }

              @Override
              long getEndIndex() {
                return 0;
              }
            });
  }

  public void releaseWrites() {
    released.countDown();
  }
}
