package org.ruvale.circuit;

import static org.ruvale.mpc.party.ShareEquality.verifyEqualPlanes;
import static org.ruvale.mpc.party.ShareEquality.verifyEqualSums;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.crypto.tink.util.SecretBytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.ruvale.circuit.QueryCircuit.BatchResult;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.circuit.tally.FitPassProgram;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.plan.FitPass;

/**
 * Runs each step of a {@link QueryCircuit} twice, with fresh masks, and compares the secrets before
 * any is opened or cached. Every value of an additive share is valid, so nothing else can detect a
 * hardware or compiler fault in a gate or a sum. A difference is a {@link CorruptShareException}.
 *
 * <p>An array of additive shares, and the planes of a {@link UnitPlanes}, have two halves: the
 * first evaluation's, and then the second's. So their additions and transfers are redundant too.
 */
public record RedundantCircuit(QueryCircuit circuit) {
  public static final int EVALUATION_COUNT = 2;

  public int getPartialLength() {
    return EVALUATION_COUNT * circuit.getPartialLength();
  }

  /** Returns the size of the units of {@link #evaluateJobs}, unless a compaction overflows. */
  public long countUnitBytes(ChunkJob job) {
    return countDenseUnitBytes(job.chunk().slotCount(), job.countOutputWords());
  }

  private long countDenseUnitBytes(int slotCount, int wordCount) {
    return EVALUATION_COUNT * circuit.countDenseUnitBytes(slotCount, wordCount);
  }

  /** Returns the size of a chunk's units that is certain before the capacities open. */
  public long countMinUnitBytes(int slotCount, int wordCount) {
    return circuit.hasCapacity(wordCount) ? 0 : countDenseUnitBytes(slotCount, wordCount);
  }

  /** See {@link QueryCircuit#selectPersons}. */
  public List<SelectedChunk> selectPersons(Party party, List<Chunk> chunks, int batchIndex) {
    List<SelectedChunk> first = circuit.selectPersons(party, chunks, batchIndex);
    if (circuit.hasSelection()) {
      List<SelectedChunk> second = circuit.selectPersons(party, chunks, batchIndex + 1);
      verifyEqualPlanes(
          party,
          Lists.transform(first, selected -> selected.chunk().live()),
          Lists.transform(second, selected -> selected.chunk().live()),
          "the selection");
      verifyEqualSums(
          party,
          first.stream().mapToLong(SelectedChunk::countShare).toArray(),
          second.stream().mapToLong(SelectedChunk::countShare).toArray(),
          "the selection's counts");
    }
    return first;
  }

  /** See {@link QueryCircuit#samplePaddings}. */
  public List<Padding> samplePaddings(
      Party party, int chunkCount, SecretBytes operatorNoiseKey, byte[] layoutDigest) {
    List<Padding> first = circuit.samplePaddings(party, chunkCount, operatorNoiseKey, layoutDigest);
    List<Padding> second =
        circuit.samplePaddings(party, chunkCount, operatorNoiseKey, layoutDigest);
    verifyEqualSums(
        party,
        first.stream().mapToLong(Padding::additiveShare).toArray(),
        second.stream().mapToLong(Padding::additiveShare).toArray(),
        "the paddings");
    return first;
  }

  /** See {@link QueryCircuit#evaluateJobs}. The second evaluation has other roles. */
  public BatchResult evaluateJobs(Party party, List<ChunkJob> jobs, int batchIndex) {
    BatchResult first = circuit.evaluateJobs(party, jobs, batchIndex);
    return joinResults(party, first, circuit.evaluateJobs(party, jobs, batchIndex + 1));
  }

  /**
   * Like {@link #evaluateJobs}, but without units; a fit then needs {@link #recomputeFitTotals}.
   */
  public BatchResult tallyJobs(Party party, List<ChunkJob> jobs, int batchIndex) {
    BatchResult first = circuit.tallyJobs(party, jobs, batchIndex);
    return joinResults(party, first, circuit.tallyJobs(party, jobs, batchIndex + 1));
  }

  private static BatchResult joinResults(Party party, BatchResult first, BatchResult second) {
    verifyEqualSums(party, first.totals(), second.totals(), "a batch's totals");
    return new BatchResult(
        Longs.concat(first.totals(), second.totals()),
        first.overflowCount(),
        Streams.zip(first.units().stream(), second.units().stream(), RedundantCircuit::joinUnits)
            .toList());
  }

  /** Compares the halves of a sum of the totals of {@link #evaluateJobs}. */
  public static void verifyTotals(Party party, long[] partial) {
    verifyEqualHalves(party, partial, "the totals");
  }

