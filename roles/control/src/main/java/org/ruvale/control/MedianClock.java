package org.ruvale.control;

import com.google.common.base.Ticker;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The median of the control members' system clocks, so that a minority of wrong clocks expires no
 * epoch, pin or query. Between two updates it follows the monotonic clock. Thread-safe.
 */
final class MedianClock implements InstantSource {
  /** Above the error of a peer's reading. Within it, the member's own system clock applies. */
  private static final long TOLERANCE_MILLIS = 2000;

  private final InstantSource systemClock;
  private final Ticker ticker;

  /** The median minus the time of {@link #ticker}. */
  private volatile long offsetMillis;

  /** The lowest offset that the median can have, whatever the unread clocks show. */
  private volatile OptionalLong minOffsetMillis = OptionalLong.empty();

  MedianClock(InstantSource systemClock, Ticker ticker) {
    this.systemClock = systemClock;
    this.ticker = ticker;
    offsetMillis = systemClock.millis() - TimeUnit.NANOSECONDS.toMillis(ticker.read());
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(computeTimeMillis(offsetMillis));
  }

  /**
   * Returns the latest time that the clocks of a majority of all members have reached, or nothing
   * if no majority has been read since this member started.
   */
  OptionalLong findMajorityTimeMillis() {
    return minOffsetMillis.stream().map(this::computeTimeMillis).findAny();
  }

  /** Reads the other members' clocks, and updates the median if a majority has answered. */
  void updateMedian(List<Supplier<OptionalLong>> peerClocks) {
    Supplier<OptionalLong> ownClock = () -> OptionalLong.of(systemClock.millis());
    long[] offsets =
        Stream.concat(peerClocks.stream(), Stream.of(ownClock))
            .flatMapToLong(clock -> clock.get().stream().map(millis -> millis - readTickerMillis()))
            .sorted()
            .toArray();
    int majorityCount = (peerClocks.size() + 1) / 2 + 1;
    if (offsets.length >= majorityCount) {
      // The median of all members is in this range. Within it, the previous value applies.
      long minMillis = offsets[offsets.length - majorityCount];
      long maxMillis = offsets[majorityCount - 1];
      // The first value is maxMillis, because an entry that is dated too early expires too early.
      offsetMillis =
          minOffsetMillis.isEmpty() ? maxMillis : Math.clamp(offsetMillis, minMillis, maxMillis);
      minOffsetMillis = OptionalLong.of(minMillis);
    }
  }

  private long computeTimeMillis(long tickerOffsetMillis) {
    long ownMillis = systemClock.millis();
    long timeMillis = readTickerMillis() + tickerOffsetMillis;
    return Math.abs(ownMillis - timeMillis) <= TOLERANCE_MILLIS ? ownMillis : timeMillis;
  }

  private long readTickerMillis() {
    return TimeUnit.NANOSECONDS.toMillis(ticker.read());
  }
}
