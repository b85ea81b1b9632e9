package org.ruvale.circuit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.ruvale.circuit.QueryCircuit.BatchResult;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.circuit.tally.FitPassProgram;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Plan;

/**
 * One query on one route, from the selection to the output, with fixed keys. The last query is a
 * Newton step. It maps the index of the faulty party and its fault to the output.
 */
public final class FaultScenario implements BiFunction<Integer, FaultInjector, long[]> {
  static final int ROUTE_COUNT = 6;
  static final int COUNT = (SampleQuery.values().length + 1) * ROUTE_COUNT;

  private static final byte[] DIGEST = {1};

  private final int routeIndex;
  private final Plan plan;
  private final FitPass pass;
  private final List<TestBucket> buckets;

  public FaultScenario(int index) {
    routeIndex = index % ROUTE_COUNT;
    boolean isFit = index / ROUTE_COUNT == SampleQuery.values().length;
    plan =
        isFit
            ? SampleQuery.compilePlan(FitPassProgramTest.SELECTIVE_FIT)
            : SampleQuery.values()[index / ROUTE_COUNT].compilePlan();
    pass = isFit ? FitPassProgramTest.recordPasses(plan, 1_000, new ArrayList<>()).getLast() : null;
    Random random = new Random(1);
    Function<Random, long[]> createRecord =
        _ ->
            plan.columns().stream()
                .mapToLong(x -> random.nextLong(x.getRange().min(), x.getRange().max() + 1))
                .toArray();
    // The second bucket has so few persons that its lanes are packed.
    buckets =
        List.of(
            TestBucket.generate(random, 3, 6_400, createRecord),
            TestBucket.generate(random, 40, 13, createRecord));
  }

  @Override
  public long[] apply(Integer faultyParty, FaultInjector injector) {
    InMemoryNetwork network = new InMemoryNetwork();
    List<List<long[]>> shares =
        network.runParties(outer -> {
          int index = outer.getIndex();
          Link link = network.createLink(index);
          byte[] key = new byte[PairKeys.KEY_BYTES];
          Arrays.fill(key, (byte) index);
          Party party = new Party(index, link, PairKeys.exchange(link, key));
          QueryCircuit circuit = new QueryCircuit(plan, index);
          List<Chunk> chunks = buckets.stream().map(x -> x.createChunk(plan, index, 1)).toList();
          if (index == faultyParty) {
            injector.install();
          }
          return runParty(party, circuit, chunks);
        });
    return openOutput(shares);
  }

  /** Returns the own and the previous share of the output. */
  private List<long[]> runParty(Party party, QueryCircuit circuit, List<Chunk> chunks) {
    List<ChunkJob> jobs =
        TestRuns.planJobs(
            party,
            circuit,
            chunks,
            (chunk, capacity) -> {
              GroupSchedule schedule =
                  GroupSchedule.listSchedules(capacity.value(), 1e-11).getLast();
              var stage = ShuffleStage.values()[routeIndex / 2];
              return new ChunkJob(
                  chunk, new Route(routeIndex % 2 == 0 ? null : schedule, stage), capacity, 1);
            });
    BatchResult result = circuit.evaluateJobs(party, jobs, 0);
    var key = TestRuns.createKeys(party.getIndex());
    if (pass == null) {
      var output = circuit.getRelease().release(party, result.totals(), key, DIGEST);
      return List.of(output.own(), output.previous());
    }
    var program = new FitPassProgram(plan.tabulation(), pass, party.getIndex());
    long[] totals = QueryCircuit.computeFitTotals(party, program, 1, result.units());
    long[] noise = circuit.sampleFitNoise(party, pass, key, DIGEST);
    long[] opened = QueryCircuit.openFitPass(party, pass, totals, noise);
    return List.of(opened, opened);
  }

  /** Like a gateway, compares the two copies of each share. */
  private static long[] openOutput(List<List<long[]>> shares) {
    long[] output = new long[shares.getFirst().getFirst().length];
    for (int index = 0; index < Party.COUNT; index++) {
      long[] share = shares.get(index).getFirst();
      if (!Arrays.equals(share, shares.get((index + 1) % Party.COUNT).getLast())) {
        throw new IllegalStateException("the copies of output share " + index + " differ");
      }
      Arrays.setAll(output, word -> output[word] ^ share[word]);
    }
    return output;
  }
}
