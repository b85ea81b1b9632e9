package org.ruvale.site.ingest;

import static org.ruvale.protocol.error.ErrorCode.NOT_FOUND;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.encoding.NameCounts;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.error.RefusedException;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.ingest.BatchCommitter.Outcome;
import org.ruvale.site.input.InputFormat;
import org.ruvale.storage.FileStore;

/** The steps of an upload: validate, store, commit, and wait for the acknowledgement. */
public final class Ingester {
  private final Environment environment;
  private final ControlClient control;
  private final BatchCommitter committer;
  private final UploadReader reader;

  /**
   * What an upload needs of its replica.
   *
   * @param nameCounts those of the site's stored records
   * @param spoolDirectory for temporary files, which the next start deletes
   */
  public record Environment(
      String site,
      Supplier<NetworkConfig> network,
      Clock clock,
      Supplier<RecordSchema> schema,
      Supplier<NameCounts> nameCounts,
      SiteSecrets secrets,
      FileStore segments,
      Path spoolDirectory,
      int threadCount) {}

  public Ingester(Environment environment, ControlClient control, BatchCommitter committer) {
    this.environment = environment;
    this.control = control;
    this.committer = committer;
    reader = new UploadReader(environment);
  }

  /** Validates a file and stores nothing. */
  public BatchReceipt validateUpload(InputStream upload, InputFormat format)
      throws IOException, InterruptedException {
    try (UploadReader.Upload parsed = reader.readUpload(upload, format)) {
      return new BatchReceipt(
          null, BatchProgress.VALID, false, committer.previewBatch(parsed.batch()));
    }
  }

  /** Commits a file as a batch, and waits up to {@code timeout} for its acknowledgement. */
  public BatchReceipt ingestUpload(
      InputStream upload, InputFormat format, @Nullable String idempotencyKey, Duration timeout)
      throws IOException, InterruptedException {
    Outcome outcome;
    try (UploadReader.Upload parsed = reader.readUpload(upload, format)) {
      Failpoints.hit("site.batch-validated");
      if (parsed.batch().rows().getRowCount() == 0) {
        return new BatchReceipt(
            null,
            BatchProgress.createPublished(control.getState().latestEpoch().getNumber()),
            false,
            committer.previewBatch(parsed.batch()));
      }
      outcome = committer.commitBatch(parsed.batch(), parsed.digest(), idempotencyKey);
    }
    return awaitOutcome(outcome, timeout);
  }

  /**
   * Returns the state of a committed batch, after waiting up to {@code timeout} for its
   * acknowledgement.
   */
  public BatchReceipt getReceipt(String batchId, Duration timeout) {
    return awaitOutcome(
        committer.findOutcome(batchId, false).orElseThrow(Ingester::createNotFound), timeout);
  }

  /** An upload without changes has the status of the last batch before it, in the latest epoch. */
  private BatchReceipt awaitOutcome(Outcome outcome, Duration timeout) {
    ControlBatch entry = outcome.entry();
    BatchProgress progress = entry == null ? null : awaitProgress(entry, timeout);
    boolean isOwnBatch = entry != null && entry.getIdempotencyKey().equals(outcome.batchId());
    if (progress == null || (!isOwnBatch && progress.epoch() != null)) {
      progress = BatchProgress.createPublished(control.readState().latestEpoch().getNumber());
    }
    return new BatchReceipt(outcome.batchId(), progress, outcome.replayed(), outcome.summary());
  }

  private BatchProgress awaitProgress(ControlBatch entry, Duration timeout) {
    long epoch = entry.getEpoch();
    if (epoch == 0) {
      NetworkConfig network = environment.network().get();
      NetworkState state =
          control
              .awaitState(
                  newer ->
                      new EpochSchedule(network, newer)
                          .isAcknowledged(entry.getSite(), entry.getSequence()),
                  timeout)
              .orElseGet(control::getState);
      EpochSchedule schedule = new EpochSchedule(network, state);
      if (!NetworkState.containsBatch(
          schedule.getPublished(entry.getSite()), entry.getSequence())) {
        return BatchProgress.createUnpublished(entry, schedule, environment.clock().instant());
      }
      epoch = getEntry(entry.getIdempotencyKey()).getEpoch();
    }
    Failpoints.hit("site.batch-published");
    return BatchProgress.createPublished(epoch);
  }

  private ControlBatch getEntry(String batchId) {
    return control.findBatch(environment.site(), batchId).orElseThrow(Ingester::createNotFound);
  }

  private static RefusedException createNotFound() {
    return new RefusedException(NOT_FOUND, "The site has no such batch");
  }
}
