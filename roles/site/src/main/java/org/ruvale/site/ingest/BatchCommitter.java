package org.ruvale.site.ingest;

import static org.ruvale.error.ErrorCode.DISK_FULL;
import static org.ruvale.error.ErrorCode.IDEMPOTENCY_KEY_REUSED;
import static org.ruvale.error.ErrorCode.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.BatchState;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.LiveRowDigest;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.node.Failpoints;
import org.ruvale.site.PeerHistoryCheck;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LiveRows;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileOutput;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.SiteUnchangedUpload;

/**
 * Makes the changed rows of a file durable on two replicas and then commits them to control's log,
 * unless the upload is a retry. Control orders the batches of concurrent replicas, and commits each
 * batch id once.
 */
public final class BatchCommitter {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

  private final String site;
  private final Supplier<NetworkConfig> network;
  private final SiteSecrets secrets;
  private final ReplicatedStore store;
  private final ControlClient control;
  private final BatchLog log;
  private final RecordIndex index;
  private final LogFollower follower;
  private final PeerHistoryCheck peerCheck;
  private final int threadCount;
  private final UnchangedUploads unchangedUploads;
  private final PatientRecordLimit recordLimit;
  private final BirthDateIndex birthDates;
  private final PaddedPatientIds paddedIds;
  private final StoredRowIndexer indexer;
  private final Lock commitLock = new ReentrantLock(true);

  /**
   * An upload that has taken effect.
   *
   * @param entry its batch. For an upload without changes, the last batch before it, if any
   * @param replayed whether this is a retry of that upload
   */
  record Outcome(
      String batchId, @Nullable ControlBatch entry, boolean replayed, BatchSummary summary) {}

  /** An earlier upload, and the rows of the log after it. */
  private record Upload(String batchId, ByteString digest, long endRow) {}

  private record UploadId(String batchId, boolean isRetry) {}

  public BatchCommitter(
      Ingester.Environment environment,
      ReplicatedStore store,
      ControlClient control,
      BatchLog log,
      RecordIndex index,
      LogFollower follower,
      PeerHistoryCheck peerCheck) {
    site = environment.site();
    network = environment.network();
    secrets = environment.secrets();
    threadCount = environment.threadCount();
    this.store = store;
    this.control = control;
    this.log = log;
    this.index = index;
    this.follower = follower;
    this.peerCheck = peerCheck;
    unchangedUploads = new UnchangedUploads(site, control, environment.clock());
    var identities = new IdentityIndex(log, threadCount);
    birthDates = new BirthDateIndex(log, index, identities);
    paddedIds = new PaddedPatientIds(log, index);
    recordLimit = new PatientRecordLimit(log, index, identities);
    indexer = new StoredRowIndexer(log, index, identities, paddedIds);
  }

  /** Prepares for the next upload. One thread calls this in a loop. */
  void indexStoredRows() throws InterruptedException {
    indexer.indexNewRows();
  }

  /** Returns the receipt of a dry run, or throws the refusal of {@link #commitBatch}. */
  BatchReceipt previewBatch(
      ParsedBatch batch, ByteString uploadDigest, @Nullable String idempotencyKey) {
    long endRow = catchUpWithLog();
    if (batch.rows().getRowCount() > 0) {
      UploadId upload = identifyUpload(batch, uploadDigest, idempotencyKey);
      if (upload.isRetry()) {
        BatchSummary summary = findOutcome(upload.batchId(), true).orElseThrow().summary();
        return new BatchReceipt(upload.batchId(), BatchProgress.VALID, true, summary);
      }
    }
    paddedIds.checkRows(batch.rows(), endRow);
    ChangeSet changes = findChanges(batch, endRow);
    changes.checkRespelledWithdrawals();
    checkWithdrawalsHaveRecords(changes, endRow);
    return new BatchReceipt(null, BatchProgress.VALID, false, changes.summarizeBatch());
  }

