package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.protocol.wire.ShufflerPostponement;
import org.ruvale.shuffler.epoch.MixPolicy.MixType;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.shuffler.runtime.ShufflerPool;

/**
 * Decides when an epoch is cut, and which batches it has. It keeps no state, so a successor decides
 * the same.
 *
 * @param base the published generation
 * @param acknowledgedRows has the rows of the acknowledged batches
 */
record EpochPlanner(
    Backlog backlog,
    Generation base,
    SiteClient sites,
    EncodingSource acknowledgedRows,
    ShufflerPool pool) {
  /** What the lease holder does next. */
  sealed interface Decision {}

  record Wait() implements Decision {}

  /** Builds an epoch from the rows of {@code source}. */
  record Cut(ShufflerPlan plan, EncodingSource source) implements Decision {}

  record Postpone(ShufflerPostponement.Cause cause, List<String> sites) implements Decision {}

  Decision planEpoch() throws IOException, InterruptedException {
    Optional<Cut> unfinished = findUnfinishedEpoch();
    if (unfinished.isPresent()) {
      return unfinished.get();
    }
    if (!backlog.schedule().listWaitingSites().isEmpty()) {
      return isCutDue() ? planScheduledEpoch() : new Wait();
    }
    List<ControlWatermark> heads =
        backlog.listWatermarks(
            site -> sites.isAvailable(site) ? backlog.getHead(site) : backlog.getPublished(site));
    return !backlog.isScheduled() && backlog.hasNewBatches(heads)
        ? new Cut(createPlan(heads), sites)
        : new Wait();
  }

  /** Returns whether linkers may have the mixes of a recorded plan that is still the next epoch. */
  boolean hasUnfinishedPlan() throws IOException {
    List<ControlWatermark> watermarks =
        LinkageRegisters.parsePlan(backlog.getState()).getWatermarksList();
    return backlog.hasNewBatches(watermarks) && backlog.hasAllAcknowledged(watermarks);
  }

  /**
   * Returns whether a scheduled time has passed since the first acknowledgement or last attempt.
   */
  boolean isCutDue() {
    if (!backlog.isScheduled()) {
      return true;
    }
    EpochSchedule schedule = backlog.schedule();
    List<String> waitingSites = schedule.listWaitingSites();
    List<Long> acknowledgedTimes =
        waitingSites.stream()
            .map(site -> schedule.getStatus(site).getAcknowledgedAtMillis())
            .toList();
    // The first epoch gains nothing by waiting once it has every site.
    boolean isFirstLoadComplete =
        backlog.getState().latestEpoch().getNumber() == 0
            && waitingSites.equals(backlog.listSites())
            && waitingSites.stream()
                .allMatch(site ->
                    schedule.countWaitingBatches(site)
                        == backlog.getState().countUnpublishedBatches(site));
    ShufflerPostponement postponement = schedule.findStoredPostponement().orElse(null);
    if (postponement == null) {
      return isFirstLoadComplete || acknowledgedTimes.stream().anyMatch(this::isInOtherInterval);
    }
    return isInOtherInterval(postponement.getAttemptedAtMillis())
        || (isFirstLoadComplete
            && Collections.max(acknowledgedTimes) > postponement.getAttemptedAtMillis()
            && Collections.max(acknowledgedTimes) < backlog.nowMillis())
        || (postponement.getCause() == ShufflerPostponement.Cause.MIX_SINGLES_OUT_SITE
            && waitingSites.stream()
                .filter(site -> schedule.getStatus(site).getCausesPostponement())
                .allMatch(backlog::hasConsented));
  }

  /** Returns the sites that a mix of {@code range} would single out against their policy. */
  List<String> listSingledOutSites(MixType type, RowRange range, EncodingSource source)
      throws IOException, InterruptedException {
    RowRange.Composition composition = range.countRecords(source, pool);
    List<String> names = backlog.listSites();
    MixPolicy policy = backlog.getPolicy();
    return Stream.of(composition.addedCounts(), composition.changedCounts())
        .flatMap(counts ->
            policy
                .listSingledOutSites(type, counts, index -> sites.isLive(names.get(index)))
                .stream())
        .distinct()
        .sorted()
        .map(names::get)
        .filter(site -> backlog.isScheduled() && !backlog.hasConsented(site))
        .toList();
  }

  private Decision planScheduledEpoch() throws IOException, InterruptedException {
    List<ControlWatermark> watermarks = backlog.listWatermarks(backlog::getAcknowledged);
    MixType type = MixType.selectScheduledType(backlog.schedule().network().getEpochInterval());
    try {
      // This also stores any lost ciphertexts again, so that a recorded plan needs no site.
      List<String> singledOutSites =
          listSingledOutSites(type, new RowRange(base, watermarks), acknowledgedRows);
      return singledOutSites.isEmpty()
          ? new Cut(createPlan(watermarks), acknowledgedRows)
          : new Postpone(ShufflerPostponement.Cause.MIX_SINGLES_OUT_SITE, singledOutSites);
    } catch (SiteUnavailableException e) {
      return new Postpone(ShufflerPostponement.Cause.CIPHERTEXTS_UNAVAILABLE, List.of(e.getSite()));
    }
  }

  /**
   * Returns the recorded plan, unless it is published or its rows are unavailable. It is repeated
   * because a linker could compare two different mixes of the same rows.
   */
  private Optional<Cut> findUnfinishedEpoch() throws IOException, InterruptedException {
    if (!hasUnfinishedPlan()) {
      return Optional.empty();
    }
    ShufflerPlan plan = LinkageRegisters.parsePlan(backlog.getState());
    List<ControlWatermark> watermarks = plan.getWatermarksList();
    RowRange range = new RowRange(base, watermarks);
    List<String> planSites = range.filterSites(backlog.listSites());
    boolean isAcknowledged =
        planSites.stream()
            .allMatch(site ->
                Backlog.findWatermark(watermarks, site).getBatchCount()
                    == backlog.getAcknowledged(site).getBatchCount());
    if (isAcknowledged ? !areStored(range) : !planSites.stream().allMatch(sites::isAvailable)) {
      return Optional.empty();
    }
    return Optional.of(new Cut(plan, isAcknowledged ? acknowledgedRows : sites));
  }

  private boolean areStored(RowRange range) throws IOException, InterruptedException {
    try {
      var _ = range.countRecords(acknowledgedRows, pool);
      return true;
    } catch (SiteUnavailableException e) {
      return false;
    }
  }

  /** A time from a clock that was ahead is in another interval too, and so delays nothing. */
  private boolean isInOtherInterval(long timeMillis) {
    EpochSchedule schedule = backlog.schedule();
    return !schedule
        .findNextCut(Instant.ofEpochMilli(timeMillis))
        .equals(schedule.findNextCut(Instant.ofEpochMilli(backlog.nowMillis())));
  }

  private ShufflerPlan createPlan(List<ControlWatermark> watermarks) {
    return ShufflerPlan.newBuilder()
        .setEpochNumber(backlog.getState().latestEpoch().getNumber() + 1)
        .addAllWatermarks(watermarks)
        .setNonce(Mixer.createNonce())
        .setPlannedAtMillis(backlog.nowMillis())
        .build();
  }
}
