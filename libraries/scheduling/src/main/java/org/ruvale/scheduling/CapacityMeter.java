package org.ruvale.scheduling;

import com.google.common.base.Ticker;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures, in query prices a second, what the workers complete for this gateway while they have
 * work from it, and what arrives. It is not thread-safe.
 */
final class CapacityMeter {
  /** The weight of a completion falls by a factor of e after this many later ones. */
  private static final double WINDOW_QUERY_COUNT = 40;

  private static final double ARRIVAL_WINDOW_SECONDS = 5;
  private static final double MIN_ARRIVED_PRICE = 0.001;

  /**
   * A longer interval between two completions is an outage, and counts only up to these limits. A
   * lasting slowdown raises the mean interval, and so the limit.
   */
  private static final double MIN_OUTAGE_SECONDS = 5;

  private static final double OUTAGE_PER_MEAN_INTERVAL = 8;

  private final Ticker ticker;
  private long updatedAtNanos;
  private boolean busy;
  private final Map<String, Double> arrivedPrices = new HashMap<>();

  /** Until there are measurements, the capacity is 10 cheap queries a second. */
  private double completedPrice = 5;

  private double busySeconds = 0.5;
  private double completionCount = 5;
  private double intervalSeconds;

  CapacityMeter(Ticker ticker) {
    this.ticker = ticker;
    updatedAtNanos = ticker.read();
  }

  void setBusy(boolean busy) {
    advanceTime();
    this.busy = busy;
  }

  void recordCompletion(double price) {
    advanceTime();
    double retainedFraction = Math.exp(-1 / WINDOW_QUERY_COUNT);
    completedPrice = completedPrice * retainedFraction + price;
    double maxIntervalSeconds =
        Math.max(MIN_OUTAGE_SECONDS, OUTAGE_PER_MEAN_INTERVAL * busySeconds / completionCount);
    busySeconds = (busySeconds + Math.min(intervalSeconds, maxIntervalSeconds)) * retainedFraction;
    completionCount = completionCount * retainedFraction + 1;
    intervalSeconds = 0;
  }

  void recordArrival(String project, double price) {
    advanceTime();
    arrivedPrices.merge(project, price, Double::sum);
  }

  double getCapacity() {
    advanceTime();
    return completedPrice / (busySeconds + intervalSeconds);
  }

  /** Returns the recent arrival rate, of which {@code project} adds at most {@code maxOwnPrice}. */
  double getArrivalRate(String project, double maxOwnPrice) {
    advanceTime();
    double totalPrice = arrivedPrices.values().stream().mapToDouble(Double::doubleValue).sum();
    double ownExcess = Math.max(0, arrivedPrices.getOrDefault(project, 0.0) - maxOwnPrice);
    return (totalPrice - ownExcess) / ARRIVAL_WINDOW_SECONDS;
  }

  private void advanceTime() {
    long now = ticker.read();
    double seconds = (now - updatedAtNanos) / 1e9;
    updatedAtNanos = now;
    intervalSeconds += busy ? seconds : 0;
    double retainedFraction = Math.exp(-seconds / ARRIVAL_WINDOW_SECONDS);
    arrivedPrices.replaceAll((_, price) -> price * retainedFraction);
    arrivedPrices.values().removeIf(price -> price < MIN_ARRIVED_PRICE);
  }
}