  /**
   * Commits the rows that change a record, or finds the upload of which this is a retry.
   *
   * @param uploadDigest the keyed digest of the uploaded bytes and their input format
   */
  Outcome commitBatch(ParsedBatch batch, ByteString uploadDigest, @Nullable String idempotencyKey)
      throws IOException, InterruptedException {
    while (true) {
      long endRow = catchUpWithLog();
      UploadId upload = identifyUpload(batch, uploadDigest, idempotencyKey);
      String batchId = upload.batchId();
      if (upload.isRetry()) {
        return findOutcome(batchId, true).orElseThrow();
      }
      checkRestoreIsCollected();
      follower.checkBackupIsRecovered();
      paddedIds.checkRows(batch.rows(), endRow);
      ChangeSet changes = findChanges(batch, endRow);
      changes.checkRespelledWithdrawals();
      BatchSummary summary = changes.summarizeBatch();
      // The peer checks before it stores a copy, but two empty replicas accept any log.
      if (changes.getRowCount() == 0 || endRow == 0) {
        peerCheck.checkHistory();
      }
      checkWithdrawalsHaveRecords(changes, endRow);
      if (changes.getRowCount() == 0) {
        if (hasRecordOf(batch, endRow, catchUpWithLog())) {
          continue;
        }
        unchangedUploads.addUpload(batchId, uploadDigest, endRow, changes.countChanges());
        return new Outcome(batchId, findLastEntry(endRow), false, summary);
      }
      Optional<ControlBatch> entry =
          appendEntry(storeChanges(changes, batchId, uploadDigest), batch, changes, endRow);
      if (entry.isPresent()) {
        Failpoints.hit("site.batch-committed");
        requireSameUpload(batchId, entry.get().getMetadata(), uploadDigest);
        // A backup that starts after the response must have the batch's log entry.
        requireRows(entry.get().getFirstRow() + entry.get().getRowCount());
        return new Outcome(batchId, entry.get(), false, summary);
      }
    }
  }

  /**
   * A site without batches cannot tell whether it is new, or has lost its disks and control its
   * log. A file of withdrawals alone stores nothing, so a restored backup would undo it.
   */
  private static void checkWithdrawalsHaveRecords(ChangeSet changes, long endRow) {
    if (endRow == 0
        && changes.getRowCount() == 0
        && changes.countChanges().unknownWithdrawals() > 0) {
      throw new RefusedException(
          ErrorCode.SITE_HISTORY_LOST,
          "The file has only withdrawals, but the site has no record; nothing was withdrawn. If the"
              + " site had records, restore segments/ from a backup, restart, and send the file again");
    }
  }

  /** Stores the segment of {@code changes}, and returns its uncommitted log entry. */
  private ControlBatch.Builder storeChanges(
      ChangeSet changes, String batchId, ByteString uploadDigest)
      throws IOException, InterruptedException {
    StoredFile file = storeSegment(changes);
    ControlWatermark published = NetworkState.getWatermark(control.getState().latestEpoch(), site);
    return ControlBatch.newBuilder()
        .setSite(site)
        .setIdempotencyKey(batchId)
        .setDigest(secrets.computeBatchDigest(file.digest()))
        .setRowCount(changes.getRowCount())
        .addAllRequiredSequences(changes.listRequiredSequences(published))
        .setWithdrawalCount(changes.countWithdrawals())
        .addAllOvertakenSequences(changes.listOvertakenSequences())
        .setMetadata(uploadDigest);
  }

