package org.ruvale.site.ingest;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.wire.ControlBatch;

/**
 * What a committed batch is waiting for. The receipt has these fields beside its own.
 *
 * @param epoch the first epoch that contains the batch, once it is published
 * @param nextEpochAt the next scheduled time; null if epochs start at once
 * @param deferred true if the batch waits for a mix with room or the site's mix delay; else null
 * @param detail explains a wait of more than a few seconds to a person
 */
public record BatchProgress(
    Status status,
    @Nullable Long epoch,
    @Nullable Instant nextEpochAt,
    @Nullable Boolean deferred,
    EpochSchedule.@Nullable Postponement postponement,
    @Nullable String detail) {
  static final BatchProgress VALID = new BatchProgress(Status.VALID, null, null, null, null, null);

  /** How far a batch has come. */
  public enum Status {
    /** A dry run found no error. */
    VALID,
    /** Durable on two replicas and ordered in control's log. */
    COMMITTED,
    /** Also certain to be in the next published epoch. */
    ACKNOWLEDGED,
    /** Contained in a published epoch. */
    PUBLISHED
  }

  static BatchProgress createPublished(long epoch) {
    return new BatchProgress(Status.PUBLISHED, epoch, null, null, null, null);
  }

  /** Returns the progress of a batch that the latest epoch of {@code schedule} lacks. */
  static BatchProgress createUnpublished(ControlBatch batch, EpochSchedule schedule, Instant now) {

    Instant nextCut = schedule.findNextCut(now).orElse(null);
    if (schedule.isAcknowledged(batch.getSite(), batch.getSequence())) {
      EpochSchedule.Postponement postponement = schedule.findPostponement().orElse(null);
      return new BatchProgress(
          Status.ACKNOWLEDGED,
          null,
          nextCut,
          null,
          postponement,
          postponement == null ? null : postponement.detail());
    }
    return new BatchProgress(Status.COMMITTED, null, nextCut, null, null, null);
  }

  static BatchProgress createDeferred(String site, EpochSchedule schedule, Instant now) {
    return new BatchProgress(
        Status.COMMITTED,
        null,
        schedule.findNextCut(now).orElse(null),
        true,
        null,
        "The file is durable, but not acknowledged. " + EpochSchedule.explainDeferral(site));
  }
}
