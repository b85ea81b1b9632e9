package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.compact.FirstMemberCompaction;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.compact.PlaneTable;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.plan.Plan;

/**
 * A fault of one party gives the correct output or an exception, and no fault gives no exception.
 */
class FaultCheckTest {
  private static final int FAULT_COUNT = 40;
  private static final byte[] DIGEST = {1};

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ruvale.planCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyRouteGivesTheReferenceTotalsWithoutAnAlarm(int seed) {
    Random random = new Random(seed * 15_485_863L);
    Plan plan = TestPlans.addSelection(TestPlans.generatePlan(random));
    List<TestBucket> buckets =
        Arrays.stream(new int[][] {{1, 9_000}, {2, 2_000}, {3, 700}, {12, 65}})
            .map(
                shape -> TestBucket.generate(random, shape[0], shape[1], TestPlans::generateRecord))
            .toList();

    List<long[]> shares =
        new InMemoryNetwork()
            .runParties(party -> {
              var circuit = new QueryCircuit(plan, party.getIndex());
              List<Chunk> chunks =
                  buckets.stream().map(x -> x.createChunk(plan, party.getIndex(), 1)).toList();
              circuit.getCohort().selectPersons(party, chunks, seed);
              circuit
                  .listDerivations()
                  .forEach(x -> QueryCircuit.derivePlanes(party, x, chunks.getLast()));
              List<ChunkJob> jobs =
                  TestRuns.planJobs(
                      party,
                      circuit,
                      chunks,
                      (chunk, capacity) ->
                          new ChunkJob(
                              chunk,
                              new Route(
                                  seed % 2 == 0
                                      ? null
                                      : GroupSchedule.listSchedules(capacity.value(), 1e-11)
                                          .get(seed % 9),
                                  ShuffleStage.values()[(seed + chunk.slotCount()) % 3]),
                              capacity,
                              seed));
              return circuit.finishTotals(party, circuit.evaluateJobs(party, jobs, seed).totals());
            });

    long[] expected = ReferenceEvaluator.computeTotals(plan, buckets);
    for (int index = 0; index < expected.length; index++) {
      assertThat(shares.get(0)[index] + shares.get(1)[index] + shares.get(2)[index])
          .isEqualTo(expected[index]);
    }
  }

  @Test
  void aChangedWordOfTheTotalsIsDetected() {
    Plan plan = SampleQuery.RATE.compilePlan();

    assertThatThrownBy(() ->
            new InMemoryNetwork()
                .runParties(party -> {
                  var circuit = new QueryCircuit(plan, party.getIndex());
                  long[] totals = new long[circuit.getPartialLength()];
                  totals[0] ^= party.getIndex() == 1 ? 1L << 20 : 0;
                  return circuit
                      .getRelease()
                      .release(party, totals, TestRuns.createKeys(party.getIndex()), DIGEST);
                }))
        .isInstanceOf(CorruptShareException.class);
  }

  @Test
  void unitsOfAFitWithoutACapacityAreKnownBeforeTheDebit() {
    assertMinUnitBytesAreRetained(640);
  }

  private static void assertMinUnitBytesAreRetained(int personCount) {
    Plan plan =
        SampleQuery.compilePlan(
            """
            index: {select: all, limit: 2, where: "cost > 0"}
            variables:
              age: {aggregate: index, value: age}
              died: {aggregate: index, value: record_type = 'death'}
            measure:
              type: logistic_regression
              outcome: died
              covariates: {age: {value: age, min: 0, max: 90}}
            epsilon: 1
            """);
    TestBucket bucket =
        TestBucket.generate(
            new Random(1),
            3,
            personCount,
            _ -> plan.columns().stream().mapToLong(x -> x.getRange().max()).toArray());

    List<Long> retainedBytes =
        new InMemoryNetwork()
            .runParties(party -> {
              var circuit = new QueryCircuit(plan, party.getIndex());
              List<Chunk> chunks = List.of(bucket.createChunk(plan, party.getIndex(), 1));
              var jobs = TestRuns.planDenseJobs(party, circuit, chunks);
              return circuit.evaluateJobs(party, jobs, 0).units().stream()
                  .mapToLong(UnitPlanes::countBytes)
                  .sum();
            });

    var circuit = new QueryCircuit(plan, 0);
    assertThat(retainedBytes.getFirst())
        .isPositive()
        .isEqualTo(circuit.countMinUnitBytes(3, personCount / Long.SIZE));
  }

