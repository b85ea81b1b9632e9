package org.ruvale.circuit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.circuit.record.RecordProgram;
import org.ruvale.circuit.tally.TallyProgram;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.compact.FirstMemberCompaction;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.compact.PlaneTable;
import org.ruvale.mpc.compact.ShuffleCompaction;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.ShareChecksum;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Takes one batch of chunks along their routes: compact the records, compute the units, compact the
 * units, and tally. Chunks share the rounds of each step.
 */
final class BatchEvaluator {
  /** The words from {@code from} to {@code to} of the chunk at {@code chunkIndex}. */
  private record Piece(int chunkIndex, int from, int to) {}

  private final Party party;
  private final RecordProgram records;
  private final TallyProgram tally;
  private final int dealer;
  private final long maxWordsPerPass;
  private final long[] totals;
  private final ShareChecksum checksum = new ShareChecksum();
  private final List<UnitPlanes> retainedUnits = new ArrayList<>();
  private int overflowCount;

  BatchEvaluator(Party party, ProgramCache.Programs programs, int dealer, long maxWordsPerPass) {
    this.party = party;
    this.records = programs.records();
    this.tally = programs.tally();
    this.dealer = dealer;
    this.maxWordsPerPass = maxWordsPerPass;
    totals = new long[tally.getResultLength()];
  }

  QueryCircuit.BatchResult evaluateJobs(List<ChunkJob> jobs) {
    List<ChunkJob> compacted = shuffleRecords(extractMembers(jobs));
    tallyChunks(
        compacted.stream()
            .filter(job -> job.route().shuffleStage() != ShuffleStage.UNITS)
            .map(ChunkJob::chunk)
            .toList());
    tallyShuffledUnits(selectJobs(compacted, ShuffleStage.UNITS));
    checksum.verify(party);
    return new QueryCircuit.BatchResult(totals, overflowCount, retainedUnits);
  }

  /** A chunk whose compaction overflows goes on with all its persons. */
  private List<ChunkJob> extractMembers(List<ChunkJob> jobs) {
    List<FirstMemberCompaction.Input> inputs = new ArrayList<>();
    for (ChunkJob job : jobs) {
      PlaneTable table = job.chunk().toTable();
      GroupSchedule schedule = job.route().schedule();
      if (schedule == null) {
        checksum.addWords(table.members(), 0, table.wordCount());
        table.fields().forEach(x -> checksum.addWords(x.plane(), 0, x.plane().own().length));
      } else {
        inputs.add(new FirstMemberCompaction.Input(table, schedule, job.groupSeed()));
      }
    }
    List<Optional<PlaneTable>> tables =
        FirstMemberCompaction.compactTables(party, inputs, checksum);
    overflowCount = (int) tables.stream().filter(Optional::isEmpty).count();
    Iterator<Optional<PlaneTable>> results = tables.iterator();
    return jobs.stream()
        .map(job ->
            job.route().schedule() == null
                ? job
                : job.withChunk(results.next().map(job.chunk()::withTable).orElse(job.chunk())))
        .toList();
  }

  private List<ChunkJob> shuffleRecords(List<ChunkJob> jobs) {
    List<ChunkJob> shuffled = selectJobs(jobs, ShuffleStage.RECORDS);
    Iterator<PlaneTable> results =
        shuffleTables(shuffled, shuffled.stream().map(job -> job.chunk().toTable()).toList())
            .iterator();
    return jobs.stream()
        .map(job ->
            job.route().shuffleStage() == ShuffleStage.RECORDS
                ? job.withChunk(job.chunk().withTable(results.next()))
                : job)
        .toList();
  }

  private List<PlaneTable> shuffleTables(List<ChunkJob> jobs, List<PlaneTable> tables) {
    List<ShuffleCompaction.Input> inputs = new ArrayList<>();
    for (int index = 0; index < jobs.size(); index++) {
      Capacity capacity = requireNonNull(jobs.get(index).capacity());
      inputs.add(
          new ShuffleCompaction.Input(
              tables.get(index),
              capacity.padding(),
              capacity.value(),
              (dealer + index) % Party.COUNT));
    }
    return ShuffleCompaction.compactTables(party, inputs);
  }

