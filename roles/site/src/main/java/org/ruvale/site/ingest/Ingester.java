package org.ruvale.site.ingest;

import static org.ruvale.error.ErrorCode.NOT_FOUND;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.BatchState;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.RefusedException;
import org.ruvale.node.Failpoints;
import org.ruvale.site.PeerHistoryCheck;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.ingest.BatchCommitter.Outcome;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.optout.OptOutStore;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.trace.Trace;
import org.ruvale.wire.ControlBatch;

/** The steps of an upload: validate, store, commit, and wait for the acknowledgement. */
public final class Ingester {
  private final Environment environment;
  private final ControlClient control;
  private final Replica replica;
  private final ChangeFinder changeFinder;
  private final UploadHistory history;
  private final BatchCommitter committer;
  private final LostBatches lostBatches;
  private final UploadReader reader;
  private final AtomicInteger uploadCount = new AtomicInteger();

  /**
   * What an upload needs of its replica.
   *
   * @param spoolDirectory for temporary files, which the next start deletes
   */
  public record Environment(
      String site,
      Supplier<NetworkConfig> network,
      Clock clock,
      Supplier<RecordSchema> schema,
      SiteSecrets secrets,
      FileStore segments,
      Path spoolDirectory,
      int threadCount) {}

  public Ingester(
      Environment environment,
      ReplicatedStore store,
      ControlClient control,
      BatchLog log,
      RecordIndex index,
      LogFollower follower,
      OptOutStore optOuts,
      PeerHistoryCheck peerCheck) {
    this.environment = environment;
    this.control = control;
    replica = new Replica(environment, store, control, log, follower, optOuts);
    changeFinder = new ChangeFinder(replica, index);
    history = new UploadHistory(replica, changeFinder);
    committer = new BatchCommitter(replica, index, changeFinder, history, peerCheck);
    lostBatches = new LostBatches(replica, changeFinder, history, peerCheck);
    reader =
        new UploadReader(
            environment,
            () ->
                new PatientResolver.History(
                    log, index, replica.catchUpWithLog(), optOuts.getList()::excludesPatient));
  }

  /** Reads new stored rows into the indexes that uploads need. One thread calls this in a loop. */
  public void indexStoredRows() throws InterruptedException {
    changeFinder.indexStoredRows();
  }

  /** Validates a file and stores nothing. */
  public BatchReceipt validateUpload(
      InputStream upload, UploadOptions options, @Nullable String idempotencyKey)
      throws IOException, InterruptedException {
    try (UploadReader.Upload parsed = reader.readUpload(upload, options)) {
      return committer.previewBatch(parsed, idempotencyKey);
    }
  }

  /** Commits a file as a batch, and waits up to {@code timeout} for its acknowledgement. */
  public BatchReceipt ingestUpload(
      InputStream upload, UploadOptions options, @Nullable String idempotencyKey, Duration timeout)
      throws IOException, InterruptedException {
    Outcome outcome;
    Trace trace = new Trace("upload");
    uploadCount.incrementAndGet();
    try (UploadReader.Upload parsed = reader.readUpload(upload, options)) {
      trace.endPhase("parse");
      Failpoints.hit("site.batch-validated");
      if (parsed.isEmpty()) {
        return new BatchReceipt(
            null,
            BatchProgress.createPublished(control.getState().latestEpoch().getNumber()),
            false,
            committer.previewBatch(parsed, idempotencyKey).summary());
      }
      outcome = committer.commitBatch(parsed, idempotencyKey);
      trace.endPhase("commit");
    } finally {
      uploadCount.decrementAndGet();
    }
    return awaitOutcome(outcome, timeout, false);
  }

  /** Returns the number of uploads that are being read or committed. */
  public int getUploadCount() {
    return uploadCount.get();
  }

  /** Returns whether a committed batch's segment is neither on this replica nor on a live peer. */
  public boolean hasMissingBatch() {
    return lostBatches.hasMissingBatch();
  }

  /** Commits a file as all the site's records, if the segment of {@code lostBatchId} is lost. */
  public BatchReceipt replaceRecords(
      InputStream upload, UploadOptions options, String lostBatchId, boolean isDryRun)
      throws IOException, InterruptedException {
    try (UploadReader.Upload parsed = reader.readUpload(upload, options)) {
      if (isDryRun) {
        return new BatchReceipt(
            null, BatchProgress.VALID, false, lostBatches.previewReplacement(parsed, lostBatchId));
      }
      return awaitOutcome(lostBatches.replaceRecords(parsed, lostBatchId), Duration.ZERO, false);
    }
  }

  /**
   * Returns the batch of an opt-out whose segment is neither on this replica nor on a live peer.
   */
  Optional<ControlBatch> findMissingOptOut() {
    return replica
        .follower()
        .findMissingBatch()
        .filter(entry -> entry.getMetadata().equals(UploadReader.Upload.OPT_OUT_DIGEST));
  }

  /** Stores the missing segment of an opt-out again, if it has withdrawn {@code recordIds}. */
  void recreateOptOut(List<String> recordIds) throws IOException, InterruptedException {
    try (UploadReader.Upload upload = reader.createOptOut(recordIds)) {
      lostBatches.recreateBatch(upload);
    }
  }

