package org.ruvale.site;

import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.NodeContext;
import org.ruvale.site.log.BatchLog;

/** The sizes of a replica's log, and how many of its batches wait for an epoch. */
final class PublicationMetrics {
  private final NodeContext context;
  private final ControlClient control;
  private final BatchLog log;
  private final String site;

  PublicationMetrics(NodeContext context, ControlClient control, BatchLog log) {
    this.context = context;
    this.control = control;
    this.log = log;
    site = context.self().organization();
  }

  void registerGauges() {
    Gauge.builder("ruvale.site.rows", log::getRowCount).register(context.metrics());
    Gauge.builder("ruvale.site.batches", log::getBatchCount).register(context.metrics());
    Gauge.builder(
            "ruvale.site.unpublished.batches",
            () -> getSchedule().state().countUnpublishedBatches(site))
        .register(context.metrics());
    Gauge.builder(
            "ruvale.site.deferred.batches", () -> getSchedule().listDeferredSequences(site).size())
        .register(context.metrics());
    Gauge.builder("ruvale.site.overdue.seconds", this::getOverdueSeconds)
        .register(context.metrics());
  }

  Map<String, Object> getDetails() {
    EpochSchedule schedule = getSchedule();
    return Map.of(
        "batch_count", log.getBatchCount(),
        "unpublished_batch_count", schedule.state().countUnpublishedBatches(site),
        "acknowledged_batch_count", schedule.countAcknowledgedBatches(site),
        "deferred_batch_count", schedule.listDeferredSequences(site).size(),
        "overdue_seconds", getOverdueSeconds(),
        "row_count", log.getRowCount());
  }

  private EpochSchedule getSchedule() {
    return new EpochSchedule(context.network(), control.findState().orElse(NetworkState.EMPTY));
  }

  /**
   * Returns how long the oldest unpublished batch is past the first scheduled time after its
   * commit.
   */
  private long getOverdueSeconds() {
    EpochSchedule schedule = getSchedule();
    if (schedule.state().getHead(site).getUnpublishedSinceMillis() == 0) {
      return 0;
    }
    Instant committedAt =
        Instant.ofEpochMilli(schedule.state().getHead(site).getUnpublishedSinceMillis());
    Instant dueAt = schedule.findNextCut(committedAt).orElse(committedAt);
    return Math.max(0, Duration.between(dueAt, context.clock().instant()).toSeconds());
  }
}
