package org.ruvale.scheduling;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * A gateway's unfinished queries. Only a few run at a time, so that those finish under any
 * overload. The others wait here, bound to no triple, in the order of their arrival. Only the
 * queries of a sweep come after later ones, and only while they can still meet their timeouts.
 * Prices come from plans alone. See journal/decisions/one-queue.md.
 */
public final class QueryQueue {
  private static final int MAX_QUERY_COUNT = 4096;
  private static final int MAX_PROJECT_QUERY_COUNT = 1024;
  private static final int SLOTS_PER_GROUP = 8;

  /** Each query runs several batches in parallel, so two keep a triple busy. */
  private static final int SWEEP_SLOTS_PER_GROUP = 2;

  /** The other slots are free for a query that arrives, however many sweeps run. */
  private static final int ALL_SWEEPS_SLOTS_PER_GROUP = 6;

  /** The rest of a query's timeout is left for errors of the estimate. */
  private static final double USABLE_TIMEOUT_SHARE = 0.8;

  private static final double MIN_SPARE_CAPACITY_SHARE = 0.05;

  /** Sweeps leave the rest to projects that have sent nothing recently. */
  private static final double MAX_SPARE_CAPACITY_SHARE = 0.8;

  private static final long MAX_RETRY_SECONDS = 60;

  private final IntSupplier groupCount;
  private final CapacityMeter meter;
  private final Ticker ticker;

  /** In the order of arrival. */
  private final Set<Entry> entries = new LinkedHashSet<>();

  private final Multiset<String> runningProjects = HashMultiset.create();

  private enum State {
    /** It is on its way through the ledger, and counts as work ahead of later queries. */
    RESERVED,
    WAITING,
    RUNNING,
    /** It waits for a site or a worker between two attempts, and delays nobody. */
    SUSPENDED
  }

  /** One query. Closing it removes it. */
  public final class Entry implements AutoCloseable {
    private final String project;
    private final double price;

    /** The time by which the query should finish. */
    private final long targetNanos;

    private State state = State.RESERVED;
    private CompletableFuture<Void> slot = new CompletableFuture<>();
    private boolean background;

    private Entry(String project, double price, Duration timeout) {
      targetNanos = ticker.read() + (long) (USABLE_TIMEOUT_SHARE * (double) timeout.toNanos());
      this.project = project;
      this.price = price;
    }

    /** Returns a future that completes when the query may start an attempt. */
    public CompletableFuture<Void> requestSlot() {
      synchronized (QueryQueue.this) {
        slot = new CompletableFuture<>();
        state = State.WAITING;
        markSweep(project);
        grantSlots();
        return slot;
      }
    }

    /** Ends an attempt. Only a {@code completed} one counts towards the measured capacity. */
    public void releaseSlot(boolean completed) {
      synchronized (QueryQueue.this) {
        if (state == State.RUNNING) {
          runningProjects.remove(project);
          if (completed) {
            meter.recordCompletion(price);
          }
        }
        state = State.SUSPENDED;
        grantSlots();
      }
    }

    /** Returns whether the query is part of a sweep, and yields to others on the workers. */
    public boolean isBackground() {
      synchronized (QueryQueue.this) {
        return background;
      }
    }

    @Override
    public void close() {
      synchronized (QueryQueue.this) {
        entries.remove(this);
        releaseSlot(false);
      }
    }

    private double getRemainingSeconds(long nowNanos) {
      return (targetNanos - nowNanos) / 1e9;
    }

    private boolean isQueued() {
      return state == State.RESERVED || state == State.WAITING;
    }
  }

  /** Creates a queue for as many triples, or groups of shards, as {@code groupCount} returns. */
  public QueryQueue(IntSupplier groupCount, Ticker ticker) {
    this.groupCount = groupCount;
    this.ticker = ticker;
    meter = new CapacityMeter(ticker);
  }

  /** Adds a query, or throws {@link OverloadedException} if it would miss {@code timeout}. */
  public synchronized Entry reserveEntry(String project, double price, Duration timeout) {
    if (entries.size() >= MAX_QUERY_COUNT
        || entries.stream().filter(entry -> entry.project.equals(project)).count()
            >= MAX_PROJECT_QUERY_COUNT) {
      throw new OverloadedException(
          "A gateway holds at most %d unfinished queries, and %d of one project"
              .formatted(MAX_QUERY_COUNT, MAX_PROJECT_QUERY_COUNT),
          Duration.ofSeconds(5));
    }
    Entry entry = new Entry(project, price, timeout);
    entry.background = isSweep(project, 1);
    if (!entry.background) {
      meter.recordArrival(project, price);
    }
    double seconds =
        canStartAtOnce(entry)
            ? 0
            : Math.max(estimateOrderedSeconds(entry), estimateCommittedSeconds(entry));
    double excessSeconds = seconds - USABLE_TIMEOUT_SHARE * timeout.toMillis() / 1e3;
    if (excessSeconds > 0) {
      throw new OverloadedException(
          "The query would wait about %.0f s, too long for its timeout of %d s; retry later or raise the timeout"
              .formatted(Math.ceil(seconds), timeout.toSeconds()),
          Duration.ofSeconds(Math.min(MAX_RETRY_SECONDS, (long) Math.ceil(excessSeconds))));
    }
    entries.add(entry);
    markSweep(project);
    return entry;
  }

  /** Adds a query that the ledger has admitted. */
  public synchronized Entry addEntry(String project, double price, Duration timeout) {
    Entry entry = new Entry(project, price, timeout);
    entries.add(entry);
    return entry;
  }

  public synchronized long countWaitingQueries() {
    return entries.stream().filter(entry -> entry.state == State.WAITING).count();
  }