  private UploadId identifyUpload(
      ParsedBatch batch, ByteString uploadDigest, @Nullable String idempotencyKey) {
    if (idempotencyKey != null) {
      String batchId = findKeyedBatchId(idempotencyKey, uploadDigest);
      Optional<Upload> earlier = findUpload(batchId);
      earlier.ifPresent(upload -> requireSameUpload(batchId, upload.digest(), uploadDigest));
      if (earlier.isPresent() && isDiscarded(earlier.get())) {
        throw new RefusedException(IDEMPOTENCY_KEY_REUSED, describeDiscarded(batchId));
      }
      return new UploadId(batchId, earlier.isPresent());
    }
    String identity = "upload " + HexFormat.of().formatHex(uploadDigest.toByteArray());
    Upload earlier = findRetriedUpload(uploadDigest).orElse(null);
    if (earlier == null) {
      return new UploadId(secrets.computeBatchId(identity), false);
    }
    List<String> laterBatchIds = listChangingBatches(batch, earlier.endRow(), catchUpWithLog());
    // The site may now read these bytes differently, as after an upgrade.
    boolean isReadDifferently =
        findChanges(batch, earlier.endRow()).countChanges().countStoredRows() > 0;
    if (!laterBatchIds.isEmpty()) {
      throw new AmbiguousRetryException(earlier.batchId(), laterBatchIds, isReadDifferently);
    }
    return isReadDifferently
        ? new UploadId(secrets.computeBatchId(identity + " after " + earlier.batchId()), false)
        : new UploadId(earlier.batchId(), true);
  }

  /**
   * The Java client percent-encodes a key's non-ASCII characters. Release 0.2.0 stored "?" for
   * those of Latin-1, and the retry of such an upload must not apply its file again.
   */
  private String findKeyedBatchId(String idempotencyKey, ByteString uploadDigest) {
    String batchId = secrets.computeBatchId("key " + idempotencyKey);
    String legacyId =
        secrets.computeBatchId("key " + idempotencyKey.replaceAll("%C[23]%[89AB][0-9A-F]", "?"));
    return !legacyId.equals(batchId)
            && findUpload(legacyId)
                .filter(upload -> upload.digest().equals(uploadDigest))
                .isPresent()
        ? legacyId
        : batchId;
  }

  /** Refuses if a replacement of the site's records has discarded the upload {@code batchId}. */
  void checkNotDiscarded(String batchId) {
    if (log.getDiscardedRowCount() > 0
        && findUpload(batchId).filter(this::isDiscarded).isPresent()) {
      throw new RefusedException(ErrorCode.NOT_FOUND, describeDiscarded(batchId));
    }
  }

  private boolean isDiscarded(Upload upload) {
    return log.getDiscardedRowCount() > 0 && upload.endRow() <= log.getDiscardedRowCount();
  }

  private static String describeDiscarded(String batchId) {
    return ("Batch %s was discarded when the site replaced its records. To apply its file again,"
            + " send it with a new Idempotency-Key")
        .formatted(batchId);
  }

  /** Returns the ids of the batches in a range of rows whose files changed a record of a file. */
  private List<String> listChangingBatches(ParsedBatch batch, long firstRow, long endRow) {
    if (hasReplacement(firstRow, endRow)) {
      return List.of(log.getBatchOfRow(log.getDiscardedRowCount()).entry().getIdempotencyKey());
    }
    return index
        .findRowGroups(firstRow, endRow, batch.rows()::containsKey)
        .filter(group ->
            IntStream.range(0, group.keys().length)
                .anyMatch(row ->
                    !group.ageCorrections().get(row)
                        && batch.rows().containsKey(group.keys()[row])))
        .map(group -> group.reference().batch().entry().getIdempotencyKey())
        .distinct()
        .toList();
  }

  boolean hasMissingBatch() {
    return follower.findMissingBatch().isPresent();
  }

  /**
   * Recreates the segment that this replica cannot obtain from the upload that caused it. The same
   * file and earlier rows give the same bytes, which the batch's digest confirms.
   */
  Outcome recreateBatch(ParsedBatch batch, ByteString uploadDigest) throws IOException {
    ControlBatch entry =
        follower
            .findMissingBatch()
            .orElseThrow(
                () -> new RefusedException(UNAVAILABLE, "This replica is still catching up"));
    var refusal =
        new RefusedException(
            UNAVAILABLE,
            "This replica lacks batch %s, committed at %s, and this upload does not recreate it. If its file is lost too, see `ruvale ingest --replace-lost-batch`"
                .formatted(
                    entry.getIdempotencyKey(), Instant.ofEpochMilli(entry.getCommittedAtMillis())));
    if (!entry.getMetadata().equals(uploadDigest)) {
      throw refusal;
    }
    ChangeSet changes = findChanges(batch, entry.getFirstRow(), entry.getOvertakenSequencesList());
    try (FileOutput segment = store.getLocalStore().create(Segment.FORMAT)) {
      changes.writeSegment(segment, threadCount);
      segment.commit(digest -> {
        if (!secrets.computeBatchDigest(digest).equals(entry.getDigest())) {
          throw refusal;
        }
        return SiteDirectory.getSegmentName(entry.getDigest());
      });
    }
    return new Outcome(entry.getIdempotencyKey(), entry, true, changes.summarizeBatch());
  }

