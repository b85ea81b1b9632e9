package org.ruvale.site.ingest;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.node.Failpoints;
import org.ruvale.site.PeerHistoryCheck;
import org.ruvale.site.ingest.ImpliedWithdrawals.CompletedBatch;
import org.ruvale.site.ingest.UploadHistory.UploadId;
import org.ruvale.site.log.LiveRows;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;

/**
 * Makes the changed rows of a file durable on two replicas and then commits them to control's log,
 * unless the upload is a retry. Control orders the batches of concurrent replicas, and commits each
 * batch id once.
 */
final class BatchCommitter {
  private final String site;
  private final ControlClient control;
  private final Replica replica;
  private final RecordIndex index;
  private final ChangeFinder changeFinder;
  private final UploadHistory history;
  private final PeerHistoryCheck peerCheck;
  private final Lock commitLock = new ReentrantLock(true);

  /**
   * An upload that has taken effect.
   *
   * @param entry its batch. For an upload without changes, the last batch before it, if any
   * @param replayed whether this is a retry of that upload
   */
  record Outcome(
      String batchId, @Nullable ControlBatch entry, boolean replayed, BatchSummary summary) {}

  BatchCommitter(
      Replica replica,
      RecordIndex index,
      ChangeFinder changeFinder,
      UploadHistory history,
      PeerHistoryCheck peerCheck) {
    this.replica = replica;
    this.index = index;
    this.changeFinder = changeFinder;
    this.history = history;
    this.peerCheck = peerCheck;
    site = replica.environment().site();
    control = replica.control();
  }

  /** Returns the receipt of a dry run, or throws the refusal of {@link #commitBatch}. */
  BatchReceipt previewBatch(UploadReader.Upload file, @Nullable String idempotencyKey)
      throws IOException {
    long endRow = replica.catchUpWithLog();
    try (CompletedBatch completed = changeFinder.completeBatch(file, endRow)) {
      ParsedBatch batch = completed.batch();
      if (!file.isEmpty()) {
        UploadId upload = history.identifyUpload(batch, file.digest(), idempotencyKey);
        if (upload.isRetry()) {
          BatchSummary summary =
              history.findOutcome(upload.batchId(), true).orElseThrow().summary();
          return new BatchReceipt(upload.batchId(), BatchProgress.VALID, true, summary);
        }
      }
      ChangeSet changes = changeFinder.checkNewUpload(batch, endRow);
      checkWithdrawalsHaveRecords(changes, endRow);
      return new BatchReceipt(null, BatchProgress.VALID, false, changes.summarizeBatch());
    }
  }

  /** Commits the rows that change a record, or finds the upload of which this is a retry. */
  Outcome commitBatch(UploadReader.Upload file, @Nullable String idempotencyKey)
      throws IOException, InterruptedException {
    while (true) {
      long endRow = replica.catchUpWithLog();
      try (CompletedBatch completed = changeFinder.completeBatch(file, endRow)) {
        Optional<Outcome> outcome = tryCommit(completed, file.digest(), idempotencyKey, endRow);
        if (outcome.isPresent()) {
          return outcome.get();
        }
      }
    }
  }

  /** Returns nothing if a batch from {@code endRow} on, or an opt-out, has outdated the attempt. */
  private Optional<Outcome> tryCommit(
      CompletedBatch completed,
      ByteString uploadDigest,
      @Nullable String idempotencyKey,
      long endRow)
      throws IOException, InterruptedException {
    ParsedBatch batch = completed.batch();
    UploadId upload = history.identifyUpload(batch, uploadDigest, idempotencyKey);
    String batchId = upload.batchId();
    if (upload.isRetry()) {
      return Optional.of(history.findOutcome(batchId, true).orElseThrow());
    }
    replica.checkRestoreIsCollected();
    replica.follower().checkBackupIsRecovered();
    ChangeSet changes = changeFinder.checkNewUpload(batch, endRow);
    if (completed.refusal().isPresent()) {
      throw completed.refusal().get();
    }
    // The peer checks before it stores a copy, but two empty replicas accept any log.
    if (changes.getRowCount() == 0 || endRow == 0) {
      peerCheck.checkHistory();
    }
    checkWithdrawalsHaveRecords(changes, endRow);
    if (changes.getRowCount() == 0) {
      return changeFinder.hasRecordOf(batch, endRow, replica.catchUpWithLog())
              || changeFinder.isOutdated(completed)
          ? Optional.empty()
          : Optional.of(history.addUnchangedUpload(batchId, uploadDigest, endRow, changes));
    }
    return appendEntry(storeChanges(changes, batchId, uploadDigest), completed, changes, endRow)
        .map(entry -> {
          Failpoints.hit("site.batch-committed");
          UploadHistory.requireSameUpload(batchId, entry.getMetadata(), uploadDigest);
          // A backup that starts after the response must have the batch's log entry.
          replica.requireRows(entry.getFirstRow() + entry.getRowCount());
          return new Outcome(batchId, entry, false, changes.summarizeBatch());
        });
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
    StoredFile file = replica.storeSegment(changes);
    ControlWatermark published = NetworkState.getWatermark(control.getState().latestEpoch(), site);
    return ControlBatch.newBuilder()
        .setSite(site)
        .setIdempotencyKey(batchId)
        .setDigest(replica.environment().secrets().computeBatchDigest(file.digest()))
        .setRowCount(changes.getRowCount())
        .addAllRequiredSequences(changes.listRequiredSequences(published))
        .setWithdrawalCount(changes.countWithdrawals())
        .addAllOvertakenSequences(changes.listOvertakenSequences())
        .setMetadata(uploadDigest);
  }

  /** Commits {@code entry}, unless a row from {@code comparedRowCount} on outdates its changes. */
  private Optional<ControlBatch> appendEntry(
      ControlBatch.Builder entry,
      CompletedBatch completed,
      ChangeSet changes,
      long comparedRowCount)
      throws IOException {
    commitLock.lock();
    try {
      while (true) {
        ControlWatermark head = replica.readHead();
        replica.requireRows(head.getRowCount());
        if (changeFinder.isOutdated(completed)
            || changeFinder.areOutdated(
                changes, completed.batch(), comparedRowCount, head.getRowCount())) {
          return Optional.empty();
        }
        entry.setOptOutChangeCount(completed.optOuts().getChangeCount());
        entry.setReplacingRowCount(
            head.getReplacingRowCount() + changes.getRowCount() - changes.countChanges().added());
        entry
            .setDiscardedRowCount(head.getDiscardedRowCount())
            .setLostRecordCount(
                Math.max(0, head.getLostRecordCount() - changes.countChanges().added()));
        entry.setLiveRowDigest(
            new LiveRows(replica.log(), index)
                .computeDigest(entry.setFirstRow(head.getRowCount()).build()));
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
