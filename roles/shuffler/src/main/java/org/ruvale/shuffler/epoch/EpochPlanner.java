package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerAcknowledgement;
import org.ruvale.wire.ShufflerPlan;

/**
 * Decides when an epoch is cut, and which rows it has. It keeps no state, so a successor decides
 * the same.
 *
 * @param base the published generation
 */
record EpochPlanner(ShufflerContext context, Backlog backlog, Generation base) {
  /**
   * Of a site's rows. Below it, consecutive parts of them could concentrate the site's encodings in
   * some mixes, as after a large batch of withdrawals.
   */
  private static final double MIN_ENCODED_FRACTION = 0.9;

  /**
   * The next epoch.
   *
   * @param isAcknowledged whether all its batches are acknowledged, so that it needs no site
   */
  record Cut(ShufflerPlan plan, EncodingSource source, boolean isAcknowledged) {}

  /** Returns the epoch to build now, if there is one. */
  Optional<Cut> planEpoch() throws IOException {
    // A recorded plan is repeated, because a linker could compare two mixes of the same rows.
    if (backlog.hasUnfinishedPlan()) {
      ShufflerPlan recorded = LinkageRegisters.parsePlan(backlog.getState());
      List<ControlWatermark> watermarks = recorded.getWatermarksList();
      if (!backlog.listCutWatermarks().isEmpty()) {
        return Optional.of(new Cut(recorded, openRows(watermarks), true));
      }
      if (new RowRange(base, watermarks)
          .filterSites(backlog.listSites()).stream().allMatch(context.sites()::isAvailable)) {
        return Optional.of(new Cut(recorded, context.sites(), false));
      }
    }
    if (backlog.isScheduled() || !backlog.schedule().listAcknowledgedSites().isEmpty()) {
      return isCutDue() && listUncoveredSites().isEmpty()
          ? Optional.of(cutPendingMix())
          : Optional.empty();
    }
    List<ControlWatermark> heads =
        backlog.listWatermarks(site ->
            context.sites().isAvailable(site) ? backlog.getHead(site) : backlog.getPublished(site));
    return new RowRange(base, heads).countRows() > 0 && !awaitsFirstUploads()
        ? Optional.of(new Cut(createPlan(heads).build(), context.sites(), false))
        : Optional.empty();
  }

  /**
   * Returns the sites whose batches release 0.3.0 or earlier has acknowledged without cover. No
   * epoch may omit those batches or single out their site, so the cut waits until they are covered.
   */
  List<String> listUncoveredSites() throws IOException {
    List<String> sites = backlog.listSites();
    int[] siteIndexes =
        IntStream.range(0, sites.size())
            .filter(site ->
                listAcknowledgements(sites.get(site))
                        .anyMatch(ShufflerAcknowledgement::getMayLackCover)
                    && !backlog.hasConsented(sites.get(site)))
            .toArray();
    if (siteIndexes.length == 0 || backlog.hasUnfinishedPlan()) {
      return List.of();
    }
    PendingMix mix = new PendingMix(backlog, List.of());
    List<MixCounts> counts = mix.countRecords();
    long[] limits = mix.createPolicy().computeLimits(counts);
    boolean awaitsFirstLoads = mix.awaitsFirstLoads(_ -> false);
    return IntStream.of(siteIndexes)
        .filter(site -> awaitsFirstLoads || counts.get(site).recordCount() > limits[site])
        .mapToObj(sites::get)
        .toList();
  }

  /**
   * Returns whether the first epoch waits for a site's first file, which is being uploaded or has
   * just been committed. Each further epoch of a load would cluster most earlier records again.
   */
  private boolean awaitsFirstUploads() {
    if (!backlog.isFirstEpoch()) {
      return false;
    }
    List<String> emptySites =
        backlog.listIncludedSites().stream()
            .filter(site -> backlog.getState().getHead(site).getBatchCount() == 0)
            .toList();
    if (emptySites.stream().anyMatch(context.sites()::hasUpload)) {
      return true;
    }
    NetworkState current = context.control().readState();
    return emptySites.stream().anyMatch(site -> current.getHead(site).getBatchCount() > 0);
  }

  /** Returns whether a scheduled time has passed since an acknowledgement. */
  private boolean isCutDue() {
    return !backlog.isScheduled()
        || hasAllFirstLoads()
        || backlog.listSites().stream()
            .flatMap(this::listAcknowledgements)
            .anyMatch(range -> backlog.countIntervalsSince(range.getAcknowledgedAtMillis()) > 0);
  }

  private boolean hasAllFirstLoads() {
    return backlog.isFirstEpoch()
        && !backlog.listIncludedSites().isEmpty()
        && backlog.listIncludedSites().stream()
            .allMatch(site ->
                backlog.schedule().countAcknowledgedBatches(site)
                    == Math.max(1, backlog.getState().countUnpublishedBatches(site)));
  }

  /** Takes all acknowledged batches, and as many withdrawals for the linkers as they cover. */
  private Cut cutPendingMix() throws IOException {
    List<ControlWatermark> watermarks = backlog.listWatermarks(backlog::getAcknowledged);
    PendingMix mix = new PendingMix(backlog, List.of());
    MixPolicy policy = mix.createPolicy();
    List<MixCounts> counts = mix.countRecords();
    long[] disclosableCounts = policy.countDisclosableWithdrawals(counts);
    RowRange range = new RowRange(base, watermarks);
    ShufflerPlan.Builder plan = createPlan(watermarks);
    if (policy.needsWithdrawnRecords(counts)) {
      plan.setMixesWithdrawnRecords(true).setShufflesAllRows(true);
    }
    for (int site = 0; site < counts.size(); site++) {
      ControlWatermark end = watermarks.get(site);
      if (!backlog.hasConsented(end.getSite())) {
        plan.putMaxDisclosedCounts(site, disclosableCounts[site]);
      }
      if (counts.get(site).coverCount() < MIN_ENCODED_FRACTION * range.countRows(site)) {
        plan.setShufflesAllRows(true);
      }
      // The site's next acknowledgement replaces the digest in its status.
      if (end.getDeferredCount() > 0 && range.countRows(site) > 0) {
        int siteIndex = site;
        backlog
            .findLiveRowDigest(end)
            .ifPresent(digest -> plan.putLiveRowDigests(siteIndex, digest));
      }
    }
    return new Cut(plan.build(), openRows(watermarks), true);
  }

  private Stream<ShufflerAcknowledgement> listAcknowledgements(String site) {
    return backlog.schedule().getBatchStates(site).getStatus().getAcknowledgementsList().stream();
  }

  private EncodingSource openRows(List<ControlWatermark> watermarks) {
    return context.openCiphertexts(
        base.state(), site -> backlog.listNewParts(Backlog.findWatermark(watermarks, site)));
  }

  private ShufflerPlan.Builder createPlan(List<ControlWatermark> watermarks) {
    return ShufflerPlan.newBuilder()
        .setEpochNumber(backlog.getState().latestEpoch().getNumber() + 1)
        .addAllWatermarks(watermarks)
        .setNonce(Mixer.createNonce())
        .setPlannedAtMillis(backlog.nowMillis());
  }
}