  @ParameterizedTest
  @EnumSource(names = {"RATE", "MEAN", "REGRESSION"})
  void aCorruptByteAtARandomStepNeverChangesTheOutput(SampleQuery query) {
    Plan plan = query.compilePlan();
    Random random = new Random(1);
    TestBucket bucket =
        TestBucket.generate(
            random,
            3,
            6_400,
            _ ->
                plan.columns().stream()
                    .mapToLong(x -> random.nextLong(x.getRange().min(), x.getRange().max() + 1))
                    .toArray());
    List<Chunk> chunks =
        IntStream.range(0, Party.COUNT).mapToObj(x -> bucket.createChunk(plan, x, 1)).toList();
    Function<Party, long[]> evaluate =
        party -> {
          QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
          var jobs = TestRuns.planDenseJobs(party, circuit, List.of(chunks.get(party.getIndex())));
          long[] totals = circuit.evaluateJobs(party, jobs, 0).totals();
          return circuit
              .getRelease()
              .release(party, totals, TestRuns.createKeys(party.getIndex()), DIGEST)
              .own();
        };
    long[] expected = computeOutput(new InMemoryNetwork(), evaluate, 0, -1);

    assertThat(listUndetectedOutputs(evaluate))
        .hasSizeLessThan(FAULT_COUNT / 2)
        .allMatch(x -> Arrays.equals(x, expected));
  }

  /** Otherwise one party would go on with all persons, and the others with the compact table. */
  @Test
  void aDisagreementOnAnOverflowIsDetected() {
    Function<Party, long[]> compactTable =
        party -> {
          var table = new PlaneTable(64, SharedPlane.allocate(64), List.of());
          var input = new FirstMemberCompaction.Input(table, new GroupSchedule(1, List.of(2)), 1);
          try (PlanePool pool = PlanePool.acquire()) {
            FirstMemberCompaction.compactTables(party, List.of(input), pool);
          }
          return new long[0];
        };
    InMemoryNetwork network = new InMemoryNetwork();
    computeOutput(network, compactTable, 0, -1);
    long digestByteIndex = network.getSentBytes(0) - 2 * PairKeys.KEY_BYTES - 20;

    assertThatThrownBy(() -> computeOutput(new InMemoryNetwork(), compactTable, 0, digestByteIndex))
        .isInstanceOf(CorruptShareException.class);
  }

  private static List<long[]> listUndetectedOutputs(Function<Party, long[]> protocol) {
    InMemoryNetwork network = new InMemoryNetwork();
    computeOutput(network, protocol, 0, -1);
    Random random = new Random(2);
    List<long[]> outputs = new ArrayList<>();
    for (int fault = 0; fault < FAULT_COUNT; fault++) {
      int partyIndex = fault % Party.COUNT;
      long byteIndex = random.nextLong(network.getSentBytes(partyIndex));
      try {
        outputs.add(computeOutput(new InMemoryNetwork(), protocol, partyIndex, byteIndex));
      } catch (CorruptShareException _) {
        // A detected fault has no output.
      }
    }
    return outputs;
  }

  /** The keys are fixed, so each fault has the same effect in every run. */
  private static long[] computeOutput(
      InMemoryNetwork network, Function<Party, long[]> protocol, int faultyParty, long byteIndex) {
    List<long[]> shares =
        network.runParties(outer -> {
          int index = outer.getIndex();
          Link link = network.createLink(index);
          byte[] key = new byte[PairKeys.KEY_BYTES];
          Arrays.fill(key, (byte) index);
          PairKeys keys = PairKeys.exchange(link, key);
          return protocol.apply(
              new Party(index, new FaultyLink(link, index == faultyParty ? byteIndex : -1), keys));
        });
    long[] output = new long[shares.getFirst().length];
    Arrays.setAll(output, i -> shares.get(0)[i] ^ shares.get(1)[i] ^ shares.get(2)[i]);
    return output;
  }

  /** Inverts one of the sent bytes, or none if its index is negative. */
  private static final class FaultyLink implements Link {
    private final Link link;
    private long remainingByteCount;

    FaultyLink(Link link, long byteIndex) {
      this.link = link;
      remainingByteCount = byteIndex;
    }

    @Override
    public void send(Peer peer, MemorySegment bytes) {
      byte[] copy = bytes.toArray(ValueLayout.JAVA_BYTE);
      if (remainingByteCount >= 0 && remainingByteCount < copy.length) {
        copy[(int) remainingByteCount] ^= (byte) -1;
      }
      remainingByteCount -= copy.length;
      link.send(peer, MemorySegment.ofArray(copy));
    }

    @Override
    public void flush() {
      link.flush();
    }

    @Override
    public void receive(Peer peer, MemorySegment bytes) {
      link.receive(peer, bytes);
    }
  }
}
