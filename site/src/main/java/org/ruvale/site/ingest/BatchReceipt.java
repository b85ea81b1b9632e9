package org.ruvale.site.ingest;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.segment.QualitySummary;

/**
 * The answer to an upload.
 *
 * @param batchId null if nothing was stored: a dry run, or a file without rows
 * @param epoch the first epoch that contains the batch, once it is acknowledged
 * @param mixDeadline until when a committed batch may wait for rows of other sites; null without a
 *     mix delay
 * @param detail explains that wait to a person
 * @param replayed whether an earlier upload had committed the batch
 */
public record BatchReceipt(
    @Nullable String batchId,
    Status status,
    long rowCount,
    @Nullable Long epoch,
    @Nullable Instant mixDeadline,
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
    this(batchId, status, rowCount, epoch, null, null, replayed, quality);
  }

  BatchReceipt withMixDeadline(Instant deadline) {
    String explanation =
        "The batch is durable. It waits to be mixed with other sites' rows, until %s at the latest, and is then published. It is safe to stop waiting."
            .formatted(deadline);
    return new BatchReceipt(
        batchId, status, rowCount, epoch, deadline, explanation, replayed, quality);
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
