package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.ruvale.protocol.wire.ControlLinkageEstimates;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.protocol.wire.ShufflerQuality;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the estimated quality to each epoch before its publication. */
final class QualityMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(QualityMonitor.class);
  private static final RandomGenerator RANDOM = new SecureRandom();

  static final String PRECISION = "estimated_precision";
  static final String RECALL = "estimated_recall";
  static final String PERSON_COUNT_ERROR = "estimated_person_count_error";
  private static final String IMPLAUSIBLE_CLUSTER_SHARE = "implausible_cluster_share";

  /** Fewer records give no usable estimate. */
  private static final int MIN_RECORD_COUNT = 1_000;

  /** One person has up to 276 sampled pairs, a tenth of a rounding step of this many pairs. */
  private static final int MIN_PUBLISHED_RECORD_COUNT = 300_000;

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
        if (isContinued) {
          retainReleasedEstimates(quality, previous.getQuality(), next.countLiveRecords());
        }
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

  /** Returns the estimates for results, unless one person's records could visibly move them. */
  static Optional<ControlLinkageEstimates> findPublishedEstimates(
      ShufflerQuality quality, int recordCount) {
    return quality.hasReleased() && recordCount >= MIN_PUBLISHED_RECORD_COUNT
        ? Optional.of(quality.getReleased())
        : Optional.empty();
  }

  static boolean hasImplausibleClusters(ShufflerQuality quality) {
    return quality.getEstimatesOrDefault(IMPLAUSIBLE_CLUSTER_SHARE, 0)
        > MAX_IMPLAUSIBLE_CLUSTER_SHARE;
  }

  /** Returns whether the estimates show so many wrong links that most results are biased. */
  static boolean hasLowQuality(ShufflerQuality quality) {
    return quality.hasReleased()
        && (Math.min(quality.getEstimatesOrThrow(PRECISION), quality.getEstimatesOrThrow(RECALL))
                < MIN_PRECISION_AND_RECALL
            || Math.abs(quality.getEstimatesOrThrow(PERSON_COUNT_ERROR)) > MAX_PERSON_COUNT_ERROR);
  }

  /**
   * Rounds to thousandths, in steps of {@code step}, up or down at random and without bias. Under a
   * fixed rule, one person's records could decide the result.
   */
  static int roundRandomly(double value, int step, RandomGenerator random) {
    return step * (int) Math.floor(1000 * value / step + random.nextDouble());
  }

  /**
   * Keeps what researchers see through the frequent samples of an alarm, until it ends or begins.
   * Two values that are a few records apart could show one person's records.
   */
  static void retainReleasedEstimates(
      ShufflerQuality.Builder quality, ShufflerQuality previous, long recordCount) {
    long changeCount = quality.getChangeCount() - previous.getReleasedChangeCount();
    if (previous.hasReleased()
        && quality.hasReleased()
        && changeCount < MIN_CHANGED_SHARE * recordCount
        && hasLowQuality(previous) == hasLowQuality(quality.build())) {
      quality
          .setReleased(previous.getReleased())
          .setReleasedChangeCount(previous.getReleasedChangeCount());
    }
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
            .setReleasedChangeCount(countChanges(generation))
            .setChangeCount(countChanges(generation));
    if (generation.countLiveRecords() >= MIN_RECORD_COUNT) {
      quality.setReleased(
          ControlLinkageEstimates.newBuilder()
              .setPrecisionPermille(
                  roundRandomly(quality.getEstimatesOrThrow(PRECISION), 10, RANDOM))
              .setRecallPermille(roundRandomly(quality.getEstimatesOrThrow(RECALL), 10, RANDOM))
              .setPersonCountErrorPermille(
                  roundRandomly(quality.getEstimatesOrThrow(PERSON_COUNT_ERROR), 5, RANDOM)));
    }
    return quality;
  }

  private static long countChanges(Generation generation) {
    return (long) generation.getPosition().getSerialCount() + generation.state().getRemovalCount();
  }
}
