package org.ruvale.circuit;

import static java.util.Objects.requireNonNull;
import static org.ruvale.circuit.Stages.assignRoles;
import static org.ruvale.circuit.Stages.deriveNoiseKeys;
import static org.ruvale.circuit.Stages.finishStage;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.record.SelectionProgram;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.ShareChecksum;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.query.plan.CapacityNoise;
import org.ruvale.query.plan.Plan;

/** The first stage of a {@link QueryCircuit}: selects persons, and opens their padded counts. */
public final class CohortCircuit {
  private static final String PADDING_LABEL = "ruvale padding v1";

  private final Plan plan;
  private final ProgramCache.Programs programs;

  CohortCircuit(Plan plan, ProgramCache.Programs programs) {
    this.plan = plan;
    this.programs = programs;
  }

  /** Returns whether a chunk is so much larger than its padding that a compaction can pay. */
  public boolean hasCapacity(int wordCount) {
    Plan.Selection selection = plan.selection();
    return selection != null
        && (long) wordCount * Long.SIZE > 2 * selection.capacityNoise().offset();
  }

  /**
   * Applies the plan's selection, if it has one. Nothing is opened.
   *
   * @param batchIndex any number that the parties agree on; it rotates their roles
   */
  public List<SelectedChunk> selectPersons(Party party, List<Chunk> chunks, int batchIndex) {
    if (programs.selection().isEmpty()) {
      party.verify();
      return chunks.stream().map(chunk -> new SelectedChunk(chunk, 0)).toList();
    }
    int dealer = assignRoles(party, batchIndex);
    SelectionProgram selection = programs.selection().orElseThrow();
    List<SharedPlane> members = selection.selectPersons(party, chunks);
    List<SharedPlane> counted =
        members.stream().filter(plane -> hasCapacity(plane.own().length)).toList();
    long[] checkedCounts =
        LocalReplay.computeSums(
            party, nested -> SelectionProgram.countLanes(nested, dealer, counted));
    members.forEach(party.getSyndrome()::addPlane);
    SelfTest.PACKED_LANES.replayTranscripts(party);
    party.verify();
    long[] counts = SumChecksum.removeChecksum(checkedCounts);
    List<SelectedChunk> selected = new ArrayList<>();
    for (int index = 0, countIndex = 0; index < chunks.size(); index++) {
      Chunk chunk = chunks.get(index);
      selected.add(
          new SelectedChunk(
              chunk.restrict(
                  members.get(index), programs.records().listRequiredColumns(chunk.getShape())),
              hasCapacity(chunk.wordCount()) ? counts[countIndex++] : 0));
    }
    return selected;
  }

  /**
   * Returns one padding for each chunk of a layout. They are a function of the three operators'
   * keys, the plan's digest and {@code layoutDigest}, so a rerun opens the same capacities.
   *
   * @param layoutDigest determines each chunk's persons and their records
   */
  public List<Padding> samplePaddings(
      Party party, int chunkCount, NoiseKeys operatorKeys, byte[] layoutDigest) {
    CapacityNoise noise = requireNonNull(plan.selection()).capacityNoise();
    List<Padding> paddings =
        LocalReplay.runProtocol(
            party,
            nested -> {
              NoiseKeys keys = deriveNoiseKeys(plan, PADDING_LABEL, operatorKeys, layoutDigest);
              return Padding.sample(
                  nested, keys, noise.scale(), noise.offset(), noise.width(), chunkCount);
            },
            samples ->
                LocalReplay.digestWords(
                    samples.stream()
                        .flatMapToLong(
                            x -> LongStream.of(x.additiveShare(), x.ownBits(), x.previousBits()))
                        .toArray()));
    return finishStage(party, paddings, EnumSet.of(SelfTest.NOISE, SelfTest.COUNTS));
  }

  /** Opens each chunk's count plus its padding, in two rounds. The debit must be durable. */
  public static List<Capacity> openCapacities(
      Party party, List<SelectedChunk> chunks, List<Padding> paddings) {
    long[] values =
        party.openSums(
            IntStream.range(0, chunks.size())
                .mapToLong(i -> chunks.get(i).countShare() + paddings.get(i).additiveShare())
                .toArray());
    ShareChecksum.verifyPublicWords(party, values);
    List<Capacity> capacities = new ArrayList<>();
    for (int index = 0; index < values.length; index++) {
      Padding padding = paddings.get(index);
      long laneCount = (long) chunks.get(index).chunk().wordCount() * Long.SIZE;
      if (values[index] < 0 || values[index] >= laneCount + (1L << padding.width())) {
        throw new CorruptShareException("a capacity is outside its range");
      }
      capacities.add(new Capacity((int) values[index], padding));
    }
    return capacities;
  }
}
