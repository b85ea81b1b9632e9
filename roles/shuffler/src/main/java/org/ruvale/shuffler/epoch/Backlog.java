package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.control.SitePolicies;
import org.ruvale.protocol.control.StandbySites;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.SitePolicy;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.StoredCiphertexts;

/** The batches that are in no epoch, in one state of control. Lists are by site index. */
record Backlog(EpochSchedule schedule, UnpublishedBatches batches, long nowMillis) {
  List<String> listSites() {
    return schedule.network().sites();
  }

  NetworkState getState() {
    return schedule.state();
  }

  boolean isScheduled() {
    return schedule.network().getEpochInterval().isPositive();
  }

  List<ControlWatermark> listWatermarks(Function<String, ControlWatermark> getWatermark) {
    return listSites().stream()
        .map(getWatermark)
        .map(watermark ->
            createWatermark(
                watermark.getSite(),
                watermark.getBatchCount(),
                watermark.getRowCount(),
                watermark.getReplacingRowCount()))
        .toList();
  }

  ControlWatermark getPublished(String site) {
    return schedule.getPublished(site);
  }

  ControlWatermark getAcknowledged(String site) {
    List<ControlBatch> waiting =
        listBatches(site, schedule.getStatus(site).getAcknowledgedBatchCount());
    return waiting.isEmpty() ? getPublished(site) : getEnd(waiting.getLast());
  }

  /**
   * Returns the end of the site's log, or as much of it as has the standby shares that it needs.
   */
  ControlWatermark getHead(String site) {
    return getLater(StandbySites.getPublishableHead(getState(), site), getAcknowledged(site));
  }

  /** Returns the watermark before the first bulk batch after {@code start}, or else the head. */
  ControlWatermark getUsualEnd(ControlWatermark start) {
    String site = start.getSite();
    // The first epoch mixes the initial loads of all sites, so none is a bulk batch.
    boolean acceptsBulk = getState().latestEpoch().getNumber() == 0 || hasConsented(site);
    ControlWatermark end = start;
    for (ControlBatch batch : listBatches(site, getHead(site).getBatchCount())) {
      if (batch.getSequence() >= start.getBatchCount()) {
        if (!acceptsBulk && MixPolicy.isBulkBatch(batch.getRowCount(), batch.getFirstRow())) {
          break;
        }
        end = getEnd(batch);
      }
    }
    return end;
  }

  boolean hasAnyBulkBatch() {
    return listSites().stream().anyMatch(this::hasBulkBatch);
  }

  boolean hasBulkBatch(String site) {
    return isScheduled()
        && getUsualEnd(getAcknowledged(site)).getBatchCount() < getHead(site).getBatchCount();
  }

  /** Returns whether the site's mix delay is over, or there is no other site to hide among. */
  boolean hasConsented(String site) {
    SitePolicy policy = SitePolicies.getPolicy(getState(), site);
    long waitMillis = Math.max(0, nowMillis - getState().getHead(site).getUnpublishedSinceMillis());
    return listSites().size() == 1
        || (policy.hasMixDelayMillis() && waitMillis >= policy.getMixDelayMillis());
  }

  /** Returns each site's acknowledged rows that are in no epoch. */
  List<Long> listWaitingRowCounts() {
    return listSites().stream()
        .map(site -> getAcknowledged(site).getRowCount() - getPublished(site).getRowCount())
        .toList();
  }

  /** Returns the unpublished batches before {@code endSequence}. */
  List<ControlBatch> listBatches(String site, long endSequence) {
    return batches.listBatches(getPublished(site), endSequence);
  }

  MixPolicy getPolicy() throws IOException {
    return new MixPolicy(
        Generation.listRowCounts(listWatermarks(this::getPublished)),
        LinkageRegisters.parseState(getState()).getRecentRowCountsList());
  }

  /** Returns whether {@code watermarks} have a batch that is in no epoch. */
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

  static ControlWatermark getLater(ControlWatermark first, ControlWatermark second) {
    return first.getBatchCount() > second.getBatchCount() ? first : second;
  }

  private static ControlWatermark getEnd(ControlBatch batch) {
    return createWatermark(
        batch.getSite(),
        batch.getSequence() + 1,
        StoredCiphertexts.getBatchEnd(batch),
        batch.getReplacingRowCount());
  }

  private static ControlWatermark createWatermark(
      String site, long batchCount, long rowCount, long replacingRowCount) {
    return ControlWatermark.newBuilder()
        .setSite(site)
        .setBatchCount(batchCount)
        .setRowCount(rowCount)
        .setReplacingRowCount(replacingRowCount)
        .build();
  }
}
