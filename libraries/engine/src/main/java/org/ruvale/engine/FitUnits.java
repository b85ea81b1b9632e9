package org.ruvale.engine;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.engine.schedule.PrioritySemaphore;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * The units of a lease's Newton fits. A cohort's size is secret until the debit, so no refusal can
 * bound them. Those that do not fit into memory are therefore computed again in each step.
 *
 * @param retained grows as the other batches finish
 */
record FitUnits(List<UnitPlanes> retained, List<List<PlannedChunk>> recomputedBatches) {
  /** Divides {@code batches}. All three workers call it, and the leader decides. */
  static FitUnits planUnits(
      BatchRunner runner, QueryCircuit circuit, List<List<PlannedChunk>> batches) {
    long[] unitBytes =
        batches.stream()
            .mapToLong(
                batch -> batch.stream().mapToLong(x -> circuit.countUnitBytes(x.job())).sum())
            .toArray();
    BitSet recomputed =
        Arrays.stream(unitBytes).sum() == 0
            ? new BitSet()
            : runner.channel().shareLeaderChoice(() -> reserveUnits(runner, unitBytes));
    runner
        .worker()
        .metrics()
        .counter("ruvale.aggregator.recomputed.batches")
        .increment(recomputed.cardinality());
    return new FitUnits(new ArrayList<>(), recomputed.stream().mapToObj(batches::get).toList());
  }

  static FitUnits joinUnits(List<FitUnits> parts) {
    return new FitUnits(
        parts.stream().flatMap(part -> part.retained().stream()).toList(),
        parts.stream().flatMap(part -> part.recomputedBatches().stream()).toList());
  }

  /** Fails the lease if {@code unitBytes} exceeds the heap. The message omits the secret size. */
  static void checkSize(long unitBytes, long minHeapBytes) {
    if (unitBytes > minHeapBytes) {
      throw new SessionFailure(
          Kind.SHARD_TOO_LARGE,
          "The model's variables need more than %d MB on each available worker"
              .formatted(minHeapBytes >> 20));
    }
  }

  boolean isRecomputed(List<PlannedChunk> batch) {
    int chunkIndex = batch.getFirst().source().index();
    return recomputedBatches.stream().anyMatch(x -> x.getFirst().source().index() == chunkIndex);
  }

  /** Reserves memory until the session ends, and returns the batches that have got none. */
  private static BitSet reserveUnits(BatchRunner runner, long[] unitBytes) {
    BitSet recomputed = new BitSet();
    // Small batches come first, since their compactions cost the most for each unit.
    for (int index :
        IntStream.range(0, unitBytes.length)
            .boxed()
            .sorted(comparingLong(index -> unitBytes[index]))
            .toList()) {
      Optional<PrioritySemaphore.Permit> permit =
          runner
              .worker()
              .scheduler()
              .tryReserveUnits(unitBytes[index], runner.channel().getMinHeapBytes());
      permit.ifPresent(granted -> runner.links().addEndListener(_ -> granted.close()));
      recomputed.set(index, permit.isEmpty());
    }
    return recomputed;
  }
}
