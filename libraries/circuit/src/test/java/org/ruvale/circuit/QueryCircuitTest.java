package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;

class QueryCircuitTest {
  /** Cuts a batch into several passes. */
  private static final long SMALL_PASS_WORDS = 500;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ruvale.planCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void totalsEqualTheReferenceWithAndWithoutMatrices(int seed) {
    Random random = new Random(seed * 7_919L);
    Plan plan = TestPlans.generatePlan(random);
    List<TestBucket> buckets = generateBuckets(random);
    long[] expected = ReferenceEvaluator.computeTotals(plan, buckets);
    assertThat(computeTotals(new InMemoryNetwork(), plan, buckets, false)).isEqualTo(expected);
    assertThat(computeTotals(new InMemoryNetwork(), plan, buckets, true)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 8, 11, 33, 100})
  void totalsOfSeveralUnitsForEachPersonEqualTheReference(int limit) {
    Random random = new Random(limit);
    for (int run = 0; run < 4; run++) {
      Plan plan = TestPlans.generatePlan(random, limit);
      List<TestBucket> buckets = generateBuckets(random);
      assertThat(computeTotals(new InMemoryNetwork(), plan, buckets, run % 2 == 0))
          .isEqualTo(ReferenceEvaluator.computeTotals(plan, buckets));
    }
  }

  /** One tournament for each unit would take over 7,000 rounds. */
  @Test
  void roundsHardlyGrowWithTheLimit() {
    int[] roundCounts =
        IntStream.of(2, 100)
            .map(limit -> {
              TestBucket bucket =
                  TestBucket.generate(new Random(1), 1_000, 64, TestPlans::generateRecord);
              return evaluateBucket(TestPlans.generatePlan(new Random(3), limit), bucket)
                  .countRounds(0);
            })
            .toArray();
    assertThat(roundCounts[1]).isLessThan(5 * roundCounts[0]);
  }

  @Test
  void onePersonCostsAsMuchAsEachOf64() {
    Plan plan = TestPlans.generatePlan(new Random(3), 3);
    long[] sentBytes =
        IntStream.of(1, 64)
            .mapToLong(personCount -> {
              TestBucket bucket =
                  TestBucket.generate(
                      new Random(1), 16_384, personCount, TestPlans::generateRecord);
              Arrays.fill(bucket.isLive(), true);
              return evaluateBucket(plan, bucket).getSentBytes(0);
            })
            .toArray();
    assertThat(sentBytes[0]).isLessThan(sentBytes[1] / 50);
  }

