package org.ruvale.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TraceTest {
  private final long firstIndex = SpanLog.readPage(Long.MAX_VALUE).nextIndex();
  private final Trace trace = new Trace("job");

  @Test
  void roundsAreThoseOfTheLongestChainAndBytesAddUp() {
    Activity shortLane = runRounds(3);
    Activity longLane = runRounds(5);
    shortLane.close();
    // This lane follows the short one, and ends one round after the long one.
    Activity laterLane = runRounds(3);
    longLane.close();
    laterLane.close();
    trace.endPhase("first");
    runRounds(2).close();
    trace.endPhase("second");

    assertThat(readSpans()).extracting(Span::roundCount).containsExactly(6L, 2L);
    assertThat(readSpans()).extracting(x -> x.work().sentBytes()).containsExactly(110L, 20L);
  }

  @Test
  void computingBlockingAndIdlingAreSeparate() throws InterruptedException {
    Duration duration = Duration.ofMillis(30);
    try (Activity _ = trace.startActivity()) {
      var threads = ManagementFactory.getThreadMXBean();
      long endNanos = threads.getCurrentThreadCpuTime() + duration.toNanos();
      while (threads.getCurrentThreadCpuTime() < endNanos) {
        Thread.onSpinWait();
      }
    }
    trace.endPhase("computing");
    try (Activity activity = trace.startActivity()) {
      activity.enterLink();
      Thread.sleep(duration);
      activity.exitLink(0);
    }
    Thread.sleep(duration);
    trace.endPhase("waiting");

    Span waiting = readSpans().getLast();
    assertThat(readSpans().getFirst().work().computeNanos()).isGreaterThan(duration.toNanos());
    assertThat(waiting.work().blockedNanos()).isGreaterThan(duration.toNanos() / 2);
    assertThat(waiting.work().computeNanos() + waiting.work().linkNanos())
        .isLessThan(duration.toNanos() / 2);
    assertThat(waiting.endNanos() - waiting.startNanos() - waiting.activeNanos())
        .isGreaterThanOrEqualTo(duration.toNanos());
  }

  @Test
  void logKeepsTheLatestSpansAndReturnsEachOnce() {
    IntStream.range(0, 20_000).forEach(index -> trace.endPhase("phase " + index));
    SpanLog.Page page = SpanLog.readPage(firstIndex);
    trace.endPhase("last");

    assertThat(page.spans()).hasSizeLessThan(20_000);
    assertThat(page.spans().getLast().phase()).isEqualTo("phase 19999");
    assertThat(SpanLog.readPage(page.nextIndex()).spans())
        .extracting(Span::phase)
        .containsExactly("last");
  }

  private Activity runRounds(int roundCount) {
    Activity activity = trace.startActivity();
    for (int round = 0; round < roundCount; round++) {
      activity.enterLink();
      activity.exitLink(10);
      activity.countRound();
    }
    return activity;
  }

  private List<Span> readSpans() {
    return SpanLog.readPage(firstIndex).spans();
  }
}
