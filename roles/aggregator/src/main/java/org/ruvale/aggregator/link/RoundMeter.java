package org.ruvale.aggregator.link;

import com.google.common.base.Ticker;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.LongAdder;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.Peer;

/**
 * Counts the rounds of a worker's lanes, and the sum of their running times. The quotient, the mean
 * duration of a round, rises when a link or a processor of the triple is saturated. Thread-safe.
 */
public final class RoundMeter {
  private final Ticker ticker;
  private final LongAdder roundCount = new LongAdder();
  private int runningLaneCount;
  private long laneNanos;
  private long updatedAtNanos;

  /**
   * A lane that runs from its first received bytes, which show that a peer has started, until it is
   * closed.
   */
  public final class MeteredLink implements Link, AutoCloseable {
    private final Link link;
    private boolean isRunning;
    private boolean hasFlushed;

    private MeteredLink(Link link) {
      this.link = link;
    }

    @Override
    public void send(Peer peer, MemorySegment bytes) {
      link.send(peer, bytes);
    }

    @Override
    public void flush() {
      link.flush();
      hasFlushed = true;
    }

    @Override
    public void receive(Peer peer, MemorySegment bytes) {
      link.receive(peer, bytes);
      if (!isRunning) {
        isRunning = true;
        addLanes(1);
      }
      if (hasFlushed) {
        hasFlushed = false;
        roundCount.increment();
      }
    }

    @Override
    public void close() {
      addLanes(isRunning ? -1 : 0);
      isRunning = false;
    }
  }

  public RoundMeter(Ticker ticker) {
    this.ticker = ticker;
  }

  public MeteredLink meterLink(Link link) {
    return new MeteredLink(link);
  }

  public long countRounds() {
    return roundCount.sum();
  }

  public synchronized long sumLaneNanos() {
    addLanes(0);
    return laneNanos;
  }

  private synchronized void addLanes(int change) {
    long nowNanos = ticker.read();
    laneNanos += runningLaneCount * (nowNanos - updatedAtNanos);
    updatedAtNanos = nowNanos;
    runningLaneCount += change;
  }
}
