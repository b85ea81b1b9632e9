package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ruvale.shuffler.epoch.BatchSelection.Candidates;
import org.ruvale.wire.ControlBatch;

/** Two sites that send 90,000 and 10,000 rows an interval. Only the second has deferred batches. */
class BatchSelectionTest {
  @Test
  void backfillPostponesNothingAndIsTakenOnlyWhole() {
    List<ControlBatch> backfill = List.of(createBatch(0, 200_000));
    assertThat(selectBatches(1, backfill, false)).contains(List.of());
    assertThat(selectBatches(1, backfill, true)).contains(backfill);
  }

  @Test
  void batchIsNeverTakenWithoutOneThatItRequires() {
    ControlBatch independent = createBatch(2, 100);
    ControlBatch dependent = createBatch(1, 100).toBuilder().addRequiredSequences(0).build();
    assertThat(selectBatches(1, List.of(createBatch(0, 200_000), dependent, independent), false))
        .contains(List.of(independent));
  }

  @Test
  void backlogOfOrdinaryBatchesIsPublishedBesideSteadyVolumes() {
    List<ControlBatch> deferred = new ArrayList<>(List.of(createBatch(0, 900_000)));
    LongStream.rangeClosed(1, 14).forEach(sequence -> deferred.add(createBatch(sequence, 10_000)));
    int intervalCount = 0;
    for (int day = 0; day < 3 * MixPolicy.WINDOW_INTERVAL_COUNT; day++) {
      Optional<List<ControlBatch>> taken = selectBatches(++intervalCount, deferred, false);
      assertThat(intervalCount).isLessThan(MixPolicy.WINDOW_INTERVAL_COUNT);
      if (taken.isPresent()) {
        deferred.removeAll(taken.get());
        intervalCount = 0;
      }
    }
    assertThat(deferred).containsExactly(createBatch(0, 900_000));
  }

  @Test
  void backlogDoesNotPostponeWithdrawalsAlone() {
    var policy =
        new MixPolicy(new long[] {90_000_000, 10_000_000}, List.of(2_520_000.0, 280_000.0), 1);
    BatchSelection last =
        BatchSelection.listAlternatives(
                policy,
                List.of(
                    new Candidates(List.of(), 0, false),
                    new Candidates(List.of(createBatch(0, 10_000)), 0, false)))
            .getLast();
    assertThat(last.listDueBatches(1)).isEmpty();
    assertThat(last.fitBatches(new long[2])).containsOnly(0);
  }

  /** Returns the second site's deferred batches in the epoch; nothing if it is postponed. */
  private static Optional<List<ControlBatch>> selectBatches(
      int intervalCount, List<ControlBatch> deferred, boolean hasConsented) {
    var policy =
        new MixPolicy(
            new long[] {90_000_000, 10_000_000}, List.of(2_520_000.0, 280_000.0), intervalCount);
    long[] waiting = {90_000L * intervalCount, 10_000L * intervalCount};
    for (BatchSelection selection :
        BatchSelection.listAlternatives(
            policy,
            List.of(
                new Candidates(List.of(), waiting[0], false),
                new Candidates(deferred, waiting[1], hasConsented)))) {
      long[] required = {
        waiting[0], waiting[1] + BatchSelection.countRows(selection.listDueBatches(1))
      };
      long[] mix = selection.fitBatches(required);
      if (hasConsented || policy.listSingledOutSites(required, mix, _ -> true).isEmpty()) {
        return Optional.of(selection.listTakenBatches(1));
      }
    }
    return Optional.empty();
  }

  private static ControlBatch createBatch(long sequence, long rowCount) {
    return ControlBatch.newBuilder().setSequence(sequence).setRowCount(rowCount).build();
  }
}
