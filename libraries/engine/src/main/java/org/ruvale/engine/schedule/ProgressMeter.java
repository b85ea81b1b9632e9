package org.ruvale.engine.schedule;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;

/** Reports the part of a stage's bytes that its batches have sent, in coarse steps. Thread-safe. */
final class ProgressMeter {
  private static final int STEP_COUNT = 16;

  /** The duration of fewer bytes depends on their rounds, which a hedge would repeat. */
  private static final long MIN_TOTAL_BYTES = 4 << 20;

  static final ProgressMeter NONE = new ProgressMeter(0, _ -> {});

  private final long totalBytes;
  private final DoubleConsumer listener;
  private final AtomicLong sentBytes = new AtomicLong();

  ProgressMeter(long totalBytes, DoubleConsumer listener) {
    this.totalBytes = totalBytes;
    this.listener = listener;
  }

  /** The total is an estimate, so the last step is never reported. */
  void addBytes(long byteCount) {
    if (totalBytes >= MIN_TOTAL_BYTES) {
      long bytes = sentBytes.addAndGet(byteCount);
      long step = bytes * STEP_COUNT / totalBytes;
      if (step < STEP_COUNT && step > (bytes - byteCount) * STEP_COUNT / totalBytes) {
        listener.accept((double) step / STEP_COUNT);
      }
    }
  }
}
