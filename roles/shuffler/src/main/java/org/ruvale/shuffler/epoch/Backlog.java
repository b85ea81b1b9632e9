package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.ruvale.controlclient.BatchState;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.controlclient.StandbySites;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerPlan;
import org.ruvale.wire.ShufflerSiteStatus;
import org.ruvale.wire.SitePolicy;

/**
 * The batches that are in no epoch, in one state of control. Lists are by site index.
 *
 * @param nowMillis this node's time, for the schedule
 * @param controlTimeMillis control's majority time, for comparisons with the batches' commit times
 */
record Backlog(
    EpochSchedule schedule, UnpublishedBatches batches, long nowMillis, long controlTimeMillis) {
  List<String> listSites() {
    return schedule.network().sites();
  }

  NetworkState getState() {
    return schedule.state();
  }

  boolean isScheduled() {
    return schedule.network().getEpochInterval().isPositive();
  }

  boolean isFirstEpoch() {
    return getState().latestEpoch().getNumber() == 0;
  }

  /** Returns the scheduled times between {@code timeMillis} and now, even if a clock was ahead. */
  long countIntervalsSince(long timeMillis) {
    long intervalMillis = Math.max(1, schedule.network().getEpochInterval().toMillis());
    return Math.abs(nowMillis / intervalMillis - timeMillis / intervalMillis);
  }

  List<ControlWatermark> listWatermarks(Function<String, ControlWatermark> getWatermark) {
    return listSites().stream().map(getWatermark).toList();
  }

  long[] mapSites(ToLongFunction<String> getCount) {
    return listSites().stream().mapToLong(getCount).toArray();
  }

  /** Returns the latest epoch's watermark, with the value of {@code excluded} for the next one. */
  ControlWatermark getPublished(String site) {
    return schedule.getPublished(site).toBuilder().setExcluded(schedule.isExcluded(site)).build();
  }

  List<String> listIncludedSites() {
    return listSites().stream().filter(site -> !schedule.isExcluded(site)).toList();
  }

  /** Returns whether rows must leave or enter the layout by an exclusion, which takes a relink. */
  boolean changesExcludedRows() {
    return !hasCurrentExclusions(
        getState().latestEpoch().getWatermarksList().stream()
            .filter(published -> published.getRowCount() > 0 || omitsAcknowledgedBatches(published))
            .toList());
  }

  /** Returns whether the latest epoch has excluded batches that were acknowledged before it. */
  private boolean omitsAcknowledgedBatches(ControlWatermark published) {
    return published.getExcluded()
        && !schedule
            .getBatchStates(published.getSite())
            .hasDueBatches(published, getState().latestEpoch().getNumber());
  }

  /** Returns whether each of {@code watermarks} is excluded exactly if the next epoch's is. */
  boolean hasCurrentExclusions(List<ControlWatermark> watermarks) {
    return watermarks.stream()
        .allMatch(end -> end.getExcluded() == schedule.isExcluded(end.getSite()));
  }

  /** Returns the watermark with all acknowledged batches, and no further row of another. */
  ControlWatermark getAcknowledged(String site) {
    return extendAcknowledged(site, Set.of());
  }

  /**
   * Returns the watermark with the acknowledged batches and the committed ones in {@code taken}. It
   * lists the deferred batches as skipped, so that results can name them, unless it has no batch.
   */
  ControlWatermark extendAcknowledged(String site, Set<Long> taken) {
    ControlWatermark published = getPublished(site);
    BatchStates states = schedule.getBatchStates(site);
    long endSequence =
        taken.stream()
            .mapToLong(sequence -> sequence + 1)
            .reduce(states.getExaminedBatchCount(), Math::max);
    ControlWatermark.Builder end = published.toBuilder().clearDeferred();
    for (ControlBatch batch : listBatches(site, 0, endSequence)) {
      if (batch.getSequence() >= published.getBatchCount()) {
        addBatch(end, batch);
      }
      if (states.getState(batch.getSequence()) == BatchState.COMMITTED
          && !taken.contains(batch.getSequence())) {
        end.addDeferredBuilder()
            .setSequence(batch.getSequence())
            .setFirstRow(batch.getFirstRow() + countPublishedRows(site, batch))
            .setEndRow(StoredCiphertexts.getBatchEnd(batch));
      }
    }
    return published.getExcluded() || end.getDeferredCount() == end.getBatchCount()
        ? published
        : end.build();
  }

  /** Returns the published rows of an unpublished batch, which only release 0.2.0 has left. */
  long countPublishedRows(String site, ControlBatch batch) {
    return findDeferredRow(schedule.getPublished(site), batch).orElse(batch.getFirstRow())
        - batch.getFirstRow();
  }

  /** Returns the end of the site's log, as far as it has the standby shares that it needs. */
  ControlWatermark getHead(String site) {
    return schedule.isExcluded(site)
        ? getPublished(site)
        : StandbySites.getPublishableHead(getState(), site).toBuilder()
            .clearDeferred()
            .clearExcluded()
            .build();
  }

  /**
   * Returns the site's watermark when the latest restore had recovered all batches, or its head if
   * it has replaced its records since the latest epoch. Only a relink reaches either.
   */
  ControlWatermark getRestoreFloor(String site) {
    ControlWatermark head = getHead(site);
    if (head.getExcluded()
        || head.getDiscardedRowCount() > getPublished(site).getDiscardedRowCount()) {
      return head;
    }
    ControlWatermark floor =
        findWatermark(LinkageRegisters.parseRestoreFloor(getState()).getWatermarksList(), site);
    long lateCount = countLateBatches(site);
    if (lateCount <= floor.getBatchCount()) {
      return floor;
    }
    ControlWatermark.Builder end = getPublished(site).toBuilder().clearDeferred();
    listBatches(site, end.getBatchCount(), lateCount).forEach(batch -> addBatch(end, batch));
    return lateCount < end.getBatchCount()
        ? ControlWatermark.newBuilder().setSite(site).setBatchCount(lateCount).build()
        : end.build();
  }

  /**
   * Returns the site's batch count at its report after a restore's collection, or 0 if these
   * batches need no relink yet. Without a schedule, any epoch takes them. While a replica is
   * awaited, a relink could wait for its site, and hold up all epochs.
   */
  private long countLateBatches(String site) {
    ControlRestore restore = Restores.getRestore(getState());
    return isScheduled()
            && restore.getSitesByMissingReplicaMap().values().stream()
                .allMatch(schedule::isExcluded)
        ? restore.getLateBatchCountsOrDefault(site, 0)
        : 0;
  }

  private static void addBatch(ControlWatermark.Builder end, ControlBatch batch) {
    end.setBatchCount(batch.getSequence() + 1)
        .setRowCount(StoredCiphertexts.getBatchEnd(batch))
        .setReplacingRowCount(batch.getReplacingRowCount());
  }

  /**
   * Returns whether the latest epoch lacks a batch that a restore has recovered, and that may have
   * been published. One site alone without consent waits until a first epoch is possible: until
   * another site has an acknowledged batch, or a plan is recorded.
   */
  boolean isBelowRestoreFloor() {
    if (!addsBatches(listWatermarks(this::getRestoreFloor))) {
      return false;
    }
    List<String> sites =
        listSites().stream().filter(site -> getRequired(site).getBatchCount() > 0).toList();
    return !isFirstEpoch()
        || sites.size() > 1
        || hasConsented(sites.getFirst())
        || getState()
                .parseRegister(LinkageRegisters.PLAN_KEY, ShufflerPlan.parser())
                .getWatermarksCount()
            > 0;
  }

  /**
   * Returns the watermark with the acknowledged batches, and those that a restore has recovered.
   */
  ControlWatermark getRequired(String site) {
    ControlWatermark floor = getRestoreFloor(site);
    return floor.getBatchCount() > getAcknowledged(site).getBatchCount()
        ? floor
        : extendAcknowledged(
            site,
            listBatches(site, 0, floor.getBatchCount()).stream()
                .map(ControlBatch::getSequence)
                .collect(Collectors.toSet()));
  }

  /** Returns the rows of each batch that {@code end} adds to the epoch, which can be none. */
  List<ControlBatch> listNewParts(ControlWatermark end) {
    ControlWatermark published = getPublished(end.getSite());
    List<ControlBatch> parts = new ArrayList<>();
    for (ControlBatch batch : listBatches(end.getSite(), 0, end.getBatchCount())) {
      long firstRow = findDeferredRow(published, batch).orElse(batch.getFirstRow());
      long endRow = findDeferredRow(end, batch).orElse(StoredCiphertexts.getBatchEnd(batch));
      ControlBatch.Builder part =
          batch.toBuilder().setFirstRow(firstRow).setRowCount(endRow - firstRow);
      if (batch.getSequence() < published.getBatchCount()) {
        // The digest names the part's files, whose outdated rows depend on the published batches.
        String suffix = "published " + countContainedBatches(published);
        part.setChainedDigest(batch.getChainedDigest().concat(ByteString.copyFromUtf8(suffix)));
      }
      parts.add(part.build());
    }
    return parts;
  }

  /** Returns whether an unpublished batch of {@code site} is {@linkplain #isExempt exempt}. */
  boolean hasConsented(String site) {
    return !hasMixRule()
        || listBatches(site, 0, getState().getHead(site).getBatchCount()).stream()
            .limit(1)
            .anyMatch(oldest -> isExempt(site, oldest));
  }

  /** Returns whether {@code batch} needs no cover, as after its site's mix delay. */
  boolean isExempt(String site, ControlBatch batch) {
    SitePolicy policy = SitePolicies.getPolicy(schedule.network(), getState(), site);
    return !hasMixRule()
        || (policy.hasMixDelayMillis()
            && Math.max(0, controlTimeMillis - batch.getCommittedAtMillis())
                >= policy.getMixDelayMillis());
  }

  private boolean hasMixRule() {
    return isScheduled()
        && listSites().stream().filter(site -> !schedule.isExcluded(site)).limit(2).count() > 1;
  }

  /** Returns the batches in a range of sequences of which the latest epoch lacks a row. */
  List<ControlBatch> listBatches(String site, long firstSequence, long endSequence) {
    return batches.listBatches(getPublished(site), endSequence).stream()
        .filter(batch -> batch.getSequence() >= firstSequence)
        .toList();
  }

  /**
   * Returns the recorded digest of the live rows of {@code end}, if it has only the batches of the
   * latest epoch, or those and the acknowledged ones. It must have all of these.
   */
  OptionalLong findLiveRowDigest(ControlWatermark end) throws IOException {
    String site = end.getSite();
    if (countContainedBatches(end) == countContainedBatches(getPublished(site))) {
      Long digest =
          LinkageRegisters.parseState(getState())
              .getLiveRowDigestsMap()
              .get(listSites().indexOf(site));
      return digest == null ? OptionalLong.empty() : OptionalLong.of(digest);
    }
    ShufflerSiteStatus status = schedule.getBatchStates(site).getStatus();
    return status.hasLiveRowDigest()
            && countContainedBatches(end) == countContainedBatches(getAcknowledged(site))
        ? OptionalLong.of(status.getLiveRowDigest())
        : OptionalLong.empty();
  }

  private static long countContainedBatches(ControlWatermark watermark) {
    return watermark.getBatchCount() - watermark.getDeferredCount();
  }

  /**
   * Returns whether {@code watermarks} have a batch that the latest epoch lacks or has deferred.
   */
  boolean addsBatches(List<ControlWatermark> watermarks) {
    return hasNewBatches(watermarks)
        || watermarks.stream()
            .anyMatch(end ->
                getPublished(end.getSite()).getDeferredList().stream()
                    .anyMatch(rows -> NetworkState.containsBatch(end, rows.getSequence())));
  }

  /** Returns whether {@code watermarks} have a batch beyond those of the latest epoch. */
  boolean hasNewBatches(List<ControlWatermark> watermarks) {
    return watermarks.stream()
        .anyMatch(end -> end.getBatchCount() > getPublished(end.getSite()).getBatchCount());
  }

  /** Returns whether {@code watermarks} have all acknowledged and all published batches. */
  boolean hasAllAcknowledged(List<ControlWatermark> watermarks) {
    return hasDueBatches(watermarks, Long.MAX_VALUE);
  }

  /** Returns whether linkers may have the mixes of a recorded plan that is still the next epoch. */
  boolean hasUnfinishedPlan() throws IOException {
    ShufflerPlan plan = LinkageRegisters.parsePlan(getState());
    long nextEpoch = getState().latestEpoch().getNumber() + 1;
    return (plan.getEpochNumber() >= nextEpoch || hasNewBatches(plan.getWatermarksList()))
        && hasDueBatches(plan.getWatermarksList(), nextEpoch)
        && hasCurrentExclusions(plan.getWatermarksList());
  }

  /**
   * Returns the watermarks of an unfinished plan whose batches are all acknowledged, or else none.
   * Further acknowledgements are due in the epoch after such a plan's, and replace any other plan.
   */
  List<ControlWatermark> listCutWatermarks() throws IOException {
    if (!hasUnfinishedPlan()) {
      return List.of();
    }
    List<ControlWatermark> watermarks = LinkageRegisters.parsePlan(getState()).getWatermarksList();
    return watermarks.stream().allMatch(this::hasNoCommittedBatch) ? watermarks : List.of();
  }

  private boolean hasNoCommittedBatch(ControlWatermark end) {
    BatchStates states = schedule.getBatchStates(end.getSite());
    return listBatches(end.getSite(), 0, end.getBatchCount()).stream()
        .map(ControlBatch::getSequence)
        .noneMatch(sequence ->
            states.getState(sequence) == BatchState.COMMITTED
                && NetworkState.containsBatch(end, sequence));
  }

  private boolean hasDueBatches(List<ControlWatermark> watermarks, long epochNumber) {
    return listSites().stream()
        .allMatch(site -> {
          ControlWatermark end = findWatermark(watermarks, site);
          return end.getBatchCount() >= getPublished(site).getBatchCount()
              && schedule.getBatchStates(site).hasDueBatches(end, epochNumber);
        });
  }

  static ControlWatermark findWatermark(List<ControlWatermark> watermarks, String site) {
    return NetworkState.getWatermark(
        ControlEpoch.newBuilder().addAllWatermarks(watermarks).build(), site);
  }

  private static OptionalLong findDeferredRow(ControlWatermark watermark, ControlBatch batch) {
    return watermark.getDeferredList().stream()
        .filter(rows -> rows.getSequence() == batch.getSequence())
        .mapToLong(ControlDeferredRows::getFirstRow)
        .findAny();
  }
}