  /** Returns the measured capacity, in prices a second. */
  public synchronized double getCapacity() {
    return meter.getCapacity();
  }

  private boolean canStartAtOnce(Entry entry) {
    long aheadCount =
        streamActiveEntries()
            .filter(other -> other.state == State.RUNNING || !other.background)
            .count();
    return !entry.background && aheadCount < scaleSlots(SLOTS_PER_GROUP);
  }

  /**
   * Returns the time until {@code entry} would finish in the queue's order. Sweeps share the
   * capacity that other projects leave.
   */
  private double estimateOrderedSeconds(Entry entry) {
    double aheadPrice = entry.price;
    Map<String, Double> sweepPrices = new HashMap<>();
    for (Entry other : streamActiveEntries().toList()) {
      if (other.state == State.RUNNING || !other.background) {
        aheadPrice += other.price;
      } else if (entry.background) {
        sweepPrices.merge(other.project, other.price, Double::sum);
      }
    }
    double ownPrice = sweepPrices.getOrDefault(entry.project, 0.0);
    double sweepPrice = sweepPrices.values().stream().mapToDouble(x -> Math.min(x, ownPrice)).sum();
    double capacity = meter.getCapacity();
    double spareCapacity =
        Math.clamp(
            capacity - meter.getArrivalRate(entry.project, entry.price),
            MIN_SPARE_CAPACITY_SHARE * capacity,
            MAX_SPARE_CAPACITY_SHARE * capacity);
    return aheadPrice / capacity + sweepPrice / spareCapacity;
  }

  /**
   * Returns the time until {@code entry} would finish after all queries with an earlier target
   * time. A project delays it by at most its share of the slots.
   */
  private double estimateCommittedSeconds(Entry entry) {
    double capacity = meter.getCapacity();
    Map<String, Double> secondsByProject = new HashMap<>();
    for (Entry other : entries) {
      if (other.state == State.RUNNING
          || (other.isQueued() && other.targetNanos <= entry.targetNanos)) {
        secondsByProject.merge(other.project, other.price / capacity, Double::sum);
      }
    }
    double maxProjectSeconds =
        entry.getRemainingSeconds(ticker.read()) * SWEEP_SLOTS_PER_GROUP / SLOTS_PER_GROUP;
    return entry.price / capacity
        + secondsByProject.values().stream()
            .mapToDouble(seconds -> Math.min(seconds, maxProjectSeconds))
            .sum();
  }

  /** Returns the earliest target time that a waiting query would miss if another one passed it. */
  private long findCriticalTargetNanos(List<Entry> waitingEntries) {
    double capacity = meter.getCapacity();
    long nowNanos = ticker.read();
    double totalPrice =
        entries.stream()
            .filter(entry -> entry.state == State.RUNNING)
            .mapToDouble(entry -> entry.price)
            .sum();
    for (Entry entry : waitingEntries) {
      totalPrice += entry.price;
      if (totalPrice / capacity >= entry.getRemainingSeconds(nowNanos)) {
        return entry.targetNanos;
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Returns the oldest query that is not in the background, or else the oldest of the sweep with
   * the fewest slots. If possible, it is one of those up to the critical query.
   */
  private Optional<Entry> findNextEntry() {
    List<Entry> waitingEntries =
        entries.stream().filter(entry -> entry.state == State.WAITING).toList();
    long criticalNanos =
        findCriticalTargetNanos(
            waitingEntries.stream().sorted(Comparator.comparingLong(x -> x.targetNanos)).toList());
    boolean hasSweepSlot =
        entries.stream().filter(entry -> entry.state == State.RUNNING && entry.background).count()
            < scaleSlots(ALL_SWEEPS_SLOTS_PER_GROUP);
    int sweepSlotCount = scaleSlots(SWEEP_SLOTS_PER_GROUP);
    return waitingEntries.stream()
        .filter(entry ->
            !entry.background
                || (hasSweepSlot && runningProjects.count(entry.project) < sweepSlotCount))
        .min(
            Comparator.comparing((Entry entry) -> entry.targetNanos > criticalNanos)
                .thenComparingInt(
                    entry -> entry.background ? runningProjects.count(entry.project) : -1));
  }

  private void grantSlots() {
    int slotCount = scaleSlots(SLOTS_PER_GROUP);
    while (runningProjects.size() < slotCount) {
      Optional<Entry> next = findNextEntry();
      if (next.isEmpty()) {
        break;
      }
      Entry entry = next.get();
      entry.state = State.RUNNING;
      runningProjects.add(entry.project);
      entry.slot.complete(null);
    }
    meter.setBusy(!runningProjects.isEmpty());
  }

  /** Moves the queries of {@code project} that have not started to the background, if it sweeps. */
  private void markSweep(String project) {
    if (isSweep(project, 0)) {
      entries.stream()
          .filter(entry -> entry.project.equals(project) && entry.isQueued())
          .forEach(entry -> entry.background = true);
    }
  }

  /**
   * Returns whether {@code project}, with {@code addedCount} more queries, has more than all others
   * together and than half of the slots, or more than all slots. A busy project on saturated
   * workers has neither.
   */
  private boolean isSweep(String project, int addedCount) {
    long ownCount = streamActiveEntries().filter(entry -> entry.project.equals(project)).count();
    long otherCount = streamActiveEntries().count() - ownCount;
    int slotCount = scaleSlots(SLOTS_PER_GROUP);
    return ownCount + addedCount > Math.clamp(otherCount, slotCount / 2, slotCount);
  }

  private Stream<Entry> streamActiveEntries() {
    return entries.stream().filter(entry -> entry.state != State.SUSPENDED);
  }

  private int scaleSlots(int slotsPerGroup) {
    return slotsPerGroup * Math.max(1, groupCount.getAsInt());
  }
}
