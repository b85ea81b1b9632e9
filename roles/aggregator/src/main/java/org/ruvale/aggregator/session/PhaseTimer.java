package org.ruvale.aggregator.session;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the consecutive phases of a session, for the metrics and for the log of slow sessions. */
final class PhaseTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PhaseTimer.class);
  private static final Duration SLOW_SESSION_DURATION = Duration.ofMillis(700);

  private final MeterRegistry metrics;
  private final long startNanos = System.nanoTime();
  private final Map<String, Long> millisByPhase = new LinkedHashMap<>();
  private long phaseStartNanos = startNanos;

  PhaseTimer(MeterRegistry metrics) {
    this.metrics = metrics;
  }

  void endPhase(String phase) {
    long now = System.nanoTime();
    Duration duration = Duration.ofNanos(now - phaseStartNanos);
    metrics.timer("ruvale.aggregator.phase", "phase", phase).record(duration);
    millisByPhase.put(phase, duration.toMillis());
    phaseStartNanos = now;
  }

  void logIfSlow(Task task, InputPlan plan, List<PlannedChunk> chunks) {
    if (phaseStartNanos - startNanos > SLOW_SESSION_DURATION.toNanos()) {
      LOGGER.info(
          "query {} was slow: {} ms, {} MB to send after the selection, {} MB of shares not cached",
          task.request().getQueryId(),
          millisByPhase,
          chunks.stream().mapToLong(chunk -> chunk.estimate().sentBytes()).sum() >> 20,
          plan.missingBytes() >> 20);
    }
  }
}
