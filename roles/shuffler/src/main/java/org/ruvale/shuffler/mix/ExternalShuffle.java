package org.ruvale.shuffler.mix;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerBucketRequest;
import org.ruvale.wire.ShufflerPart;
import org.ruvale.wire.ShufflerRunRequest;
import org.ruvale.wire.ShufflerRuns;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lease holder's side of one uniform shuffle of many rows: the {@link RunFiles} that it has had
 * written on all shufflers. A run has one copy, so that of a failed shuffler is written again.
 * Thread-safe.
 */
final class ExternalShuffle implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExternalShuffle.class);
  private static final int PARTS_PER_RUN = 4;

  private final ShufflerPool pool;
  private final int bucketCount;
  private final IntFunction<ShufflerPart> describePart;
  private final long shuffleId = ThreadLocalRandom.current().nextLong();
  private final Map<String, ShufflerRuns> runsByShuffler = new HashMap<>();

  /** Creates a shuffle of {@code bucketCount} parts into as many buckets. */
  ExternalShuffle(ShufflerPool pool, int bucketCount, IntFunction<ShufflerPart> describePart) {
    this.pool = pool;
    this.bucketCount = bucketCount;
    this.describePart = describePart;
  }

  void writeAllRuns() throws IOException, InterruptedException {
    writeRuns(IntStream.range(0, Math.ceilDiv(bucketCount, PARTS_PER_RUN)).boxed().toList());
  }

  synchronized List<ShufflerRuns> listRuns() throws IOException {
    if (runsByShuffler.values().stream().mapToInt(ShufflerRuns::getRunIndexesCount).sum()
        != Math.ceilDiv(bucketCount, PARTS_PER_RUN)) {
      throw new IOException("Writing a run of the shuffle has failed");
    }
    return List.copyOf(runsByShuffler.values());
  }

  /** Writes the runs of each shuffler again that cannot read them. */
  synchronized void rewriteLostRuns() throws IOException, InterruptedException {
    for (ShufflerRuns runs : listRuns()) {
      try {
        pool.callShuffler(
            runs.getShuffler(),
            ShufflerTaskServiceGrpc.getReadBucketMethod(),
            ShufflerBucketRequest.newBuilder().setRuns(runs).build());
      } catch (StatusRuntimeException e) {
        LOGGER.warn("Writing the runs of {} again: {}", runs.getShuffler(), e.getMessage());
        runsByShuffler.remove(runs.getShuffler());
        writeRuns(runs.getRunIndexesList());
      }
    }
  }

  /** Deletes the runs. A shuffler that misses the call deletes its own once they are idle. */
  @Override
  public void close() throws IOException {
    boolean interrupted = Thread.interrupted();
    for (String shuffler : pool.listLiveShufflers()) {
      try {
        pool.runTask(
            shuffler,
            ShufflerTaskServiceGrpc.getDeleteRunsMethod(),
            ShufflerRuns.newBuilder().setShuffleId(shuffleId).build());
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void writeRuns(List<Integer> runIndexes)
      throws IOException, InterruptedException {
    try (var writes =
        new OrderedTasks<ShufflerRuns>(
            pool.listLiveShufflers().size(),
            run ->
                runsByShuffler.merge(
                    run.getShuffler(),
                    run,
                    (runs, _) -> runs.toBuilder().mergeFrom(run).build()))) {
      int taskCount = 0;
      for (int runIndex : runIndexes) {
        int taskIndex = taskCount++;
        writes.submitTask(() ->
            pool.runTask(
                pool.selectShuffler(taskIndex),
                ShufflerTaskServiceGrpc.getWriteRunMethod(),
                describeRun(runIndex)));
      }
      writes.awaitCompletion();
    }
  }

  private ShufflerRunRequest describeRun(int runIndex) {
    return ShufflerRunRequest.newBuilder()
        .setShuffleId(shuffleId)
        .setRunIndex(runIndex)
        .setBucketCount(bucketCount)
        .addAllParts(
            IntStream.range(runIndex * PARTS_PER_RUN, bucketCount)
                .limit(PARTS_PER_RUN)
                .mapToObj(describePart)
                .toList())
        .build();
  }
}
