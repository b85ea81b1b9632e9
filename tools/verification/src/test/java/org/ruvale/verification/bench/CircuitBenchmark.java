package org.ruvale.verification.bench;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.ruvale.verification.bench.StageMeter.STAGE_COUNT;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.CohortCircuit;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.bench.StageMeter.Stage;

/**
 * Runs queries of a load through three parties in one process, and prints each stage's megabytes
 * from one party and its rounds. Batches would run concurrently, so the deepest of each step
 * counts. Sites, permutation, replication, TLS, compilation and Newton steps are not included. Only
 * the dense classes, whose windows recur, have cached matrices.
 *
 * <p>An argument names a query file that replaces the load. Properties: {@code mix}, {@code
 * queries}, {@code warmUpQueries}, {@code persons}, {@code seed}, {@code ehr} (true: the EHR
 * population), and {@code noStages} (true: no stack walks, which take about 3% of the processor
 * time).
 */
public final class CircuitBenchmark {
  private static final int QUERY_COUNT = Integer.getInteger("queries", 100);
  private static final int WARM_UP_COUNT = Integer.getInteger("warmUpQueries", 20);
  private static final long SEED = Long.getLong("seed", 1);
  private static final byte[] DIGEST = {0};

  /** The megabytes and the rounds are indexed by stage. */
  private record Run(String label, double[] megabytes, double[] rounds, double coreSeconds) {
    double sumMegabytes() {
      return Arrays.stream(megabytes).sum();
    }
  }

