package org.ruvale.circuit;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.RoutePlanner;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.circuit.record.RecordProgram;
import org.ruvale.circuit.tally.TallyProgram;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.query.plan.Plan;

/** The second stage of a {@link QueryCircuit}: chooses each chunk's route from public values. */
public final class JobPlanner {
  private final Plan plan;
  private final RecordProgram records;
  private final TallyProgram tally;

  JobPlanner(Plan plan, ProgramCache.Programs programs) {
    this.plan = plan;
    records = programs.records();
    tally = programs.tally();
  }

  /**
   * Returns the cheapest way to evaluate a selected chunk.
   *
   * @param isInRandomOrder whether the persons' order is uniformly random and unknown to
   *     researchers, as a first-member compaction requires
   */
  public ChunkJob planJob(Chunk chunk, Capacity capacity, boolean isInRandomOrder, long groupSeed) {
    double overflowProbability =
        requireNonNull(plan.selection()).capacityNoise().overflowProbability();
    List<GroupSchedule> schedules =
        isInRandomOrder
            ? GroupSchedule.listSchedules(capacity.value(), overflowProbability)
            : List.of();
    return Stream.of(chunk, removeRedundantMatrices(chunk))
        .map(x ->
            new ChunkJob(x, createPlanner(x).chooseRoute(capacity, schedules), capacity, groupSeed))
        .min(Comparator.comparingDouble(job -> estimateJob(job).cost()))
        .orElseThrow();
  }

  public RoutePlanner.Estimate estimateJob(ChunkJob job) {
    return createPlanner(job.chunk()).estimateRoute(job.route(), job.capacity());
  }

  /** Returns a key that is equal for jobs that share all their rounds in a batch. */
  public String getRoundKey(ChunkJob job) {
    return job.route().getName() + records.getUsedPlanes(job.chunk().getShape());
  }

  /** If a compaction must move the dates anyway, comparing them can cost less than their matrix. */
  private Chunk removeRedundantMatrices(Chunk chunk) {
    return chunk.removeDerived(
        records.listDerivations().stream()
            .filter(derivation -> chunk.columns().keySet().containsAll(derivation.listColumns()))
            .map(Derivation::getKey)
            .toList());
  }

  private RoutePlanner createPlanner(Chunk chunk) {
    Chunk.Shape shape = chunk.getShape();
    BitSet usedPlanes = records.getUsedPlanes(shape);
    return new RoutePlanner(
        chunk.wordCount(),
        records.removeUnreadPlanes(chunk).toTable().fields().stream()
            .mapToLong(field -> field.rowCount())
            .sum(),
        records.getSentBitsPerPerson(shape),
        records.getRoundCount(shape),
        (long) records.countUnits(shape.slotCount()) * usedPlanes.cardinality(),
        estimateTallyBitsPerPerson(shape));
  }

  double estimateTallyBitsPerPerson(Chunk.Shape shape) {
    return records.countUnits(shape.slotCount())
        * tally.estimateSentBitsPerUnit(records.getUsedPlanes(shape));
  }
}
