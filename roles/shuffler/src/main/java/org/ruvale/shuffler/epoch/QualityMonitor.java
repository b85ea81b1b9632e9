package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.View;
import org.ruvale.wire.ControlLinkageEstimates;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerQuality;

/**
 * Estimates the quality of published epochs. A sample runs in the background, and the epochs after
 * it store its result. Thread-safe.
 */
final class QualityMonitor {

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

  /** The estimates for one generation and model. */
  private record Sample(ShufflerGeneration state, ShufflerQuality quality) {}

  private final ModelSelector models;
  private volatile @Nullable Sample latestSample;

  QualityMonitor(ModelSelector models) {
    this.models = models;
  }

  /** Returns the quality of {@code state}, with the estimates of a later sample if there is one. */
  ShufflerQuality getQuality(ShufflerGeneration state) {
    Sample sample = latestSample;
    return sample != null
            && isContinued(state, sample.state())
            && sample.quality().getChangeCount() > state.getQuality().getChangeCount()
        ? sample.quality().toBuilder()
            .addAllSharedIdentitySerials(state.getQuality().getSharedIdentitySerialsList())
            .build()
        : state.getQuality();
  }

  /** Returns the sample that is due for a published generation. It does not use the ledger. */
  Optional<Callable<?>> prepareSample(Generation generation) {
    if (!isSampleDue(generation, getQuality(generation.state()))) {
      return Optional.empty();
    }
    generation.rollBackLedger();
    View view = View.createComplete(generation);
    return Optional.of(() -> {
      var sample = new Sample(generation.state(), sampleQuality(generation, view));
      latestSample = sample;
      return sample;
    });
  }

  /** Returns {@code draft} with the quality of its clusters, which follow {@code previous}. */
  Draft assessDraft(Draft draft, ShufflerGeneration previous) {
    Generation next = draft.generation();
    boolean isContinued = isContinued(next.state(), previous);
    ShufflerQuality.Builder quality = getQuality(previous).toBuilder();
    if (!isContinued) {
      // The earlier estimates stay until the next sample, which this makes due.
      quality.clearChangeCount();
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

  private static boolean isContinued(ShufflerGeneration next, ShufflerGeneration previous) {
    return next.getPosition().getGeneration() == previous.getPosition().getGeneration()
        && next.getModel().equals(previous.getModel());
  }

  private static boolean isSampleDue(Generation generation, ShufflerQuality quality) {
    double minShare =
        hasImplausibleClusters(quality) || hasLowQuality(quality)
            ? MIN_CHANGED_SHARE_DURING_ALARM
            : MIN_CHANGED_SHARE;
    return countChanges(generation) - quality.getChangeCount()
        >= Math.max(1, minShare * generation.countLiveRecords());
  }

  private ShufflerQuality sampleQuality(Generation generation, View view)
      throws IOException, InterruptedException {
    Map<String, Double> estimates = models.estimateQuality(generation, view);
    ShufflerQuality.Builder quality =
        ShufflerQuality.newBuilder()
            .putAllEstimates(estimates)
            .setChangeCount(countChanges(generation));
    if (generation.countLiveRecords() >= MIN_RECORD_COUNT) {
      quality.setSufficientSample(ControlLinkageEstimates.getDefaultInstance());
    }
    return quality.build();
  }

  private static long countChanges(Generation generation) {
    return (long) generation.getPosition().getSerialCount() + generation.state().getRemovalCount();
  }
}
