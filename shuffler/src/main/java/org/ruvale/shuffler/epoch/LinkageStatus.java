package org.ruvale.shuffler.epoch;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.shuffler.layout.StoredSegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the lease holder reports to operators, as status details and as gauges. Thread-safe. */
public final class LinkageStatus {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkageStatus.class);

  /** A bucket boundary above the record count of any plausible patient. */
  private static final int MAX_PLAUSIBLE_RECORD_COUNT = 2048;

  /** Well above the 0.1% of a benchmark set in which whole names are replaced. */
  private static final double MAX_IMPLAUSIBLE_CLUSTER_SHARE = 5e-3;

  private static final String IMPLAUSIBLE_CLUSTER_SHARE = "implausible_cluster_share";

  private final MeterRegistry metrics;
  private final Map<String, Number> values = new ConcurrentHashMap<>();
  private final Set<String> gaugeNames = ConcurrentHashMap.newKeySet();
  private volatile String postponement = "";

  public LinkageStatus(MeterRegistry metrics) {
    this.metrics = metrics;
  }

  public Map<String, Object> getDetails() {
    Map<String, Object> details = new TreeMap<>(values);
    details.put("postponement", postponement);
    return details;
  }

  public void setValue(String name, Number value) {
    values.put(name, value);
    if (gaugeNames.add(name)) {
      metrics.gauge(
          "ruvale.shuffler." + name,
          values,
          map -> map.getOrDefault(name, Double.NaN).doubleValue());
    }
  }

  /** Returns a value, or 0 if it was not set. */
  int getCount(String name) {
    return values.getOrDefault(name, 0).intValue();
  }

  void clearValues() {
    values.clear();
    postponement = "";
  }

  /** Reports the batches that wait for an epoch, and why. */
  void reportSchedule(EpochSchedule schedule, Instant now) {
    Optional<EpochSchedule.Postponement> current = schedule.findPostponement();
    postponement = current.map(EpochSchedule.Postponement::detail).orElse("");
    List<String> sites = schedule.network().sites();
    setValue("postponed", current.isPresent() ? 1 : 0);
    setValue(
        "postponed_seconds",
        current.map(cause -> Duration.between(cause.since(), now).toSeconds()).orElse(0L));
    setValue("acknowledged_batches", sites.stream().mapToLong(schedule::countWaitingBatches).sum());
    setValue(
        "deferred_sites",
        sites.stream().filter(site -> schedule.getStatus(site).getDeferred()).count());
  }

  /** Records the time since {@code startNanos}, and returns it in milliseconds. */
  long recordPhase(String phase, long startNanos) {
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    metrics.timer("ruvale.shuffler.phase", "phase", phase).record(duration);
    return duration.toMillis();
  }

  /** Reports the linkers' estimates, which need no labels. */
  void reportQuality(Map<String, Double> estimates) {
    estimates.forEach(this::setValue);
    if (hasImplausibleClusters()) {
      LOGGER.warn(
          "{} of the clusters are implausible for one person; look for a shared identifier",
          values.get(IMPLAUSIBLE_CLUSTER_SHARE));
    }
    updateAlarm();
  }

  boolean hasImplausibleClusters() {
    return values.getOrDefault(IMPLAUSIBLE_CLUSTER_SHARE, 0).doubleValue()
        > MAX_IMPLAUSIBLE_CLUSTER_SHARE;
  }

  private synchronized void updateAlarm() {
    setValue(
        "linkage_alarm", hasImplausibleClusters() || getCount("oversized_persons") > 0 ? 1 : 0);
  }

  void reportLayout(List<StoredSegment> segments) {
    int oversizedCount =
        segments.stream().mapToInt(s -> s.countLivePersonsAbove(MAX_PLAUSIBLE_RECORD_COUNT)).sum();
    if (oversizedCount > getCount("oversized_persons")) {
      LOGGER.warn(
          "{} persons have more than {} records; look for a placeholder identity",
          oversizedCount,
          MAX_PLAUSIBLE_RECORD_COUNT);
    }
    setValue("oversized_persons", oversizedCount);
    updateAlarm();
    setValue("segments", segments.size());
    setValue("persons", segments.stream().mapToLong(StoredSegment::countLivePersons).sum());
    setValue("records", segments.stream().mapToLong(StoredSegment::getLiveRowCount).sum());
    setValue("slots", segments.stream().mapToLong(StoredSegment::getTotalSlotCount).sum());
  }
}