  /**
   * Commits {@code batch} as all the site's records, because the segment of {@code lostBatchId} is
   * lost. The earlier rows cannot stay: nobody knows which of them that batch withdrew or
   * corrected.
   */
  Outcome replaceRecords(ParsedBatch batch, ByteString uploadDigest, String lostBatchId)
      throws IOException, InterruptedException {
    String batchId =
        secrets.computeBatchId(
            "replacement " + HexFormat.of().formatHex(uploadDigest.toByteArray()) + lostBatchId);
    ControlWatermark head = control.readState().getHead(site);
    if (follower
        .findMissingBatch()
        .filter(missing -> missing.getIdempotencyKey().equals(batchId))
        .isPresent()) {
      return recreateBatch(batch, uploadDigest);
    }
    Optional<Outcome> earlier = findOutcome(batchId, true);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    ChangeSet changes = findReplacement(batch, lostBatchId, head);
    checkRestoreIsCollected();
    StoredFile file = storeSegment(changes);
    long endRow = head.getRowCount() + changes.getRowCount();
    long recordCount = head.getRowCount() - head.getReplacingRowCount() + head.getLostRecordCount();
    // After a conflict with another batch, the client repeats the request.
    ControlBatch entry =
        control.commitBatch(
            ControlBatch.newBuilder()
                .setSite(site)
                .setSequence(head.getBatchCount())
                .setIdempotencyKey(batchId)
                .setDigest(secrets.computeBatchDigest(file.digest()))
                .setMetadata(uploadDigest)
                .setRowCount(changes.getRowCount())
                .setReplacingRowCount(head.getRowCount())
                .setDiscardedRowCount(head.getRowCount())
                .setLostRecordCount(Math.max(0, recordCount - changes.getRowCount()))
                .setLiveRowDigest(
                    LongStream.range(head.getRowCount(), endRow).map(LiveRowDigest::hashRow).sum())
                .build());
    requireRows(endRow);
    return new Outcome(batchId, entry, false, changes.summarizeBatch());
  }

  /** Returns what {@link #replaceRecords} would store. */
  BatchSummary previewReplacement(ParsedBatch batch, String lostBatchId) {
    return findReplacement(batch, lostBatchId, control.readState().getHead(site)).summarizeBatch();
  }

  private ChangeSet findReplacement(ParsedBatch batch, String lostBatchId, ControlWatermark head) {
    ControlBatch lost =
        control
            .findBatch(site, lostBatchId)
            .filter(entry -> entry.getFirstRow() >= head.getDiscardedRowCount())
            .orElseThrow(() ->
                new RefusedException(
                    ErrorCode.INVALID_REQUEST,
                    "replace_lost_batch names no batch of the site, or one that is replaced"));
    // A peer that is down may have the segment.
    peerCheck.checkAllPeersAnswer();
    if (log.canObtainSegment(lost)) {
      throw new RefusedException(
          ErrorCode.INVALID_REQUEST,
          "Batch %s is not lost; nothing was replaced".formatted(lostBatchId));
    }
    ChangeSet changes = findChanges(batch, 0);
    if (changes.getRowCount() == 0) {
      throw new RefusedException(
          ErrorCode.INVALID_REQUEST, "A file that replaces the site's records needs a record");
    }
    return changes;
  }

