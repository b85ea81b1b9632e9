package org.ruvale.circuit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.RoutePlanner;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.circuit.record.RecordProgram;
import org.ruvale.circuit.record.SelectionProgram;
import org.ruvale.circuit.release.ReleaseProgram;
import org.ruvale.circuit.tally.FitPassProgram;
import org.ruvale.circuit.tally.TallyProgram;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.noise.CubeNoise;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.ShareChecksum;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.query.plan.CapacityNoise;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Plan;

/**
 * One party's circuits for a plan. It is thread-safe.
 *
 * <p>On batches that cover the layout once, call {@link #selectPersons}. After the debit, {@link
 * #openCapacities} and {@link #planJob} make a chunk cheaper. Then call {@link #evaluateJobs}, add
 * the results, and pass the sum to {@link #release}. Messages and control flow depend only on the
 * plan, the chunks' shapes, the capacities, and the overflows.
 *
 * <p>Each method with a {@link Party} verifies its fault checks before it returns, and throws a
 * {@link CorruptShareException} after a fault. Every array of additive shares ends with a {@link
 * SumChecksum}, which is added like the other words.
 */
public final class QueryCircuit {
  /** Names the mapping from keys to noise. A change gives a repeated query new noise. */
  private static final String NOISE_LABEL = "ruvale noise v1";

  private static final String FIT_NOISE_LABEL = "ruvale fit noise v1";
  private static final String PADDING_LABEL = "ruvale padding v1";

  /** 48 MiB. It bounds a batch's memory for any plan, and must be equal on the three parties. */
  public static final long MAX_WORDS_PER_PASS = 6 << 20;

  /**
   * A chunk whose live persons are the selected ones.
   *
   * @param countShare an additive share of their number, if the chunk {@link #hasCapacity}
   */
  public record SelectedChunk(Chunk chunk, long countShare) {}

  /**
   * The outcome of a batch.
   *
   * @param totals additive shares modulo 2^64 of the partial totals
   * @param overflowCount the chunks that fell back from a first-member compaction
   * @param units the units for the plan's model fits; none without fits
   */
  public record BatchResult(long[] totals, int overflowCount, List<UnitPlanes> units) {}

  private final Plan plan;
  private final ProgramCache.Programs programs;
  private final RecordProgram records;
  private final TallyProgram tally;

  public QueryCircuit(Plan plan, int partyIndex) {
    SelfTest.recordAll();
    this.plan = plan;
    programs = ProgramCache.getPrograms(plan, partyIndex);
    records = programs.records();
    tally = programs.tally();
  }

  /** Returns the matrices that make this plan cheaper when a chunk carries them. */
  public List<Derivation> listDerivations() {
    return records.listDerivations();
  }

  /** Returns the columns that a chunk must carry. */
  public SortedSet<Integer> listRequiredColumns(Chunk.Shape shape) {
    SortedSet<Integer> columns = new TreeSet<>(records.listRequiredColumns(shape));
    programs.selection().ifPresent(x -> columns.addAll(x.listRequiredColumns(shape.slotCount())));
    return columns;
  }

  /** Returns about how many bits a party sends for one person in {@link #selectPersons}. */
  public long estimateSelectionBitsPerPerson(int slotCount) {
    return programs.selection().map(x -> x.getSentBitsPerPerson(slotCount)).orElse(0L);
  }

  /** Returns about how many bits a party sends for one person on the dense route. */
  public long estimateDenseBitsPerPerson(Chunk.Shape shape) {
    return records.getSentBitsPerPerson(shape) + Math.round(estimateTallyBitsPerPerson(shape));
  }

  /** Returns whether a chunk is so much larger than its padding that a compaction can pay. */
  public boolean hasCapacity(int wordCount) {
    Plan.Selection selection = plan.selection();
    return selection != null
        && (long) wordCount * Long.SIZE > 2 * selection.capacityNoise().offset();
  }

  /** Returns the size of the units of {@link #evaluateJobs}, unless a compaction overflows. */
  public long countUnitBytes(ChunkJob job) {
    return countDenseUnitBytes(job.chunk().slotCount(), job.countOutputWords());
  }

  /** Returns the size of a chunk's units that is certain before the capacities open. */
  public long countMinUnitBytes(int slotCount, int wordCount) {
    return hasCapacity(wordCount) ? 0 : countDenseUnitBytes(slotCount, wordCount);
  }

