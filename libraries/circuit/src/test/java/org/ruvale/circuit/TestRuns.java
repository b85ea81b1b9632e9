package org.ruvale.circuit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.query.plan.Plan;

/** One party's steps before {@link QueryCircuit#evaluateJobs}. */
final class TestRuns {
  private TestRuns() {}

  static NoiseKeys createKeys(int partyIndex) {
    return createKeys(partyIndex, index -> index);
  }

  /** Returns a party's two of the three keys that {@code getKeyByte} gives. */
  static NoiseKeys createKeys(int partyIndex, IntUnaryOperator getKeyByte) {
    IntFunction<byte[]> createKey =
        index ->
            Arrays.copyOf(new byte[] {(byte) getKeyByte.applyAsInt(index)}, PairKeys.KEY_BYTES);
    return new NoiseKeys(
        new PairKeys(
            createKey.apply(partyIndex), createKey.apply(Peer.PREVIOUS.getIndex(partyIndex))));
  }

  static List<ChunkJob> planDenseJobs(Party party, QueryCircuit circuit, List<Chunk> chunks) {
    return circuit.getCohort().selectPersons(party, chunks, 0).stream()
        .map(selected -> ChunkJob.createDense(selected.chunk()))
        .toList();
  }

  /** Opens the capacity of each chunk that has one, and passes it to {@code createJob}. */
  static List<ChunkJob> planJobs(
      Party party,
      QueryCircuit circuit,
      List<Chunk> chunks,
      BiFunction<Chunk, Capacity, ChunkJob> createJob) {
    List<SelectedChunk> selected = circuit.getCohort().selectPersons(party, chunks, 0);
    NoiseKeys operatorKey = createKeys(party.getIndex());
    List<Padding> paddings =
        circuit.getCohort().samplePaddings(party, chunks.size(), operatorKey, new byte[1]);
    List<Capacity> capacities = CohortCircuit.openCapacities(party, selected, paddings);
    List<ChunkJob> jobs = new ArrayList<>();
    for (int index = 0; index < chunks.size(); index++) {
      Chunk chunk = selected.get(index).chunk();
      jobs.add(
          circuit.getCohort().hasCapacity(chunk.wordCount())
              ? createJob.apply(chunk, capacities.get(index))
              : ChunkJob.createDense(chunk));
    }
    return jobs;
  }

  /** Every chunk is compacted, so that the circuits see secret slots and only selected persons. */
  static long[] computeCompactedTotals(Plan plan, List<TestBucket> buckets, ShuffleStage stage) {
    List<long[]> shares =
        new InMemoryNetwork()
            .runParties(party -> {
              QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
              List<Chunk> chunks =
                  buckets.stream().map(x -> x.createChunk(plan, party.getIndex(), 1)).toList();
              var route = new Route(null, stage);
              List<ChunkJob> jobs =
                  plan.selection() == null
                      ? planDenseJobs(party, circuit, chunks)
                      : planJobs(
                          party,
                          circuit,
                          chunks,
                          (chunk, capacity) -> new ChunkJob(chunk, route, capacity, 1));
              return SumChecksum.removeChecksum(
                  circuit.finishTotals(party, circuit.evaluateJobs(party, jobs, 0).totals()));
            });
    return IntStream.range(0, shares.getFirst().length)
        .mapToLong(index -> shares.stream().mapToLong(share -> share[index]).sum())
        .toArray();
  }
}