  /** While a restore collects the lost batches, this replica's log may lack some of them. */
  private void checkRestoreIsCollected() {
    if (Restores.getRestore(control.getState()).getPhase() == ControlRestore.Phase.COLLECTING) {
      throw new RefusedException(UNAVAILABLE, "Control is being restored; nothing was committed");
    }
  }

  /** Returns the outcome of an earlier upload. */
  Optional<Outcome> findOutcome(String batchId, boolean replayed) {
    Optional<ControlBatch> entry = control.findBatch(site, batchId);
    if (entry.isPresent()) {
      requireRows(entry.get().getFirstRow() + entry.get().getRowCount());
      BatchSummary summary = log.readSummary(log.getBatchOfRow(entry.get().getFirstRow()));
      return Optional.of(new Outcome(batchId, entry.get(), replayed, summary));
    }
    return unchangedUploads
        .findLatest(upload -> upload.getBatchId().equals(batchId))
        .map(upload ->
            new Outcome(
                batchId,
                findLastEntry(upload.getEndRow()),
                replayed,
                UnchangedUploads.summarizeUpload(upload)));
  }

  /** Returns the rows of this replica's log, once it has every batch that is committed now. */
  private long catchUpWithLog() {
    requireRows(control.readState().getHead(site).getRowCount());
    return log.getRowCount();
  }

  /** Waits until this replica holds the first {@code rowCount} rows, or refuses. */
  private void requireRows(long rowCount) {
    if (!follower.awaitRows(rowCount, CATCH_UP_TIMEOUT)) {
      throw new RefusedException(
          UNAVAILABLE, "This replica has not caught up with the site's " + rowCount + " rows");
    }
  }

  private @Nullable ControlBatch findLastEntry(long endRow) {
    requireRows(endRow);
    return endRow == 0 ? null : log.getBatchOfRow(endRow - 1).entry();
  }

  private ChangeSet findChanges(ParsedBatch batch, long endRow) {
    return findChanges(batch, endRow, listWaitingSequences(endRow));
  }

  private boolean hasSchedule() {
    return network.get().getEpochInterval().isPositive();
  }

  private List<Long> listWaitingSequences(long endRow) {
    EpochSchedule schedule = new EpochSchedule(network.get(), control.getState());
    List<Long> sequences = new ArrayList<>(schedule.listDeferredSequences(site));
    if (hasSchedule()) {
      BatchStates states = schedule.getBatchStates(site);
      // These may still be deferred; withdrawals alone only with a batch that they require.
      for (var stored : log.listBatches(schedule.getPublished(site).getRowCount(), endRow)) {
        ControlBatch entry = stored.entry();
        boolean isDeferrable =
            entry.getWithdrawalCount() < entry.getRowCount()
                || !Collections.disjoint(sequences, entry.getRequiredSequencesList());
        if (isDeferrable && states.getState(entry.getSequence()) == BatchState.COMMITTED) {
          sequences.add(entry.getSequence());
        }
      }
    }
    return sequences;
  }

  private ChangeSet findChanges(ParsedBatch batch, long endRow, List<Long> deferredSequences) {
    recordLimit.checkRows(batch.rows(), endRow);
    return new ChangeSet(
        batch,
        new StoredVersions(
            batch,
            birthDates.findDefaultDates(batch, endRow),
            log,
            index,
            endRow,
            deferredSequences,
            threadCount));
  }

  private boolean hasRecordOf(ParsedBatch batch, long firstRow, long endRow) {
    return hasReplacement(firstRow, endRow)
        || index.findRowGroups(firstRow, endRow, batch.rows()::containsKey).findAny().isPresent();
  }

  /** Returns whether a batch in a range of rows has replaced all the site's records. */
  private boolean hasReplacement(long firstRow, long endRow) {
    long discardedRowCount = log.getDiscardedRowCount();
    return discardedRowCount > 0 && firstRow <= discardedRowCount && discardedRowCount < endRow;
  }

