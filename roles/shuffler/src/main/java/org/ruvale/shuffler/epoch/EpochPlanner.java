package org.ruvale.shuffler.epoch;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerPlan;
import org.ruvale.wire.ShufflerPostponement;
import org.ruvale.wire.ShufflerPostponement.Cause;

/**
 * Decides when an epoch is cut, and which rows it has. It keeps no state, so a successor decides
 * the same.
 *
 * @param base the published generation
 */
record EpochPlanner(ShufflerContext context, Backlog backlog, Generation base) {
  /** How long the first epoch waits for another site, whose load would otherwise be deferred. */
  private static final int FIRST_LOAD_INTERVAL_COUNT = 7;

  /** Between the attempts at batches that were acknowledged before the interval was set to 0. */
  private static final Duration UNSCHEDULED_RETRY_INTERVAL = Duration.ofSeconds(5);

  /**
   * Of a site's rows. Below it, consecutive parts of them could concentrate the site's encodings in
   * some mixes, as after a large batch of withdrawals.
   */
  private static final double MIN_ENCODED_FRACTION = 0.9;

  /** What the lease holder does next. */
  sealed interface Decision {}

  record Wait() implements Decision {}

  /** Builds an epoch from the rows of {@code source}. */
  record Cut(ShufflerPlan plan, EncodingSource source) implements Decision {}

  record Postpone(Cause cause, List<String> sites) implements Decision {}

  /**
   * The records of a mix, by site index.
   *
   * @param views the two that linkers have: the added records, and all records
   * @param withdrawnCounts the withdrawals, old and new, that linkers receive only if there is room
   */
  private record MixRecords(List<long[]> views, long[] withdrawnCounts) {}

  /** Returns the next step; {@code previousMillis} is the time of this holder's previous call. */
  Decision planEpoch(long previousMillis) throws IOException, InterruptedException {
    // A recorded plan is repeated, because a linker could compare two mixes of the same rows.
    ShufflerPlan recorded = LinkageRegisters.parsePlan(backlog.getState());
    if (hasUnfinishedPlan() && areAvailable(recorded.getWatermarksList())) {
      return new Cut(
          recorded, isDirect() ? context.sites() : openRows(recorded.getWatermarksList()));
    }
    if (!isDirect()) {
      try {
        return isCutDue(previousMillis) ? planScheduledEpoch() : new Wait();
      } catch (SiteUnavailableException e) {
        return new Postpone(Cause.CIPHERTEXTS_UNAVAILABLE, List.of(e.getSite()));
      }
    }
    List<ControlWatermark> heads =
        backlog.listWatermarks(site ->
            context.sites().isAvailable(site) ? backlog.getHead(site) : backlog.getPublished(site));
    return new RowRange(base, heads).countRows() > 0
        ? new Cut(createPlan(heads), context.sites())
        : new Wait();
  }

  /** Returns whether linkers may have the mixes of a recorded plan that is still the next epoch. */
  boolean hasUnfinishedPlan() throws IOException {
    ShufflerPlan plan = LinkageRegisters.parsePlan(backlog.getState());
    return backlog.hasAllAcknowledged(plan.getWatermarksList())
        && backlog.hasCurrentExclusions(plan.getWatermarksList())
        && (plan.getEpochNumber() > backlog.getState().latestEpoch().getNumber()
            || backlog.hasNewBatches(plan.getWatermarksList()));
  }

  /** Returns whether the epoch starts at once, and pulls its rows without storing them. */
  private boolean isDirect() {
    return !backlog.isScheduled() && backlog.schedule().listWaitingSites().isEmpty();
  }