  /** Returns the rows of this replica's log, once it has all batches and opt-outs. */
  long catchUpWithLog() {
    return replica.catchUpWithLog();
  }

  /** Commits the withdrawals of an opt-out, as far as they change a record or overtake a batch. */
  void withdrawRecords(List<String> recordIds) throws IOException, InterruptedException {
    if (!recordIds.isEmpty()) {
      try (UploadReader.Upload upload = reader.createOptOut(recordIds)) {
        committer.commitBatch(upload, UUID.randomUUID().toString());
      }
    }
  }

  /** Answers the retry of the upload whose segment is missing, and stores that segment again. */
  public BatchReceipt recreateBatch(InputStream upload, UploadOptions options)
      throws IOException, InterruptedException {
    try (UploadReader.Upload parsed = reader.readUpload(upload, options)) {
      return awaitOutcome(lostBatches.recreateBatch(parsed), Duration.ZERO, false);
    }
  }

  /**
   * Returns the state of a committed batch, after waiting up to {@code timeout} for its
   * acknowledgement.
   */
  public BatchReceipt getReceipt(String batchId, Duration timeout) {
    history.checkNotDiscarded(batchId);
    Outcome outcome = history.findOutcome(batchId, false).orElseThrow(Ingester::createNotFound);
    return awaitOutcome(outcome, timeout, isDeferred(outcome, control.getState()));
  }

  /** Waits until the upload is acknowledged, or is deferred unless {@code wasDeferred}. */
  private BatchReceipt awaitOutcome(Outcome outcome, Duration timeout, boolean wasDeferred) {
    NetworkConfig network = environment.network().get();
    ControlBatch entry = outcome.entry();
    BatchProgress progress;
    if (entry == null || (isOwnBatch(outcome) && entry.getEpoch() > 0)) {
      progress = describePublished(outcome);
    } else {
      // The watched state of this replica can be older than an earlier receipt of the other one.
      NetworkState current = control.readState();
      NetworkState state =
          control
              .awaitState(
                  newer ->
                      newer.index() >= current.index()
                          && (isDeferred(outcome, newer)
                              ? !wasDeferred
                              : getState(outcome, entry, new EpochSchedule(network, newer))
                                  != BatchState.COMMITTED),
                  timeout)
              .orElseGet(control::getState);
      progress = describeProgress(outcome, entry, new EpochSchedule(network, state));
    }
    return new BatchReceipt(outcome.batchId(), progress, outcome.replayed(), outcome.summary());
  }

  private BatchProgress describeProgress(
      Outcome outcome, ControlBatch entry, EpochSchedule schedule) {
    Instant now = environment.clock().instant();
    if (isDeferred(outcome, schedule.state())) {
      return BatchProgress.createDeferred(entry.getSite(), schedule, now);
    }
    BatchState state = getState(outcome, entry, schedule);
    return state == BatchState.PUBLISHED
        ? describePublished(outcome)
        : BatchProgress.createUnpublished(state, schedule, now);
  }

  /** An upload without changes has the lowest state of the batches up to {@code entry}. */
  private static BatchState getState(Outcome outcome, ControlBatch entry, EpochSchedule schedule) {
    BatchStates states = schedule.getBatchStates(entry.getSite());
    long firstSequence =
        isOwnBatch(outcome)
            ? entry.getSequence()
            : NetworkState.findFirstIncompleteBatch(schedule.getPublished(entry.getSite()));
    return LongStream.rangeClosed(firstSequence, entry.getSequence())
        .mapToObj(states::getState)
        .min(Comparator.naturalOrder())
        .orElse(BatchState.PUBLISHED);
  }

  private BatchProgress describePublished(Outcome outcome) {
    Failpoints.hit("site.batch-published");
    return BatchProgress.createPublished(
        isOwnBatch(outcome)
            ? getEntry(outcome.batchId()).getEpoch()
            : control.readState().latestEpoch().getNumber());
  }

  /** An upload without changes has no batch, and can repeat the rows of any earlier one. */
  private boolean isDeferred(Outcome outcome, NetworkState state) {
    ControlBatch entry = outcome.entry();
    EpochSchedule schedule = new EpochSchedule(environment.network().get(), state);
    return entry != null
        && (schedule.isDeferred(entry.getSite(), entry.getSequence())
            || (!isOwnBatch(outcome)
                && schedule.listDeferredSequences(entry.getSite()).stream()
                    .anyMatch(sequence -> sequence <= entry.getSequence())));
  }

  private static boolean isOwnBatch(Outcome outcome) {
    ControlBatch entry = outcome.entry();
    return entry != null && entry.getIdempotencyKey().equals(outcome.batchId());
  }

  private ControlBatch getEntry(String batchId) {
    return control.findBatch(environment.site(), batchId).orElseThrow(Ingester::createNotFound);
  }

  private static RefusedException createNotFound() {
    return new RefusedException(NOT_FOUND, "The site has no such batch");
  }
}
