package org.ruvale.aggregator;

import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.engine.layout.LayoutCache;
import org.ruvale.engine.layout.Shard;
import org.ruvale.node.Backoff;
import org.ruvale.node.Loops;
import org.ruvale.wire.ControlEpoch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and indexes each new epoch's layout before a query asks for it. */
final class EpochFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochFollower.class);
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(100), Duration.ofMillis(500));

  private final ControlClient control;
  private final LayoutCache layouts;
  private final Supplier<Shard> homeShard;
  private final Runnable onEpoch;
  private final HeapReservation heap = new HeapReservation();
  private final Thread thread;
  private volatile long loadedEpoch = -1;

  EpochFollower(
      ControlClient control, LayoutCache layouts, Supplier<Shard> homeShard, Runnable onEpoch) {
    this.homeShard = homeShard;
    this.onEpoch = onEpoch;
    this.control = control;
    this.layouts = layouts;
    thread =
        Thread.ofPlatform()
            .name("epoch-follower")
            .daemon()
            .unstarted(Loops.exitOnFailure(this::followEpochs));
  }

  void start() {
    thread.start();
  }

  /** Returns the newest loaded epoch: 0 if control has none, and -1 before the first contact. */
  long getLoadedEpoch() {
    return loadedEpoch;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void followEpochs() {
    int retryCount = 0;
    try {
      while (!Thread.currentThread().isInterrupted()) {
        var state =
            control.awaitState(
                next -> next.latestEpoch().getNumber() > loadedEpoch, Duration.ofMinutes(1));
        if (state.map(NetworkState::latestEpoch).map(this::loadEpoch).orElse(true)) {
          retryCount = 0;
        } else {
          BACKOFF.sleepBeforeRetry(retryCount++);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean loadEpoch(ControlEpoch epoch) {
    try {
      if (epoch.getNumber() > 0) {
        onEpoch.run();
        layouts.loadLatest(epoch, homeShard.get());
        heap.reserveIfNeeded(layouts.countIndexedSlots());
      }
      loadedEpoch = epoch.getNumber();
      return true;
    } catch (CompletionException e) {
      LOGGER.warn("cannot load the layout of epoch {}: {}", epoch.getNumber(), e.getMessage());
      return false;
    }
  }
}
