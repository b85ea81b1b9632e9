package org.ruvale.site.ingest;

import static org.ruvale.error.ErrorCode.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.LongStream;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.LiveRowDigest;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.site.PeerHistoryCheck;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.ingest.BatchCommitter.Outcome;
import org.ruvale.site.ingest.ImpliedWithdrawals.CompletedBatch;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileOutput;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;

/** The uploads that repair a site whose replicas have lost a committed batch's segment. */
final class LostBatches {
  private final String site;
  private final SiteSecrets secrets;
  private final ControlClient control;
  private final LogFollower follower;
  private final Replica replica;
  private final ChangeFinder changeFinder;
  private final UploadHistory history;
  private final PeerHistoryCheck peerCheck;

  LostBatches(
      Replica replica,
      ChangeFinder changeFinder,
      UploadHistory history,
      PeerHistoryCheck peerCheck) {
    this.replica = replica;
    this.changeFinder = changeFinder;
    this.history = history;
    this.peerCheck = peerCheck;
    site = replica.environment().site();
    secrets = replica.environment().secrets();
    control = replica.control();
    follower = replica.follower();
  }

  boolean hasMissingBatch() {
    return follower.findMissingBatch().isPresent();
  }

  /**
   * Recreates the segment that this replica cannot obtain from the upload that caused it. The same
   * file and earlier rows give the same bytes, which the batch's digest confirms.
   */
  Outcome recreateBatch(UploadReader.Upload upload) throws IOException {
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
    if (!entry.getMetadata().equals(upload.digest())) {
      throw refusal;
    }
    try (CompletedBatch completed = changeFinder.completeEarlierBatch(upload, entry);
        FileOutput segment = replica.store().getLocalStore().create(Segment.FORMAT)) {
      ChangeSet changes =
          changeFinder.findChanges(
              completed.batch(), entry.getFirstRow(), entry.getOvertakenSequencesList());
      changes.writeSegment(segment, replica.environment().threadCount());
      segment.commit(digest -> {
        if (!secrets.computeBatchDigest(digest).equals(entry.getDigest())) {
          throw refusal;
        }
        return SiteDirectory.getSegmentName(entry.getDigest());
      });
      return new Outcome(entry.getIdempotencyKey(), entry, true, changes.summarizeBatch());
    }
  }

  /**
   * Commits {@code batch} as all the site's records, because the segment of {@code lostBatchId} is
   * lost. The earlier rows cannot stay: nobody knows which of them that batch withdrew or
   * corrected.
   */
  Outcome replaceRecords(UploadReader.Upload upload, String lostBatchId)
      throws IOException, InterruptedException {
    ControlWatermark head = replica.readHead();
    try (CompletedBatch completed = changeFinder.completeBatch(upload, 0)) {
      return commitReplacement(upload, completed, lostBatchId, head);
    }
  }

  private Outcome commitReplacement(
      UploadReader.Upload upload,
      CompletedBatch completed,
      String lostBatchId,
      ControlWatermark head)
      throws IOException, InterruptedException {
    ByteString uploadDigest = upload.digest();
    String batchId =
        secrets.computeBatchId(
            "replacement " + HexFormat.of().formatHex(uploadDigest.toByteArray()) + lostBatchId);
    if (follower
        .findMissingBatch()
        .filter(missing -> missing.getIdempotencyKey().equals(batchId))
        .isPresent()) {
      return recreateBatch(upload);
    }
    Optional<Outcome> earlier = history.findOutcome(batchId, true);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    ChangeSet changes = findReplacement(completed.batch(), lostBatchId, head);
    replica.checkRestoreIsCollected();
    StoredFile file = replica.storeSegment(changes);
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
                .setOptOutChangeCount(completed.optOuts().getChangeCount())
                .setRowCount(changes.getRowCount())
                .setReplacingRowCount(head.getRowCount())
                .setDiscardedRowCount(head.getRowCount())
                .setLostRecordCount(Math.max(0, recordCount - changes.getRowCount()))
                .setLiveRowDigest(
                    LongStream.range(head.getRowCount(), endRow).map(LiveRowDigest::hashRow).sum())
                .build());
    replica.requireRows(endRow);
    return new Outcome(batchId, entry, false, changes.summarizeBatch());
  }

  /** Returns what {@link #replaceRecords} would store. */
  BatchSummary previewReplacement(UploadReader.Upload upload, String lostBatchId)
      throws IOException {
    ControlWatermark head = replica.readHead();
    try (CompletedBatch completed = changeFinder.completeBatch(upload, 0)) {
      return findReplacement(completed.batch(), lostBatchId, head).summarizeBatch();
    }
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
    if (replica.log().canObtainSegment(lost)) {
      throw new RefusedException(
          ErrorCode.INVALID_REQUEST,
          "Batch %s is not lost; nothing was replaced".formatted(lostBatchId));
    }
    ChangeSet changes = changeFinder.findChanges(batch, 0);
    if (changes.getRowCount() == 0) {
      throw new RefusedException(
          ErrorCode.INVALID_REQUEST, "A file that replaces the site's records needs a record");
    }
    return changes;
  }
}