  private void tallyChunks(List<Chunk> chunks) {
    for (List<Piece> pass : cutPasses(chunks, true)) {
      List<Chunk> inputs = pass.stream().map(piece -> slicePiece(chunks, piece)).toList();
      int wordCount = records.countUnitWords(inputs);
      BitSet usedPlanes = getUsedPlanes(inputs);
      try (PlanePool pool = PlanePool.acquire()) {
        List<SharedPlane> units = allocatePlanes(usedPlanes, wordCount, pool);
        records.evaluate(party, inputs, usedPlanes, units, pool);
        tally.addTotals(party, dealer, usedPlanes, units, wordCount, pool, totals);
        tally.retainUnits(usedPlanes, units, wordCount).ifPresent(retainedUnits::add);
        units.forEach(pool::release);
      }
    }
  }

  private void tallyShuffledUnits(List<ChunkJob> jobs) {
    List<Chunk> chunks = jobs.stream().map(ChunkJob::chunk).toList();
    List<PlaneTable> tables = shuffleTables(jobs, computeUnitTables(chunks));
    BitSet usedPlanes = getUsedPlanes(chunks);
    int wordCount = 0;
    for (int index = 0; index < tables.size(); index++) {
      wordCount += countUnits(chunks.get(index)) * tables.get(index).wordCount();
    }
    List<SharedPlane> units = new ArrayList<>();
    for (int plane : usedPlanes.stream().toArray()) {
      units.add(joinUnitPlane(plane, chunks, tables, wordCount));
    }
    long passCount =
        Math.ceilDiv(wordCount * estimateTallyMemoryBits(usedPlanes, wordCount), maxWordsPerPass);
    int step = (int) Math.ceilDiv(wordCount, Math.max(1, passCount));
    for (int from = 0; from < wordCount; from += step) {
      int length = Math.min(step, wordCount - from);
      try (PlanePool pool = PlanePool.acquire()) {
        List<SharedPlane> pass = allocatePlanes(usedPlanes, length, pool);
        for (int plane = 0; plane < pass.size(); plane++) {
          units.get(plane).copyTo(from, pass.get(plane), 0, length);
        }
        tally.addTotals(party, dealer, usedPlanes, pass, length, pool, totals);
        tally.retainUnits(usedPlanes, pass, length).ifPresent(retainedUnits::add);
        pass.forEach(pool::release);
      }
    }
  }

  private long estimateTallyMemoryBits(BitSet usedPlanes, int wordCount) {
    return wordCount == 0 ? 0 : tally.estimateMemoryBitsPerUnit(usedPlanes);
  }

