package org.ruvale.shuffler.epoch;

import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.ruvale.node.TaskGroup;
import org.ruvale.wire.AggregatorIndexRequest;
import org.ruvale.wire.AggregatorLayoutServiceGrpc;
import org.ruvale.wire.ControlEpoch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the workers index an epoch's large new segments while queries still use the previous epoch.
 * See journal/decisions/layouts.md.
 *
 * @param timeout after which the epoch is published without a worker's answer
 */
record WorkerIndexes(List<? extends Channel> workers, Duration timeout) {
  /** A worker took 7 s for 43M slots, about the most that it is a home of. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  /** Fewer delay a query by under 0.2 s, so a worker that hangs may not delay their epoch. */
  private static final long MIN_NEW_SLOT_COUNT = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerIndexes.class);

  /**
   * Waits for the workers, unless {@code epoch} has few new slots or no query can run before it.
   */
  void indexLayout(ControlEpoch epoch, long newSlotCount) throws IOException, InterruptedException {
    if (epoch.getNumber() == 1 || newSlotCount < MIN_NEW_SLOT_COUNT) {
      return;
    }
    AggregatorIndexRequest request =
        AggregatorIndexRequest.newBuilder()
            .setEpoch(epoch.getNumber())
            .setLayout(epoch.getLayout())
            .build();
    var _ =
        TaskGroup.mapConcurrently(workers, workers.size(), worker -> callWorker(worker, request));
  }

  private boolean callWorker(Channel worker, AggregatorIndexRequest request) {
    try {
      var _ =
          AggregatorLayoutServiceGrpc.newBlockingStub(worker)
              .withDeadlineAfter(timeout)
              .indexLayout(request);
      return true;
    } catch (StatusRuntimeException e) {
      LOGGER.warn(
          "Worker {} has not indexed epoch {} before its publication: {}",
          worker.authority(),
          request.getEpoch(),
          e.getMessage());
      return false;
    }
  }
}