  private Optional<Upload> findUpload(String batchId) {
    return control
        .findBatch(site, batchId)
        .map(BatchCommitter::describeUpload)
        .or(() ->
            unchangedUploads
                .findLatest(upload -> upload.getBatchId().equals(batchId))
                .map(BatchCommitter::describeUpload));
  }

  private Optional<Upload> findRetriedUpload(ByteString uploadDigest) {
    return Stream.concat(
            log.findLastBatch(uploadDigest).map(last -> describeUpload(last.entry())).stream(),
            unchangedUploads
                .findLatest(upload -> upload.getUploadDigest().equals(uploadDigest))
                .map(BatchCommitter::describeUpload)
                .stream())
        .max(Comparator.comparingLong(Upload::endRow));
  }

  private static Upload describeUpload(ControlBatch entry) {
    return new Upload(
        entry.getIdempotencyKey(), entry.getMetadata(), entry.getFirstRow() + entry.getRowCount());
  }

  private static Upload describeUpload(SiteUnchangedUpload upload) {
    return new Upload(upload.getBatchId(), upload.getUploadDigest(), upload.getEndRow());
  }

  private static void requireSameUpload(String batchId, ByteString digest, ByteString newDigest) {
    if (!digest.equals(newDigest)) {
      throw new RefusedException(
          IDEMPOTENCY_KEY_REUSED,
          "The Idempotency-Key belongs to batch "
              + batchId
              + ", which has other contents or another input format");
    }
  }

  private StoredFile storeSegment(ChangeSet changes) throws IOException, InterruptedException {
    log.prepareUpload();
    StoredFile file;
    try (FileOutput segment = store.getLocalStore().create(Segment.FORMAT)) {
      changes.writeSegment(segment, threadCount);
      file =
          segment.commit(
              digest -> SiteDirectory.getSegmentName(secrets.computeBatchDigest(digest)));
    }
    Failpoints.hit("site.segment-stored");
    replicateSegment(file);
    Failpoints.hit("site.segment-replicated");
    return file;
  }

  private void replicateSegment(StoredFile file) throws InterruptedException {
    try {
      store.replicate(file);
    } catch (IOException e) {
      boolean isFull = ReplicatedStore.isPeerDiskFull(e);
      throw new RefusedException(
          isFull ? DISK_FULL : UNAVAILABLE,
          "The batch was not committed, as it needs a second replica. " + e.getMessage());
    }
  }

  /**
   * Commits {@code entry}, unless a row from {@code comparedRowCount} on has a record of {@code
   * batch} or may affect an age: its changes are then out of date.
   */
  private Optional<ControlBatch> appendEntry(
      ControlBatch.Builder entry, ParsedBatch batch, ChangeSet changes, long comparedRowCount)
      throws IOException {
    commitLock.lock();
    try {
      while (true) {
        ControlWatermark head = control.readState().getHead(site);
        requireRows(head.getRowCount());
        if (hasRecordOf(batch, comparedRowCount, head.getRowCount())) {
          return Optional.empty();
        }
        if (head.getRowCount() > comparedRowCount) {
          recordLimit.checkRows(batch.rows(), head.getRowCount());
          if (!changes
              .getDefaultBirthDates()
              .hasSameEffect(birthDates.findDefaultDates(batch, head.getRowCount()))) {
            return Optional.empty();
          }
        }
        entry.setReplacingRowCount(
            head.getReplacingRowCount() + changes.getRowCount() - changes.countChanges().added());
        entry
            .setDiscardedRowCount(head.getDiscardedRowCount())
            .setLostRecordCount(
                Math.max(0, head.getLostRecordCount() - changes.countChanges().added()));
        entry.setLiveRowDigest(
            new LiveRows(log, index).computeDigest(entry.setFirstRow(head.getRowCount()).build()));
        try {
          return Optional.of(control.commitBatch(entry.setSequence(head.getBatchCount()).build()));
        } catch (ControlException e) {
          // After a conflict, another replica has committed a batch at this sequence number.
          if (!e.hasCode(ErrorCode.CONFLICT)) {
            throw e;
          }
        }
      }
    } finally {
      commitLock.unlock();
    }
  }
}
