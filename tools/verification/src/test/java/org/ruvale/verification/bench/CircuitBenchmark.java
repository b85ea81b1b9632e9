package org.ruvale.verification.bench;

import com.google.common.collect.Lists;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.synthetic.Population;

/**
 * Measures the circuits alone, without sites, permutation or TLS, on the bucket shapes of the
 * standard population. Wide columns are random, and each one-bit column is set in a given share of
 * the records, which determines the cohort.
 *
 * <p>It measures one query of every class, or the classes and YAML files that the arguments name.
 * Properties: {@code persons}, {@code recordShares} (a list), {@code epsilon}, {@code seed}, {@code
 * runs}, {@code matrices} (true: with cached derivations), and {@code routes} (a list of {@code
 * planned}, {@code dense}, {@code first_member}, {@code record_shuffle} and {@code unit_shuffle}).
 */
public final class CircuitBenchmark {
  private static final int PERSON_COUNT = Integer.getInteger("persons", 18_000_000);
  private static final int MAX_CHUNK_PERSONS = 1 << 20;
  private static final int CHUNKS_PER_BATCH = 3;
  private static final double[] MIDDLE_WEIGHTS = {
    1, .548, .3003, .1646, .0902, .0494, .0271, .0148
  };
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  /** {@code rounds} counts the deepest batch of each step, since batches run concurrently. */
  private record Run(double megabytes, int rounds, double coreSeconds, String routes) {}