  /**
   * Returns whether a scheduled time has passed since the first acknowledgement or last attempt.
   */
  private boolean isCutDue(long previousMillis) {
    EpochSchedule schedule = backlog.schedule();
    LongSummaryStatistics times = summarizeAcknowledgementTimes();
    if (times.getCount() == 0) {
      return backlog.countIntervalsSince(previousMillis) > 0;
    }
    ShufflerPostponement postponement =
        schedule.findStoredPostponement().orElse(ShufflerPostponement.getDefaultInstance());
    long attemptMillis = postponement.getAttemptedAtMillis();
    if (!backlog.isScheduled()) {
      return Math.abs(backlog.nowMillis() - attemptMillis) >= UNSCHEDULED_RETRY_INTERVAL.toMillis();
    }
    List<String> causingSites =
        schedule.listWaitingSites().stream()
            .filter(site -> schedule.getStatus(site).getCausesPostponement())
            .toList();
    return backlog.countIntervalsSince(attemptMillis > 0 ? attemptMillis : times.getMin()) > 0
        || (hasAllFirstLoads()
            && attemptMillis < times.getMax()
            && times.getMax() < backlog.nowMillis())
        || (postponement.getCause() != Cause.CIPHERTEXTS_UNAVAILABLE
            && !causingSites.isEmpty()
            && causingSites.stream().allMatch(backlog::hasConsented));
  }

  /** Takes all acknowledged batches, and the deferred ones that the policy allows beside them. */
  private Decision planScheduledEpoch() throws IOException, InterruptedException {
    Set<String> unavailableSites = new HashSet<>();
    while (true) {
      try {
        return tryAlternatives(unavailableSites);
      } catch (SiteUnavailableException e) {
        // The epoch goes on without the site's deferred batches, but not without acknowledged ones.
        if (!unavailableSites.add(e.getSite())) {
          throw e;
        }
      }
    }
  }

  private Decision tryAlternatives(Set<String> unavailableSites)
      throws IOException, InterruptedException {
    MixPolicy policy = backlog.createPolicy();
    List<BatchSelection.Candidates> candidates =
        backlog.listSites().stream()
            .map(site ->
                new BatchSelection.Candidates(
                    context.sites().isAvailable(site) && !unavailableSites.contains(site)
                        ? backlog.listDeferredBatches(site)
                        : List.of(),
                    backlog.countWaitingRows(site),
                    backlog.hasConsented(site)))
            .toList();
    Decision decision = new Wait();
    for (BatchSelection selection : BatchSelection.listAlternatives(policy, candidates)) {
      decision = planSelection(policy, selection);
      if (decision instanceof Cut) {
        return decision;
      }
    }
    return backlog.schedule().listWaitingSites().isEmpty() ? new Wait() : decision;
  }

  private Decision planSelection(MixPolicy policy, BatchSelection selection)
      throws IOException, InterruptedException {
    List<String> sites = backlog.listSites();
    MixRecords dueRecords = countRecords(listWatermarks(selection::listDueBatches));
    MixRecords records = fitOptionalBatches(selection, dueRecords);
    List<long[]> required = dueRecords.views();
    long[] changed = records.views().getLast();
    long[] disclosed =
        policy.fitWithdrawals(required.getLast(), changed, records.withdrawnCounts());
    // Withdrawals have no encoding, so they are no cover for the required records.
    List<long[]> mixes = records.views();
    SortedSet<String> singledOutSites = new TreeSet<>();
    for (int view = 0; view < mixes.size(); view++) {
      policy
          .listSingledOutSites(
              required.get(view), mixes.get(view), site -> context.sites().isLive(sites.get(site)))
          .forEach(site -> singledOutSites.add(sites.get(site)));
    }
    List<String> waitingSites = backlog.schedule().listWaitingSites();
    boolean awaitsFirstLoads =
        backlog.isFirstEpoch()
            && !waitingSites.equals(backlog.listIncludedSites())
            && backlog.countIntervalsSince(summarizeAcknowledgementTimes().getMax())
                < FIRST_LOAD_INTERVAL_COUNT;
    List<String> objectingSites =
        (awaitsFirstLoads ? waitingSites : singledOutSites)
            .stream().filter(site -> !backlog.hasConsented(site)).toList();
    if (!objectingSites.isEmpty()) {
      return new Postpone(
          awaitsFirstLoads ? Cause.FIRST_LOADS_MISSING : Cause.MIX_SINGLES_OUT_SITE,
          objectingSites);
    }
    List<ControlWatermark> watermarks = listWatermarks(selection::listTakenBatches);
    StoredCiphertexts rows = openRows(watermarks);
    RowRange range = new RowRange(base, watermarks);
    ShufflerPlan.Builder plan =
        createPlan(watermarks).toBuilder().addAllMixedRecordCounts(Longs.asList(changed));
    for (int site = 0; site < sites.size(); site++) {
      if (!selection.listTakenBatches(site).isEmpty()) {
        rows.storeFiles(site);
        if (watermarks.get(site).getDeferredCount() > 0) {
          plan.putLiveRowDigests(site, context.sites().computeLiveRowDigest(watermarks.get(site)));
        }
      }
      if (disclosed[site] < records.withdrawnCounts()[site]) {
        plan.putMaxDisclosedCounts(site, disclosed[site]);
      }
      if (changed[site] < MIN_ENCODED_FRACTION * range.countRows(site)) {
        plan.setShufflesAllRows(true);
      }
    }
    return range.countRows() > 0 ? new Cut(plan.build(), rows) : new Wait();
  }

