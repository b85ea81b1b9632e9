package org.ruvale.aggregator;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.util.stream.LongStream;

/**
 * Grows the heap to what a large layout's queries will need. Otherwise the page faults of that
 * growth happen inside garbage collections, which then pause the first queries for seconds.
 */
final class HeapReservation {
  private static final long MIN_SLOT_COUNT = 10_000_000;
  private static final long BYTES_PER_SLOT = 140;
  private static final int MAX_HEAP_PERCENT = 85;

  /** With its header, an array fills whole heap regions, and is never copied. */
  private static final int ARRAY_BYTES = (32 << 20) - 64;

  private boolean isReserved;

  /** Touches the heap, the first time that this worker has indexed enough slots. */
  void reserveIfNeeded(long slotCount) {
    if (isReserved || slotCount < MIN_SLOT_COUNT) {
      return;
    }
    isReserved = true;
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("MaxHeapFreeRatio", "100");
    long heapBytes =
        Math.min(BYTES_PER_SLOT * slotCount, AggregatorSettings.computeHeapBytes(MAX_HEAP_PERCENT));
    long usedBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    // Soft references cannot exhaust the heap, whatever else runs meanwhile.
    var _ =
        LongStream.range(0, (heapBytes - usedBytes) / ARRAY_BYTES)
            .parallel()
            .mapToObj(_ -> new SoftReference<>(new byte[ARRAY_BYTES]))
            .toList();
  }
}
