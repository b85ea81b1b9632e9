package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.config.LinkageSettings;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.config.PrivacyLimits;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.site.SitePolicies;
import org.ruvale.protocol.wire.ControlBatch;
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
  final List<String> abandonedSites = new ArrayList<>();
  final List<Batch> pendingBatches = new ArrayList<>();
  long nowMillis = Duration.ofDays(20_000).toMillis();

  private final NetworkConfig network;
  private NetworkState state = NetworkState.EMPTY;

  /** Creates a network with an explicit mix delay. */
  SimulatedNetwork(List<String> sites, Duration mixDelay) {
    this(sites, mixDelay.toSeconds(), null);
  }

  /** Creates a network with the default policy: cover is required, and its period is 24 hours. */
  SimulatedNetwork(List<String> sites) {
    this(sites, null, PrivacyLimits.DEFAULT_COVER_PERIOD.toSeconds());
  }

  private SimulatedNetwork(
      List<String> sites, @Nullable Long mixDelaySeconds, @Nullable Long coverPeriodSeconds) {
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
            null,
            List.of(),
            DataDictionary.DEFAULT,
            new PrivacyLimits(
                limits.maxQueryEpsilon(),
                limits.queryDelta(),
                10,
                null,
                1,
                mixDelaySeconds,
                coverPeriodSeconds),
            LinkageSettings.DEFAULT,
            Map.of());
  }

  /** Publishes an empty first epoch. */
  SimulatedNetwork skipInitialLoad() {
    applyUpdate(ControlUpdate.newBuilder().setLatestEpoch(ControlEpoch.newBuilder().setNumber(1)));
    return this;
  }

  /** Publishes an epoch without new batches, as a relink does. */
  void publishRelink() {
    ControlEpoch epoch = state.latestEpoch();
    applyUpdate(
        ControlUpdate.newBuilder()
            .setLatestEpoch(epoch.toBuilder().setNumber(epoch.getNumber() + 1)));
  }

  /** Checks each site of the latest epoch that has no mix delay of its own. */
  void assertMinimumCover(List<Batch> epoch) {
    long totalRowCount =
        state.heads().values().stream().mapToLong(ControlWatermark::getRowCount).sum();
    for (String site : epoch.stream().map(Batch::site).distinct().toList()) {
      if (!SitePolicies.getPolicy(state, site).hasMixDelayMillis()) {
        Counts own = sumCounts(epoch.stream().filter(batch -> batch.site().equals(site)));
        Counts others = sumCounts(epoch.stream()).addCounts(own, -1);
        double ownRowCount = state.getHead(site).getRowCount();
        double minRatio = Math.min(1, totalRowCount / ownRowCount - 1) / 2 - 1e-12;
        assertThat((double) others.addedCount())
            .isGreaterThanOrEqualTo(minRatio * own.addedCount());
        assertThat((double) others.countEncodings())
            .isPositive()
            .isGreaterThanOrEqualTo(minRatio * (own.countEncodings() + own.withdrawnCount()));
      }
    }
  }

  EpochPlanner createPlanner() {
    return new EpochPlanner(
        network, state, site -> !unavailableSites.contains(site), abandonedSites, nowMillis);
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

  /** Records the plan that is due in control, as a shuffler does before it sends a mix. */
  Optional<ShufflerPlan> recordPlan() throws IOException, InterruptedException {
    Optional<ShufflerPlan> plan =
        createPlanner()
            .planEpoch(
                (siteIndex, _) -> countRecords(network.sites().get(siteIndex)), this::listBatches);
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
    for (Batch batch : pendingBatches.reversed()) {
      applyUpdate(
          ControlUpdate.newBuilder()
              .addHeads(
                  state.getHead(batch.site()).toBuilder()
                      .setUnpublishedSinceMillis(batch.committedAtMillis())));
    }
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
    return sumCounts(listPendingBatches(site).stream());
  }

  private static Counts sumCounts(Stream<Batch> batches) {
    return batches
        .map(Batch::counts)
        .reduce(Counts.ZERO, (sum, counts) -> sum.addCounts(counts, 1));
  }

  private List<ControlBatch> listBatches(String site, long fromSequence) {
    List<ControlBatch> batches = new ArrayList<>();
    long firstRow = NetworkState.getWatermark(state.latestEpoch(), site).getRowCount();
    for (Batch batch : listPendingBatches(site)) {
      batches.add(
          ControlBatch.newBuilder()
              .setSequence(fromSequence + batches.size())
              .setFirstRow(firstRow)
              .setRowCount(batch.countRows())
              .build());
      firstRow += batch.countRows();
    }
    return batches;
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
