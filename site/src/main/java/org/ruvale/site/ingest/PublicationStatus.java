package org.ruvale.site.ingest;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.site.MixDelays;

/**
 * A site's committed batches that no epoch contains, for its operator.
 *
 * @param mixDeadline until when the oldest may wait for rows of other sites; null if none waits
 * @param overdueSeconds how long the oldest has been unpublished beyond the mix delay
 */
public record PublicationStatus(
    long unpublishedBatchCount, @Nullable Instant mixDeadline, long overdueSeconds) {
  public static PublicationStatus computeStatus(
      NetworkConfig network, NetworkState state, String site, Instant now) {
    long batchCount = state.countUnpublishedBatches(site);
    if (batchCount <= 0) {
      return new PublicationStatus(0, null, 0);
    }
    long sinceMillis = state.getHead(site).getUnpublishedSinceMillis();
    Optional<Instant> deadline = MixDelays.findDeadline(network, state, site, sinceMillis);
    Duration overdue = Duration.between(deadline.orElse(Instant.ofEpochMilli(sinceMillis)), now);
    return new PublicationStatus(
        batchCount, deadline.orElse(null), Math.max(0, overdue.toSeconds()));
  }
}