  /** A pass holds less than one word of each bucket, and most persons of the last are not live. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void totalsOfPassesThatDivideAWordEqualTheReference(int limit) {
    Random random = new Random(limit);
    Plan plan = TestPlans.generatePlan(random, limit);
    List<TestBucket> buckets =
        IntStream.of(1, 33, 100, 700)
            .mapToObj(count -> TestBucket.generate(random, 50, count, TestPlans::generateRecord))
            .toList();
    for (int person = 0; person < 700; person++) {
      buckets.getLast().isLive()[person] = random.nextInt(5) == 0;
    }
    assertThat(computeTotals(new InMemoryNetwork(), plan, buckets, false))
        .isEqualTo(ReferenceEvaluator.computeTotals(plan, buckets));
  }

  @Test
  void countsAndSumsIn4096Groups() {
    Expression level = clamp(getIndexValue(0, 4), new Interval(0, 63));
    Expression wide = getIndexValue(1, 5);
    Plan plan =
        TestPlans.createPlan(
            new Plan.Index(
                TRUE,
                TestPlans.getColumn(0),
                false,
                1,
                List.of(TestPlans.getColumn(4), TestPlans.getColumn(5), TestPlans.getColumn(0))),
            List.of(),
            new Tabulation(
                TRUE,
                List.of(
                    new Tabulation.Factor(level, 64),
                    new Tabulation.Factor(clamp(getIndexValue(2, 0), new Interval(0, 63)), 64)),
                List.of(
                    new Tabulation.Histogram(
                        List.of(new Tabulation.Factor(clamp(wide, new Interval(3, 4)), 5)), false),
                    new Tabulation.ProductSum(wide, wide))),
            List.of());
    List<TestBucket> buckets = generateBuckets(new Random(1));
    assertThat(computeTotals(new InMemoryNetwork(), plan, buckets, false))
        .isEqualTo(ReferenceEvaluator.computeTotals(plan, buckets));
  }

  /** For persons with one record, the count's planes are zeros, which leaves fewer keys. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void histogramsThatAreSortedEqualTheReference(int limit) {
    var others =
        new Plan.Variable(Plan.Aggregate.COUNT, TRUE, true, TRUE, TRUE, new Interval(0, 1_000), 0);
    Expression count = input(new Input.VariableValue(0), others.range());
    List<Tabulation.Factor> bins =
        List.of(
            new Tabulation.Factor(clamp(count, new Interval(0, 1)), 2),
            new Tabulation.Factor(clamp(getIndexValue(1, 6), new Interval(0, 4)), 5));
    Plan plan =
        TestPlans.createPlan(
            new Plan.Index(
                TestPlans.getColumn(2),
                TestPlans.getColumn(0),
                false,
                limit,
                List.of(TestPlans.getColumn(4), TestPlans.getColumn(6), TestPlans.getColumn(5))),
            List.of(others),
            new Tabulation(
                TRUE,
                List.of(
                    new Tabulation.Factor(clamp(getIndexValue(0, 4), new Interval(0, 199)), 200),
                    new Tabulation.Factor(clamp(getIndexValue(2, 5), new Interval(3, 4)), 5)),
                List.of(
                    new Tabulation.Histogram(bins, false),
                    new Tabulation.ProductSum(count, TRUE),
                    new Tabulation.Histogram(bins.reversed(), true))),
            List.of());
    List<TestBucket> buckets = generateBuckets(new Random(limit)).subList(0, 5);
    assertThat(computeTotals(new InMemoryNetwork(), plan, buckets, false))
        .isEqualTo(ReferenceEvaluator.computeTotals(plan, buckets));
  }

  @Test
  void messageSizesDoNotDependOnValues() {
    for (int seed = 0; seed < 5; seed++) {
      Plan plan = TestPlans.generatePlan(new Random(seed * 104_729L));
      InMemoryNetwork first = new InMemoryNetwork();
      InMemoryNetwork second = new InMemoryNetwork();
      List<TestBucket> buckets = generateBuckets(new Random(1));
      Random random = new Random(2);
      computeTotals(first, plan, buckets, true);
      computeTotals(
          second, plan, buckets.stream().map(x -> x.replaceRecords(random)).toList(), true);
      for (int sender = 0; sender < Party.COUNT; sender++) {
        assertThat(first.getSentBytes(sender)).isGreaterThan(PairKeys.KEY_BYTES * 2);
        for (Peer peer : Peer.values()) {
          assertThat(first.getMessageSizes(sender, peer))
              .isEqualTo(second.getMessageSizes(sender, peer));
        }
      }
    }
  }

  private static InMemoryNetwork evaluateBucket(Plan plan, TestBucket bucket) {
    InMemoryNetwork network = new InMemoryNetwork();
    network.runParties(party -> {
      QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
      List<Chunk> chunks = List.of(bucket.createChunk(plan, party.getIndex(), 1));
      return circuit.evaluateJobs(party, TestRuns.planDenseJobs(party, circuit, chunks), 0);
    });
    return network;
  }

  private static Expression getIndexValue(int index, int column) {
    return input(new Input.IndexValue(index), TestPlans.RANGES.get(column));
  }

  private static List<TestBucket> generateBuckets(Random random) {
    int[][] shapes = {
      {1, 2_200}, {2, 700}, {3, 130}, {4, 64}, {7, 40}, {12, 9}, {37, 5}, {1_000, 3}
    };
    return Arrays.stream(shapes)
        .map(shape -> TestBucket.generate(random, shape[0], shape[1], TestPlans::generateRecord))
        .toList();
  }

  /** Evaluates the buckets in three batches, one for each dealer. */
  static long[] computeTotals(
      InMemoryNetwork network, Plan plan, List<TestBucket> buckets, boolean usesMatrices) {
    long[] totals = new long[new QueryCircuit(plan, 0).getPartialLength() - SumChecksum.WORD_COUNT];
    network
        .runParties(party -> {
          QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
          List<Chunk> chunks =
              buckets.stream()
                  .map(bucket -> bucket.createChunk(plan, party.getIndex(), 1))
                  .toList();
          chunks = usesMatrices ? addMatrices(party, circuit, chunks) : chunks;
          List<ChunkJob> jobs = TestRuns.planDenseJobs(party, circuit, chunks);
          long[] partial = circuit.evaluateJobs(party, jobs.subList(0, 1), 0).totals();
          addInto(
              partial,
              circuit.evaluateJobs(party, jobs.subList(1, 3), 1, SMALL_PASS_WORDS).totals());
          addInto(partial, circuit.evaluateJobs(party, jobs.subList(3, jobs.size()), 2).totals());
          return circuit.finishTotals(party, partial);
        })
        .forEach(share -> addInto(totals, share));
    return totals;
  }

  private static void addInto(long[] sums, long[] addends) {
    Arrays.setAll(sums, index -> sums[index] + addends[index]);
  }

  /** Adds every matrix, and removes the columns that the circuit then does not require. */
  private static List<Chunk> addMatrices(Party party, QueryCircuit circuit, List<Chunk> chunks) {
    List<Chunk> results = new ArrayList<>();
    for (Chunk chunk : chunks) {
      Map<String, List<SharedPlane>> derived = new HashMap<>();
      for (Derivation derivation : circuit.listDerivations()) {
        if (Derivation.supportsSlotCount(chunk.slotCount())) {
          derived.put(derivation.getKey(), derivation.derive(party, chunk));
        }
      }
      Map<Integer, List<SharedPlane>> columns = new HashMap<>(chunk.columns());
      columns
          .keySet()
          .retainAll(
              circuit.listRequiredColumns(
                  new Chunk.Shape(chunk.slotCount(), chunk.hasEmptySlots(), derived.keySet())));
      results.add(
          new Chunk(
              chunk.slotCount(),
              chunk.wordCount(),
              chunk.present(),
              chunk.hasEmptySlots(),
              chunk.live(),
              columns,
              derived));
    }
    return results;
  }
}
