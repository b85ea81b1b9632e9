package org.ruvale.shuffler.epoch;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.protocol.wire.ShufflerPostponement;
import org.ruvale.protocol.wire.ShufflerPostponement.Cause;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.shuffler.mix.StoredCiphertexts;

/**
 * Decides when an epoch is cut, and which rows it has. It keeps no state, so a successor decides
 * the same.
 *
 * @param base the published generation
 */
record EpochPlanner(ShufflerContext context, Backlog backlog, Generation base) {
  /** How long the first epoch waits for another site, whose load would otherwise be deferred. */
  private static final int FIRST_LOAD_INTERVAL_COUNT = 7;

  /** What the lease holder does next. */
  sealed interface Decision {}

  record Wait() implements Decision {}

  /** Builds an epoch from the rows of {@code source}. */
  record Cut(ShufflerPlan plan, EncodingSource source) implements Decision {}

  record Postpone(Cause cause, List<String> sites) implements Decision {}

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
    return !backlog.isScheduled()
        || backlog.countIntervalsSince(attemptMillis > 0 ? attemptMillis : times.getMin()) > 0
        || (hasAllFirstLoads()
            && attemptMillis < times.getMax()
            && times.getMax() < backlog.nowMillis())
        || (attemptMillis > 0
            && postponement.getCause() != Cause.CIPHERTEXTS_UNAVAILABLE
            && schedule.listWaitingSites().stream()
                .filter(site -> schedule.getStatus(site).getCausesPostponement())
                .allMatch(backlog::hasConsented));
  }

  /** Takes all acknowledged rows, and as many deferred ones as the policy allows beside them. */
  private Decision planScheduledEpoch() throws IOException, InterruptedException {
    List<String> sites = backlog.listSites();
    MixPolicy policy = backlog.createPolicy();
    List<long[]> required = countRecords(backlog.listWatermarks(backlog::getAcknowledged));
    long[] takenCounts =
        backlog.mapSites(
            site -> context.sites().isAvailable(site) ? backlog.countDeferredRows(site) : 0);
    List<long[]> mixes = fitDeferredRows(policy, required, takenCounts);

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
            && !waitingSites.equals(sites)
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
    List<ControlWatermark> watermarks = listWatermarks(takenCounts);
    StoredCiphertexts rows = openRows(watermarks);
    for (int site = 0; site < takenCounts.length; site++) {
      if (takenCounts[site] > 0) {
        rows.storeFiles(site);
      }
    }
    return new RowRange(base, watermarks).countRows() > 0
        ? new Cut(createPlan(watermarks), rows)
        : new Wait();
  }

  /**
   * Reduces {@code takenCounts}, each site's deferred rows, to what the policy allows, and returns
   * the mix's records. At first each row counts as a new record, so that only a part is pulled.
   */
  private List<long[]> fitDeferredRows(MixPolicy policy, List<long[]> required, long[] takenCounts)
      throws IOException, InterruptedException {
    for (long[] counts : required) {
      long[] mix = new long[counts.length];
      Arrays.setAll(mix, site -> counts[site] + takenCounts[site]);
      reduceRows(policy, counts, mix, takenCounts);
    }
    while (Arrays.stream(takenCounts).sum() > 0) {
      try {
        List<long[]> mixes = countRecords(listWatermarks(takenCounts));
        if (IntStream.range(0, mixes.size())
            .noneMatch(
                view -> reduceRows(policy, required.get(view), mixes.get(view), takenCounts))) {
          return mixes;
        }
      } catch (SiteUnavailableException e) {
        int site = backlog.listSites().indexOf(e.getSite());
        if (takenCounts[site] == 0) {
          throw e;
        }
        takenCounts[site] = 0;
      }
    }
    return required;
  }

  /**
   * Scales down the deferred rows of each site that has too much of {@code mix}, if there is one.
   */
  @CanIgnoreReturnValue
  private boolean reduceRows(MixPolicy policy, long[] required, long[] mix, long[] takenCounts) {
    long[] minimum = new long[mix.length];
    Arrays.setAll(
        minimum,
        site -> backlog.hasConsented(backlog.listSites().get(site)) ? mix[site] : required[site]);
    long[] allowed = policy.fillMix(minimum, mix);
    boolean isReduced = false;
    for (int site = 0; site < mix.length; site++) {
      if (allowed[site] < mix[site]) {
        takenCounts[site] =
            takenCounts[site] * (allowed[site] - minimum[site]) / (mix[site] - minimum[site]);
        isReduced = true;
      }
    }
    return isReduced;
  }

  /**
   * Returns the two views that linkers have of a mix: its added records, and all its records. This
   * stores any missing ciphertexts, so that a recorded plan needs no site.
   */
  private List<long[]> countRecords(List<ControlWatermark> watermarks)
      throws IOException, InterruptedException {
    RowRange.Composition counts =
        new RowRange(base, watermarks)
            .countRecords(openRows(watermarks), context.files().getPool());
    return List.of(Longs.toArray(counts.addedCounts()), Longs.toArray(counts.changedCounts()));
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
        && backlog.listSites().stream()
            .allMatch(site ->
                backlog.schedule().countWaitingBatches(site)
                    == Math.max(1, backlog.getState().countUnpublishedBatches(site)));
  }

  private LongSummaryStatistics summarizeAcknowledgementTimes() {
    return backlog.schedule().listWaitingSites().stream()
        .mapToLong(site -> backlog.schedule().getStatus(site).getAcknowledgedAtMillis())
        .summaryStatistics();
  }

  private List<ControlWatermark> listWatermarks(long[] takenCounts) {
    return backlog.listWatermarks(
        site -> backlog.takeDeferredRows(site, takenCounts[backlog.listSites().indexOf(site)]));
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