  /** Returns the size of the units that the dense route retains of a chunk; 0 without unit fits. */
  private long countDenseUnitBytes(int slotCount, int wordCount) {
    return 2L
        * Long.BYTES
        * tally.countRetainedPlanes()
        * records.countUnits(slotCount)
        * wordCount;
  }

  /** Returns the words of each unit plane of {@code job}, unless its compaction overflows. */
  public int countUnitWords(ChunkJob job) {
    return records.countUnits(job.chunk().slotCount()) * job.countOutputWords();
  }

  public int getPartialLength() {
    return tally.getResultLength();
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
              chunk.restrict(members.get(index), records.listRequiredColumns(chunk.getShape())),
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
      Party party, int chunkCount, SecretBytes operatorNoiseKey, byte[] layoutDigest) {
    CapacityNoise noise = requireNonNull(plan.selection()).capacityNoise();
    List<Padding> paddings =
        LocalReplay.runProtocol(
            party,
            nested -> {
              PairKeys keys =
                  exchangeNoiseKeys(nested, PADDING_LABEL, operatorNoiseKey, layoutDigest);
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

  /**
   * Returns the cheapest way to evaluate a selected chunk.
   *
   * @param isInRandomOrder whether the persons' order is uniformly random and unknown to
   *     researchers, as a first-member compaction requires
   */
  public ChunkJob planJob(Chunk chunk, Capacity capacity, boolean isInRandomOrder, long groupSeed) {
    double overflowProbability =
        requireNonNull(plan.selection()).capacityNoise().overflowProbability();
    List<GroupSchedule> schedules =
        isInRandomOrder
            ? GroupSchedule.listSchedules(capacity.value(), overflowProbability)
            : List.of();
    return Stream.of(chunk, removeRedundantMatrices(chunk))
        .map(x ->
            new ChunkJob(x, createPlanner(x).chooseRoute(capacity, schedules), capacity, groupSeed))
        .min(Comparator.comparingDouble(job -> estimateJob(job).cost()))
        .orElseThrow();
  }

  /** If a compaction must move the dates anyway, comparing them can cost less than their matrix. */
  private Chunk removeRedundantMatrices(Chunk chunk) {
    return chunk.removeDerived(
        listDerivations().stream()
            .filter(derivation -> chunk.columns().keySet().containsAll(derivation.listColumns()))
            .map(Derivation::getKey)
            .toList());
  }

  public RoutePlanner.Estimate estimateJob(ChunkJob job) {
    return createPlanner(job.chunk()).estimateRoute(job.route(), job.capacity());
  }

  /** Returns a key that is equal for jobs that share all their rounds in a batch. */
  public String getRoundKey(ChunkJob job) {
    return job.route().getName() + records.getUsedPlanes(job.chunk().getShape());
  }

  /**
   * Evaluates selected chunks in common rounds.
   *
   * @param batchIndex any number that the parties agree on; it rotates their roles
   */
  public BatchResult evaluateJobs(Party party, List<ChunkJob> jobs, int batchIndex) {
    return evaluateJobs(party, jobs, batchIndex, MAX_WORDS_PER_PASS);
  }

  /** Cuts the batch into passes whose intermediate planes have about {@code maxWords} words. */
  BatchResult evaluateJobs(Party party, List<ChunkJob> jobs, int batchIndex, long maxWords) {
    List<UnitPlanes> units = new ArrayList<>();
    BatchResult result =
        new BatchEvaluator(
                party, programs, assignRoles(party, batchIndex), maxWords, true, units::add)
            .evaluateJobs(jobs, listGoals(jobs));
    return finishStage(
        party,
        new BatchResult(result.totals(), result.overflowCount(), units),
        listSelfTests(jobs));
  }

  /**
   * Like {@link #evaluateJobs}, but without units; a fit then needs {@link #recomputeFitTotals}.
   */
  public BatchResult tallyJobs(Party party, List<ChunkJob> jobs, int batchIndex) {
    int dealer = assignRoles(party, batchIndex);
    var evaluator = new BatchEvaluator(party, programs, dealer, MAX_WORDS_PER_PASS, true, _ -> {});
    return finishStage(party, evaluator.evaluateJobs(jobs, listGoals(jobs)), listSelfTests(jobs));
  }

  /** Returns the totals of {@code program} over {@code parts} of the units of the batches. */
  public static long[] computeFitTotals(
      Party party, FitPassProgram program, int batchIndex, List<UnitPlanes> parts) {
    long[] totals = program.computeTotals(party, assignRoles(party, batchIndex), parts);
    return finishStage(party, totals, program.listSelfTests());
  }

  /**
   * Returns the totals of {@code program} over the units of {@code jobs}, and holds only one pass's
   * units at a time. Like a rerun, it opens nothing that {@link #evaluateJobs} has not opened.
   */
  public long[] recomputeFitTotals(
      Party party, FitPassProgram program, int batchIndex, List<ChunkJob> jobs) {
    int dealer = assignRoles(party, batchIndex);
    long[] totals = new long[program.getResultLength()];
    Consumer<UnitPlanes> addUnits =
        units ->
            SumChecksum.addInto(
                totals,
                program.computeTotals(party, dealer, units.viewParts(program.getMaxPartWords())));
    var _ =
        new BatchEvaluator(party, programs, dealer, MAX_WORDS_PER_PASS, false, addUnits)
            .evaluateJobs(jobs, listGoals(jobs));
    return finishStage(party, totals, Sets.union(program.listSelfTests(), listSelfTests(jobs)));
  }

  /**
   * Returns additive shares of the noise of {@link #release}. It is a function of the three
   * operators' keys, the plan's digest and {@code epochContentDigest}, so it can be sampled beside
   * the batches.
   *
   * @param operatorNoiseKey a long-lived key that only this party's operator knows
   */
  public long[] sampleReleaseNoise(
      Party party, SecretBytes operatorNoiseKey, byte[] epochContentDigest) {
    long[] noise =
        LocalReplay.computeSums(
            party,
            nested ->
                new ReleaseProgram(plan)
                    .sampleNoise(
                        nested,
                        exchangeNoiseKeys(
                            nested, NOISE_LABEL, operatorNoiseKey, epochContentDigest)));
    return finishStage(party, noise, EnumSet.of(SelfTest.NOISE, SelfTest.GAUSSIAN_NOISE));
  }

  /** Runs {@link #sampleReleaseNoise}, and then the release. */
  public SharedPlane release(
      Party party, long[] partial, SecretBytes operatorNoiseKey, byte[] epochContentDigest) {
    return release(party, partial, sampleReleaseNoise(party, operatorNoiseKey, epochContentDigest));
  }

  /**
   * Returns this party's replicated shares of the plan's output.
   *
   * @param partial the sum of the totals of {@link #evaluateJobs}
   */
  public SharedPlane release(Party party, long[] partial, long[] noise) {
    checkArgument(
        partial.length == getPartialLength(),
        "partial has %s totals, expected %s",
        partial.length,
        getPartialLength());
    SharedPlane output =
        LocalReplay.runProtocol(
            party,
            nested ->
                new ReleaseProgram(plan)
                    .evaluate(
                        nested,
                        tally.finishTotals(nested, partial),
                        SumChecksum.removeChecksum(noise)),
            plane -> LocalReplay.digestPlanes(List.of(plane)));
    party.getSyndrome().addPlane(output);
    return finishStage(party, output, Set.of(SelfTest.NOISE));
  }

  /** Opens the words at {@code indexes} of the output of {@link #release}, for a model fit. */
  public static long[] openReleasedWords(Party party, SharedPlane released, int[] indexes) {
    long[] own = IntStream.of(indexes).mapToLong(index -> released.own()[index]).toArray();
    long[] previous =
        IntStream.of(indexes).mapToLong(index -> released.previous()[index]).toArray();
    party.send(Peer.NEXT, previous, previous.length);
    party.flush();
    long[] words = new long[own.length];
    party.receive(Peer.PREVIOUS, words, words.length);
    Arrays.setAll(words, index -> words[index] ^ own[index] ^ previous[index]);
    return words;
  }

  /**
   * Returns additive shares of a pass's noise. It is keyed like that of {@link #release}, and by
   * the pass.
   */
  public long[] sampleFitNoise(
      Party party, FitPass pass, SecretBytes operatorNoiseKey, byte[] epochContentDigest) {
    byte[] dataDigest = Bytes.concat(pass.computeDigest().asBytes(), epochContentDigest);
    List<CubeNoise.Cube> cubes =
        pass.vectors().stream()
            .map(x -> new CubeNoise.Cube(x.statistics().size(), x.noiseScale()))
            .toList();
    long[] noise =
        LocalReplay.computeSums(
            party,
            nested ->
                CubeNoise.sample(
                    nested,
                    exchangeNoiseKeys(nested, FIT_NOISE_LABEL, operatorNoiseKey, dataDigest),
                    cubes));
    return finishStage(party, noise, Set.of(SelfTest.NOISE));
  }

  /** Opens the noisy statistics of a pass, given additive shares of its totals and its noise. */
  public static long[] openFitPass(Party party, FitPass pass, long[] totals, long[] noise) {
    long[] statistics = SumChecksum.mapLinearly(totals, pass::computeStatistics);
    SumChecksum.addInto(statistics, noise);
    var _ = SumChecksum.removeChecksum(statistics);
    return SumChecksum.removeChecksum(party.openSums(statistics));
  }

  /** Returns additive shares of the totals, in (group, total) order. */
  public long[] finishTotals(Party party, long[] partial) {
    long[] totals = LocalReplay.computeSums(party, nested -> tally.finishTotals(nested, partial));
    return finishStage(party, totals, Set.of(SelfTest.NOISE));
  }

  private List<CircuitGoal> listGoals(List<ChunkJob> jobs) {
    return jobs.stream().map(job -> estimateJob(job).goal()).toList();
  }

  private Set<SelfTest> listSelfTests(List<ChunkJob> jobs) {
    Set<SelfTest> tests = EnumSet.of(SelfTest.PACKED_LANES);
    for (ChunkJob job : jobs) {
      tests.addAll(tally.listSelfTests(records.getUsedPlanes(job.chunk().getShape())));
      if (!job.route().equals(Route.DENSE)) {
        tests.add(SelfTest.COMPACTION);
      }
    }
    return tests;
  }

  /** Returns {@code result} once {@code tests} and all earlier checks have passed. */
  private static <R> R finishStage(Party party, R result, Set<SelfTest> tests) {
    tests.forEach(test -> test.replayTranscripts(party));
    party.verify();
    return result;
  }

  /** Returns the verified result of {@link Derivation#derive}. */
  public static List<SharedPlane> derivePlanes(Party party, Derivation derivation, Chunk chunk) {
    List<SharedPlane> planes = derivation.derive(party, chunk);
    planes.forEach(party.getSyndrome()::addPlane);
    return finishStage(party, planes, Set.of());
  }

  /** Spreads the batches over both directions of each link, and returns this batch's dealer. */
  static int assignRoles(Party party, int batchIndex) {
    party.setReshareTarget(batchIndex % 2 == 0 ? Peer.NEXT : Peer.PREVIOUS);
    return Math.floorMod(batchIndex, Party.COUNT);
  }

  private PairKeys exchangeNoiseKeys(
      Party party, String label, SecretBytes operatorNoiseKey, byte[] dataDigest) {
    return party.exchangeKeys(
        Hashing.hmacSha256(operatorNoiseKey.toByteArray(InsecureSecretKeyAccess.get()))
            .newHasher()
            .putString(label, UTF_8)
            .putBytes(plan.digest().asBytes())
            .putBytes(dataDigest)
            .hash()
            .asBytes());
  }

  private RoutePlanner createPlanner(Chunk chunk) {
    Chunk.Shape shape = chunk.getShape();
    BitSet usedPlanes = records.getUsedPlanes(shape);
    return new RoutePlanner(
        chunk.wordCount(),
        chunk.toTable().fields().stream().mapToLong(field -> field.rowCount()).sum(),
        records.getSentBitsPerPerson(shape),
        records.getRoundCount(shape),
        (long) records.countUnits(shape.slotCount()) * usedPlanes.cardinality(),
        estimateTallyBitsPerPerson(shape));
  }

  private double estimateTallyBitsPerPerson(Chunk.Shape shape) {
    return records.countUnits(shape.slotCount())
        * tally.estimateSentBitsPerUnit(records.getUsedPlanes(shape));
  }
}