  /**
   * Drops the optional batches for which the mix has no room, and returns the mix's records. At
   * first each row counts as a new record, so that a batch that cannot fit is not pulled.
   */
  private MixRecords fitOptionalBatches(BatchSelection selection, MixRecords dueRecords)
      throws IOException, InterruptedException {
    List<long[]> required = dueRecords.views();
    required.forEach(selection::fitBatches);
    while (selection.hasOptionalBatches()) {
      MixRecords records = countRecords(listWatermarks(selection::listTakenBatches));
      List<long[]> mixes = records.views();
      if (IntStream.range(0, mixes.size())
          .noneMatch(view -> selection.dropExcessBatches(required.get(view), mixes.get(view)))) {
        return records;
      }
    }
    return dueRecords;
  }

  /**
   * Counts a mix. The withdrawals of a site that has consented need no room in it. This stores any
   * missing ciphertexts, so that a recorded plan needs no site.
   */
  private MixRecords countRecords(List<ControlWatermark> watermarks)
      throws IOException, InterruptedException {
    RowRange.Composition counts =
        new RowRange(base, watermarks)
            .countRecords(openRows(watermarks), context.files().getPool());
    long[] changed = Longs.toArray(counts.changedCounts());
    long[] withdrawn = Longs.toArray(counts.withdrawnCounts());
    for (int site = 0; site < withdrawn.length; site++) {
      withdrawn[site] += base.getUndisclosedWithdrawals().countWithdrawals(site);
      if (backlog.hasConsented(backlog.listSites().get(site))) {
        withdrawn[site] = 0;
      }
    }
    return new MixRecords(List.of(Longs.toArray(counts.addedCounts()), changed), withdrawn);
  }

  private boolean areAvailable(List<ControlWatermark> watermarks)
      throws IOException, InterruptedException {
    if (isDirect()) {
      return new RowRange(base, watermarks)
          .filterSites(backlog.listSites()).stream().allMatch(context.sites()::isAvailable);
    }
    try {
      var _ = countRecords(watermarks);
      return true;
    } catch (SiteUnavailableException e) {
      return false;
    }
  }

  private boolean hasAllFirstLoads() {
    return backlog.isFirstEpoch()
        && backlog.listIncludedSites().stream()
            .allMatch(site ->
                backlog.schedule().countWaitingBatches(site)
                    == Math.max(1, backlog.getState().countUnpublishedBatches(site)));
  }

  private LongSummaryStatistics summarizeAcknowledgementTimes() {
    return backlog.schedule().listWaitingSites().stream()
        .mapToLong(site -> backlog.schedule().getStatus(site).getAcknowledgedAtMillis())
        .summaryStatistics();
  }

  private List<ControlWatermark> listWatermarks(IntFunction<List<ControlBatch>> listTaken) {
    return backlog.listWatermarks(site ->
        backlog.takeDeferredBatches(site, listTaken.apply(backlog.listSites().indexOf(site))));
  }

  private StoredCiphertexts openRows(List<ControlWatermark> watermarks) {
    return context.openCiphertexts(
        base.state(), site -> backlog.listNewParts(Backlog.findWatermark(watermarks, site)));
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
