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
 * @param expectedBy the estimated publication of the last part of the site's deferred batches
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
    if (nextCut == null || !site.getDeferredSequencesList().contains(batch.getSequence())) {
      return new BatchProgress(Status.COMMITTED, null, nextCut, null, null, null);
    }
    Instant expectedBy = Instant.ofEpochMilli(site.getExpectedByMillis());
    return new BatchProgress(
        Status.COMMITTED,
        null,
        nextCut,
        expectedBy,
        null,
        "The batch is durable, and it is safe to stop waiting. One mix with all of it would show the linkers which encodings come from this site, so each epoch publishes a part, withdrawals first. The last part is expected by %s, if the other sites keep their volumes. Later batches do not wait for it. To accept that disclosure and publish it in the next epoch, run `ruvale site policy --site %s --mix-delay 0`."
            .formatted(expectedBy, batch.getSite()));
  }
}
