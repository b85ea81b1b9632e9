package org.ruvale.circuit;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.circuit.Passes.Piece;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.circuit.record.RecordProgram;
import org.ruvale.circuit.tally.TallyProgram;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.compact.AdditiveTable;
import org.ruvale.mpc.compact.FirstMemberCompaction;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.compact.PlaneTable;
import org.ruvale.mpc.compact.SharedTable;
import org.ruvale.mpc.compact.ShuffleCompaction;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Takes one batch of chunks along their routes: compact the records, compute the units, compact the
 * units, and tally. Chunks share the rounds of each step if they use the same unit planes; a common
 * tally of other chunks would spend the gates of all planes on each.
 */
final class BatchEvaluator {
  /** The units that wait for their tally take at most a quarter of a pass's memory. */
  private static final int UNIT_MEMORY_FACTOR = 4;

  private final Party party;
  private final RecordProgram records;
  private final TallyProgram tally;
  private final int dealer;
  private final long maxWordsPerPass;
  private final long[] totals;

  private final boolean computesTotals;
  private final Consumer<UnitPlanes> unitConsumer;
  private final IdentityHashMap<Chunk, CircuitGoal> goalsByChunk = new IdentityHashMap<>();
  private int overflowCount;

  /**
   * Prepares one evaluation.
   *
   * @param unitConsumer gets each pass's units if the plan has unit fits; it may use {@code party}
   */
  BatchEvaluator(
      Party party,
      ProgramCache.Programs programs,
      int dealer,
      long maxWordsPerPass,
      boolean computesTotals,
      Consumer<UnitPlanes> unitConsumer) {
    this.computesTotals = computesTotals;
    this.unitConsumer = unitConsumer;
    this.party = party;
    this.records = programs.records();
    this.tally = programs.tally();
    this.dealer = dealer;
    this.maxWordsPerPass = maxWordsPerPass;
    totals = new long[tally.getResultLength()];
  }

  /** Returns a result without units. {@code goals} has one element for each job. */
  QueryCircuit.BatchResult evaluateJobs(List<ChunkJob> jobs, List<CircuitGoal> goals) {
    List<ChunkJob> compacted =
        compactRecords(
            jobs.stream()
                .map(job -> job.withChunk(records.removeUnreadPlanes(job.chunk())))
                .toList());
    for (int index = 0; index < jobs.size(); index++) {
      goalsByChunk.put(compacted.get(index).chunk(), goals.get(index));
    }
    Multimaps.index(compacted, job -> records.getUsedPlanes(job.chunk().getShape()))
        .asMap()
        .forEach((usedPlanes, group) -> {
          Map<Boolean, List<ChunkJob>> byUnitShuffle =
              group.stream()
                  .collect(partitioningBy(job -> job.route().shuffleStage() == ShuffleStage.UNITS));
          tallyChunks(usedPlanes, listChunks(requireNonNull(byUnitShuffle.get(false))));
          tallyShuffledUnits(usedPlanes, requireNonNull(byUnitShuffle.get(true)));
        });

    return new QueryCircuit.BatchResult(totals, overflowCount, List.of());
  }

  private List<ChunkJob> compactRecords(List<ChunkJob> jobs) {
    try (PlanePool pool = PlanePool.acquire()) {
      List<SharedTable> tables = extractMembers(jobs, pool);
      List<ShuffleCompaction.Input> shuffleInputs = new ArrayList<>();
      List<AdditiveTable> reshareInputs = new ArrayList<>();
      for (int index = 0; index < jobs.size(); index++) {
        if (jobs.get(index).route().shuffleStage() == ShuffleStage.RECORDS) {
          shuffleInputs.add(createShuffleInput(jobs.get(index), tables.get(index), index));
        } else if (tables.get(index) instanceof AdditiveTable table) {
          reshareInputs.add(table);
        }
      }
      Iterator<PlaneTable> shuffled =
          ShuffleCompaction.compactTables(party, shuffleInputs, pool).iterator();
      Iterator<PlaneTable> reshared =
          AdditiveTable.reshareTables(party, reshareInputs, pool).iterator();
      List<ChunkJob> compacted = new ArrayList<>(jobs);
      for (int index = 0; index < jobs.size(); index++) {
        if (jobs.get(index).route().shuffleStage() == ShuffleStage.RECORDS) {
          compacted.set(index, jobs.get(index).withTable(shuffled.next()));
        } else if (tables.get(index) instanceof AdditiveTable) {
          compacted.set(index, jobs.get(index).withTable(reshared.next()));
        }
      }
      return compacted;
    }
  }

