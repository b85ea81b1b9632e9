package org.ruvale.synthetic;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.time.temporal.ChronoUnit.DAYS;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * Writes SITE.csv files and truth.csv. The bytes do not depend on the number of processors.
 *
 * <p>A site's rows are ordered by period of 30 days and shuffled within it, as in a real export.
 * Rows in generation order would keep each person's records adjacent and flatter every cache. The
 * reordering goes through a temporary file, so memory holds only the parts in flight.
 *
 * @param gzip whether the site files are compressed, as SITE.csv.gz
 * @param causes whether to write causes.csv, which lists each record's injected errors
 */
public record PopulationWriter(Path outputDirectory, boolean gzip, boolean causes) {
  private static final int PERIOD_DAYS = 30;
  private static final int PERIOD_COUNT = 37;

  private record Chunk(int rowCount, byte[][] parts, byte[] truth, byte[] causes) {}

  /** Writes the initial load and returns its number of records. */
  public long writePopulation(Population population) throws IOException {
    return writeSites(population, population.sites());
  }

  /**
   * Writes the initial load of only {@code sites}, with the bytes that {@link #writePopulation}
   * gives them, and returns its number of records. It still simulates every person.
   */
  public long writeSites(Population population, List<String> sites) throws IOException {
    checkArgument(
        population.sites().containsAll(sites),
        "%s are not all among the sites %s",
        sites,
        population.sites());
    Set<String> selectedSites = Set.copyOf(sites);
    return writeChunks(
        population,
        selectedSites,
        population.getChunkCount(),
        index ->
            population.generateChunk(index).stream()
                .filter(
                    record -> selectedSites.contains(population.sites().get(record.siteIndex())))
                .toList());
  }

  /** Writes a daily batch. In its truth.csv, a withdrawn record has an empty person_id. */
  public long writeDailyBatch(Population population, int batchNumber, int rowCount)
      throws IOException {
    List<SyntheticRecord> rows = population.generateDailyBatch(batchNumber, rowCount);
    return writeChunks(population, Set.copyOf(population.sites()), 1, chunkIndex -> rows);
  }

  public Path getSiteFile(String site) {
    return outputDirectory.resolve(site + (gzip ? ".csv.gz" : ".csv"));
  }

  private long writeChunks(
      Population population,
      Set<String> sites,
      int chunkCount,
      IntFunction<List<SyntheticRecord>> chunks)
      throws IOException {
    Files.createDirectories(outputDirectory);
    Path spillFile = Files.createTempFile(outputDirectory, "rows", ".tmp");
    long rowCount = 0;
    List<long[]> partOffsets = new ArrayList<>();
    try (FileChannel spill = FileChannel.open(spillFile, READ, WRITE, DELETE_ON_CLOSE);
        OutputStream truthOutput = Files.newOutputStream(outputDirectory.resolve("truth.csv"));
        OutputStream causesOutput =
            causes
                ? Files.newOutputStream(outputDirectory.resolve("causes.csv"))
                : OutputStream.nullOutputStream()) {
      truthOutput.write("site,record_id,person_id\n".getBytes(UTF_8));
      causesOutput.write("site,record_id,household_id,twin,namesake,errors\n".getBytes(UTF_8));
      OutputStream spillOutput = Channels.newOutputStream(spill);
      for (Chunk chunk :
          mapInParallel(chunkCount, index -> formatChunk(population, chunks.apply(index)))) {
        long[] offsets = new long[chunk.parts().length + 1];
        offsets[0] = spill.position();
        for (int part = 0; part < chunk.parts().length; part++) {
          spillOutput.write(chunk.parts()[part]);
          offsets[part + 1] = offsets[part] + chunk.parts()[part].length;
        }
        partOffsets.add(offsets);
        truthOutput.write(chunk.truth());
        causesOutput.write(chunk.causes());
        rowCount += chunk.rowCount();
      }
      for (String site : sites) {
        int firstPart = population.sites().indexOf(site) * PERIOD_COUNT;
        try (OutputStream output = Files.newOutputStream(getSiteFile(site))) {
          for (byte[] part :
              mapInParallel(
                  PERIOD_COUNT,
                  period ->
                      assemblePart(spill, partOffsets, firstPart + period, population.seed()))) {
            output.write(part);
          }
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return rowCount;
  }

  private Chunk formatChunk(Population population, List<SyntheticRecord> records) {
    StringBuilder[] parts = new StringBuilder[population.sites().size() * PERIOD_COUNT];
    Arrays.setAll(parts, part -> new StringBuilder());
    StringBuilder truthLines = new StringBuilder();
    StringBuilder causeLines = new StringBuilder();
    for (SyntheticRecord record : records) {
      long day = DAYS.between(Population.FIRST_DAY, record.encounter().startDate());
      int period = Math.clamp(day / PERIOD_DAYS, 0, PERIOD_COUNT - 1);
      parts[record.siteIndex() * PERIOD_COUNT + period].append(record.formatCsvLine());
      String key = population.sites().get(record.siteIndex()) + "," + record.recordId() + ",";
      SyntheticRecord.Truth truth = record.truth();
      truthLines.append(key).append(record.deleted() ? "" : "p" + truth.personId()).append('\n');
      if (causes) {
        String errors =
            truth.errors().stream()
                .map(kind -> kind.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining("|"));
        causeLines.append(
            key
                + truth.householdId()
                + ","
                + truth.twin()
                + ","
                + truth.namesake()
                + ","
                + errors
                + "\n");
      }
    }
    return new Chunk(
        records.size(),
        Arrays.stream(parts).map(part -> part.toString().getBytes(UTF_8)).toArray(byte[][]::new),
        truthLines.toString().getBytes(UTF_8),
        causeLines.toString().getBytes(UTF_8));
  }

  /** Returns one site's rows of one period, shuffled; with gzip, as one gzip member. */
  private byte[] assemblePart(FileChannel spill, List<long[]> partOffsets, int part, long seed) {
    try {
      List<String> lines = new ArrayList<>();
      for (long[] offsets : partOffsets) {
        ByteBuffer buffer = ByteBuffer.allocate((int) (offsets[part + 1] - offsets[part]));
        while (buffer.hasRemaining()) {
          if (spill.read(buffer, offsets[part] + buffer.position()) < 0) {
            throw new EOFException("temporary row file in " + outputDirectory + " is truncated");
          }
        }
        new String(buffer.array(), UTF_8).lines().forEach(lines::add);
      }
      Collections.shuffle(lines, Randomness.createStream(seed, Randomness.Purpose.ROW_ORDER, part));
      StringBuilder text =
          new StringBuilder(part % PERIOD_COUNT == 0 ? SyntheticRecord.CSV_HEADER : "");
      lines.forEach(line -> text.append(line).append('\n'));
      byte[] bytes = text.toString().getBytes(UTF_8);
      return gzip && bytes.length > 0 ? compressBytes(bytes) : bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] compressBytes(byte[] bytes) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output =
        new GZIPOutputStream(compressed, 1 << 16) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        }) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }

  /** Applies {@code function} to 0 to {@code count - 1}, in order and with bounded look-ahead. */
  @SuppressWarnings("StreamToIterable") // Each result is consumed by one loop.
  private static <T> Iterable<T> mapInParallel(int count, IntFunction<T> function) {
    Runtime runtime = Runtime.getRuntime();
    int concurrency = Math.clamp(runtime.maxMemory() >> 27, 1, runtime.availableProcessors());
    return IntStream.range(0, count)
            .boxed()
            .gather(Gatherers.mapConcurrent(concurrency, function::apply))
        ::iterator;
  }
}
