package org.ruvale.site.ingest;

import static org.ruvale.error.ErrorCode.IDEMPOTENCY_KEY_REUSED;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.ingest.BatchCommitter.Outcome;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.SiteUnchangedUpload;

/** Finds the site's earlier uploads, by batch id, Idempotency-Key or contents. Thread-safe. */
final class UploadHistory {
  private final String site;
  private final SiteSecrets secrets;
  private final ControlClient control;
  private final BatchLog log;
  private final Replica replica;
  private final ChangeFinder changeFinder;
  private final UnchangedUploads unchangedUploads;

  /** An earlier upload, and the rows of the log after it. */
  private record Upload(String batchId, ByteString digest, long endRow) {}

  /** The id of an upload, and whether that upload has taken effect before. */
  record UploadId(String batchId, boolean isRetry) {}

  UploadHistory(Replica replica, ChangeFinder changeFinder) {
    this.replica = replica;
    this.changeFinder = changeFinder;
    site = replica.environment().site();
    secrets = replica.environment().secrets();
    control = replica.control();
    log = replica.log();
    unchangedUploads = new UnchangedUploads(site, control, replica.environment().clock());
  }

  UploadId identifyUpload(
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
    long endRow = replica.catchUpWithLog();
    List<String> laterBatchIds = changeFinder.listChangingBatches(batch, earlier.endRow(), endRow);
    // The site may now read these bytes differently, as after an upgrade or the end of an opt-out.
    long comparedRowCount =
        changeFinder.hasOptOut(earlier.endRow(), endRow) ? endRow : earlier.endRow();
    boolean isReadDifferently =
        changeFinder.findChanges(batch, comparedRowCount).countChanges().countStoredRows() > 0
            || (batch.rows().hasImpliedWithdrawals() && comparedRowCount > earlier.endRow());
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

  /** Returns the outcome of an earlier upload. */
  Optional<Outcome> findOutcome(String batchId, boolean replayed) {
    Optional<ControlBatch> entry = control.findBatch(site, batchId);
    if (entry.isPresent()) {
      replica.requireRows(entry.get().getFirstRow() + entry.get().getRowCount());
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

  /** Remembers an upload that has changed none of the first {@code endRow} rows. */
  Outcome addUnchangedUpload(
      String batchId, ByteString uploadDigest, long endRow, ChangeSet changes) {
    unchangedUploads.addUpload(batchId, uploadDigest, endRow, changes.countChanges());
    return new Outcome(batchId, findLastEntry(endRow), false, changes.summarizeBatch());
  }

  private @Nullable ControlBatch findLastEntry(long endRow) {
    replica.requireRows(endRow);
    return endRow == 0 ? null : log.getBatchOfRow(endRow - 1).entry();
  }

  private Optional<Upload> findUpload(String batchId) {
    return control
        .findBatch(site, batchId)
        .map(UploadHistory::describeUpload)
        .or(() ->
            unchangedUploads
                .findLatest(upload -> upload.getBatchId().equals(batchId))
                .map(UploadHistory::describeUpload));
  }

  private Optional<Upload> findRetriedUpload(ByteString uploadDigest) {
    return Stream.concat(
            log.findLastBatch(uploadDigest).map(last -> describeUpload(last.entry())).stream(),
            unchangedUploads
                .findLatest(upload -> upload.getUploadDigest().equals(uploadDigest))
                .map(UploadHistory::describeUpload)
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

  static void requireSameUpload(String batchId, ByteString digest, ByteString newDigest) {
    if (!digest.equals(newDigest)) {
      throw new RefusedException(
          IDEMPOTENCY_KEY_REUSED,
          "The Idempotency-Key belongs to batch "
              + batchId
              + ", which has other contents or another input format");
    }
  }
}
