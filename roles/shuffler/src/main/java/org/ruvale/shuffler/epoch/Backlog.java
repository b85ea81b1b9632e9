package org.ruvale.shuffler.epoch;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.controlclient.StandbySites;
import org.ruvale.shuffler.mix.RowRange;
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
    String site = published.getSite();
    return published.getExcluded()
        && schedule.countWaitingBatches(site) > 0
        && schedule.getStatus(site).getAcknowledgedAfterEpoch()
            < getState().latestEpoch().getNumber();
  }

  /** Returns whether each of {@code watermarks} is excluded exactly if the next epoch's is. */
  boolean hasCurrentExclusions(List<ControlWatermark> watermarks) {
    return watermarks.stream()
        .allMatch(end -> end.getExcluded() == schedule.isExcluded(end.getSite()));
  }

  /** Returns the watermark with all acknowledged batches, and no further row of a deferred one. */
  ControlWatermark getAcknowledged(String site) {
    ShufflerSiteStatus status = schedule.getStatus(site);
    List<Long> deferred = status.getDeferredSequencesList();
    long endSequence =
        Math.max(
            status.getAcknowledgedBatchCount(), deferred.isEmpty() ? 0 : deferred.getLast() + 1);
    ControlWatermark.Builder end = getPublished(site).toBuilder();
    for (ControlBatch batch : listBatches(site, end.getBatchCount(), endSequence)) {
      addBatch(end, batch);
      if (deferred.contains(batch.getSequence())) {
        end.addDeferredBuilder()
            .setSequence(batch.getSequence())
            .setFirstRow(batch.getFirstRow())
            .setEndRow(end.getRowCount());
      }
    }
    return end.build();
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

  /** Returns the rows of the acknowledged batches that are in no epoch, and that need a mix. */
  long countWaitingRows(String site) {
    return listNewParts(getAcknowledged(site)).stream().mapToLong(Backlog::countMixedRows).sum();
  }

  /** Returns the rows of {@code batch} that count towards its site's volume. */
  static long countMixedRows(ControlBatch batch) {
    return batch.getHasOnlyWithdrawals() ? 0 : batch.getRowCount();
  }

  /** Returns the deferred batches; of one that release 0.2.0 has partly published, the rest. */
  List<ControlBatch> listDeferredBatches(String site) {
    ControlWatermark end = getAcknowledged(site);
    return listNewParts(end.toBuilder().clearDeferred().build()).stream()
        .filter(
            batch -> !end.getExcluded() && !NetworkState.containsBatch(end, batch.getSequence()))
        .toList();
  }

  /**
   * Returns an epoch's watermark with the acknowledged batches and the deferred ones in {@code
   * taken}. A site of which the epoch has no batch keeps its empty watermark.
   */
  ControlWatermark takeDeferredBatches(String site, List<ControlBatch> taken) {
    ControlWatermark end = getAcknowledged(site);
    Set<Long> sequences = taken.stream().map(ControlBatch::getSequence).collect(Collectors.toSet());
    List<ControlDeferredRows> remaining =
        end.getDeferredList().stream()
            .filter(rows -> !sequences.contains(rows.getSequence()))
            .toList();
    return remaining.size() == end.getBatchCount() && getPublished(site).getBatchCount() == 0
        ? getPublished(site)
        : end.toBuilder().clearDeferred().addAllDeferred(remaining).build();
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
   * another site has an acknowledged or deferred batch, or a plan is recorded.
   */
  boolean isBelowRestoreFloor() {
    if (!addsBatches(listWatermarks(this::getRestoreFloor))) {
      return false;
    }
    List<String> sites =
        listSites().stream()
            .filter(
                site -> getRequired(site).getBatchCount() > 0 || schedule.hasDeferredBatches(site))
            .toList();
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
        : takeDeferredBatches(
            site,
            listDeferredBatches(site).stream()
                .filter(batch -> batch.getSequence() < floor.getBatchCount())
                .toList());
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
      if (!schedule.isAcknowledged(end.getSite(), batch.getSequence())) {
        // The digest names the part's files, whose outdated rows depend on the latest epoch.
        String suffix = getState().latestEpoch().getNumber() + "/" + endRow;
        part.setChainedDigest(batch.getChainedDigest().concat(ByteString.copyFromUtf8(suffix)));
      }
      parts.add(part.build());
    }
    return parts;
  }

  /** Returns whether the site's mix delay is over, or no rule for mixes applies to the network. */
  boolean hasConsented(String site) {
    SitePolicy policy = SitePolicies.getPolicy(getState(), site);
    return listIncludedSites().size() == 1
        || !isScheduled()
        || (policy.hasMixDelayMillis()
            && listBatches(site, 0, getState().getHead(site).getBatchCount()).stream()
                .anyMatch(batch ->
                    Math.max(0, controlTimeMillis - batch.getCommittedAtMillis())
                        >= policy.getMixDelayMillis()));
  }

  /** Returns the batches in a range of sequences of which the latest epoch lacks a row. */
  List<ControlBatch> listBatches(String site, long firstSequence, long endSequence) {
    return batches.listBatches(getPublished(site), endSequence).stream()
        .filter(batch -> batch.getSequence() >= firstSequence)
        .toList();
  }

  MixPolicy createPolicy() throws IOException {
    long[] recordCounts = mapSites(site -> countAddedRecords(getHead(site)));
    List<Double> recentRowCounts =
        Streams.zip(
                listSites().stream(),
                LinkageRegisters.parseState(getState()).getRecentRowCountsList().stream(),
                (site, rowCount) -> schedule.isExcluded(site) ? 0.0 : rowCount)
            .toList();
    return isFirstEpoch()
        ? new MixPolicy(recordCounts, recentRowCounts, MixPolicy.WINDOW_INTERVAL_COUNT)
        : new MixPolicy(
            recordCounts,
            mapSites(this::countPublishedRecords),
            recentRowCounts,
            Math.max(1, countIntervalsSince(getState().latestEpoch().getCutAtMillis())));
  }

  /** Returns the published rows that have added a record; too few if deferred rows replace some. */
  private long countPublishedRecords(String site) {
    ControlWatermark published = getPublished(site);
    long deferredCount =
        published.getDeferredList().stream()
            .mapToLong(rows -> rows.getEndRow() - rows.getFirstRow())
            .sum();
    return Math.max(0, countAddedRecords(published) - deferredCount);
  }

  private static long countAddedRecords(ControlWatermark watermark) {
    return watermark.getExcluded() ? 0 : watermark.getRowCount() - watermark.getReplacingRowCount();
  }

  /**
   * Returns the policy's state after {@code plan}, which has the rows of {@code range}. It ignores
   * first loads, relinks, lone sites and withdrawals.
   */
  List<Double> computeRecentRowCounts(RowRange range, ShufflerPlan plan) throws IOException {
    List<Long> recordCounts = plan.getMixedRecordCountsList();
    if (isFirstEpoch()
        || !isScheduled()
        || recordCounts.stream().filter(count -> count > 0).count() < 2) {
      return LinkageRegisters.parseState(getState()).getRecentRowCountsList();
    }
    long[] mix = Arrays.copyOf(Longs.toArray(recordCounts), listSites().size());
    long[] committed = new long[mix.length];
    for (int site = 0; site < range.endRows().size(); site++) {
      long unmixedCount = range.countRows(site) - mix[site];
      committed[site] =
          Math.max(0, range.endRows().get(site) - range.base().getRowCount(site) - unmixedCount);
    }
    return createPolicy().addMix(committed, mix);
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
    ShufflerSiteStatus status = schedule.getStatus(site);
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
    return listSites().stream()
        .allMatch(site ->
            findWatermark(watermarks, site).getBatchCount()
                >= schedule.getStatus(site).getAcknowledgedBatchCount());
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
