package org.ruvale.shuffler.epoch;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.ruvale.controlclient.BatchState;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.shuffler.epoch.MixPolicy.Candidate;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;

/**
 * The acknowledged batches that wait for the next cut, and the committed ones that can join them,
 * as the inputs of a {@link MixPolicy}. Lists are by site index.
 *
 * @param cut the watermarks of an epoch that is cut and not yet published; empty if there is none
 */
record PendingMix(Backlog backlog, List<ControlWatermark> cut) {
  /** How long first loads wait for a further site's, which nothing would cover later. */
  private static final int FIRST_LOAD_INTERVAL_COUNT = 7;

  /** Returns the number of the epoch that must contain this mix. */
  long getDueEpoch() {
    return backlog.getState().latestEpoch().getNumber() + (cut.isEmpty() ? 1 : 2);
  }

  MixPolicy createPolicy() throws IOException {
    EpochSchedule schedule = backlog.schedule();
    return new MixPolicy(
        backlog.mapSites(site -> countAddedRecords(getBase(site))),
        Streams.zip(
                backlog.listSites().stream(),
                LinkageRegisters.parseState(backlog.getState()).getRecentRowCountsList().stream(),
                (site, rowCount) -> schedule.isExcluded(site) ? 0.0 : rowCount)
            .toList());
  }

  /** Returns whether a site's cover can need records that the acknowledged batches withdraw. */
  boolean needsWithdrawnRecords() throws IOException {
    return createPolicy().needsWithdrawnRecords(countRecords());
  }

  /** Counts each site's acknowledged batches. */
  List<MixCounts> countRecords() {
    return countRecords(backlog.listWatermarks(backlog::getAcknowledged));
  }

  /** Counts the batches that {@code watermarks} add to the previous mix. */
  List<MixCounts> countRecords(List<ControlWatermark> watermarks) {
    return backlog.listSites().stream()
        .map(site -> {
          ControlWatermark base = getBase(site);
          ControlWatermark end = Backlog.findWatermark(watermarks, site);
          return MixCounts.sumCounts(
              backlog.listBatches(site, 0, end.getBatchCount()).stream()
                  .filter(batch ->
                      NetworkState.containsBatch(end, batch.getSequence())
                          && !NetworkState.containsBatch(base, batch.getSequence()))
                  .map(batch -> countBatch(base, batch))
                  .toList());
        })
        .toList();
  }

  /**
   * Returns the site's committed batches, oldest first. One that the unpublished epoch has skipped
   * waits for that epoch, on which its ciphertexts depend.
   */
  List<Candidate> listCandidates(String site) {
    BatchStates states = backlog.schedule().getBatchStates(site);
    ControlWatermark base = getBase(site);
    long firstSequence = cut.isEmpty() ? 0 : base.getBatchCount();
    return backlog.listBatches(site, 0, backlog.getHead(site).getBatchCount()).stream()
        .filter(batch -> states.getState(batch.getSequence()) == BatchState.COMMITTED)
        .limit(backlog.schedule().isExcluded(site) ? 0 : EpochSchedule.MAX_DEFERRED_COUNT)
        .filter(batch -> batch.getSequence() >= firstSequence)
        .map(batch ->
            new Candidate(
                batch.getSequence(),
                countBatch(base, batch),
                batch.getRequiredSequencesList().stream()
                    .filter(sequence -> states.getState(sequence) == BatchState.COMMITTED)
                    .toList(),
                backlog.isExempt(site, batch)))
        .toList();
  }

  /**
   * Returns whether first loads still wait for that of another site.
   *
   * @param isAvailable whether a site's ciphertexts can be pulled now
   */
  boolean awaitsFirstLoads(Predicate<String> isAvailable) {
    if (getDueEpoch() > 1
        || backlog.listIncludedSites().stream()
            .allMatch(site ->
                backlog.schedule().countAcknowledgedBatches(site) > 0
                    || (backlog.getHead(site).getBatchCount() > 0 && isAvailable.test(site)))) {
      return false;
    }
    long latestLoadMillis =
        backlog.listIncludedSites().stream()
            .mapToLong(site -> backlog.getState().getHead(site).getUnpublishedSinceMillis())
            .max()
            .orElse(0);
    return backlog.controlTimeMillis() - latestLoadMillis
        < FIRST_LOAD_INTERVAL_COUNT * backlog.schedule().network().getEpochInterval().toMillis();
  }

  /** Returns the site's watermark after the previous mix. */
  private ControlWatermark getBase(String site) {
    return cut.isEmpty() ? backlog.getPublished(site) : Backlog.findWatermark(cut, site);
  }

  /** A later batch in {@code base} can have replaced any record of {@code batch}. */
  private MixCounts countBatch(ControlWatermark base, ControlBatch batch) {
    long withdrawalCount =
        batch.getHasOnlyWithdrawals() ? batch.getRowCount() : batch.getWithdrawalCount();
    long outdatedCount = Math.max(0, base.getReplacingRowCount() - batch.getReplacingRowCount());
    long addedCount =
        Math.min(
            batch.getRowCount() - withdrawalCount,
            batch.getRowCount() - backlog.batches().countReplacingRows(base.getSite(), batch));
    // Release 0.2.0 has published a prefix of some batches.
    long publishedCount = backlog.countPublishedRows(base.getSite(), batch);
    return new MixCounts(
        Math.min(batch.getRowCount() - withdrawalCount, batch.getRowCount() - publishedCount),
        Math.max(0, addedCount - outdatedCount - publishedCount),
        withdrawalCount);
  }

  /** Returns the rows that have added a record; too few if skipped rows replace some. */
  private static long countAddedRecords(ControlWatermark watermark) {
    long skippedCount =
        watermark.getDeferredList().stream()
            .mapToLong(rows -> rows.getEndRow() - rows.getFirstRow())
            .sum();
    return watermark.getExcluded()
        ? 0
        : Math.max(0, watermark.getRowCount() - watermark.getReplacingRowCount() - skippedCount);
  }
}
