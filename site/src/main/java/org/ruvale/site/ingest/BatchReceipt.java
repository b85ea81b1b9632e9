package org.ruvale.site.ingest;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.site.MixWait;
import org.ruvale.site.segment.QualitySummary;

/**
 * The answer to an upload.
 *
 * @param batchId null if nothing was stored: a dry run, or a file without rows
 * @param epoch the first epoch that contains the batch, once it is acknowledged
 * @param mixDeadline when a committed batch is mixed even without cover; null without a mix delay
 * @param coverPeriodEnd from when a committed batch needs only the minimum cover; null if it does
 *     not require cover
 * @param detail explains that wait to a person
 * @param replayed whether an earlier upload had committed the batch
 */
public record BatchReceipt(
    @Nullable String batchId,
    Status status,
    long rowCount,
    @Nullable Long epoch,
    @Nullable Instant mixDeadline,
    @Nullable Instant coverPeriodEnd,
    @Nullable String detail,
    boolean replayed,
    QualitySummary quality) {

  /** Creates the receipt of a batch that does not wait for rows of other sites. */
  BatchReceipt(
      @Nullable String batchId,
      Status status,
      long rowCount,
      @Nullable Long epoch,
      boolean replayed,
      QualitySummary quality) {
    this(batchId, status, rowCount, epoch, null, null, null, replayed, quality);
  }

  BatchReceipt withMixWait(MixWait wait, String site) {
    return new BatchReceipt(
        batchId,
        status,
        rowCount,
        epoch,
        wait.findDeadline().orElse(null),
        wait.findCoverPeriodEnd().orElse(null),
        wait.formatExplanation(site),
        replayed,
        quality);
  }

  /** How far a batch has come. */
  public enum Status {
    /** A dry run found no error. */
    VALID,
    /** Durable on two replicas and ordered in control's log. */
    COMMITTED,
    /** Contained in a published epoch. */
    ACKNOWLEDGED
  }
}
