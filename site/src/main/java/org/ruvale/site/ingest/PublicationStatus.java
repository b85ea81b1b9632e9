package org.ruvale.site.ingest;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.site.MixDelays;
import org.ruvale.protocol.site.MixWait;

/**
 * A site's committed batches that no epoch contains, for its operator.
 *
 * @param mixWait how the oldest waits for rows of other sites; empty if none waits
 * @param overdueSeconds how long the oldest has been unpublished beyond the mix delay or cover
 *     period
 */
public record PublicationStatus(
    long unpublishedBatchCount, Optional<MixWait> mixWait, long overdueSeconds) {
  public static PublicationStatus computeStatus(
      NetworkConfig network, NetworkState state, String site, Instant now) {
    long batchCount = state.countUnpublishedBatches(site);
    if (batchCount <= 0) {
      return new PublicationStatus(0, Optional.empty(), 0);
    }
    long sinceMillis = state.getHead(site).getUnpublishedSinceMillis();
    Optional<MixWait> wait = MixDelays.findWait(network, state, site, sinceMillis);
    Instant end = wait.map(MixWait::end).orElse(Instant.ofEpochMilli(sinceMillis));
    return new PublicationStatus(
        batchCount, wait, Math.max(0, Duration.between(end, now).toSeconds()));
  }
}
