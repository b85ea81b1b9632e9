package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.ruvale.protocol.config.LinkageSettings;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.config.PrivacyLimits;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.site.SitePolicies;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.ControlRegister;
import org.ruvale.protocol.wire.ControlUpdate;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.protocol.wire.SitePolicy;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.shuffler.epoch.PendingRecords.Counts;
import org.ruvale.shuffler.mix.SiteUnavailableException;

/** Control's state and a clock around {@link EpochPlanner}. Each decision uses a new planner. */
final class SimulatedNetwork {
  record Batch(String site, Counts counts, long committedAtMillis) {
    long countRows() {
      return counts.countEncodings() + counts.withdrawnCount();
    }
  }

  final Set<String> failingSites = new HashSet<>();
  final Set<String> unavailableSites = new HashSet<>();
  final List<Batch> pendingBatches = new ArrayList<>();
  long nowMillis = Duration.ofDays(20_000).toMillis();

  private final NetworkConfig network;
  private NetworkState state = NetworkState.EMPTY;

  SimulatedNetwork(List<String> sites, Duration mixDelay) {
    PrivacyLimits limits = PrivacyLimits.DEFAULT;
    network =
        new NetworkConfig(
            1,
            1,
            "",
            List.of(),
            List.of(),
            sites,
            List.of(),
            List.of(),
            DataDictionary.DEFAULT,
            new PrivacyLimits(
                limits.maxQueryEpsilon(), limits.queryDelta(), 10, null, 1, mixDelay.toSeconds()),
            LinkageSettings.DEFAULT,
            Map.of());
  }

  /** Publishes an empty first epoch. */
  SimulatedNetwork skipInitialLoad() {
    applyUpdate(ControlUpdate.newBuilder().setLatestEpoch(ControlEpoch.newBuilder().setNumber(1)));
    return this;
  }

  void advanceClock(Duration duration) {
    nowMillis += duration.toMillis();
  }

  void setMixDelay(String site, Duration delay) {
    SitePolicy policy = SitePolicy.newBuilder().setMixDelayMillis(delay.toMillis()).build();
    writeRegister(SitePolicies.getRegisterKey(site), policy.toByteString());
  }

  void commitBatch(String site, long addedCount) {
    commitBatch(site, new Counts(addedCount, 0, 0));
  }

  void commitBatch(String site, Counts counts) {
    Batch batch = new Batch(site, counts, nowMillis);
    pendingBatches.add(batch);
    ControlWatermark head = state.getHead(site);
    applyUpdate(
        ControlUpdate.newBuilder()
            .addHeads(
                head.toBuilder()
                    .setBatchCount(head.getBatchCount() + 1)
                    .setRowCount(head.getRowCount() + batch.countRows())
                    .setUnpublishedSinceMillis(
                        listPendingBatches(site).getFirst().committedAtMillis())));
  }

  /** Records the plan that is due in control, as a shuffler does before it mixes. */
  Optional<ShufflerPlan> recordPlan() throws IOException, InterruptedException {
    Optional<ShufflerPlan> plan =
        new EpochPlanner(network, state, site -> !unavailableSites.contains(site), nowMillis)
            .planEpoch((siteIndex, _) -> countRecords(network.sites().get(siteIndex)));
    plan.ifPresent(value -> writeRegister(LinkageRegisters.PLAN_KEY, value.toByteString()));
    return plan;
  }

  /** Publishes the epoch that is due, and returns its new batches. */
  List<Batch> publishEpoch() throws IOException, InterruptedException {
    Optional<ShufflerPlan> plan = recordPlan();
    if (plan.isEmpty()) {
      return List.of();
    }
    List<Batch> published = new ArrayList<>();
    for (ControlWatermark watermark : plan.get().getWatermarksList()) {
      long count =
          watermark.getBatchCount()
              - NetworkState.getWatermark(state.latestEpoch(), watermark.getSite()).getBatchCount();
      published.addAll(listPendingBatches(watermark.getSite()).subList(0, (int) count));
    }
    published.forEach(pendingBatches::remove);
    applyUpdate(
        ControlUpdate.newBuilder()
            .setLatestEpoch(
                ControlEpoch.newBuilder()
                    .setNumber(plan.get().getEpochNumber())
                    .addAllWatermarks(plan.get().getWatermarksList())));
    return published;
  }

  private Counts countRecords(String site) throws SiteUnavailableException {
    if (failingSites.contains(site)) {
      throw new SiteUnavailableException(site, "simulated failure");
    }
    return listPendingBatches(site).stream()
        .map(Batch::counts)
        .reduce(Counts.ZERO, (sum, counts) -> sum.addCounts(counts, 1));
  }

  private List<Batch> listPendingBatches(String site) {
    return pendingBatches.stream().filter(batch -> batch.site().equals(site)).toList();
  }

  private void writeRegister(String key, ByteString value) {
    applyUpdate(
        ControlUpdate.newBuilder()
            .addRegisters(ControlRegister.newBuilder().setKey(key).setValue(value)));
  }

  private void applyUpdate(ControlUpdate.Builder update) {
    state = state.applyUpdate(update.build());
  }
}