  /** See {@link QueryCircuit#release}. Both evaluations have the same noise; one is returned. */
  public SharedPlane release(
      Party party, long[] partial, SecretBytes operatorNoiseKey, byte[] epochContentDigest) {
    verifyTotals(party, partial);
    SharedPlane first =
        circuit.release(party, getHalf(partial, 0), operatorNoiseKey, epochContentDigest);
    SharedPlane second =
        circuit.release(party, getHalf(partial, 1), operatorNoiseKey, epochContentDigest);
    verifyEqualPlanes(party, List.of(first), List.of(second), "the output");
    return first;
  }

  /** See {@link QueryCircuit#finishTotals}. */
  public long[] finishTotals(Party party, long[] partial) {
    return mapHalves(partial, half -> circuit.finishTotals(party, half));
  }

  /** See {@link QueryCircuit#sampleFitNoise}. */
  public long[] sampleFitNoise(
      Party party, FitPass pass, SecretBytes operatorNoiseKey, byte[] epochContentDigest) {
    return Longs.concat(
        circuit.sampleFitNoise(party, pass, operatorNoiseKey, epochContentDigest),
        circuit.sampleFitNoise(party, pass, operatorNoiseKey, epochContentDigest));
  }

  /**
   * See {@link FitPassProgram#computeTotals}. {@code parts} are from {@link #evaluateJobs}. Their
   * halves can have different units after a shuffle, so only the sums over all batches are equal;
   * {@link #openFitPass} compares those.
   */
  public static long[] computeFitTotals(
      Party party, FitPassProgram program, int batchIndex, List<UnitPlanes> parts) {
    long[][] totals = new long[EVALUATION_COUNT][];
    for (int half = 0; half < EVALUATION_COUNT; half++) {
      int dealer = QueryCircuit.assignRoles(party, batchIndex + half);
      totals[half] = program.computeTotals(party, dealer, getUnitHalves(parts, half));
    }
    return Longs.concat(totals);
  }

  /** Like {@link #computeFitTotals}, for the units of {@code jobs}, which it computes again. */
  public long[] recomputeFitTotals(
      Party party, FitPassProgram program, int batchIndex, List<ChunkJob> jobs) {
    return Longs.concat(
        circuit.recomputeFitTotals(party, program, jobs, batchIndex),
        circuit.recomputeFitTotals(party, program, jobs, batchIndex + 1));
  }

  /** Opens the noisy statistics of a pass, given additive shares of its totals and its noise. */
  public static long[] openFitPass(Party party, FitPass pass, long[] totals, long[] noise) {
    long[] statistics = mapHalves(totals, pass::computeStatistics);
    Arrays.setAll(statistics, index -> statistics[index] + noise[index]);
    verifyEqualHalves(party, statistics, "a fit's statistics");
    long[] opened = party.openSums(statistics);
    if (!Arrays.equals(getHalf(opened, 0), getHalf(opened, 1))) {
      throw new CorruptShareException("two openings of a fit's statistics differ");
    }
    return getHalf(opened, 0);
  }

  /** See {@link Derivation#derive}. */
  public static List<SharedPlane> derivePlanes(Party party, Derivation derivation, Chunk chunk) {
    List<SharedPlane> first = derivation.derive(party, chunk);
    verifyEqualPlanes(party, first, derivation.derive(party, chunk), "a derivation");
    return first;
  }

  /** Applies {@code function} to the first half of {@code shares}, and then to the second. */
  public static long[] mapHalves(long[] shares, UnaryOperator<long[]> function) {
    return Longs.concat(function.apply(getHalf(shares, 0)), function.apply(getHalf(shares, 1)));
  }

  private static void verifyEqualHalves(Party party, long[] shares, String valueName) {
    verifyEqualSums(party, getHalf(shares, 0), getHalf(shares, 1), valueName);
  }

  private static long[] getHalf(long[] words, int half) {
    int length = words.length / EVALUATION_COUNT;
    return Arrays.copyOfRange(words, half * length, (half + 1) * length);
  }

  /** The shuffles order the units differently, so their planes cannot be compared. */
  private static UnitPlanes joinUnits(UnitPlanes first, UnitPlanes second) {
    return new UnitPlanes(
        Stream.concat(first.planes().stream(), second.planes().stream()).toList(),
        first.wordCount());
  }

  /** Returns a view, because {@code parts} may copy each element on access. */
  private static List<UnitPlanes> getUnitHalves(List<UnitPlanes> parts, int half) {
    return Lists.transform(
        parts,
        units ->
            new UnitPlanes(
                Lists.partition(units.planes(), units.planes().size() / EVALUATION_COUNT).get(half),
                units.wordCount()));
  }
}
