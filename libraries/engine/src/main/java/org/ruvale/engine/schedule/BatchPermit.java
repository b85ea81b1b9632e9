package org.ruvale.engine.schedule;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.Peer;

/**
 * A batch's part of the window. While other queries run, a deferred batch also needs a turn for
 * each round, so it yields within one round however long it is. Only the leader waits: the other
 * two workers' rounds depend on its messages. One thread uses it.
 */
public final class BatchPermit implements AutoCloseable {
  private final PrioritySemaphore.Permit window;
  private final Semaphore turns;
  private final BooleanSupplier needsTurn;
  private final ProgressMeter progress;
  private boolean hasTurn;
  private boolean isClosed;

  BatchPermit(
      PrioritySemaphore.Permit window,
      Semaphore turns,
      BooleanSupplier needsTurn,
      ProgressMeter progress) {
    this.progress = progress;
    this.window = window;
    this.turns = turns;
    this.needsTurn = needsTurn;
  }

  /** Returns {@code link}, whose first send after a receive waits for a turn. */
  public Link throttleLink(Link link) {
    return new Link() {
      private boolean isRoundStart = true;

      @Override
      public void send(Peer peer, MemorySegment bytes) {
        if (isRoundStart) {
          isRoundStart = false;
          awaitTurn();
        }
        link.send(peer, bytes);
        progress.addBytes(bytes.byteSize());
      }

      @Override
      public void flush() {
        link.flush();
      }

      @Override
      public void receive(Peer peer, MemorySegment bytes) {
        link.receive(peer, bytes);
        isRoundStart = true;
      }
    };
  }

  @Override
  public void close() {
    isClosed = true;
    releaseTurn();
    window.close();
  }

  private void awaitTurn() {
    releaseTurn();
    if (!isClosed && needsTurn.getAsBoolean()) {
      turns.acquireUninterruptibly();
      hasTurn = true;
    }
  }

  private void releaseTurn() {
    if (hasTurn) {
      hasTurn = false;
      turns.release();
    }
  }
}
