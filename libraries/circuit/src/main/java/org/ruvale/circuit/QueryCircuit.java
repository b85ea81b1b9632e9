package org.ruvale.circuit;

import static org.ruvale.circuit.Stages.assignRoles;
import static org.ruvale.circuit.Stages.deriveNoiseKeys;
import static org.ruvale.circuit.Stages.finishStage;

import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.circuit.record.RecordProgram;
import org.ruvale.circuit.tally.FitPassProgram;
import org.ruvale.circuit.tally.TallyProgram;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.noise.DiscreteGaussian;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Plan;

/**
 * One party's circuits for a plan. It is thread-safe.
 *
 * <p>On batches that cover the layout once, call {@link CohortCircuit#selectPersons}. After the
 * debit, {@link CohortCircuit#openCapacities} and {@link JobPlanner#planJob} make a chunk cheaper.
 * Then call {@link #evaluateJobs}, add the results, and pass the sum to {@link
 * ReleaseCircuit#release}. Messages and control flow depend only on the plan, the chunks' shapes,
 * the capacities, and the overflows.
 *
 * <p>Each method with a {@link Party} verifies its fault checks before it returns, and throws a
 * {@link CorruptShareException} after a fault. Every array of additive shares ends with a {@link
 * SumChecksum}, which is added like the other words.
 */
public final class QueryCircuit {
  private static final String FIT_NOISE_LABEL = "ruvale fit noise v1";

  /** 48 MiB. It bounds a batch's memory for any plan, and must be equal on the three parties. */
  public static final long MAX_WORDS_PER_PASS = 6 << 20;

  /**
   * A chunk whose live persons are the selected ones.
   *
   * @param countShare an additive share of their number, if the chunk {@link
   *     CohortCircuit#hasCapacity}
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

  public CohortCircuit getCohort() {
    return new CohortCircuit(plan, programs);
  }

  public JobPlanner getPlanner() {
    return new JobPlanner(plan, programs);
  }

  public ReleaseCircuit getRelease() {
    return new ReleaseCircuit(plan, tally);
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

  /**
   * Returns about how many bits a party sends for one person in {@link
   * CohortCircuit#selectPersons}.
   */
  public long estimateSelectionBitsPerPerson(int slotCount) {
    return programs.selection().map(x -> x.getSentBitsPerPerson(slotCount)).orElse(0L);
  }

  /** Returns about how many bits a party sends for one person on the dense route. */
  public long estimateDenseBitsPerPerson(Chunk.Shape shape) {
    return records.getSentBitsPerPerson(shape)
        + Math.round(getPlanner().estimateTallyBitsPerPerson(shape));
  }

  /** Returns the size of the units of {@link #evaluateJobs}, unless a compaction overflows. */
  public long countUnitBytes(ChunkJob job) {
    return countDenseUnitBytes(job.chunk().slotCount(), job.countOutputWords());
  }

  /** Returns the size of a chunk's units that is certain before the capacities open. */
  public long countMinUnitBytes(int slotCount, int wordCount) {
    return getCohort().hasCapacity(wordCount) ? 0 : countDenseUnitBytes(slotCount, wordCount);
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
   * Opens the words at {@code indexes} of the output of {@link ReleaseCircuit#release}, for a model
   * fit.
   */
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
   * Returns additive shares of a pass's noise. It is keyed like that of {@link
   * ReleaseCircuit#release}, and by the pass.
   */
  public long[] sampleFitNoise(
      Party party, FitPass pass, NoiseKeys operatorKeys, byte[] epochContentDigest) {
    byte[] dataDigest = Bytes.concat(pass.computeDigest().asBytes(), epochContentDigest);
    double[] sigmas = pass.listSigmas();
    long[] noise =
        LocalReplay.computeSums(
            party,
            nested ->
                DiscreteGaussian.sampleEach(
                    nested,
                    deriveNoiseKeys(plan, FIT_NOISE_LABEL, operatorKeys, dataDigest),
                    sigmas));
    return finishStage(party, noise, EnumSet.of(SelfTest.NOISE, SelfTest.GAUSSIAN_NOISE));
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
    return jobs.stream().map(job -> getPlanner().estimateJob(job).goal()).toList();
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

  /** Returns the verified result of {@link Derivation#derive}. */
  public static List<SharedPlane> derivePlanes(Party party, Derivation derivation, Chunk chunk) {
    List<SharedPlane> planes = derivation.derive(party, chunk);
    planes.forEach(party.getSyndrome()::addPlane);
    return finishStage(party, planes, Set.of());
  }
}
