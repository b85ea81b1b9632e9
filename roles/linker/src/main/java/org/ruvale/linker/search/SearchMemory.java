package org.ruvale.linker.search;

import java.util.concurrent.Semaphore;

/**
 * Lets only one of a linker's searches at a time exceed its worker's share of the heap. All workers
 * reach a large component together, since every chunk has one of its records. Thread-safe.
 */
final class SearchMemory {
  /** The heap that searching and clustering take for each byte of an encoding. */
  private static final int HEAP_BYTES_PER_ENCODING_BYTE = 5;

  private final long maxEncodingBytes;
  private final Semaphore largeSearchPermit = new Semaphore(1, true);

  /** The memory of one search, until its components are clustered. Not thread-safe. */
  final class Reservation implements AutoCloseable {
    private boolean hasPermit;

    /** Blocks until the search may hold a total of {@code encodingBytes} of encodings. */
    void reserveBytes(long encodingBytes) {
      if (!hasPermit && encodingBytes > maxEncodingBytes) {
        largeSearchPermit.acquireUninterruptibly();
        hasPermit = true;
      }
    }

    @Override
    public void close() {
      if (hasPermit) {
        hasPermit = false;
        largeSearchPermit.release();
      }
    }
  }

  /** Creates a limit under which {@code workerCount} searches take half of {@code heapBytes}. */
  SearchMemory(long heapBytes, int workerCount) {
    maxEncodingBytes = heapBytes / 2 / workerCount / HEAP_BYTES_PER_ENCODING_BYTE;
  }

  Reservation openReservation() {
    return new Reservation();
  }
}
