package org.ruvale.shuffler.epoch;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work that follows a publication, and for which no epoch waits: the quality sample, and the
 * compaction of the linkers' shards. One task runs at a time, so no compaction erases a record of a
 * running sample. Only the publisher's thread calls it.
 */
final class EpochMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochMaintenance.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** Fewer removed records take about 40 MB of the linkers' disks. */
  private static final int MIN_ERASED_RECORD_COUNT = 100_000;

  /** A compaction writes at most this many live records for each record that it erases. */
  private static final int MAX_WRITE_AMPLIFICATION = 10;

  private final LinkerClient linkers;
  private final QualityMonitor quality;
  private final LinkageStatus status;
  private final Function<PublishedState, Optional<Callable<?>>> prepareErasure;
  private final TaskGroup tasks = new TaskGroup();
  private @Nullable Future<?> task;
  private long compactedViewId;
  private long nextStartNanos = System.nanoTime();

  EpochMaintenance(
      LinkerClient linkers,
      QualityMonitor quality,
      LinkageStatus status,
      Function<PublishedState, Optional<Callable<?>>> prepareErasure) {
    this.prepareErasure = prepareErasure;
    this.linkers = linkers;
    this.quality = quality;
    this.status = status;
  }

  /**
   * Reports the result of a finished task, and starts the next.
   *
   * @param mayErase false while a refit runs, which needs the records that were removed since its
   *     start
   */
  void advanceTasks(PublishedState published, boolean mayErase) {
    if (task != null) {
      if (!task.isDone()) {
        return;
      }
      if (task.state() == Future.State.FAILED) {
        LOGGER.warn("A quality sample or a compaction failed", task.exceptionNow());
        nextStartNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      }
      task = null;
      status.reportClusters(
          published.editor().listSegments(), quality.getQuality(published.generation().state()));
    }
    if (System.nanoTime() - nextStartNanos >= 0) {
      task =
          quality
              .prepareSample(published.generation())
              .or(() -> mayErase ? prepareErasure.apply(published) : Optional.empty())
              .or(() -> mayErase ? prepareCompaction(published) : Optional.empty())
              .map(tasks::startTask)
              .orElse(null);
    }
  }

  /**
   * Returns the removed records from which the linkers compact their shards, if {@code generation}
   * has that many. Each linker then leaves out those that are undisclosed or already erased.
   */
  static OptionalInt findCompactionThreshold(Generation generation) {
    int minRecordCount =
        Math.max(MIN_ERASED_RECORD_COUNT, generation.countLiveRecords() / MAX_WRITE_AMPLIFICATION);
    return generation.state().getRemovalCount() < minRecordCount
        ? OptionalInt.empty()
        : OptionalInt.of(minRecordCount);
  }

  private Optional<Callable<?>> prepareCompaction(PublishedState published) {
    long viewId = published.viewId();
    OptionalInt minRecordCount = findCompactionThreshold(published.generation());
    if (viewId == 0 || viewId == compactedViewId || minRecordCount.isEmpty()) {
      return Optional.empty();
    }
    compactedViewId = viewId;
    return Optional.of(() -> {
      linkers.compactShards(viewId, minRecordCount.getAsInt());
      return viewId;
    });
  }

  @Override
  public void close() {
    tasks.close();
  }
}
