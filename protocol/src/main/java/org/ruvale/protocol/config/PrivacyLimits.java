package org.ruvale.protocol.config;

import java.math.BigDecimal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The network's disclosure limits.
 *
 * @param maxQueryEpsilon the largest epsilon of one query
 * @param queryDelta the delta that each query costs
 * @param minCellSize the smallest true count of persons in a released cell; at least 10
 * @param periodEpsilonCap the most epsilon granted to all projects in {@code periodDays}; only a
 *     network on loopback addresses may leave it out
 * @param mixDelaySeconds the time after which rows are mixed without cover, at each site that has
 *     not set its own; null if they never are
 * @param coverPeriodSeconds without a mix delay, the time in which the required cover falls to its
 *     minimum; for null, see {@link NetworkConfig#getMixDelay}
 */
public record PrivacyLimits(
    BigDecimal maxQueryEpsilon,
    BigDecimal queryDelta,
    int minCellSize,
    @Nullable BigDecimal periodEpsilonCap,
    int periodDays,
    @Nullable Long mixDelaySeconds,
    @Nullable Long coverPeriodSeconds) {
  public static final Duration DEFAULT_COVER_PERIOD = Duration.ofHours(24);
  public static final Duration MAX_MIX_DELAY = Duration.ofDays(7);

  public static final PrivacyLimits DEFAULT =
      new PrivacyLimits(new BigDecimal("2"), new BigDecimal("1e-9"), 10, null, 365, null, null);

  /** Throws {@link IllegalArgumentException} if a mix delay is out of range. */
  public static void checkMixDelay(long seconds) {
    if (seconds < 0 || seconds > MAX_MIX_DELAY.toSeconds()) {
      throw new IllegalArgumentException(
          "mix_delay_seconds is %d; expected 0 to %d"
              .formatted(seconds, MAX_MIX_DELAY.toSeconds()));
    }
  }
}
