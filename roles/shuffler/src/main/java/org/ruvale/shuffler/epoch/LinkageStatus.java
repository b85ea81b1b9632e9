package org.ruvale.shuffler.epoch;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.shuffler.layout.StoredSegment;
import org.ruvale.shuffler.ledger.UndisclosedWithdrawals;
import org.ruvale.trace.Trace;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerQuality;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the lease holder reports to operators, as status details and as gauges. Thread-safe. */
public final class LinkageStatus {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkageStatus.class);

  /** A bucket boundary above the record count of any plausible patient. */
  private static final int MAX_PLAUSIBLE_RECORD_COUNT = 2048;

  private final MeterRegistry metrics;
  private final Map<String, Number> values = new ConcurrentHashMap<>();
  private final Set<String> gaugeNames = ConcurrentHashMap.newKeySet();
  private volatile List<String> alarmCauses = List.of();

  public LinkageStatus(MeterRegistry metrics) {
    this.metrics = metrics;
  }

  public Map<String, Object> getDetails() {
    Map<String, Object> details = new TreeMap<>(values);
    details.put("linkage_alarm_causes", alarmCauses);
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

  void clearValues() {
    values.clear();
    alarmCauses = List.of();
  }

  /** Reports the batches that wait for an epoch. */
  void reportSchedule(EpochSchedule schedule) {
    List<String> sites = schedule.network().sites();
    setValue(
        "acknowledged_batches", sites.stream().mapToLong(schedule::countAcknowledgedBatches).sum());
    setValue("deferred_sites", sites.stream().filter(schedule::hasDeferredBatches).count());
  }

  /** Records the time since {@code startNanos}, and returns it in milliseconds. */
  long recordPhase(String phase, long startNanos) {
    Duration duration = new Trace("epoch", startNanos).endPhase(phase);
    metrics.timer("ruvale.shuffler.phase", "phase", phase).record(duration);
    return duration.toMillis();
  }

  void reportEpoch(PublishedState state, ShufflerQuality quality) {
    ShufflerGeneration generation = state.generation().state();
    setValue("key_version", generation.getKeyVersion());
    setValue("narrow_blocks", generation.getBlocks().getNarrow() ? 1 : 0);
    setValue("stale_blocks", generation.getHasStaleBlocks() ? 1 : 0);
    setValue(
        "undisclosed_withdrawals",
        generation.getRemovalCount()
            - new UndisclosedWithdrawals(generation).listDisclosedRemovals().cardinality());
    setValue("model_version", state.epoch().getModelVersion());
    setValue("epoch", state.epoch().getNumber());
    reportClusters(state.editor().listSegments(), quality);
  }

  /** Reports the published persons and their quality, and logs why the alarm is on. */
  void reportClusters(List<StoredSegment> segments, ShufflerQuality quality) {
    quality.getEstimatesMap().forEach(this::setValue);
    int oversizedCount =
        segments.stream().mapToInt(s -> s.countLivePersonsAbove(MAX_PLAUSIBLE_RECORD_COUNT)).sum();
    boolean hasSharedIdentities = quality.getSharedIdentitySerialsCount() > 0;
    List<String> causes = new ArrayList<>();
    if (oversizedCount > 0) {
      causes.add(
          "persons have more than %d records; look for a placeholder identity"
              .formatted(MAX_PLAUSIBLE_RECORD_COUNT));
    }
    if (hasSharedIdentities) {
      causes.add(
          "many patient numbers have one name and birth date; see the notes in the sites' receipts");
    }
    if (QualityMonitor.hasImplausibleClusters(quality)) {
      causes.add("clusters are implausible for one person; look for a shared identifier");
    }
    if (QualityMonitor.hasLowQuality(quality)) {
      causes.add(
          "the estimated linkage error is high; check expected_people, and ask the sites for more identifiers");
    }
    if (!causes.isEmpty() && !causes.equals(alarmCauses)) {
      LOGGER.warn("The linkage alarm is on: {}", causes);
    }
    alarmCauses = List.copyOf(causes);
    setValue("oversized_persons", oversizedCount);
    setValue("shared_identities", hasSharedIdentities ? 1 : 0);
    setValue("linkage_alarm", causes.isEmpty() ? 0 : 1);
    setValue("segments", segments.size());
    setValue("persons", segments.stream().mapToLong(StoredSegment::countLivePersons).sum());
    setValue("records", segments.stream().mapToLong(StoredSegment::getLiveRowCount).sum());
    setValue("slots", segments.stream().mapToLong(StoredSegment::getTotalSlotCount).sum());
  }
}