  /** Returns each chunk's units, with one field for each unit plane that the chunk uses. */
  private List<PlaneTable> computeUnitTables(List<Chunk> chunks) {
    List<PlaneTable> tables = chunks.stream().map(this::allocateUnitTable).toList();
    for (List<Piece> pass : cutPasses(chunks, false)) {
      List<Chunk> inputs = pass.stream().map(piece -> slicePiece(chunks, piece)).toList();
      BitSet usedPlanes = getUsedPlanes(inputs);
      try (PlanePool pool = PlanePool.acquire()) {
        List<SharedPlane> units = allocatePlanes(usedPlanes, records.countUnitWords(inputs), pool);
        records.evaluate(party, inputs, usedPlanes, units, pool);
        int offset = 0;
        for (Piece piece : pass) {
          Chunk chunk = chunks.get(piece.chunkIndex());
          Iterator<PlaneTable.Field> fields = tables.get(piece.chunkIndex()).fields().iterator();
          int length = piece.to() - piece.from();
          for (int plane : getUsedPlanes(List.of(chunk)).stream().toArray()) {
            SharedPlane source = units.get(getRank(usedPlanes, plane));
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

  private PlaneTable allocateUnitTable(Chunk chunk) {
    int unitCount = countUnits(chunk);
    return new PlaneTable(
        chunk.wordCount(),
        chunk.live(),
        getUsedPlanes(List.of(chunk)).stream()
            .mapToObj(_ -> SharedPlane.allocate(unitCount * chunk.wordCount()))
            .map(plane -> new PlaneTable.Field(plane, unitCount))
            .toList());
  }

  /** Concatenates one unit plane of all tables, with zeros for a chunk that does not use it. */
  private SharedPlane joinUnitPlane(
      int plane, List<Chunk> chunks, List<PlaneTable> tables, int wordCount) {
    SharedPlane joined = SharedPlane.allocate(wordCount);
    for (int index = 0, offset = 0; index < chunks.size(); index++) {
      BitSet usedPlanes = records.getUsedPlanes(chunks.get(index).getShape());
      PlaneTable table = tables.get(index);
      int length = countUnits(chunks.get(index)) * table.wordCount();
      if (usedPlanes.get(plane)) {
        table.fields().get(getRank(usedPlanes, plane)).plane().copyTo(0, joined, offset, length);
      }
      offset += length;
    }
    return joined;
  }

  /** Cuts the chunks into passes whose intermediate planes have about the most words allowed. */
  private List<List<Piece>> cutPasses(List<Chunk> chunks, boolean includesTally) {
    List<List<Piece>> passes = new ArrayList<>();
    long passWords = 0;
    for (int index = 0; index < chunks.size(); index++) {
      Chunk chunk = chunks.get(index);
      long bitsPerPerson = estimateMemoryBitsPerPerson(chunk, includesTally);
      long pieceCount = Math.ceilDiv(bitsPerPerson * chunk.wordCount(), maxWordsPerPass);
      int step = (int) Math.ceilDiv(chunk.wordCount(), Math.max(1, pieceCount));
      for (int from = 0; from < chunk.wordCount(); from += step) {
        int to = Math.min(from + step, chunk.wordCount());
        if (passes.isEmpty() || passWords + bitsPerPerson * (to - from) > maxWordsPerPass) {
          passes.add(new ArrayList<>());
          passWords = 0;
        }
        passes.getLast().add(new Piece(index, from, to));
        passWords += bitsPerPerson * (to - from);
      }
    }
    return passes;
  }

  private long estimateMemoryBitsPerPerson(Chunk chunk, boolean includesTally) {
    long recordBits = records.getMemoryBitsPerPerson(chunk.getShape());
    BitSet usedPlanes = records.getUsedPlanes(chunk.getShape());
    return includesTally
        ? Math.max(recordBits, countUnits(chunk) * tally.estimateMemoryBitsPerUnit(usedPlanes))
        : recordBits;
  }

  private BitSet getUsedPlanes(List<Chunk> chunks) {
    BitSet usedPlanes = new BitSet();
    chunks.forEach(chunk -> usedPlanes.or(records.getUsedPlanes(chunk.getShape())));
    return usedPlanes;
  }

  private int countUnits(Chunk chunk) {
    return records.countUnits(chunk.slotCount());
  }

  private static List<ChunkJob> selectJobs(List<ChunkJob> jobs, ShuffleStage stage) {
    return jobs.stream().filter(job -> job.route().shuffleStage() == stage).toList();
  }

  private static Chunk slicePiece(List<Chunk> chunks, Piece piece) {
    Chunk chunk = chunks.get(piece.chunkIndex());
    return piece.to() - piece.from() == chunk.wordCount()
        ? chunk
        : chunk.sliceWords(piece.from(), piece.to());
  }

  private static List<SharedPlane> allocatePlanes(BitSet planes, int wordCount, PlanePool pool) {
    return Stream.generate(() -> pool.allocatePlane(wordCount))
        .limit(planes.cardinality())
        .toList();
  }

  private static int getRank(BitSet planes, int plane) {
    return planes.get(0, plane).cardinality();
  }
}
