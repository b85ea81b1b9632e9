package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.ruvale.circuit.QueryCircuit.BatchResult;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.plan.Plan;

/** Every route gives the totals of the plaintext reference, which knows no selection. */
class CompactionTest {
  private static final GroupSchedule TOO_SHORT_SCHEDULE = new GroupSchedule(1, List.of(1));

  private record Outcome(long[] totals, int overflowCount, List<ChunkJob> jobs) {}

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ruvale.planCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyRouteGivesTheReferenceTotals(int seed) {
    Random random = new Random(seed * 7_919L);
    Plan plan = TestPlans.addSelection(TestPlans.generatePlan(random));
    List<TestBucket> buckets = generateBuckets(random);
    long[] expected = ReferenceEvaluator.computeTotals(plan, buckets);

    // The three routes of a batch differ, and move on by one chunk with each seed.
    for (boolean extractsMembers : List.of(false, true)) {
      Outcome outcome =
          runPlan(
              new InMemoryNetwork(),
              plan,
              buckets,
              (chunk, capacity) ->
                  createJob(
                      chunk,
                      capacity,
                      extractsMembers ? getSchedule(capacity, seed) : null,
                      ShuffleStage.values()[(seed + chunk.slotCount()) % 3]));
      assertThat(outcome.totals()).isEqualTo(expected);
      assertThat(outcome.overflowCount()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void anOverflowFallsBackAndDropsNobody(ShuffleStage stage) {
    Random random = new Random(5);
    Plan plan = TestPlans.addSelection(TestPlans.generatePlan(random));
    List<TestBucket> buckets = generateBuckets(random);
    Outcome outcome =
        runPlan(
            new InMemoryNetwork(),
            plan,
            buckets,
            (chunk, capacity) -> createJob(chunk, capacity, TOO_SHORT_SCHEDULE, stage));

    assertThat(outcome.overflowCount()).isGreaterThan(1);
    assertThat(outcome.totals()).isEqualTo(ReferenceEvaluator.computeTotals(plan, buckets));
  }

  /** Schedules of several passes and bundles overflow in some chunks, and not in others. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void anOverflowOfAnyScheduleGivesTheReferenceTotals(int seed) {
    Random random = new Random(seed * 104_729L);
    Plan plan = TestPlans.addSelection(TestPlans.generatePlan(random));
    List<TestBucket> buckets = generateBuckets(random);
    var schedule = new GroupSchedule(1 << seed % 3, List.of(2, 3, 5).subList(0, 1 + seed / 3 % 3));

    Outcome outcome =
        runPlan(
            new InMemoryNetwork(),
            plan,
            buckets,
            (chunk, capacity) ->
                createJob(
                    chunk,
                    capacity,
                    schedule,
                    ShuffleStage.values()[(seed / 9 + chunk.slotCount()) % 3]));

    assertThat(outcome.totals()).isEqualTo(ReferenceEvaluator.computeTotals(plan, buckets));
    assertThat(outcome.overflowCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void equalCapacitiesGiveEqualTraffic(SampleQuery query) {
    Plan plan = query.compilePlan();
    InMemoryNetwork first = new InMemoryNetwork();
    InMemoryNetwork second = new InMemoryNetwork();
    runPlanner(first, plan, generateCohort(plan, 1, 300));
    runPlanner(second, plan, generateCohort(plan, 2, 300));

    for (int sender = 0; sender < Party.COUNT; sender++) {
      for (Peer peer : Peer.values()) {
        assertThat(first.getMessageSizes(sender, peer))
            .isEqualTo(second.getMessageSizes(sender, peer));
      }
    }
  }

  @Test
  void thePlannerFollowsTheCohortAndPredictsTheTraffic() {
    Plan plan = SampleQuery.MANY_GROUPS.compilePlan();
    List<String> routes = new ArrayList<>();
    List<Long> sentBytes = new ArrayList<>();
    for (int memberCount : List.of(300, 30_000, 40_000, 131_072)) {
      InMemoryNetwork network = new InMemoryNetwork();
      TestBucket bucket = generateCohort(plan, 1, memberCount);
      Outcome outcome = runPlanner(network, plan, bucket);
      ChunkJob job = outcome.jobs().getFirst();
      routes.add(job.route().getName());
      sentBytes.add(IntStream.range(0, 3).mapToLong(network::getSentBytes).sum() / 3);

      assertThat(outcome.totals())
          .isEqualTo(ReferenceEvaluator.computeTotals(plan, List.of(bucket)));
      assertThat(sentBytes.getLast())
          .isCloseTo(
              new QueryCircuit(plan, 0).getPlanner().estimateJob(job).sentBytes(),
              withinPercentage(30));
      // At 40,000 members a shuffle saves just under the 10% for which the planner adds rounds.
      ChunkJob shuffle = createJob(job.chunk(), job.capacity(), null, ShuffleStage.RECORDS);
      assertThat(0.9 * new QueryCircuit(plan, 0).getPlanner().estimateJob(job).cost())
          .isLessThan(new QueryCircuit(plan, 0).getPlanner().estimateJob(shuffle).cost());
    }
    assertThat(routes.get(0)).startsWith("first_member");
    assertThat(routes.subList(1, 4)).containsExactly("record_shuffle", "dense", "dense");
    assertThat(sentBytes.getFirst()).isLessThan(sentBytes.getLast() / 6);
  }

  @Test
  void aMatrixIsDroppedOnlyWhereMovingItCostsMoreThanItSaves() {
    Plan plan = SampleQuery.RATE.compilePlan();
    QueryCircuit circuit = new QueryCircuit(plan, 0);
    Chunk plain =
        TestBucket.generate(new Random(1), 24, 6_400, _ -> getMinima(plan)).createChunk(plan, 0, 1);
    Chunk chunk =
        new Chunk(
            24,
            plain.wordCount(),
            plain.present(),
            true,
            plain.live(),
            plain.columns(),
            Map.of(
                circuit.listDerivations().getFirst().getKey(),
                List.of(SharedPlane.allocate(23 * 23 * plain.wordCount()))));
    Padding padding = new Padding(6, 0, 0, 0);

    assertThat(
            circuit
                .getPlanner()
                .planJob(chunk, new Capacity(100, padding), true, 1)
                .chunk()
                .derived())
        .isEmpty();
    assertThat(
            circuit
                .getPlanner()
                .planJob(chunk, new Capacity(6_400, padding), true, 1)
                .chunk()
                .derived())
        .hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void aChangedWordOfAnyInputIsDetected(ShuffleStage stage) {
    Plan plan = SampleQuery.RATE.compilePlan();
    TestBucket bucket = TestBucket.generate(new Random(1), 2, 5_000, _ -> getMinima(plan));
    for (int column = 0; column < 2 * plan.columns().size(); column++) {
      int corruptColumn = column / 2;
      boolean extractsMembers = column % 2 == 0;
      assertThatThrownBy(() ->
              new InMemoryNetwork()
                  .runParties(party -> {
                    QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
                    Chunk chunk = bucket.createChunk(plan, party.getIndex(), 1);
                    if (party.getIndex() == corruptColumn % Party.COUNT) {
                      chunk.columns().get(corruptColumn).getLast().previous()[77] ^= 1L << 40;
                    }
                    List<ChunkJob> jobs =
                        TestRuns.planJobs(
                            party,
                            circuit,
                            List.of(chunk),
                            (selected, capacity) ->
                                createJob(
                                    selected,
                                    capacity,
                                    extractsMembers ? getSchedule(capacity, 0) : null,
                                    stage));
                    return circuit.evaluateJobs(party, jobs, 0);
                  }))
          .isInstanceOf(CorruptShareException.class);
    }
  }

  private static ChunkJob createJob(
      Chunk chunk, Capacity capacity, GroupSchedule schedule, ShuffleStage stage) {
    return new ChunkJob(chunk, new Route(schedule, stage), capacity, chunk.slotCount());
  }

  private static GroupSchedule getSchedule(Capacity capacity, int seed) {
    return GroupSchedule.listSchedules(capacity.value(), 1e-11).get((seed + seed / 9) % 9);
  }

  /** Half of the buckets have no empty slot, so that their circuits have no secret one. */
  private static List<TestBucket> generateBuckets(Random random) {
    int[][] shapes = {{1, 9_000}, {2, 2_000}, {3, 700}, {4, 64}, {5, 300}, {12, 200}, {37, 5}};
    return Arrays.stream(shapes)
        .map(shape -> TestBucket.generate(random, shape[0], shape[1], TestPlans::generateRecord))
        .map(bucket -> random.nextBoolean() ? bucket : bucket.fillSlots(random))
        .toList();
  }

  /** Returns persons with three records, of whom {@code memberCount} have an index record. */
  private static TestBucket generateCohort(Plan plan, long seed, int memberCount) {
    Random random = new Random(seed);
    int filterColumn = TestPlans.getColumnIndex(plan.selection().conditions().getFirst());
    long[][][] records = new long[131_072][3][];
    for (long[][] person : records) {
      Arrays.setAll(
          person,
          _ ->
              plan.columns().stream()
                  .mapToLong(x -> random.nextLong(x.getRange().min(), x.getRange().max() + 1))
                  .toArray());
      Arrays.stream(person).forEach(record -> record[filterColumn] = 0);
    }
    random
        .ints(0, records.length)
        .distinct()
        .limit(memberCount)
        .forEach(person -> records[person][person % 3][filterColumn] = 1);
    boolean[] isLive = new boolean[records.length];
    Arrays.fill(isLive, true);
    return new TestBucket(3, records, isLive);
  }

  private static long[] getMinima(Plan plan) {
    return plan.columns().stream().mapToLong(column -> column.getRange().min()).toArray();
  }

  private static Outcome runPlanner(InMemoryNetwork network, Plan plan, TestBucket bucket) {
    QueryCircuit planner = new QueryCircuit(plan, 0);
    return runPlan(
        network,
        plan,
        List.of(bucket),
        (chunk, capacity) -> planner.getPlanner().planJob(chunk, capacity, true, 1));
  }

  private static Outcome runPlan(
      InMemoryNetwork network,
      Plan plan,
      List<TestBucket> buckets,
      BiFunction<Chunk, Capacity, ChunkJob> createJob) {
    List<Outcome> shares =
        network.runParties(party -> {
          QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
          List<Chunk> chunks =
              buckets.stream().map(x -> x.createChunk(plan, party.getIndex(), 1)).toList();
          List<ChunkJob> jobs = TestRuns.planJobs(party, circuit, chunks, createJob);
          BatchResult result =
              circuit.evaluateJobs(party, jobs, 1, buckets.size() > 1 ? 9_000 : 1 << 22);
          return new Outcome(
              SumChecksum.removeChecksum(circuit.finishTotals(party, result.totals())),
              result.overflowCount(),
              jobs);
        });
    long[] totals = new long[shares.getFirst().totals().length];
    Arrays.setAll(totals, i -> shares.stream().mapToLong(share -> share.totals()[i]).sum());
    assertThat(shares)
        .extracting(Outcome::overflowCount)
        .containsOnly(shares.get(0).overflowCount());
    return new Outcome(totals, shares.getFirst().overflowCount(), shares.getFirst().jobs());
  }
}
