package org.ruvale.aggregator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Gives each query a virtual finish time, as in virtual-clock fair queueing: its own estimated
 * duration after the finish time of its project's unfinished queries. Serving the earliest first
 * puts cheap plans ahead of expensive ones and light projects ahead of heavy ones, and starves
 * none, because gateways send only a few of a project's queries at a time. Background queries come
 * after those that arrive up to 15 s later.
 */
public final class FairQueue {
  private static final long BACKGROUND_DELAY_NANOS = Duration.ofSeconds(15).toNanos();

  private final int maxQueryCount;
  private final LongSupplier nanoClock;
  private final List<Ticket> tickets = new ArrayList<>();

  /** An unfinished query. */
  public final class Ticket implements AutoCloseable {
    private final String project;
    private final boolean background;
    private final long finishNanos;

    private Ticket(String project, boolean background, long finishNanos) {
      this.project = project;
      this.background = background;
      this.finishNanos = finishNanos;
    }

    /** Returns the virtual finish time; a lower value is served first. */
    public long getPriority() {
      return finishNanos + (background ? BACKGROUND_DELAY_NANOS : 0);
    }

    boolean isBackground() {
      return background;
    }

    String getProject() {
      return project;
    }

    @Override
    public void close() {
      synchronized (FairQueue.this) {
        tickets.remove(this);
      }
    }
  }

  /**
   * Creates an empty queue.
   *
   * @param maxQueryCount the most unfinished queries; one project may have half of them
   */
  public FairQueue(int maxQueryCount, LongSupplier nanoClock) {
    this.maxQueryCount = maxQueryCount;
    this.nanoClock = nanoClock;
  }

  /** Returns the query's ticket, or nothing if the queue is full. */
  public synchronized Optional<Ticket> enqueue(
      String project, Duration estimatedDuration, boolean background) {
    long startNanos = nanoClock.getAsLong();
    int projectQueryCount = 0;
    for (Ticket ticket : tickets) {
      if (ticket.project.equals(project)) {
        startNanos = Math.max(startNanos, ticket.finishNanos);
        projectQueryCount++;
      }
    }
    long finishNanos = startNanos + estimatedDuration.toNanos();
    if (tickets.size() >= maxQueryCount || 2 * projectQueryCount >= maxQueryCount) {
      return Optional.empty();
    }
    Ticket ticket = new Ticket(project, background, finishNanos);
    tickets.add(ticket);
    return Optional.of(ticket);
  }

  /**
   * Returns whether a project other than {@code project} has a query that is not in the background.
   */
  synchronized boolean hasOtherForegroundQuery(String project) {
    return tickets.stream()
        .anyMatch(ticket -> !ticket.background && !ticket.project.equals(project));
  }
}
