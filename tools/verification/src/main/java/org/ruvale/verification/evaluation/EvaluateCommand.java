package org.ruvale.verification.evaluation;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.verification.Reports;
import org.ruvale.verification.privacy.PrivacyCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruvale evaluate}. */
@Command(
    name = "evaluate",
    description = "Export or score the links of a local cluster, or measure their privacy.",
    subcommands = PrivacyCommand.class)
public final class EvaluateCommand {
  /** Selects a cluster's epoch. */
  static final class EpochOptions {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "DIR",
        description = "A local cluster's directory.")
    Path directory = Path.of("");

    @Option(
        names = "--epoch",
        paramLabel = "N",
        description = "A retained epoch (default: the newest).")
    @Nullable Long epoch;

    void exportLinks(LinkReader.LinkConsumer consumer) throws IOException {
      try (LinkReader reader = new LinkReader(LocalCluster.open(directory))) {
        reader.exportLinks(epoch == null ? reader.readLatestEpoch() : epoch, consumer);
      }
    }
  }

  @Command(name = "export-links", description = "Print the links as CSV: site,record_id,person_id.")
  void exportLinks(@Mixin EpochOptions options) throws IOException {
    CsvWriter writer = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(System.out);
    writer.writeRecord("site", "record_id", "person_id");
    options.exportLinks((site, recordId, personId) ->
        writer.writeRecord(site, recordId, Long.toUnsignedString(personId)));
    writer.flush();
    if (System.out.checkError()) {
      throw new IOException("cannot write the links to standard output");
    }
  }

  @Command(
      name = "export-row-order",
      description =
          "Write row-order/SITE.csv for the sites on this machine, for 'bench' on another.")
  void exportRowOrder(
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "DIR",
              description = "The cluster's directory.")
          Path clusterDirectory,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "The output directory.")
          Path outputDirectory)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(clusterDirectory);
    try (LinkReader reader = new LinkReader(cluster)) {
      for (String site : cluster.getNetwork().sites()) {
        if (reader.hasLocalReplica(site)) {
          System.out.println(reader.writeRowOrder(outputDirectory, site));
        }
      }
    }
  }

  @Command(
      name = "in-memory",
      description = "Encode, link and score labelled records in one process, without a cluster.")
  void evaluateInMemory(
      @Mixin InMemoryOptions options,
      @Option(names = "--json", description = "Print only JSON.") boolean json)
      throws IOException {
    System.out.println(Reports.formatReport(options.measureLinkage(), json));
  }

  @Command(name = "linkage", description = "Score the links against labels.")
  void evaluateLinkage(
      @Mixin EpochOptions options,
      @Option(
              names = "--truth",
              required = true,
              paramLabel = "FILE",
              description =
                  "CSV with site,record_id,person_id; repeat it for later batches. SITE.csv files"
                      + " beside it add the errors by cause and the readmission bias.")
          List<Path> truthFiles,
      @Option(names = "--json", description = "Print only JSON.") boolean json)
      throws IOException {
    Path workDirectory = LocalCluster.open(options.directory).getDirectory();
    System.out.println(
        Reports.formatReport(
            LinkageEvaluation.evaluateLinks(options::exportLinks, truthFiles, workDirectory),
            json));
  }
}
