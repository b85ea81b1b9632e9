package org.ruvale.protocol.site;

import java.time.Instant;
import java.util.Optional;

/**
 * How a committed batch waits for rows of other sites.
 *
 * @param end the batch's mix deadline, or the end of its cover period if {@code requiresCover}
 * @param requiresCover whether the batch keeps waiting for cover after {@code end}
 */
public record MixWait(Instant end, boolean requiresCover) {
  /** Returns the time at which the batch is mixed without cover, if there is one. */
  public Optional<Instant> findDeadline() {
    return requiresCover ? Optional.empty() : Optional.of(end);
  }

  /** Returns the time from which the batch needs only the minimum cover, if it requires any. */
  public Optional<Instant> findCoverPeriodEnd() {
    return requiresCover ? Optional.of(end) : Optional.empty();
  }

  /** Explains the wait to the staff of {@code site}. */
  public String formatExplanation(String site) {
    return requiresCover
        ? "The batch is durable. It waits to be mixed with enough rows of other sites: fewer suffice from %s, but it is never published alone. To publish it without that cover, which shows the linkers that its encodings are this site's, run `ruvale site policy --site %s --mix-delay 0`. It is safe to stop waiting."
            .formatted(end, site)
        : "The batch is durable. It waits to be mixed with other sites' rows, until %s at the latest, and is then published. It is safe to stop waiting."
            .formatted(end);
  }
}
