package org.ruvale.aggregator;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.ruvale.admission.WarmUpQueries;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.CohortCircuit;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.engine.layout.PermutationWarmUp;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.node.JitCompiler;
import org.ruvale.query.plan.Plan;
import org.ruvale.wire.ControlWatermark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs all three parties of a few queries on generated records, so that the JIT compiler has
 * compiled the circuits before the first real query. Uncompiled vector code is many times slower,
 * which only a large network notices.
 */
final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final long MIN_NETWORK_ROW_COUNT = 5_000_000;
  private static final int PASS_COUNT = 5;
  private static final int WORD_COUNT = 2048;

  private final Runnable linkWarmUp;
  private boolean started;
  private volatile boolean running;
  private volatile boolean hasBeenReady;

  /** Records the self-tests in the background, so that the first query does not wait for that. */
  WarmUp(Runnable linkWarmUp) {
    this.linkWarmUp = linkWarmUp;
    Thread.ofPlatform().name("self-tests").daemon().start(SelfTest::recordAll);
  }

  /** Starts the warm-up in the background, the first time that the sites have enough rows. */
  synchronized void startIfNeeded(NetworkState state) {
    long rowCount = state.heads().values().stream().mapToLong(ControlWatermark::getRowCount).sum();
    if (rowCount >= MIN_NETWORK_ROW_COUNT && !started) {
      started = true;
      running = true;
      Thread.ofPlatform().name("warm-up").daemon().start(this::runPasses);
    }
  }

  /**
   * Returns false while a warm-up delays the first readiness. A worker that has served keeps
   * serving.
   */
  boolean checkReadiness() {
    if (!running) {
      hasBeenReady = true;
    }
    return hasBeenReady;
  }

  /** Runs each query once, and returns the names of the routes that its chunks took. */
  static List<String> runQueries() {
    return WarmUpQueries.compileQueries().stream()
        .map(query -> query.plan())
        .flatMap(plan -> {
          // Sparse and dense cohorts are compacted in different ways.
          List<Chunk> chunks =
              List.of(createChunk(plan, 1, 9), createChunk(plan, 3, 9), createChunk(plan, 2, 3));
          return new InMemoryNetwork()
              .runParties(party -> runParty(party, plan, chunks)).getFirst().stream();
        })
        .toList();
  }

  private void runPasses() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      for (int pass = 0; pass < PASS_COUNT; pass++) {
        PermutationWarmUp.runPasses();
        var _ = runQueries();
      }
      linkWarmUp.run();
      JitCompiler.awaitEmptyQueue();
      LOGGER.info("warmed up in {}", stopwatch);
    } catch (RuntimeException e) {
      LOGGER.error("the warm-up failed, so the first queries will be slow", e);
    } finally {
      running = false;
    }
  }

  private static List<String> runParty(Party party, Plan plan, List<Chunk> chunks) {
    QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
    var key = new NoiseKeys(party.exchangeKeys(new byte[PairKeys.KEY_BYTES]));
    byte[] digest = {0};
    List<SelectedChunk> selected = circuit.getCohort().selectPersons(party, chunks, 0);
    List<ChunkJob> jobs = selected.stream().map(x -> ChunkJob.createDense(x.chunk())).toList();
    if (circuit.getCohort().hasCapacity(WORD_COUNT)) {
      List<Capacity> capacities =
          CohortCircuit.openCapacities(
              party,
              selected,
              circuit.getCohort().samplePaddings(party, chunks.size(), key, digest));
      jobs =
          IntStream.range(0, chunks.size())
              .mapToObj(i ->
                  circuit.getPlanner().planJob(selected.get(i).chunk(), capacities.get(i), true, i))
              .toList();
    }
    var _ =
        circuit
            .getRelease()
            .release(party, circuit.evaluateJobs(party, jobs, 1).totals(), key, digest);
    return jobs.stream().map(job -> job.route().getName()).toList();
  }

  /** Returns public random records, whose Boolean columns are 1 with probability 2^-sparsity. */
  private static Chunk createChunk(Plan plan, int slotCount, int sparsity) {
    SplittableRandom random = new SplittableRandom(slotCount);
    int length = slotCount * WORD_COUNT;
    Map<Integer, List<SharedPlane>> columns =
        Maps.toMap(
            new QueryCircuit(plan, 0)
                .listRequiredColumns(new Chunk.Shape(slotCount, false, Set.of())),
            column -> {
              int width = plan.columns().get(column).getWidth();
              return Stream.generate(() -> createPlane(length, width == 1 ? sparsity : 1, random))
                  .limit(width)
                  .toList();
            });
    return new Chunk(
        slotCount,
        WORD_COUNT,
        createPlane(length, 0, random),
        false,
        createPlane(WORD_COUNT, 0, random),
        columns,
        Map.of());
  }

  private static SharedPlane createPlane(int length, int sparsity, SplittableRandom random) {
    return SharedPlane.wrapPublic(
        LongStream.generate(() -> random.longs(sparsity).reduce(-1, (x, y) -> x & y))
            .limit(length)
            .toArray());
  }
}
