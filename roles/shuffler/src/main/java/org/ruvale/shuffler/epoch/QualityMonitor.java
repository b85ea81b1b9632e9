package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.wire.ControlLinkageEstimates;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerQuality;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the estimated quality to each epoch before its publication. */
final class QualityMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(QualityMonitor.class);

  static final String PRECISION = "estimated_precision";
  static final String RECALL = "estimated_recall";
  static final String PERSON_COUNT_ERROR = "estimated_person_count_error";
  private static final String IMPLAUSIBLE_CLUSTER_SHARE = "implausible_cluster_share";

  /** Fewer records give no usable estimate. */
  private static final int MIN_RECORD_COUNT = 1_000;

  /** The estimates stay until this share of the records has changed. */
  private static final double MIN_CHANGED_SHARE = 0.05;

  /** A correction that clears the alarm need not change many records. */
  private static final double MIN_CHANGED_SHARE_DURING_ALARM = 0.002;

  /** Well above the 0.1% of a benchmark set in which whole names are replaced. */
  private static final double MAX_IMPLAUSIBLE_CLUSTER_SHARE = 5e-3;

  private static final double MIN_PRECISION_AND_RECALL = 0.9;
  private static final double MAX_PERSON_COUNT_ERROR = 0.05;
  private static final int MAX_SHARED_IDENTITY_SERIALS = 64;

  private QualityMonitor() {}

  /** Returns {@code draft} with the quality of its clusters, which follow {@code previous}. */
  static Draft assessDraft(Draft draft, ShufflerGeneration previous, ModelSelector models)
      throws InterruptedException {
    Generation next = draft.generation();
    boolean isContinued =
        next.getPosition().getGeneration() == previous.getPosition().getGeneration()
            && next.state().getModel().equals(previous.getModel());
    ShufflerQuality.Builder quality = previous.getQuality().toBuilder();
    if (!isContinued || isSampleDue(next, previous.getQuality())) {
      try {
        quality = sampleQuality(next, models);
      } catch (IOException e) {
        // The links do not depend on the estimates, so the next epoch tries again.
        LOGGER.warn("Estimating the linkage quality failed", e);
        quality.clearChangeCount();
      }
    }
    // A record of the previous epoch keeps its state unless it is removed or clustered again.
    BitSet removedSerials = new BitSet();
    IntStream.of(draft.removedSerials()).forEach(removedSerials::set);
    IntStream keptSerials =
        previous.getQuality().getSharedIdentitySerialsList().stream()
            .mapToInt(Integer::intValue)
            .filter(serial ->
                isContinued
                    && !removedSerials.get(serial)
                    && !draft.clusters().containsSerial(serial));
    quality.clearSharedIdentitySerials();
    IntStream.concat(
            draft.clusters().streamSharedIdentitySerials().limit(MAX_SHARED_IDENTITY_SERIALS / 2),
            keptSerials)
        .limit(MAX_SHARED_IDENTITY_SERIALS)
        .forEach(quality::addSharedIdentitySerials);
    return new Draft(
        new Generation(next.state().toBuilder().setQuality(quality).build(), next.ledger()),
        draft.clusters(),
        draft.removedSerials(),
        draft.viewId());
  }

  static boolean hasImplausibleClusters(ShufflerQuality quality) {
    return quality.getEstimatesOrDefault(IMPLAUSIBLE_CLUSTER_SHARE, 0)
        > MAX_IMPLAUSIBLE_CLUSTER_SHARE;
  }

  /** Returns whether the estimates show so many wrong links that most results are biased. */
  static boolean hasLowQuality(ShufflerQuality quality) {
    return quality.hasSufficientSample()
        && (Math.min(quality.getEstimatesOrThrow(PRECISION), quality.getEstimatesOrThrow(RECALL))
                < MIN_PRECISION_AND_RECALL
            || Math.abs(quality.getEstimatesOrThrow(PERSON_COUNT_ERROR)) > MAX_PERSON_COUNT_ERROR);
  }

  private static boolean isSampleDue(Generation generation, ShufflerQuality quality) {
    double minShare =
        hasImplausibleClusters(quality) || hasLowQuality(quality)
            ? MIN_CHANGED_SHARE_DURING_ALARM
            : MIN_CHANGED_SHARE;
    return countChanges(generation) - quality.getChangeCount()
        >= Math.max(1, minShare * generation.countLiveRecords());
  }

  private static ShufflerQuality.Builder sampleQuality(Generation generation, ModelSelector models)
      throws IOException, InterruptedException {
    Map<String, Double> estimates = models.estimateQuality(generation);
    ShufflerQuality.Builder quality =
        ShufflerQuality.newBuilder()
            .putAllEstimates(estimates)
            .setChangeCount(countChanges(generation));
    if (generation.countLiveRecords() >= MIN_RECORD_COUNT) {
      quality.setSufficientSample(ControlLinkageEstimates.getDefaultInstance());
    }
    return quality;
  }

  private static long countChanges(Generation generation) {
    return (long) generation.getPosition().getSerialCount() + generation.state().getRemovalCount();
  }
}
