package org.ruvale.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonAlias;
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
 * @param epochIntervalSeconds the time between epochs, or 0 if they start at once; for null, see
 *     {@link NetworkConfig#getEpochInterval}. Descriptions of release 0.1.0 have it under its
 *     aliases.
 */
public record PrivacyLimits(
    BigDecimal maxQueryEpsilon,
    BigDecimal queryDelta,
    int minCellSize,
    @Nullable BigDecimal periodEpsilonCap,
    int periodDays,
    @JsonAlias({"mix_delay_seconds", "cover_period_seconds"}) @Nullable Long epochIntervalSeconds) {
  public static final Duration DEFAULT_EPOCH_INTERVAL = Duration.ofHours(24);
  public static final Duration MAX_DELAY = Duration.ofDays(7);

  public static final PrivacyLimits DEFAULT =
      new PrivacyLimits(new BigDecimal("2"), new BigDecimal("1e-9"), 10, null, 365, null);

  /**
   * Throws {@link IllegalArgumentException} if the interval or delay {@code name} is out of range.
   */
  public static void checkDelay(String name, long seconds) {
    checkArgument(
        seconds >= 0 && seconds <= MAX_DELAY.toSeconds(),
        "%s is %s; expected 0 to %s",
        name,
        seconds,
        MAX_DELAY.toSeconds());
  }
}
