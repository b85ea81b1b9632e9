package org.ruvale.engine.schedule;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Orders a triple's queries by their arrival, which minimizes the longest wait; see
 * journal/decisions/overload.md. A query that is much shorter than the unfinished ones passes them,
 * and a background query yields to later ones. Both offsets are bounded, so no query starves.
 */
public final class FairQueue {
  static final Duration BACKGROUND_DELAY = Duration.ofSeconds(15);

  private static final long SHORT_QUERY_ADVANCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A short query sends less than this part of the mean of the unfinished ones. */
  private static final double SHORT_QUERY_SHARE = 1 / 3.0;

  private final int maxQueryCount;
  private final Ticker ticker;
  private final List<Ticket> tickets = new ArrayList<>();

  /** An unfinished query. */
  public final class Ticket implements AutoCloseable {
    private final String project;
    private final boolean background;
    private final long sentBytes;
    private final long priority;
    private final AtomicLong queuedBytes = new AtomicLong();

    private Ticket(String project, boolean background, long sentBytes, long priority) {
      this.project = project;
      this.background = background;
      this.sentBytes = sentBytes;
      this.priority = priority;
    }

    /** Returns the virtual arrival time; a lower value is served first. */
    public long getPriority() {
      return priority;
    }

    /** Counts a batch, and returns whether the query's batches now exceed {@code maxBytes}. */
    boolean addBatch(long bytes, long maxBytes) {
      return queuedBytes.addAndGet(bytes) > maxBytes;
    }

    /** Returns a priority after all queries that have arrived, and before those that will. */
    long getYieldingPriority() {
      return Math.max(priority, ticker.read());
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
  public FairQueue(int maxQueryCount, Ticker ticker) {
    this.maxQueryCount = maxQueryCount;
    this.ticker = ticker;
  }

  /**
   * Returns the ticket of a query that started {@code age} ago, or nothing if the queue is full.
   */
  public synchronized Optional<Ticket> enqueue(
      String project, long sentBytes, boolean background, Duration age) {
    long projectQueryCount =
        tickets.stream().filter(ticket -> ticket.project.equals(project)).count();
    if (tickets.size() >= maxQueryCount || 2 * projectQueryCount >= maxQueryCount) {
      return Optional.empty();
    }
    double meanBytes = tickets.stream().mapToLong(ticket -> ticket.sentBytes).average().orElse(0);
    boolean isShort = projectQueryCount == 0 && (double) sentBytes < SHORT_QUERY_SHARE * meanBytes;
    long offsetNanos =
        background ? BACKGROUND_DELAY.toNanos() : isShort ? -SHORT_QUERY_ADVANCE_NANOS : 0;
    Ticket ticket =
        new Ticket(project, background, sentBytes, ticker.read() - age.toNanos() + offsetNanos);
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
