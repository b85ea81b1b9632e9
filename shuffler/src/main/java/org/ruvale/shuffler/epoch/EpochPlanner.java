package org.ruvale.shuffler.epoch;

import static java.util.function.Predicate.not;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.site.MixDelays;
import org.ruvale.protocol.site.StandbySites;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.shuffler.epoch.PendingRecords.Counts;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which committed batches the next epoch contains. A linker learns the site of a mix that
 * has only one, so a site's rows wait for cover from other sites ({@link MixDelays}). It keeps no
 * state, so a successor decides the same. See journal/mix-delay.md.
 *
 * @param abandonedSites sites for which an unfinished plan does not wait
 */
record EpochPlanner(
    NetworkConfig network,
    NetworkState state,
    Predicate<String> isSiteAvailable,
    List<String> abandonedSites,
    long nowMillis) {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochPlanner.class);

  /** Covered rows wait for a more complete epoch for at most their delay divided by this. */
  private static final int HOLD_DIVISOR = 24;

  /** See {@link #isStarving}. */
  private static final int HOLD_CYCLE_PERIOD_COUNT = 7;

  /** The encodings of other sites that each record needs after its cover period. */
  private static final double MIN_COVER_RATIO = 0.5;

  /** The share of all published rows that a new batch needs the sites of its epoch to hold. */
  private static final double INITIAL_SITE_SHARE = 0.25;

  /** Lists a site's committed batches in order. */
  interface BatchLister {
    List<ControlBatch> listBatches(String site, long fromSequence);
  }

  /** Counts a site's unpublished records up to a row. */
  interface RecordCounter {
    Counts countRecords(int siteIndex, int endRow) throws IOException, InterruptedException;
  }

  private record PendingSite(String name, Counts counts) {}

  /**
   * Returns the plan of the next epoch, if one is due. An unfinished plan is repeated: a linker
   * could compare two different mixes of the same rows. Otherwise a site that is not available
   * keeps its watermark.
   */
  Optional<ShufflerPlan> planEpoch(RecordCounter counter, BatchLister lister)
      throws IOException, InterruptedException {
    long epochNumber = state.latestEpoch().getNumber() + 1;
    Optional<ShufflerPlan> unfinishedPlan = findUnfinishedPlan();
    if (unfinishedPlan.isPresent()) {
      // Availability is read once: a site that returns between two reads would block nothing.
      List<String> unavailableSites = listUnavailableSites(unfinishedPlan.get());
      if (unavailableSites.isEmpty()) {
        return unfinishedPlan.map(plan -> plan.toBuilder().setEpochNumber(epochNumber).build());
      }
      if (isReplacementRefused(unavailableSites)) {
        return Optional.empty();
      }
    }
    List<String> pendingSites =
        network.sites().stream()
            .filter(site -> isSiteAvailable.test(site) && hasNewBatches(getHead(site)))
            .toList();
    List<PendingSite> counted = countPendingRecords(pendingSites, counter);
    List<PendingSite> covered = selectCoveredSites(counted);
    List<String> coveredSites = covered.stream().map(PendingSite::name).toList();
    long plannedAtMillis = unfinishedPlan.map(ShufflerPlan::getPlannedAtMillis).orElse(0L);
    // No later epoch gives the largest site as much cover as the initial load of all the others.
    if (epochNumber == 1
        && pendingSites.equals(network.sites())
        && (!isCoverRequired()
            || counted.stream().filter(site -> site.counts().addedCount() > 0).count() > 1)
        && pendingSites.stream()
            .anyMatch(
                site -> getDelayMillis(site) > 0 && !isHeld(site, plannedAtMillis, HOLD_DIVISOR))) {
      return Optional.of(createPlan(epochNumber, Maps.toMap(pendingSites, this::getHead)));
    }
    // Rows that leave early cover neither a larger batch, nor the rest of the initial load.
    boolean isComplete =
        unfinishedPlan.isEmpty()
            && coveredSites.equals(epochNumber == 1 ? network.sites() : pendingSites);
    // A site that misses the first epoch may never find cover for its initial load.
    int holdDivisor =
        (epochNumber == 1 && isCoverRequired() && !pendingSites.equals(network.sites()))
                || pendingSites.stream()
                    .filter(not(coveredSites::contains))
                    .anyMatch(this::isStarving)
            ? 1
            : HOLD_DIVISOR;
    if (coveredSites.stream()
        .allMatch(site -> !isComplete && isHeld(site, plannedAtMillis, holdDivisor))) {
      return Optional.empty();
    }
    return Optional.of(createPlan(epochNumber, selectWatermarks(counted, covered, lister)));
  }

  /** Returns the sites without which no epoch is planned. */
  List<String> listBlockingSites() throws IOException {
    return findUnfinishedPlan()
        .map(this::listUnavailableSites)
        .filter(this::isReplacementRefused)
        .orElse(List.of());
  }

  /**
   * Linkers could tell the rows that only the unfinished plan has, that only its replacement has,
   * and that both have, so replacing it can expose any site.
   */
  private boolean isReplacementRefused(List<String> unavailableSites) {
    return isCoverRequired() && !abandonedSites.containsAll(unavailableSites);
  }

  private Map<String, ControlWatermark> selectWatermarks(
      List<PendingSite> sites, List<PendingSite> covered, BatchLister lister) {
    long rowCount = countPublishedRows(covered.stream().map(PendingSite::name).toList());
    Map<String, ControlWatermark> watermarks = new HashMap<>();
    for (PendingSite site : sites) {
      String name = site.name();
      if (covered.contains(site)) {
        watermarks.put(name, getHead(name));
      } else if (requiresCover(name)
          && rowCount + getPublished(name).getRowCount() >= getRequiredSiteRowCount(name)) {
        watermarks.put(name, getCoveredPrefix(name, sumCounts(covered), lister));
      }
    }
    return watermarks;
  }

  /** A relink or refit may have taken the plan's epoch number, so only its batches identify it. */
  private Optional<ShufflerPlan> findUnfinishedPlan() throws IOException {
    return Optional.of(LinkageRegisters.parsePlan(state))
        .filter(plan -> plan.getWatermarksList().stream().anyMatch(this::hasNewBatches));
  }

  /** Leaves out a site that fails. If no site needs cover, it pulls nothing and counts zero. */
  private List<PendingSite> countPendingRecords(List<String> sites, RecordCounter counter)
      throws IOException, InterruptedException {
    if (sites.stream().allMatch(site -> getCoverRatio(site) == 0)) {
      return sites.stream().map(site -> new PendingSite(site, Counts.ZERO)).toList();
    }
    List<PendingSite> counted = new ArrayList<>();
    for (String site : sites) {
      int endRow = Math.toIntExact(getHead(site).getRowCount());
      try {
        counted.add(
            new PendingSite(site, counter.countRecords(network.getSitePosition(site), endRow)));
      } catch (SiteUnavailableException e) {
        LOGGER.warn("Planning without a site: {}", e.getMessage());
      }
    }
    return counted;
  }

  private List<PendingSite> selectCoveredSites(List<PendingSite> sites) {
    List<PendingSite> covered = new ArrayList<>(sites);
    // A site that is left out no longer covers the others.
    while (true) {
      Counts total = sumCounts(covered);
      long rowCount = countPublishedRows(covered.stream().map(PendingSite::name).toList());
      if (!covered.removeIf(
          site ->
              !isCovered(site, total.addCounts(site.counts(), -1))
                  || rowCount < getRequiredSiteRowCount(site.name()))) {
        return covered;
      }
    }
  }

  /** Keeps a few small sites, such as the registries, from covering only each other. */
  private double getRequiredSiteRowCount(String site) {
    return requiresCover(site)
        ? INITIAL_SITE_SHARE * getRemainingFraction(site) * countPublishedRows(network.sites())
        : 0;
  }

  private long countPublishedRows(List<String> sites) {
    return sites.stream().mapToLong(site -> getPublished(site).getRowCount()).sum();
  }

  private static Counts sumCounts(List<PendingSite> sites) {
    return sites.stream().map(PendingSite::counts).reduce(Counts.ZERO, (a, b) -> a.addCounts(b, 1));
  }

  /** Linkers recognize record tokens, so only added records cover added ones. */
  private boolean isCovered(PendingSite site, Counts others) {
    Counts own = site.counts();
    double ratio = getCoverRatio(site.name());
    return others.addedCount() >= ratio * own.addedCount()
        && others.countEncodings() >= ratio * (own.countEncodings() + own.withdrawnCount());
  }

  /**
   * Returns the watermark after the site's oldest batches that {@code others} cover even if each
   * row adds a record. Without this, a backlog that outgrows one epoch's cover would only grow.
   */
  private ControlWatermark getCoveredPrefix(String site, Counts others, BatchLister lister) {
    ControlWatermark prefix = getPublished(site);
    long maxEndRow =
        Math.min(
            prefix.getRowCount() + (long) (others.addedCount() / getCoverRatio(site)),
            getHead(site).getRowCount());
    for (ControlBatch batch : lister.listBatches(site, prefix.getBatchCount())) {
      long endRow = batch.getFirstRow() + batch.getRowCount();
      if (endRow <= maxEndRow) {
        prefix =
            prefix.toBuilder().setBatchCount(batch.getSequence() + 1).setRowCount(endRow).build();
      }
    }
    return prefix;
  }

  /**
   * Returns the encodings of other sites that each record of {@code site} needs: one, then linearly
   * fewer. A site with most of the network's rows has a lower minimum, which the others can supply.
   */
  private double getCoverRatio(String site) {
    if (!requiresCover(site)) {
      return getRemainingFraction(site);
    }
    // While a site has no rows yet, whichever loads first would seem to have most of them.
    if (network.sites().stream().anyMatch(name -> state.getHead(name).getRowCount() == 0)) {
      return Math.max(MIN_COVER_RATIO, getRemainingFraction(site));
    }
    double ownRowCount = state.getHead(site).getRowCount();
    double otherRowCount =
        network.sites().stream().mapToLong(name -> state.getHead(name).getRowCount()).sum()
            - ownRowCount;
    double minRatio = MIN_COVER_RATIO * Math.min(1, Math.max(1, otherRowCount) / ownRowCount);
    return Math.max(minRatio, getRemainingFraction(site));
  }

  /**
   * Returns whether covered sites wait their whole delay, so that cover for the uncovered {@code
   * site} adds up: from its second to its seventh cover period, and then in every seventh, because
   * its batch may be too large for any cover.
   */
  private boolean isStarving(String site) {
    if (!requiresCover(site)) {
      return false;
    }
    long periodIndex = (nowMillis - getWaitingSinceMillis(site)) / getDelayMillis(site);
    return periodIndex > 0
        && (periodIndex < HOLD_CYCLE_PERIOD_COUNT || periodIndex % HOLD_CYCLE_PERIOD_COUNT == 0);
  }

  /** After a failed plan the hold starts again, so that its site can return for the same mixes. */
  private boolean isHeld(String site, long failedPlanAtMillis, int holdDivisor) {
    long startMillis = Math.max(getWaitingSinceMillis(site), failedPlanAtMillis);
    return getRemainingFraction(site) > 0
        && nowMillis - startMillis < getDelayMillis(site) / holdDivisor;
  }

  /** Returns the part of the delay that the site's oldest unpublished batch has left. */
  private double getRemainingFraction(String site) {
    long delayMillis = getDelayMillis(site);
    long remainingMillis = getWaitingSinceMillis(site) + delayMillis - nowMillis;
    return delayMillis == 0 ? 0 : Math.clamp((double) remainingMillis / delayMillis, 0, 1);
  }

  private ShufflerPlan createPlan(long epochNumber, Map<String, ControlWatermark> newWatermarks) {
    ShufflerPlan.Builder plan =
        ShufflerPlan.newBuilder()
            .setEpochNumber(epochNumber)
            .setNonce(EpochBuilder.createNonce())
            .setPlannedAtMillis(nowMillis);
    for (String site : network.sites()) {
      ControlWatermark watermark = newWatermarks.getOrDefault(site, getPublished(site));
      plan.addWatermarks(watermark.toBuilder().clearChainedDigest().clearCommittedAtMillis());
    }
    return plan.build();
  }

  private List<String> listUnavailableSites(ShufflerPlan plan) {
    return plan.getWatermarksList().stream()
        .filter(this::hasNewBatches)
        .map(ControlWatermark::getSite)
        .filter(not(isSiteAvailable))
        .toList();
  }

  private boolean isCoverRequired() {
    return network.sites().stream().anyMatch(this::requiresCover);
  }

  private boolean requiresCover(String site) {
    return MixDelays.requiresCover(network, state, site);
  }

  private ControlWatermark getPublished(String site) {
    return NetworkState.getWatermark(state.latestEpoch(), site);
  }

  private boolean hasNewBatches(ControlWatermark watermark) {
    return watermark.getBatchCount() > getPublished(watermark.getSite()).getBatchCount();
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
