package org.ruvale.linker.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchMemoryTest {
  private static final long HEAP_BYTES = 1 << 30;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SearchMemory memory = new SearchMemory(HEAP_BYTES, 4);

  @Test
  void largeSearchBlocksOnlyOtherLargeSearches() {
    CompletableFuture<Void> largeSearch;
    try (SearchMemory.Reservation reservation = memory.openReservation()) {
      reservation.reserveBytes(HEAP_BYTES / 20);
      reservation.reserveBytes(HEAP_BYTES / 10);
      largeSearch = startSearch(HEAP_BYTES / 20);

      assertThat(startSearch(HEAP_BYTES / 100)).succeedsWithin(TIMEOUT);
      assertThat(largeSearch).failsWithin(Duration.ofMillis(200));
    }
    assertThat(largeSearch).succeedsWithin(TIMEOUT);
  }

  private CompletableFuture<Void> startSearch(long encodingBytes) {
    return CompletableFuture.runAsync(
        () -> {
          try (SearchMemory.Reservation reservation = memory.openReservation()) {
            reservation.reserveBytes(encodingBytes);
          }
        },
        Thread::startVirtualThread);
  }
}
