package org.ruvale.verification.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.file.AtomicFiles;
import org.ruvale.node.TaskGroup;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.synthetic.SyntheticRecord;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files that a benchmark gave to its cluster: the population and every later batch. The oracle
 * reads them, and a later run continues from them.
 */
final class Workspace {
  private static final int FORMAT_VERSION = 1;

  private final Path directory;
  private final Population population;
  private final boolean isPartitioned;

  private State state;

  /** A batch after the initial load. */
  record Batch(int number, String site) {}

  /**
   * The content of bench.json.
   *
   * @param batches the batches that were sent or about to be, in order
   */
  record State(
      int formatVersion,
      Population population,
      boolean loaded,
      int runCount,
      List<Batch> batches) {}

  /**
   * Opens the workspace, and generates the population unless an earlier run did.
   *
   * @param isPartitioned whether the sites generate and load it on their own machines
   */
  Workspace(Path directory, Population population, boolean isPartitioned) throws IOException {
    this.isPartitioned = isPartitioned;
    this.directory = directory;
    this.population = population;
    if (Files.exists(getStateFile(directory))) {
      state = readState(directory);
      checkArgument(
          state.population().equals(population),
          "%s holds %s, not %s",
          directory,
          state.population(),
          population);
    } else {
      Files.createDirectories(directory);
      if (!isPartitioned) {
        getWriter().writePopulation(population);
      }
      state = new State(FORMAT_VERSION, population, false, 0, List.of());
    }
    saveState(state.loaded(), state.runCount() + 1, state.batches());
  }

  static Path getStateFile(Path directory) {
    return directory.resolve("bench.json");
  }

  static State readState(Path directory) {
    State state = JsonMapper.shared().readValue(getStateFile(directory), State.class);
    checkArgument(
        state.formatVersion() == FORMAT_VERSION,
        "%s has format version %s, not %s",
        getStateFile(directory),
        state.formatVersion(),
        FORMAT_VERSION);
    return state;
  }

  Path getDirectory() {
    return directory;
  }

  boolean isPartitioned() {
    return isPartitioned;
  }

  State getState() {
    return state;
  }

  Path getSiteFile(String site) {
    return getWriter().getSiteFile(site);
  }

  Path getBatchFile(Batch batch) {
    return getBatchFile(directory, batch);
  }

  static Path getBatchFile(Path directory, Batch batch) {
    return directory.resolve("batches").resolve(batch.number() + ".csv");
  }

  void markLoaded() throws IOException {
    saveState(true, state.runCount(), state.batches());
  }

  /** Writes the next batches in parallel, since a small site's takes seconds. Sites take turns. */
  List<Batch> createBatches(int batchCount, int rowCount) throws IOException, InterruptedException {
    List<Integer> siteIndexes = population.listBatchSites();
    List<Batch> batches =
        TaskGroup.mapConcurrently(
            IntStream.rangeClosed(1, batchCount).boxed().toList(),
            Runtime.getRuntime().availableProcessors(),
            offset -> {
              int number = state.batches().size() + offset;
              int siteIndex = siteIndexes.get((number - 1) % siteIndexes.size());
              writeBatch(number, rowCount, siteIndex);
              return new Batch(number, population.sites().get(siteIndex));
            });
    for (Batch batch : batches) {
      addBatch(batch);
    }
    return batches;
  }

  /** Writes the file of a batch, without recording it. Thread-safe. */
  Path writeBatch(int number, int rowCount, int siteIndex) throws IOException {
    StringBuilder text = new StringBuilder(SyntheticRecord.CSV_HEADER);
    population
        .generateSiteBatch(number, rowCount, siteIndex)
        .forEach(record -> text.append(record.formatCsvLine()));
    Files.createDirectories(directory.resolve("batches"));
    return Files.writeString(
        getBatchFile(new Batch(number, population.sites().get(siteIndex))), text);
  }

  /** Generates the rows of the next days in parallel, since one day takes a core a minute. */
  void generateDays(int dayCount, int rowCount) throws IOException, InterruptedException {
    TaskGroup.mapConcurrently(
        IntStream.range(0, dayCount)
            .mapToObj(day -> state.batches().size() + 1 + day * population.sites().size())
            .filter(number -> !Files.exists(getDayWriter(number).outputDirectory()))
            .toList(),
        Runtime.getRuntime().availableProcessors(),
        number -> getDayWriter(number).writeDailyBatch(population, number, rowCount));
  }

  /** Turns the next generated day into one batch for each site. */
  List<Batch> takeDay() throws IOException {
    PopulationWriter day = getDayWriter(state.batches().size() + 1);
    Files.createDirectories(directory.resolve("batches"));
    List<Batch> batches = new ArrayList<>();
    for (String site : population.sites()) {
      Batch batch = new Batch(state.batches().size() + 1, site);
      Files.move(day.getSiteFile(site), getBatchFile(batch), StandardCopyOption.ATOMIC_MOVE);
      batches.add(addBatch(batch));
    }
    return batches;
  }

  private Batch addBatch(Batch batch) throws IOException {
    List<Batch> batches = new ArrayList<>(state.batches());
    batches.add(batch);
    saveState(state.loaded(), state.runCount(), batches);
    return batch;
  }

  private PopulationWriter getDayWriter(int firstBatchNumber) {
    return new PopulationWriter(directory.resolve("days/" + firstBatchNumber), false, false);
  }

  private PopulationWriter getWriter() {
    return new PopulationWriter(directory.resolve("data"), true, false);
  }

  private void saveState(boolean loaded, int runCount, List<Batch> batches) throws IOException {
    state = new State(FORMAT_VERSION, population, loaded, runCount, List.copyOf(batches));
    AtomicFiles.write(getStateFile(directory), JsonMapper.shared().writeValueAsBytes(state));
  }
}
