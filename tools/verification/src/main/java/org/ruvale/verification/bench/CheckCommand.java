package org.ruvale.verification.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.NetworkConfig;
import org.ruvale.node.TaskGroup;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.Reports;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.evaluation.LinkageCounts;
import org.ruvale.verification.evaluation.Oracles;
import org.ruvale.verification.oracle.Oracle;
import org.ruvale.verification.oracle.PartialResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code ruvale check}: the oracle in three steps, of which none holds all records. */
@Command(
    name = "check",
    description = "Check the answers and links of 'bench --partitioned' on several machines.")
public final class CheckCommand {
  private static final String RECORDS = "records";
  private static final String BY_LINK = "by-link";
  private static final String BY_LABEL = "by-label";

  /** One partition's result for each saved answer. */
  record Partition(List<PartialResult> results, LinkageCounts linkage) {}

  record Report(int checkedAnswers, int wrongAnswers, int epochs, LinkageCounts.Scores linkage) {}

  /** Selects the benchmark whose answers are checked. */
  static final class BenchOptions {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's directory, with a copy of the benchmark's DIR/bench.")
    Path clusterDirectory = Path.of("");

    Path getWorkDirectory() {
      return clusterDirectory.resolve("bench");
    }

    List<ReleasedAnswer> readAnswers() throws IOException {
      List<ReleasedAnswer> answers = new DeferredAnswers(getWorkDirectory()).readAnswers();
      checkArgument(
          !answers.isEmpty(), "%s has no answers of 'bench --partitioned'", getWorkDirectory());
      return answers;
    }

    List<Long> listEpochs() throws IOException {
      return readAnswers().stream().map(ReleasedAnswer::epoch).distinct().sorted().toList();
    }

    Oracle createOracle() throws IOException {
      NetworkConfig network = LocalCluster.open(clusterDirectory).getNetwork();
      return Oracles.createOracle(getWorkDirectory(), network.sites(), network.dictionary());
    }
  }

