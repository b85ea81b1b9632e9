package org.ruvale.transport;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The rate and the size of a {@link SendWindow}, at which the link stays full and its queue short.
 * It follows the queueing delay of pings on their way to the peer, so a queue in the other
 * direction does not lower it. journal/decisions/link-priorities.md has the measurements.
 */
final class PacingRate {
  /** 1 Gbit/s. */
  private static final double INITIAL_BYTES_PER_NANO = 1.0 / 8;

  /**
   * 250 Mbit/s. A queue that other traffic fills would otherwise close the window; below this rate,
   * TCP alone divides the link.
   */
  private static final double MIN_BYTES_PER_NANO = 1.0 / 32;

  /** Each change adds this much, so that the workers that share a link converge to equal rates. */
  private static final double INCREMENT_BYTES_PER_NANO = MIN_BYTES_PER_NANO / 8;

  /** The target of the queueing delay, as a part of the idle round trip. */
  private static final double TARGET_QUEUE_FRACTION = 0.3;

  /** The window holds this many idle round trips, which covers the targets of both directions. */
  private static final double WINDOW_ROUND_TRIPS = 1 + 2 * TARGET_QUEUE_FRACTION;

  private static final double MIN_CHANGE_FACTOR = 0.8;

  /** The least delay rises by this part of the elapsed time, which exceeds the clocks' drift. */
  private static final double DELAY_DRIFT = 2e-4;

  /** The samples since the last change. */
  private final List<Double> queueNanos = new ArrayList<>();

  private double bytesPerNano = INITIAL_BYTES_PER_NANO;
  private double pathNanos;
  private double roundTripNanos;

  /** The least one-way delay, plus the offset between the two clocks. */
  private double minDelayNanos = Double.POSITIVE_INFINITY;

  private long sampledAtNanos;
  private long changedAtNanos;
  private boolean wasLimiting;

  PacingRate(long nowNanos) {
    changedAtNanos = nowNanos;
    sampledAtNanos = nowNanos;
  }

  long getWindowBytes() {
    return (long)
        Math.max(
            bytesPerNano * WINDOW_ROUND_TRIPS * pathNanos, MIN_BYTES_PER_NANO * roundTripNanos);
  }

  long computeTransferNanos(int byteCount) {
    return (long) (byteCount / bytesPerNano);
  }

  /** Records that a write has waited. A rate that limits nothing does not change. */
  void markLimiting() {
    wasLimiting = true;
  }

  /** Handles the answer to a ping that reached the peer at {@code arrivalNanos} of its clock. */
  void recordAnswer(long pingNanos, long arrivalNanos, long nowNanos, long idleRoundTripNanos) {
    pathNanos = (double) idleRoundTripNanos;
    roundTripNanos = (double) (nowNanos - pingNanos);
    double delayNanos = (double) (arrivalNanos - pingNanos);
    // The lower bound holds for any queue, and so follows a peer whose clock has restarted.
    minDelayNanos =
        Math.clamp(
            minDelayNanos + DELAY_DRIFT * (double) (nowNanos - sampledAtNanos),
            delayNanos - Math.max(0, roundTripNanos - pathNanos),
            delayNanos);
    sampledAtNanos = nowNanos;
    // An earlier ping has measured the previous rate.
    if (pingNanos - changedAtNanos < 0) {
      return;
    }
    queueNanos.add(delayNanos - minDelayNanos);
    if (pingNanos - changedAtNanos >= idleRoundTripNanos) {
      if (wasLimiting) {
        adjustRate();
      }
      changedAtNanos = nowNanos;
      queueNanos.clear();
      wasLimiting = false;
    }
  }

  /** A late thread delays some pings, and a standing queue all. So only the latter lowers it. */
  private void adjustRate() {
    double targetNanos = TARGET_QUEUE_FRACTION * pathNanos;
    double standingNanos = Collections.min(queueNanos);
    double typicalNanos = Quantiles.median().compute(queueNanos);
    if (standingNanos <= targetNanos && targetNanos <= typicalNanos) {
      return;
    }
    double delayNanos = standingNanos > targetNanos ? standingNanos : typicalNanos;
    // The queue follows a change only after a round trip, so a whole step would oscillate.
    double factor = Math.sqrt((pathNanos + targetNanos) / (pathNanos + delayNanos));
    bytesPerNano =
        Math.max(
            MIN_BYTES_PER_NANO,
            Math.max(MIN_CHANGE_FACTOR, factor) * bytesPerNano + INCREMENT_BYTES_PER_NANO);
  }
}