  private CircuitBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    System.out.println("query record_share route MB_per_party rounds core_seconds chunks");
    listPlans(arguments)
        .forEach((label, plan) -> {
          if (arguments.length == 0 || List.of(arguments).contains(label)) {
            for (String share : getList("recordShares", "0.002")) {
              measureRoutes(
                  label + " " + share, plan, createChunks(plan, Double.parseDouble(share)));
            }
          }
        });
  }

  private static Map<String, Plan> listPlans(String[] arguments) throws IOException {
    List<String> sites = Population.createSiteNames(17);
    QueryCompiler compiler =
        new QueryCompiler(
            new QuerySettings(
                DataDictionary.DEFAULT, sites, BigDecimal.TWO, new BigDecimal("1e-9"), 10));
    BigDecimal epsilon = new BigDecimal(System.getProperty("epsilon", "1"));
    Map<String, String> texts = new TreeMap<>();
    QueryFactory dense = new QueryFactory(1);
    CohortQueryFactory varied = new CohortQueryFactory(Long.getLong("seed", 1), sites.size());
    for (QueryClass kind : QueryClass.values()) {
      texts.put(kind.name().toLowerCase(Locale.ROOT), dense.createQuery(kind, epsilon));
    }
    for (CohortQueryClass kind : CohortQueryClass.values()) {
      texts.put(kind.name().toLowerCase(Locale.ROOT), varied.createQuery(kind, epsilon));
    }
    for (String argument : arguments) {
      if (argument.endsWith(".yaml")) {
        texts.put(argument, Files.readString(Path.of(argument)));
      }
    }
    Map<String, Plan> plans = new TreeMap<>();
    texts.forEach((label, text) -> plans.put(label, compiler.compile(text).plan()));
    return plans;
  }

  private static List<String> getList(String property, String defaultValue) {
    return List.of(System.getProperty(property, defaultValue).split(",", -1));
  }

  private static void measureRoutes(String label, Plan plan, List<Chunk> chunks) {
    for (String route : getList("routes", "planned")) {
      List<Run> runs =
          Stream.generate(() -> measureQuery(plan, chunks, route))
              .limit(Integer.getInteger("runs", 4))
              .toList();
      System.out.printf(
          "%s %s %.1f %d %s %s%n",
          label,
          route,
          runs.getLast().megabytes(),
          runs.getLast().rounds(),
          runs.stream().map(run -> "%.2f".formatted(run.coreSeconds())).toList(),
          runs.getLast().routes());
    }
  }

  private static Run measureQuery(Plan plan, List<Chunk> chunks, String route) {
    InMemoryNetwork network = new InMemoryNetwork();
    List<Run> runs = network.runParties(party -> runParty(network, party, plan, chunks, route));
    return new Run(
        runs.stream().mapToDouble(Run::megabytes).average().orElseThrow(),
        runs.getFirst().rounds(),
        runs.stream().mapToDouble(Run::coreSeconds).sum(),
        runs.getFirst().routes());
  }

  private static Run runParty(
      InMemoryNetwork network, Party party, Plan plan, List<Chunk> chunks, String route) {
    int index = party.getIndex();
    QueryCircuit circuit = new QueryCircuit(plan, index);
    SecretBytes key =
        SecretBytes.copyFrom(new byte[] {(byte) index}, InsecureSecretKeyAccess.get());
    List<SelectedChunk> selected = new ArrayList<>();
    int selectionRounds = 0;
    for (List<Chunk> batch : Lists.partition(chunks, CHUNKS_PER_BATCH)) {
      int firstRound = network.countRounds(index);
      selected.addAll(circuit.selectPersons(party, batch, selected.size() / CHUNKS_PER_BATCH));
      selectionRounds = Math.max(selectionRounds, network.countRounds(index) - firstRound);
    }
    List<Capacity> capacities = List.of();
    if (plan.selection() != null) {
      List<Padding> paddings = circuit.samplePaddings(party, chunks.size(), key, new byte[1]);
      capacities = QueryCircuit.openCapacities(party, selected, paddings);
    }
    Map<String, List<ChunkJob>> jobsByRoute = new TreeMap<>();
    for (int i = 0; i < chunks.size(); i++) {
      Chunk chunk = selected.get(i).chunk();
      ChunkJob job =
          circuit.hasCapacity(chunk.wordCount())
              ? createJob(circuit, chunk, capacities.get(i), route)
              : ChunkJob.createDense(chunk);
      jobsByRoute.computeIfAbsent(job.route().getName(), _ -> new ArrayList<>()).add(job);
    }
    int batchRounds = 0;
    int batchIndex = 0;
    for (List<ChunkJob> jobs : jobsByRoute.values()) {
      for (List<ChunkJob> batch : Lists.partition(jobs, CHUNKS_PER_BATCH)) {
        int firstRound = network.countRounds(index);
        circuit.evaluateJobs(party, batch, batchIndex++);
        batchRounds = Math.max(batchRounds, network.countRounds(index) - firstRound);
      }
    }
    int firstRound = network.countRounds(index);
    circuit.release(party, new long[circuit.getPartialLength()], key, new byte[1]);
    Map<String, String> summary = new TreeMap<>();
    jobsByRoute.forEach((name, jobs) -> {
      long bytes = jobs.stream().mapToLong(job -> circuit.estimateJob(job).sentBytes()).sum();
      summary.put(name, jobs.size() + " with " + bytes / 1_000_000 + " MB");
    });
    return new Run(
        (double) network.getSentBytes(index) / 1e6,
        selectionRounds + batchRounds + network.countRounds(index) - firstRound,
        (double) ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9,
        summary.toString());
  }

  private static ChunkJob createJob(
      QueryCircuit circuit, Chunk chunk, Capacity capacity, String route) {
    GroupSchedule schedule = GroupSchedule.listSchedules(capacity.value(), 4e-11).getLast();
    ChunkJob planned = circuit.planJob(chunk, capacity, true, 1);
    return new ChunkJob(
        route.equals("planned") ? planned.chunk() : chunk,
        switch (route) {
          case "dense" -> Route.DENSE;
          case "first_member" ->
              schedule.countOutputWords() < chunk.wordCount()
                  ? new Route(schedule, ShuffleStage.NONE)
                  : Route.DENSE;
          case "record_shuffle" -> new Route(null, ShuffleStage.RECORDS);
          case "unit_shuffle" -> new Route(null, ShuffleStage.UNITS);
          default -> planned.route();
        },
        capacity,
        1);
  }

  private static List<Chunk> createChunks(Plan plan, double recordShare) {
    QueryCircuit circuit = new QueryCircuit(plan, 0);
    List<Chunk> chunks = new ArrayList<>();
    countPersonsBySlotCount()
        .forEach((slotCount, personCount) -> {
          int chunkCount =
              (int) Math.ceil(personCount * Math.max(2, slotCount) / 2 / MAX_CHUNK_PERSONS);
          int wordCount = (int) Math.ceil(personCount / chunkCount / Long.SIZE);
          for (int index = 0; index < chunkCount; index++) {
            chunks.add(createChunk(plan, circuit, slotCount, wordCount, recordShare));
          }
        });
    return chunks;
  }

  private static Chunk createChunk(
      Plan plan, QueryCircuit circuit, int slotCount, int wordCount, double recordShare) {
    Map<String, List<SharedPlane>> derived = new HashMap<>();
    for (Derivation derivation : circuit.listDerivations()) {
      if (Boolean.getBoolean("matrices") && Derivation.supportsSlotCount(slotCount)) {
        derived.put(derivation.getKey(), createPlanes(1, slotCount * slotCount * wordCount));
      }
    }
    Chunk.Shape shape = new Chunk.Shape(slotCount, slotCount > 8, derived.keySet());
    Map<Integer, List<SharedPlane>> columns = new HashMap<>();
    int length = slotCount * wordCount;
    for (int column : circuit.listRequiredColumns(shape)) {
      int width = plan.columns().get(column).getWidth();
      columns.put(
          column, width == 1 ? createFlags(length, recordShare) : createPlanes(width, length));
    }
    long[] ones = new long[length];
    Arrays.fill(ones, -1);
    return new Chunk(
        slotCount,
        wordCount,
        SharedPlane.wrapPublic(ones),
        shape.hasEmptySlots(),
        SharedPlane.wrapPublic(Arrays.copyOf(ones, wordCount)),
        columns,
        derived);
  }

  /** Three equal shares are a valid sharing. The copy makes the memory traffic realistic. */
  private static SharedPlane sharePlane(long[] plane) {
    return new SharedPlane(plane, plane.clone());
  }

  private static List<SharedPlane> createFlags(int length, double share) {
    long[] plane = new long[length];
    RANDOM
        .ints((long) (share * length * Long.SIZE), 0, length * Long.SIZE)
        .forEach(position -> plane[position / Long.SIZE] |= 1L << position);
    return List.of(sharePlane(plane));
  }

  private static List<SharedPlane> createPlanes(int planeCount, int length) {
    return Stream.generate(() -> sharePlane(RANDOM.longs(length).toArray()))
        .limit(planeCount)
        .toList();
  }

  /** Follows the generator's record counts and the layout's padding. */
  private static Map<Integer, Double> countPersonsBySlotCount() {
    Map<Integer, Double> counts = new TreeMap<>(Map.of(1, 0.5 * PERSON_COUNT));
    for (int index = 0; index < MIDDLE_WEIGHTS.length; index++) {
      counts.put(
          2 + index,
          0.48 * PERSON_COUNT * MIDDLE_WEIGHTS[index] / Arrays.stream(MIDDLE_WEIGHTS).sum());
    }
    for (int records = 10; records <= 1_000; records++) {
      double tail = records == 1_000 ? 0 : Math.pow((records + 1) / 10.0, -2.5);
      int step = Integer.highestOneBit(records - 1) / (records <= 12 ? 4 : records <= 64 ? 2 : 1);
      counts.merge(
          Math.ceilDiv(records, step) * step,
          0.02 * PERSON_COUNT * (Math.pow(records / 10.0, -2.5) - tail),
          Double::sum);
    }
    return counts;
  }
}
