package org.ruvale.scheduling;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Each triple's unfinished work and measured rate. The one unit of cost is the price of the
 * cheapest whole query. A rate is the cost that a triple has finished, divided by the time in which
 * it had a lease. Thread-safe.
 */
public final class TripleLoads {
  /** A slower triple would delay every lease with the rows that it forwards. */
  private static final double MIN_OWNER_RELATIVE_RATE = 1 / 8.0;

  /** The weight of a measurement falls by a factor of e in this time. */
  private static final double WINDOW_SECONDS = 10;

  /**
   * Each rate includes this much time at the mean rate. So an idle triple returns to the mean, and
   * a stalled one falls to 2% of it.
   */
  private static final double PRIOR_SECONDS = WINDOW_SECONDS / 50;

  /** The mean rate before any measurement, in prices a second. */
  private static final double INITIAL_RATE = 10;

  private static final class Load {
    int leaseCount;
    double leasedCost;
    double finishedCost;
    double busySeconds;
  }

  private final ToDoubleFunction<String> getOtherCost;
  private final Map<String, Load> loads = new HashMap<>();
  private final RecentDivisions recentDivisions = new RecentDivisions();
  private final SlowTriples slowTriples = new SlowTriples();
  private double updatedAtSeconds = Double.NaN;
  private double meanRate = INITIAL_RATE;
  private int turnCount;

  /** {@code getOtherCost} returns a triple's unfinished work from other gateways. */
  public TripleLoads(ToDoubleFunction<String> getOtherCost) {
    this.getOtherCost = getOtherCost;
  }

  /** Returns those of {@code usable} that are fast enough to supply the leases' rows, or all. */
  public List<String> selectRowOwners(List<String> usable) {
    List<String> fastTriples =
        usable.stream()
            .filter(x -> getRelativeRate(x) >= MIN_OWNER_RELATIVE_RATE)
            .filter(x -> !slowTriples.containsTriple(x))
            .toList();
    return fastTriples.isEmpty() ? usable : fastTriples;
  }

  /** Returns the triple's rate, as a part of the mean rate. */
  public synchronized double getRelativeRate(String triple) {
    return getRate(triple) / meanRate;
  }

  synchronized double getRate(String triple) {
    Load load = getLoad(triple);
    return (load.finishedCost + meanRate * PRIOR_SECONDS) / (load.busySeconds + PRIOR_SECONDS);
  }

  /** Returns the time that the triple needs for its unfinished work. */
  synchronized double estimateBacklogSeconds(String triple) {
    return (getLoad(triple).leasedCost + getOtherCost.applyAsDouble(triple)) / getRate(triple);
  }

  /** The caller must hold this object's lock. */
  RecentDivisions getRecentDivisions() {
    return recentDivisions;
  }

  SlowTriples getSlowTriples() {
    return slowTriples;
  }

  /** Returns a counter that breaks ties, so that equal triples take turns. */
  synchronized int takeTurn() {
    return turnCount++;
  }

  synchronized void addLease(Lease lease, double nowSeconds) {
    advanceTime(nowSeconds);
    Load load = getLoad(lease.triple());
    load.leaseCount++;
    load.leasedCost += lease.cost();
  }

  synchronized void removeLease(Lease lease, boolean isFinished, double nowSeconds) {
    advanceTime(nowSeconds);
    Load load = getLoad(lease.triple());
    load.leasedCost = --load.leaseCount == 0 ? 0 : load.leasedCost - lease.cost();
    load.finishedCost += isFinished ? lease.cost() : 0;
  }

  synchronized void advanceTime(double nowSeconds) {
    if (nowSeconds <= updatedAtSeconds) {
      return;
    }
    double seconds = Double.isNaN(updatedAtSeconds) ? 0 : nowSeconds - updatedAtSeconds;
    updatedAtSeconds = nowSeconds;
    double retainedFraction = Math.exp(-seconds / WINDOW_SECONDS);
    double totalCost = INITIAL_RATE * PRIOR_SECONDS;
    double totalSeconds = PRIOR_SECONDS;
    for (Load load : loads.values()) {
      load.finishedCost *= retainedFraction;
      load.busySeconds *= retainedFraction;
      load.busySeconds += load.leaseCount == 0 ? 0 : WINDOW_SECONDS * (1 - retainedFraction);
      totalCost += load.finishedCost;
      totalSeconds += load.busySeconds;
    }
    meanRate = totalCost / totalSeconds;
  }

  private Load getLoad(String triple) {
    return loads.computeIfAbsent(triple, _ -> new Load());
  }
}
