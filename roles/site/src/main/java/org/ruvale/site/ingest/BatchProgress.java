package org.ruvale.site.ingest;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.protocol.wire.ShufflerSiteStatus;

/**
 * What a committed batch is waiting for. The receipt has these fields beside its own.
 *
 * @param epoch the first epoch that contains the batch, once it is published
 * @param nextEpochAt the next scheduled time; null if epochs start at once
 * @param expectedBy when a batch that waits for a relink is expected to be published
 * @param detail explains a wait of more than a few seconds to a person
 */
public record BatchProgress(
    Status status,
    @Nullable Long epoch,
    @Nullable Instant nextEpochAt,
    @Nullable Instant expectedBy,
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
    ShufflerSiteStatus site = schedule.getStatus(batch.getSite());
    Instant nextCut = schedule.findNextCut(now).orElse(null);
    if (batch.getSequence() < site.getAcknowledgedBatchCount()) {
      EpochSchedule.Postponement postponement = schedule.findPostponement().orElse(null);
      return new BatchProgress(
          Status.ACKNOWLEDGED,
          null,
          nextCut,
          null,
          postponement,
          postponement == null ? null : postponement.detail());
    }
    if (nextCut == null || !site.getDeferred()) {
      return new BatchProgress(Status.COMMITTED, null, nextCut, null, null, null);
    }
    Instant expectedBy = nextCut.plus(schedule.network().getEpochInterval());
    return new BatchProgress(
        Status.COMMITTED,
        null,
        nextCut,
        expectedBy,
        null,
        "The batch is durable. It is, or follows, a batch that is too large to hide in a scheduled mix, so it is published through a relink of the whole network, by %s if all sites are reachable. It is safe to stop waiting."
            .formatted(expectedBy));
  }
}
