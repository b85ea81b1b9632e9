package org.ruvale.verification.privacy;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.LinkageSettings;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.NameTable;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.Reports;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruvale evaluate privacy}. */
@Command(
    name = "privacy",
    description =
        "Measure what the linkers' view of a generated population discloses without the key.")
public final class PrivacyCommand implements Callable<Integer> {
  @Option(
      names = "--people",
      required = true,
      paramLabel = "N",
      description = "The persons of the population, as in generate.")
  long personCount;

  @Option(names = "--seed", paramLabel = "N", description = "Its seed (default: 1).")
  long seed = 1;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "Read the linkers' files of a running local cluster whose sites ingested that population"
              + " first. Without it, the same encoder runs in memory.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--name-table",
      paramLabel = "FILE",
      description = "The sites' name table without --cluster (default: the built-in table).")
  @Nullable Path nameTableFile;

  @Option(
      names = "--overlap",
      split = ",",
      paramLabel = "FRACTION",
      description =
          "The fraction of the patients in each population list of the adversary (default: 1,0.5).")
  List<Double> overlaps = List.of(1.0, 0.5);

  @Option(names = "--no-control", description = "Skip the field-level Bloom filters.")
  boolean noControl;

  @Option(
      names = "--no-unlisted-name",
      description = "Skip the second encoding, with a common name that the table lacks.")
  boolean noUnlistedName;

  @Option(names = "--json", description = "Print only JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    checkArgument(personCount >= 1000, "--people is %s; expected at least 1000", personCount);
    checkArgument(
        overlaps.stream().allMatch(overlap -> overlap >= 0 && overlap <= 1),
        "--overlap is %s; expected fractions from 0 to 1",
        overlaps);
    LocalCluster cluster = clusterDirectory == null ? null : LocalCluster.open(clusterDirectory);
    var options =
        new PrivacyEvaluation.Options(
            new Population(
                personCount,
                seed,
                cluster == null ? Population.DEFAULT_SITES : cluster.getNetwork().sites()),
            cluster == null ? createSettings(personCount, nameTableFile) : readSettings(cluster),
            overlaps,
            cluster,
            !noControl,
            !noUnlistedName,
            System.err::println);
    System.out.println(Reports.formatReport(new PrivacyEvaluation(options).evaluate(), json));
    return 0;
  }

  private EncodingSettings readSettings(LocalCluster cluster) throws IOException {
    LinkageSettings linkage = cluster.getNetwork().linkage();
    checkArgument(nameTableFile == null, "--name-table cannot be used with --cluster");
    checkArgument(
        linkage.extraIdentifiers().isEmpty(),
        "the cluster has the extra identifiers %s, which a generated population lacks",
        linkage.extraIdentifiers());
    String nameTable = linkage.nameTable();
    return createSettings(
        linkage.expectedPeople(),
        nameTable == null ? null : cluster.getDirectory().resolve(nameTable));
  }

  private static EncodingSettings createSettings(long expectedPeople, @Nullable Path nameTable)
      throws IOException {
    if (nameTable == null) {
      return new EncodingSettings(expectedPeople, List.of(), NameTable.getBuiltIn());
    }
    try (Reader reader = Files.newBufferedReader(nameTable)) {
      return new EncodingSettings(expectedPeople, List.of(), NameTable.parse(reader));
    }
  }
}