  /** A chunk whose compaction overflows goes on with all its persons. */
  private List<SharedTable> extractMembers(List<ChunkJob> jobs, PlanePool pool) {
    List<SharedTable> tables = new ArrayList<>();
    List<FirstMemberCompaction.Input> inputs = new ArrayList<>();
    for (ChunkJob job : jobs) {
      PlaneTable table = job.chunk().toTable();
      tables.add(table);
      GroupSchedule schedule = job.route().schedule();
      if (schedule != null) {
        inputs.add(new FirstMemberCompaction.Input(table, schedule, job.groupSeed()));
      }
    }
    Iterator<Optional<AdditiveTable>> results =
        FirstMemberCompaction.compactTables(party, inputs, pool).iterator();
    IntStream.range(0, jobs.size())
        .filter(index -> jobs.get(index).route().schedule() != null)
        .forEach(index ->
            results.next().ifPresentOrElse(x -> tables.set(index, x), () -> overflowCount++));
    return tables;
  }

  private ShuffleCompaction.Input createShuffleInput(ChunkJob job, SharedTable table, int index) {
    Capacity capacity = requireNonNull(job.capacity());
    return new ShuffleCompaction.Input(
        table, capacity.padding(), capacity.value(), (dealer + index) % Party.COUNT);
  }

  private List<PlaneTable> shuffleUnits(BitSet usedPlanes, List<ChunkJob> jobs) {
    List<PlaneTable> tables = computeUnitTables(usedPlanes, listChunks(jobs));
    try (PlanePool pool = PlanePool.acquire()) {
      return ShuffleCompaction.compactTables(
          party,
          IntStream.range(0, jobs.size())
              .mapToObj(i -> createShuffleInput(jobs.get(i), tables.get(i), i))
              .toList(),
          pool);
    }
  }

  private void tallyChunks(BitSet usedPlanes, List<Chunk> chunks) {
    for (List<Piece> pass : cutPasses(chunks, true)) {
      List<Chunk> inputs = pass.stream().map(piece -> piece.sliceChunk(chunks)).toList();
      int wordCount = records.countUnitWords(inputs);
      List<SharedPlane> units;
      // Closing the pool frees the records' planes for the tally and for other batches.
      try (PlanePool pool = PlanePool.acquire()) {
        units = allocatePlanes(usedPlanes, wordCount, pool);
        records.evaluate(party, inputs, listGoals(chunks, pass), units, maxWordsPerPass, pool);
      }
      try (PlanePool pool = PlanePool.acquire()) {
        consumeUnits(usedPlanes, units, wordCount, pool);
        units.forEach(pool::release);
      }
    }
  }

  private void tallyShuffledUnits(BitSet usedPlanes, List<ChunkJob> jobs) {
    if (jobs.isEmpty()) {
      return;
    }
    List<Chunk> chunks = listChunks(jobs);
    List<PlaneTable> tables = shuffleUnits(usedPlanes, jobs);
    int wordCount = 0;
    for (int index = 0; index < tables.size(); index++) {
      wordCount += countUnits(chunks.get(index)) * tables.get(index).wordCount();
    }
    List<SharedPlane> units = new ArrayList<>();
    for (int plane = 0; plane < usedPlanes.cardinality(); plane++) {
      units.add(joinField(plane, tables, wordCount));
    }
    try (PlanePool pool = PlanePool.acquire()) {
      consumeUnits(usedPlanes, units, wordCount, pool);
    }
  }

  /** A tally can need far more memory than the records, so it has passes of its own. */
  private void consumeUnits(
      BitSet usedPlanes, List<SharedPlane> units, int wordCount, PlanePool pool) {
    long passCount =
        Math.ceilDiv(wordCount * tally.estimateMemoryBitsPerUnit(usedPlanes), maxWordsPerPass);
    if (passCount <= 1) {
      consumePass(usedPlanes, units, wordCount, pool);
      return;
    }
    int step = (int) Math.ceilDiv(wordCount, passCount);
    for (int from = 0; from < wordCount; from += step) {
      int length = Math.min(step, wordCount - from);
      List<SharedPlane> pass = allocatePlanes(usedPlanes, length, pool);
      for (int plane = 0; plane < pass.size(); plane++) {
        units.get(plane).copyTo(from, pass.get(plane), 0, length);
      }
      consumePass(usedPlanes, pass, length, pool);
      pass.forEach(pool::release);
    }
  }

