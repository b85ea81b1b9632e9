package org.ruvale.engine;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.trace.Trace;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the consecutive phases of a session, for its trace, the metrics and the log of slow
 * sessions.
 */
final class PhaseTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PhaseTimer.class);
  private static final Duration SLOW_SESSION_DURATION = Duration.ofMillis(700);

  private final MeterRegistry metrics;
  private final String queryId;
  private Trace trace;
  private final Map<String, Long> millisByPhase = new LinkedHashMap<>();
  private Duration totalDuration = Duration.ZERO;

  PhaseTimer(MeterRegistry metrics, String queryId) {
    this.metrics = metrics;
    this.queryId = queryId;
    trace = new Trace(queryId);
  }

  /** Starts a new trace, so that the wait since the last phase belongs to no phase. */
  void restartTrace() {
    trace = new Trace(queryId);
  }

  Trace getTrace() {
    return trace;
  }

  void endPhase(String phase) {
    Duration duration = trace.endPhase(phase);
    metrics.timer("ruvale.aggregator.phase", "phase", phase).record(duration);
    millisByPhase.put(phase, duration.toMillis());
    totalDuration = totalDuration.plus(duration);
  }

  void logIfSlow(LeasedChunks leased, InputPlan plan, List<PlannedChunk> chunks) {
    if (totalDuration.compareTo(SLOW_SESSION_DURATION) > 0) {
      LOGGER.info(
          "query {} was slow: {} ms, {} MB to send after the selection, {} MB of shares not cached",
          leased.query().request().getQueryId(),
          millisByPhase,
          chunks.stream().mapToLong(chunk -> chunk.estimate().sentBytes()).sum() >> 20,
          plan.missingBytes() >> 20);
    }
  }
}
