package org.ruvale.controlclient;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlRegister;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A register with the log index of a worker's last journaled debit. A worker that starts at an
 * earlier position runs on an older copy of its disk, whose journal lacks that debit.
 */
final class JournalMarker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JournalMarker.class);

  /** The index is one interval old when it is written, so the position file has it by then. */
  private static final long INTERVAL_SECONDS = 2;

  private final String registerKey;
  private final long startIndex;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("ledger-marker").factory());
  private long pendingIndex;
  private long writtenIndex;

  /** {@code startIndex} is the worker's stored position; 0 on an empty disk or after a reset. */
  JournalMarker(String operator, String worker, long startIndex) {
    registerKey = "aggregator/" + operator + "/journal/" + worker;
    this.startIndex = startIndex;
  }

  /** Call this with the first state after the start, and before {@link #startWriting}. */
  boolean isRolledBack(NetworkState state) {
    return startIndex > 0
        && state.parseRegister(registerKey, ControlPosition.parser()).getIndex() > startIndex;
  }

  void startWriting(ControlClient control, LongSupplier lastDebitIndex) {
    var _ =
        writer.scheduleWithFixedDelay(
            () -> {
              writeMarker(control);
              pendingIndex = lastDebitIndex.getAsLong();
            },
            0,
            INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    writer.shutdownNow();
  }

  private void writeMarker(ControlClient control) {
    if (pendingIndex == writtenIndex) {
      return;
    }
    try {
      control.writeRegister(
          registerKey,
          control.getState().findRegister(registerKey).map(ControlRegister::getVersion).orElse(0L),
          ControlPosition.newBuilder().setIndex(pendingIndex).build().toByteString());
      writtenIndex = pendingIndex;
    } catch (ControlException e) {
      LOG.debug("Cannot write {}: {}", registerKey, e.getMessage());
    }
  }
}