  private void consumePass(
      BitSet usedPlanes, List<SharedPlane> units, int wordCount, PlanePool pool) {
    if (computesTotals) {
      tally.addTotals(party, dealer, usedPlanes, units, wordCount, pool, totals);
    }
    tally.retainUnits(usedPlanes, units, wordCount).ifPresent(unitConsumer);
  }

  /** Returns each chunk's units, with one field for each of {@code usedPlanes}. */
  private List<PlaneTable> computeUnitTables(BitSet usedPlanes, List<Chunk> chunks) {
    List<PlaneTable> tables = chunks.stream().map(x -> allocateUnitTable(usedPlanes, x)).toList();
    for (List<Piece> pass : cutPasses(chunks, false)) {
      List<Chunk> inputs = pass.stream().map(piece -> piece.sliceChunk(chunks)).toList();
      try (PlanePool pool = PlanePool.acquire()) {
        List<SharedPlane> units = allocatePlanes(usedPlanes, records.countUnitWords(inputs), pool);
        records.evaluate(party, inputs, listGoals(chunks, pass), units, maxWordsPerPass, pool);
        int offset = 0;
        for (Piece piece : pass) {
          Chunk chunk = chunks.get(piece.chunkIndex());
          Iterator<PlaneTable.Field> fields = tables.get(piece.chunkIndex()).fields().iterator();
          int length = piece.to() - piece.from();
          for (SharedPlane source : units) {
            SharedPlane target = fields.next().plane();
            for (int unit = 0; unit < countUnits(chunk); unit++) {
              int targetOffset = unit * chunk.wordCount() + piece.from();
              source.copyTo(offset + unit * length, target, targetOffset, length);
            }
          }
          offset += countUnits(chunk) * length;
        }
        units.forEach(pool::release);
      }
    }
    return tables;
  }

  private PlaneTable allocateUnitTable(BitSet usedPlanes, Chunk chunk) {
    int unitCount = countUnits(chunk);
    return new PlaneTable(
        chunk.wordCount(),
        chunk.live(),
        usedPlanes.stream()
            .mapToObj(_ -> SharedPlane.allocate(unitCount * chunk.wordCount()))
            .map(plane -> new PlaneTable.Field(plane, unitCount))
            .toList());
  }

  private static SharedPlane joinField(int fieldIndex, List<PlaneTable> tables, int wordCount) {
    SharedPlane joined = SharedPlane.allocate(wordCount);
    int offset = 0;
    for (PlaneTable table : tables) {
      SharedPlane plane = table.fields().get(fieldIndex).plane();
      plane.copyTo(0, joined, offset, plane.own().length);
      offset += plane.own().length;
    }
    return joined;
  }

  /** The units count only if their tally follows each pass. */
  private List<List<Piece>> cutPasses(List<Chunk> chunks, boolean includesTally) {
    var passes = new Passes(maxWordsPerPass);
    for (Chunk chunk : chunks) {
      long recordBits =
          records.getMemoryBitsPerPerson(chunk.getShape(), requireNonNull(goalsByChunk.get(chunk)));
      if (includesTally) {
        BitSet usedPlanes = records.getUsedPlanes(chunk.getShape());
        long tallyBits =
            countUnits(chunk)
                * Math.min(
                    tally.estimateMemoryBitsPerUnit(usedPlanes),
                    UNIT_MEMORY_FACTOR * 2L * usedPlanes.cardinality());
        passes.addChunk(chunk, recordBits, tallyBits, true);
      } else {
        passes.addChunk(chunk, recordBits, 0, false);
      }
    }
    return passes.listPasses();
  }

  private List<CircuitGoal> listGoals(List<Chunk> chunks, List<Piece> pass) {
    return pass.stream()
        .map(x -> requireNonNull(goalsByChunk.get(chunks.get(x.chunkIndex()))))
        .toList();
  }

  private int countUnits(Chunk chunk) {
    return records.countUnits(chunk.slotCount());
  }

  private static List<Chunk> listChunks(List<ChunkJob> jobs) {
    return jobs.stream().map(ChunkJob::chunk).toList();
  }

  private static List<SharedPlane> allocatePlanes(BitSet planes, int wordCount, PlanePool pool) {
    return Stream.generate(() -> pool.allocatePlane(wordCount))
        .limit(planes.cardinality())
        .toList();
  }
}