  @Command(
      name = "split",
      description = "On a machine of some sites: divide their records by person.")
  void splitRecords(
      @Mixin BenchOptions bench,
      @Option(
              names = "--data",
              required = true,
              paramLabel = "DIR",
              description = "The output of 'generate --gzip --only-sites'.")
          Path dataDirectory,
      @Option(
              names = "--partitions",
              required = true,
              paramLabel = "N",
              description = "The number of partitions; equal on all machines.")
          int partitionCount,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "Gets the directories 0 to N - 1.")
          Path outputDirectory)
      throws IOException {
    checkArgument(partitionCount > 0, "--partitions %s must be positive", partitionCount);
    Workspace.State state = Workspace.readState(bench.getWorkDirectory());
    PopulationWriter data = new PopulationWriter(dataDirectory, true, false);
    List<String> sites =
        state.population().sites().stream()
            .filter(site -> Files.exists(data.getSiteFile(site)))
            .toList();
    checkArgument(!sites.isEmpty(), "--data %s has no SITE.csv.gz", dataDirectory);
    List<Path> directories = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      directories.add(Files.createDirectories(outputDirectory.resolve(Integer.toString(index))));
    }
    Function<String, List<Path>> listOutputs =
        kind ->
            directories.stream()
                .map(directory -> directory.resolve(kind + "." + sites.getFirst() + ".parquet"))
                .toList();
    Path linkFile = bench.getWorkDirectory().resolve("links." + sites.getFirst() + ".parquet");
    try (Oracle oracle = bench.createOracle();
        LinkReader links = new LinkReader(LocalCluster.open(bench.clusterDirectory))) {
      for (String site : sites) {
        oracle.setRowOrder(site, links.writeRowOrder(bench.getWorkDirectory(), site));
      }
      sites.parallelStream().forEach(site -> oracle.addBatch(site, data.getSiteFile(site)));
      state.batches().stream()
          .filter(batch -> sites.contains(batch.site()))
          .forEach(batch ->
              oracle.addBatch(
                  batch.site(), Workspace.getBatchFile(bench.getWorkDirectory(), batch)));
      // Snapshots share their segments only while all are referenced.
      List<LinkReader.Snapshot> snapshots = new ArrayList<>();
      for (long epoch : bench.listEpochs()) {
        snapshots.add(links.readSnapshot(epoch));
      }
      for (LinkReader.Snapshot snapshot : snapshots) {
        oracle.addEpoch(snapshot.expandLinks(sites));
      }
      oracle.exportRecords(listOutputs.apply(RECORDS));
      oracle.exportFirstLinks(linkFile);
    }
    LinkageCounts.partitionLinks(
        linkFile,
        dataDirectory.resolve("truth.csv"),
        listOutputs.apply(BY_LINK),
        listOutputs.apply(BY_LABEL));
    Files.delete(linkFile);
  }

  @Command(name = "partition", description = "Evaluate all saved queries on one partition.")
  void evaluatePartition(
      @Mixin BenchOptions bench,
      @Option(
              names = "--input",
              required = true,
              paramLabel = "DIR",
              description = "The files of one partition, from every 'check split'.")
          Path inputDirectory,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "FILE",
              description = "The result, for 'check merge'.")
          Path outputFile)
      throws IOException, InterruptedException {
    List<PartialResult> results;
    try (Oracle oracle = bench.createOracle()) {
      oracle.importRecords(listInputs(inputDirectory, RECORDS), bench.listEpochs());
      results =
          TaskGroup.mapConcurrently(
              bench.readAnswers(),
              3,
              answer -> oracle.evaluatePartition(answer.query(), answer.epoch()));
    }
    LinkageCounts linkage =
        LinkageCounts.countPartition(
            listInputs(inputDirectory, BY_LINK),
            listInputs(inputDirectory, BY_LABEL),
            bench.getWorkDirectory());
    JsonMapper.shared().writeValue(outputFile, new Partition(results, linkage));
  }

  @Command(
      name = "merge",
      description =
          "Compare the answers with all partitions. The exit status is 1 if one is wrong.")
  int mergePartitions(
      @Mixin BenchOptions bench,
      @Option(names = "--json", description = "Print only JSON.") boolean json,
      @Parameters(
              paramLabel = "FILE",
              arity = "1..*",
              description = "The result of each 'check partition'.")
          List<Path> files)
      throws IOException {
    List<ReleasedAnswer> answers = bench.readAnswers();
    List<Partition> partitions =
        files.stream().map(file -> JsonMapper.shared().readValue(file, Partition.class)).toList();
    checkArgument(
        partitions.stream().allMatch(partition -> partition.results().size() == answers.size()),
        "%s are not all results for the %s saved answers",
        files,
        answers.size());
    var results = partitions.stream().map(partition -> partition.results().iterator()).toList();
    int wrongCount = 0;
    try (Oracle oracle = bench.createOracle()) {
      for (ReleasedAnswer answer : answers) {
        List<String> mismatches =
            oracle
                .mergeResults(
                    answer.query(), answer.epoch(), results.stream().map(Iterator::next).toList())
                .findMismatches(answer.body());
        if (!mismatches.isEmpty()) {
          wrongCount++;
          System.err.printf(
              "WRONG ANSWER at epoch %d: %s%n%s%n",
              answer.epoch(), mismatches.getFirst(), answer.query());
        }
      }
    }
    LinkageCounts.Scores linkage =
        LinkageCounts.computeScores(partitions.stream().map(Partition::linkage).toList());
    System.out.println(
        Reports.formatReport(
            new Report(answers.size(), wrongCount, bench.listEpochs().size(), linkage), json));
    return wrongCount == 0 ? 0 : 1;
  }

  private static List<Path> listInputs(Path directory, String kind) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      List<Path> files =
          paths.filter(path -> path.getFileName().toString().startsWith(kind + ".")).toList();
      checkArgument(!files.isEmpty(), "--input %s has no %s.*.parquet", directory, kind);
      return files;
    }
  }
}
