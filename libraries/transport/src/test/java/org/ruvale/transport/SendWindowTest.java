package org.ruvale.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A window before a first-in, first-out bottleneck, in virtual time. */
class SendWindowTest {
  private static final int WRITE_BYTES = 64 << 10;
  private static final long MILLISECOND_NANOS = 1_000_000;

  private static final long PEER_CLOCK_OFFSET_NANOS = -123_456_789_000L;

  private record Event(long nanos, Runnable task) {}

  private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
  private Duration pathDelay = Duration.ofMillis(20);
  private double nanosPerByte = 8;
  private long foreignQueueNanos;
  private long reverseQueueNanos;
  private boolean losesPings;
  private int pingCount;
  private long nowNanos;
  private long linkIdleAtNanos;
  private long grantedBytes;
  private final SendWindow window =
      new SendWindow(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          },
          this::transmitPing,
          (task, delayNanos) -> events.add(new Event(nowNanos + delayNanos, task)));

  @ParameterizedTest
  @CsvSource({"400, 20", "1000, 20", "1000, 6", "1000, 100", "10000, 20"})
  void fillsTheLinkWithAQueueShorterThanTheRoundTrip(int megabitsPerSecond, int pathMillis) {
    nanosPerByte = 8000.0 / megabitsPerSecond;
    pathDelay = Duration.ofMillis(pathMillis);
    measurePath();
    saturateLink(40 * pathMillis);

    long firstBytes = grantedBytes;
    long maxQueueNanos = saturateLink(40 * pathMillis);
    assertThat((grantedBytes - firstBytes) * nanosPerByte)
        .isGreaterThan(0.97 * 40 * pathDelay.toNanos());
    assertThat(maxQueueNanos).isLessThan(pathDelay.toNanos());
  }

  @Test
  void keepsItsLeastRateBehindAQueueOfOtherTraffic() {
    measurePath();
    foreignQueueNanos = 100 * MILLISECOND_NANOS;
    saturateLink(10_000);
    long firstBytes = grantedBytes;
    saturateLink(4000);
    assertThat((grantedBytes - firstBytes) * 8 / 4).isGreaterThan(200_000_000);
  }

  @Test
  void fillsTheLinkDespiteAQueueInTheOtherDirection() {
    measurePath();
    reverseQueueNanos = 40 * MILLISECOND_NANOS;
    saturateLink(2000);
    long firstBytes = grantedBytes;
    saturateLink(2000);
    assertThat((grantedBytes - firstBytes) * 8 / 2).isGreaterThan(950_000_000);
  }

  @Test
  void servesTheOldestQueryFirst() {
    measurePath();
    var _ = writeBytes(5000, 4 << 20);
    var young = writeBytes(2000, 8 << 20);
    var old = writeBytes(1000, 8 << 20);
    while (!old.getLast().isDone()) {
      assertThat(young.getFirst()).isNotDone();
      advanceMillisecond();
    }
  }

  @Test
  void smallWritePassesAFullWindow() {
    measurePath();
    var _ = writeBytes(0, 8 << 20);
    assertThat(window.acquireBytes(WRITE_BYTES, 1)).isNotDone();
    assertThat(window.acquireBytes(1000, 1)).isDone();
  }

  @Test
  void drainsItsBacklogWithoutAnyAnswer() {
    measurePath();
    losesPings = true;
    var backlog = writeBytes(0, 8 << 20);
    for (int millis = 0; millis < 2000; millis++) {
      advanceMillisecond();
      window.expirePings();
    }
    assertThat(backlog).allMatch(CompletableFuture::isDone);
  }

  @Test
  void neitherLimitsNorPingsOnAShortPath() {
    pathDelay = Duration.ofMillis(1);
    measurePath();
    assertThat(writeBytes(0, 64 << 20)).allMatch(CompletableFuture::isDone);
    assertThat(pingCount).isZero();
  }

  private void measurePath() {
    window.recordAnswer(
        -pathDelay.toNanos(), PEER_CLOCK_OFFSET_NANOS - pathDelay.toNanos() / 2, pathDelay);
  }

  private void transmitPing(long pingNanos) {
    pingCount++;
    long arrivalNanos = nowNanos + getQueueNanos() + foreignQueueNanos + pathDelay.toNanos() / 2;
    if (!losesPings) {
      events.add(
          new Event(
              arrivalNanos + reverseQueueNanos + pathDelay.toNanos() / 2,
              () ->
                  window.recordAnswer(
                      pingNanos, arrivalNanos + PEER_CLOCK_OFFSET_NANOS, pathDelay)));
    }
  }

  /** Keeps a backlog for {@code millis}, and returns the longest queue at the bottleneck. */
  private long saturateLink(int millis) {
    long maxQueueNanos = 0;
    CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
    for (int step = 0; step < millis; step++) {
      while (last.isDone()) {
        last = writeBytes(0, 2 << 20).getLast();
      }
      advanceMillisecond();
      maxQueueNanos = Math.max(maxQueueNanos, getQueueNanos());
    }
    return maxQueueNanos;
  }

  private List<CompletableFuture<Void>> writeBytes(long startMillis, int byteCount) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    for (int offset = 0; offset < byteCount; offset += WRITE_BYTES) {
      writes.add(window.acquireBytes(WRITE_BYTES, startMillis).thenRun(this::transmitWrite));
    }
    return writes;
  }

  private void transmitWrite() {
    linkIdleAtNanos = nowNanos + getQueueNanos() + (long) (WRITE_BYTES * nanosPerByte);
    grantedBytes += WRITE_BYTES;
  }

  private long getQueueNanos() {
    return Math.max(0, linkIdleAtNanos - nowNanos);
  }

  private void advanceMillisecond() {
    long endNanos = nowNanos + MILLISECOND_NANOS;
    while (!events.isEmpty() && events.element().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = Math.max(nowNanos, event.nanos());
      event.task().run();
    }
    nowNanos = endNanos;
  }
}
