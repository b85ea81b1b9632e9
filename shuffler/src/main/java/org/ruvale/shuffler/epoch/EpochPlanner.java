package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.site.MixDelays;
import org.ruvale.protocol.site.StandbySites;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.shuffler.epoch.PendingRecords.Counts;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which committed batches the next epoch contains. A linker learns the site of a mix that
 * has only one, so a site's rows wait for <i>cover</i> from other sites, until their mix deadline.
 * It keeps no state, so a successor decides the same. See journal/mix-delay.md.
 */
record EpochPlanner(
    NetworkConfig network, NetworkState state, Predicate<String> isSiteAvailable, long nowMillis) {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochPlanner.class);

  /** Covered rows wait for a more complete epoch for at most their mix delay divided by this. */
  private static final int HOLD_DIVISOR = 24;

  /** Counts a site's unpublished records up to a row. */
  interface RecordCounter {
    Counts countRecords(int siteIndex, int endRow) throws IOException, InterruptedException;
  }

  private record PendingSite(String name, Counts counts) {}

  /**
   * Returns the plan of the next epoch, if one is due. An unfinished plan is repeated while its
   * sites are available: a linker could compare two different mixes of the same rows. A site that
   * is not available keeps its watermark.
   */
  Optional<ShufflerPlan> planEpoch(RecordCounter counter) throws IOException, InterruptedException {
    long epochNumber = state.latestEpoch().getNumber() + 1;
    Optional<ShufflerPlan> unfinishedPlan =
        Optional.of(LinkageRegisters.parsePlan(state))
            .filter(plan -> plan.getEpochNumber() == epochNumber);
    if (unfinishedPlan.filter(this::areSitesAvailable).isPresent()) {
      return unfinishedPlan;
    }
    List<String> pendingSites =
        network.sites().stream()
            .filter(site -> isSiteAvailable.test(site) && hasNewBatches(getHead(site)))
            .toList();
    List<String> coveredSites = selectCoveredSites(pendingSites, counter);
    // Rows that leave early cover neither a larger batch, nor the rest of the initial load.
    boolean isComplete =
        unfinishedPlan.isEmpty()
            && coveredSites.equals(epochNumber == 1 ? network.sites() : pendingSites);
    long plannedAtMillis = unfinishedPlan.map(ShufflerPlan::getPlannedAtMillis).orElse(0L);
    // No later epoch gives the largest site as much cover as the initial load of all the others.
    if (epochNumber == 1
        && pendingSites.equals(network.sites())
        && pendingSites.stream()
            .anyMatch(site -> getDelayMillis(site) > 0 && !isHeld(site, plannedAtMillis))) {
      return Optional.of(createPlan(epochNumber, pendingSites));
    }
    return coveredSites.stream().anyMatch(site -> isComplete || !isHeld(site, plannedAtMillis))
        ? Optional.of(createPlan(epochNumber, coveredSites))
        : Optional.empty();
  }

  private List<String> selectCoveredSites(List<String> sites, RecordCounter counter)
      throws IOException, InterruptedException {
    if (sites.stream().allMatch(site -> getRemainingFraction(site) == 0)) {
      return sites;
    }
    List<PendingSite> covered = new ArrayList<>();
    for (String site : sites) {
      int endRow = Math.toIntExact(getHead(site).getRowCount());
      try {
        covered.add(
            new PendingSite(site, counter.countRecords(network.getSitePosition(site), endRow)));
      } catch (SiteUnavailableException e) {
        LOGGER.warn("Planning without a site: {}", e.getMessage());
      }
    }
    // A site that is left out no longer covers the others.
    while (true) {
      Counts total =
          covered.stream()
              .map(PendingSite::counts)
              .reduce(Counts.ZERO, (a, b) -> a.addCounts(b, 1));
      if (!covered.removeIf(site -> !isCovered(site, total.addCounts(site.counts(), -1)))) {
        return covered.stream().map(PendingSite::name).toList();
      }
    }
  }

  /**
   * A site needs an encoding of another site for each record that it changes, and linearly fewer
   * until its deadline. Linkers recognize record tokens, so only added records cover added ones.
   */
  private boolean isCovered(PendingSite site, Counts others) {
    Counts own = site.counts();
    double fraction = getRemainingFraction(site.name());
    return others.addedCount() >= fraction * own.addedCount()
        && others.countEncodings() >= fraction * (own.countEncodings() + own.withdrawnCount());
  }

  /** After a failed plan the hold starts again, so that its site can return for the same mixes. */
  private boolean isHeld(String site, long failedPlanAtMillis) {
    long startMillis = Math.max(getWaitingSinceMillis(site), failedPlanAtMillis);
    return getRemainingFraction(site) > 0
        && nowMillis - startMillis < getDelayMillis(site) / HOLD_DIVISOR;
  }

  /** Returns the part of the mix delay that the site's oldest unpublished batch has left. */
  private double getRemainingFraction(String site) {
    long delayMillis = getDelayMillis(site);
    long remainingMillis = getWaitingSinceMillis(site) + delayMillis - nowMillis;
    return delayMillis == 0 ? 0 : Math.clamp((double) remainingMillis / delayMillis, 0, 1);
  }

  private ShufflerPlan createPlan(long epochNumber, List<String> dueSites) {
    ShufflerPlan.Builder plan =
        ShufflerPlan.newBuilder()
            .setEpochNumber(epochNumber)
            .setNonce(EpochBuilder.createNonce())
            .setPlannedAtMillis(nowMillis);
    for (String site : network.sites()) {
      ControlWatermark watermark =
          dueSites.contains(site)
              ? getHead(site)
              : NetworkState.getWatermark(state.latestEpoch(), site);
      plan.addWatermarks(watermark.toBuilder().clearChainedDigest().clearCommittedAtMillis());
    }
    return plan.build();
  }

  private boolean areSitesAvailable(ShufflerPlan plan) {
    return plan.getWatermarksList().stream()
        .filter(this::hasNewBatches)
        .allMatch(watermark -> isSiteAvailable.test(watermark.getSite()));
  }

  private boolean hasNewBatches(ControlWatermark watermark) {
    return watermark.getBatchCount()
        > NetworkState.getWatermark(state.latestEpoch(), watermark.getSite()).getBatchCount();
  }

  private ControlWatermark getHead(String site) {
    return StandbySites.getPublishableHead(state, site);
  }

  private long getWaitingSinceMillis(String site) {
    return state.getHead(site).getUnpublishedSinceMillis();
  }

  private long getDelayMillis(String site) {
    return MixDelays.getDelay(network, state, site).toMillis();
  }
}
