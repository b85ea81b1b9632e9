package org.ruvale.site.ingest;

import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.BatchState;
import org.ruvale.controlclient.EpochSchedule;

/**
 * What a committed batch is waiting for. The receipt has these fields beside its own.
 *
 * @param status the {@link BatchState} in lower case, or {@code valid} after a dry run
 * @param epoch the first epoch that contains the batch, once it is published
 * @param nextEpochAt the next scheduled time; null if epochs start at once
 * @param deferred true if the batch is committed and the pending mix does not cover it; else null
 * @param detail explains a wait of more than a few seconds to a person
 */
public record BatchProgress(
    String status,
    @Nullable Long epoch,
    @Nullable Instant nextEpochAt,
    @Nullable Boolean deferred,
    @Nullable String detail) {
  /** The outcome of a dry run without errors. */
  static final BatchProgress VALID = new BatchProgress("valid", null, null, null, null);

  static BatchProgress createPublished(long epoch) {
    return new BatchProgress(formatState(BatchState.PUBLISHED), epoch, null, null, null);
  }

  /** Returns the progress of a batch that the latest epoch of {@code schedule} lacks. */
  static BatchProgress createUnpublished(BatchState state, EpochSchedule schedule, Instant now) {
    return new BatchProgress(
        formatState(state), null, schedule.findNextCut(now).orElse(null), null, null);
  }

  static BatchProgress createDeferred(String site, EpochSchedule schedule, Instant now) {
    return new BatchProgress(
        formatState(BatchState.COMMITTED),
        null,
        schedule.findNextCut(now).orElse(null),
        true,
        "The file is durable, but not acknowledged. " + EpochSchedule.explainDeferral(site));
  }

  public boolean hasState(BatchState state) {
    return status.equals(formatState(state));
  }

  private static String formatState(BatchState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