  private CircuitBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    var compiler =
        new QueryCompiler(
            new QuerySettings(
                DataDictionary.DEFAULT,
                Population.DEFAULT_SITES,
                BigDecimal.TWO,
                new BigDecimal("1e-9"),
                10));
    var random = new SplittableRandom(SEED);
    List<QueryKind> kinds =
        new ArrayList<>(Mixes.listQueryClasses(System.getProperty("mix", "standard")));
    Collections.shuffle(kinds, random);
    var denseQueries = new QueryFactory(SEED);
    var cohortQueries = new CohortQueryFactory(SEED, Population.DEFAULT_SITES.size());
    var sample = new CohortSample();
    var chunkFactory = new BenchmarkChunks();
    List<Run> runs = new ArrayList<>();
    for (int index = 0; index < WARM_UP_COUNT + QUERY_COUNT; index++) {
      QueryKind kind = kinds.get(index % kinds.size());
      String text =
          switch (kind) {
            case QueryClass dense -> denseQueries.createQuery(dense, BigDecimal.ONE);
            case CohortQueryClass cohort ->
                cohortQueries.createQuery(cohort, BigDecimal.valueOf(random.nextInt(1, 11), 1));
          };
      Plan plan =
          compiler
              .compile(arguments.length > 0 ? Files.readString(Path.of(arguments[0])) : text)
              .plan();
      List<Chunk> chunks =
          chunkFactory.createChunks(
              plan,
              sample.estimateSelectedShares(plan),
              arguments.length == 0 && kind instanceof QueryClass);
      runs.add(measureQuery(arguments.length > 0 ? arguments[0] : kind.getLabel(), plan, chunks));
    }
    printTable(runs.subList(WARM_UP_COUNT, runs.size()));
  }

  private static void printTable(List<Run> runs) {
    System.out.print("| queries | count |");
    Arrays.stream(Stage.values())
        .forEach(stage -> System.out.print(" " + stage.name().toLowerCase(Locale.ROOT) + " |"));
    System.out.println(" total | core-s |\n|" + "---|".repeat(STAGE_COUNT + 4));
    runs.stream()
        .collect(groupingBy(Run::label, TreeMap::new, toList()))
        .forEach(CircuitBenchmark::printMeans);
    printMeans("all", runs);
    List<Run> sorted = runs.stream().sorted(comparingDouble(Run::sumMegabytes)).toList();
    printMeans("lighter half", sorted.subList(0, Math.ceilDiv(runs.size(), 2)));
    printMeans("heaviest 5%", sorted.reversed().subList(0, Math.ceilDiv(runs.size(), 20)));
  }

  private static void printMeans(String label, List<Run> runs) {
    System.out.printf("| %s | %d |", label, runs.size());
    IntStream.range(0, STAGE_COUNT)
        .forEach(stage ->
            System.out.printf(
                " %.2f/%.0f |",
                computeMean(runs, run -> run.megabytes()[stage]),
                computeMean(runs, run -> run.rounds()[stage])));
    System.out.printf(
        " %.2f/%.0f | %.3f |%n",
        computeMean(runs, Run::sumMegabytes),
        computeMean(runs, run -> Arrays.stream(run.rounds()).sum()),
        computeMean(runs, Run::coreSeconds));
  }

  private static double computeMean(List<Run> runs, ToDoubleFunction<Run> getValue) {
    return runs.stream().mapToDouble(getValue).average().orElseThrow();
  }

  private static Run measureQuery(String label, Plan plan, List<Chunk> chunks) {
    InMemoryNetwork network = new InMemoryNetwork();
    List<Run> runs = network.runParties(x -> runParty(network, x.getIndex(), plan, chunks));
    double[] megabytes = new double[STAGE_COUNT];
    Arrays.setAll(megabytes, stage -> computeMean(runs, run -> run.megabytes()[stage]));
    return new Run(
        label,
        megabytes,
        runs.getFirst().rounds(),
        Party.COUNT * computeMean(runs, Run::coreSeconds));
  }

  private static Run runParty(InMemoryNetwork network, int index, Plan plan, List<Chunk> chunks) {
    var circuit = new QueryCircuit(plan, index);
    chunks.forEach(chunk -> circuit.listRequiredColumns(chunk.getShape()));
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    var meter = new StageMeter(network, index);
    var party = new Party(index, meter, PairKeys.exchangeFresh(meter));
    var key =
        new NoiseKeys(new PairKeys(new byte[PairKeys.KEY_BYTES], new byte[PairKeys.KEY_BYTES]));
    int[][] roundsByStep = new int[4][STAGE_COUNT];

    List<SelectedChunk> selected = new ArrayList<>();
    ToLongFunction<Chunk> countSlots = x -> (long) Long.SIZE * x.slotCount() * x.wordCount();
    int batchIndex = 0;
    for (List<Chunk> batch : packBatches(chunks, countSlots, chunks)) {
      int roleIndex = batchIndex++;
      selected.addAll(
          meter.runBatch(
              roundsByStep[0], () -> circuit.getCohort().selectPersons(party, batch, roleIndex)));
    }
    List<Capacity> capacities = new ArrayList<>();
    if (plan.selection() != null) {
      List<Padding> paddings =
          meter.runBatch(
              roundsByStep[0],
              () -> circuit.getCohort().samplePaddings(party, chunks.size(), key, DIGEST));
      capacities.addAll(
          meter.runBatch(
              roundsByStep[1], () -> CohortCircuit.openCapacities(party, selected, paddings)));
    }

    List<ChunkJob> jobs = new ArrayList<>();
    for (SelectedChunk chunk : selected) {
      jobs.add(
          circuit.getCohort().hasCapacity(chunk.chunk().wordCount())
              ? circuit.getPlanner().planJob(chunk.chunk(), capacities.get(jobs.size()), true, 1)
              : ChunkJob.createDense(chunk.chunk()));
    }
    ToLongFunction<ChunkJob> getCost =
        job -> (long) circuit.getPlanner().estimateJob(job).cost() / Byte.SIZE;
    for (List<ChunkJob> group :
        jobs.stream()
            .collect(groupingBy(circuit.getPlanner()::getRoundKey, TreeMap::new, toList()))
            .values()) {
      for (List<ChunkJob> batch : packBatches(group, getCost, jobs)) {
        int roleIndex = batchIndex++;
        meter.runBatch(roundsByStep[2], () -> circuit.evaluateJobs(party, batch, roleIndex));
      }
    }
    long[] totals = new long[circuit.getPartialLength()];
    long[] noise =
        meter.runBatch(
            roundsByStep[2], () -> circuit.getRelease().sampleReleaseNoise(party, key, DIGEST));
    meter.runBatch(roundsByStep[3], () -> circuit.getRelease().release(party, totals, noise));

    return new Run(
        "",
        Arrays.stream(meter.sentBytes).mapToDouble(bytes -> bytes / 1e6).toArray(),
        IntStream.range(0, STAGE_COUNT)
            .mapToDouble(stage -> Arrays.stream(roundsByStep).mapToInt(x -> x[stage]).sum())
            .toArray(),
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e9);
  }

  /** Like a worker, aims at ten batches of 2 to 32 MiB for {@code allItems}. Keeps the order. */
  private static <T> List<List<T>> packBatches(
      List<T> items, ToLongFunction<T> getBytes, List<T> allItems) {
    long batchBytes =
        Math.clamp(allItems.stream().mapToLong(getBytes).sum() / 10, 2 << 20, 32 << 20);
    List<List<T>> batches = new ArrayList<>();
    long byteCount = batchBytes;
    for (T item : items) {
      if (byteCount >= batchBytes) {
        batches.add(new ArrayList<>());
        byteCount = 0;
      }
      batches.getLast().add(item);
      byteCount += getBytes.applyAsLong(item);
    }
    return batches;
  }
}
