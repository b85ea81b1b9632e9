package org.ruvale.shuffler.epoch;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.ruvale.wire.ControlBatch;

/**
 * The deferred batches that an epoch takes, each whole and never without a batch that it requires.
 * The <i>due</i> ones count as acknowledged rows under the {@link MixPolicy}, and can postpone the
 * epoch. The others are taken as far as the mix has room. Arrays and lists are by site index.
 */
public final class BatchSelection {
  private final MixPolicy policy;

  /** Each site's deferred batches, of which the epoch takes a prefix. */
  private final List<List<ControlBatch>> queues = new ArrayList<>();

  private final int[] dueCounts;
  private final int[] takenCounts;

  /**
   * What one site can add to the next epoch.
   *
   * @param batches its deferred batches, by ascending sequence
   * @param waitingRowCount its acknowledged rows that are in no epoch, without batches of
   *     withdrawals
   * @param hasConsented whether the site is exempt from the rule
   */
  public record Candidates(
      List<ControlBatch> batches, long waitingRowCount, boolean hasConsented) {}

  private BatchSelection(
      MixPolicy policy, List<Candidates> sites, BiPredicate<Integer, Long> canBeDue) {
    this.policy = policy;
    dueCounts = new int[sites.size()];
    takenCounts = new int[sites.size()];
    for (int site = 0; site < sites.size(); site++) {
      Candidates candidates = sites.get(site);
      List<ControlBatch> queue = new ArrayList<>();
      List<ControlBatch> optionalBatches = new ArrayList<>();
      Set<Long> optionalSequences = new HashSet<>();
      long rowCount = candidates.waitingRowCount();
      for (ControlBatch batch : candidates.batches()) {
        if (candidates.hasConsented()
            || (canBeDue.test(site, batch.getRowCount())
                && policy.isUsualBatch(site, batch.getRowCount(), rowCount)
                && batch.getRequiredSequencesList().stream()
                    .noneMatch(optionalSequences::contains))) {
          queue.add(batch);
          rowCount += batch.getRowCount();
        } else {
          optionalBatches.add(batch);
          optionalSequences.add(batch.getSequence());
        }
      }
      dueCounts[site] = queue.size();
      queue.addAll(optionalBatches);
      takenCounts[site] = queue.size();
      queues.add(queue);
    }
  }

  /**
   * Returns the selections to try, in order; the epoch is postponed if none satisfies the rule. In
   * the first, each batch that would be acknowledged now is due. In the second, only those of an
   * ordinary size are: an outage's backlog then postpones the epoch until it fits, and a backfill
   * postpones nothing. Once the window has elapsed, or if only withdrawals wait, a last one has no
   * due batch.
   */
  public static List<BatchSelection> listAlternatives(MixPolicy policy, List<Candidates> sites) {
    boolean canPostpone =
        !policy.hasWindowElapsed() && sites.stream().anyMatch(site -> site.waitingRowCount() > 0);
    List<BatchSelection> alternatives = new ArrayList<>();
    for (BiPredicate<Integer, Long> canBeDue :
        List.<BiPredicate<Integer, Long>>of(
            (_, _) -> true,
            policy::isOrdinaryBatch,
            (site, rowCount) -> canPostpone && policy.isOrdinaryBatch(site, rowCount))) {
      BatchSelection selection = new BatchSelection(policy, sites, canBeDue);
      if (alternatives.isEmpty()
          || !Arrays.equals(alternatives.getLast().dueCounts, selection.dueCounts)
          || !alternatives.getLast().queues.equals(selection.queues)) {
        alternatives.add(selection);
      }
    }
    return alternatives;
  }

  public List<ControlBatch> listDueBatches(int site) {
    return queues.get(site).subList(0, dueCounts[site]);
  }

  /** Returns the due batches, and the optional ones that have not been dropped. */
  public List<ControlBatch> listTakenBatches(int site) {
    return queues.get(site).subList(0, takenCounts[site]);
  }

  boolean hasOptionalBatches() {
    return !Arrays.equals(dueCounts, takenCounts);
  }

  /**
   * Drops optional batches until the rest fit beside the {@code required} records, which include
   * the due ones. Each of their rows counts as a record. Returns the records of the mix.
   */
  @CanIgnoreReturnValue
  public long[] fitBatches(long[] required) {
    long[] mix = new long[required.length];
    do {
      Arrays.setAll(
          mix,
          site ->
              required[site]
                  + countRows(queues.get(site).subList(dueCounts[site], takenCounts[site])));
    } while (dropExcessBatches(required, mix));
    return mix;
  }

  /** Drops the last optional batch of each site with too much of {@code mix}, if there is one. */
  boolean dropExcessBatches(long[] required, long[] mix) {
    long[] allowed = policy.fillMix(required, mix);
    boolean hasDropped = false;
    for (int site = 0; site < mix.length; site++) {
      if (allowed[site] < mix[site] && takenCounts[site] > dueCounts[site]) {
        takenCounts[site]--;
        hasDropped = true;
      }
    }
    return hasDropped;
  }

  public static long countRows(List<ControlBatch> batches) {
    return batches.stream().mapToLong(ControlBatch::getRowCount).sum();
  }
}
