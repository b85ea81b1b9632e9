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
 * The median of the control members' system clocks, so that one wrong clock expires no epoch, pin
 * or query. Between two updates it follows the monotonic clock. Thread-safe.
 */
final class MedianClock implements InstantSource {
  /** Above the error of a peer's reading. Within it, the member's own system clock applies. */
  private static final long TOLERANCE_MILLIS = 2000;

  private final InstantSource systemClock;
  private final Ticker ticker;

  /** The median minus the time of {@link #ticker}. */
  private volatile long offsetMillis;

  private volatile boolean hasMedian;

  MedianClock(InstantSource systemClock, Ticker ticker) {
    this.systemClock = systemClock;
    this.ticker = ticker;
    offsetMillis = systemClock.millis() - TimeUnit.NANOSECONDS.toMillis(ticker.read());
  }

  @Override
  public Instant instant() {
    long ownMillis = systemClock.millis();
    long medianMillis = readTickerMillis() + offsetMillis;
    return Instant.ofEpochMilli(
        Math.abs(ownMillis - medianMillis) <= TOLERANCE_MILLIS ? ownMillis : medianMillis);
  }

  /** Returns whether a majority of the members' clocks has been read since this member started. */
  boolean hasMedian() {
    return hasMedian;
  }

  /** Reads the other members' clocks, and updates the median if a majority has answered. */
  void updateMedian(List<Supplier<OptionalLong>> peerClocks) {
    Supplier<OptionalLong> ownClock = () -> OptionalLong.of(systemClock.millis());
    long[] offsets =
        Stream.concat(peerClocks.stream(), Stream.of(ownClock))
            .flatMapToLong(clock -> clock.get().stream().map(millis -> millis - readTickerMillis()))
            .sorted()
            .toArray();
    if (2 * offsets.length > peerClocks.size() + 1) {
      // Between the two medians of an even count, the previous value decides.
      offsetMillis =
          Math.clamp(offsetMillis, offsets[(offsets.length - 1) / 2], offsets[offsets.length / 2]);
      hasMedian = true;
    }
  }

  private long readTickerMillis() {
    return TimeUnit.NANOSECONDS.toMillis(ticker.read());
  }
}
