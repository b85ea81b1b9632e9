package org.ruvale.cli;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.LinkageSettings;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.site.ingest.RecordSchema;
import picocli.CommandLine.Option;

/** The network-wide options of {@code cluster init} and {@code network init}. */
final class NetworkOptions {
  @Option(
      names = "--max-query-epsilon",
      paramLabel = "X",
      description = "The largest epsilon of one query (default: 2).")
  BigDecimal maxQueryEpsilon = PrivacyLimits.DEFAULT.maxQueryEpsilon();

  @Option(
      names = "--period-epsilon-cap",
      paramLabel = "X",
      description = "The most epsilon granted to all projects in a year; required off loopback.")
  @Nullable BigDecimal periodEpsilonCap;

  @Option(
      names = "--min-cell-size",
      paramLabel = "N",
      description = "The fewest persons in a released cell (default and minimum: 10).")
  int minCellSize = PrivacyLimits.DEFAULT.minCellSize();

  @Option(
      names = "--epoch-interval",
      paramLabel = "SECONDS",
      description =
          "The time between epochs; with 0 they start at once, which shows the linkers each batch's site (default: 86400; 0 in a local cluster).")
  @Nullable Long epochIntervalSeconds;

  @Option(
      names = "--expected-people",
      paramLabel = "N",
      description = "The approximate number of persons (default: 18000000).")
  long expectedPeople = LinkageSettings.DEFAULT.expectedPeople();

  @Option(
      names = "--name-table",
      paramLabel = "FILE",
      description = "The population's name frequencies, as CSV: kind,name,frequency.")
  @Nullable Path nameTable;

  @Option(
      names = "--extra-identifiers",
      split = ",",
      paramLabel = "COLUMN",
      description = "Exact identifiers of one person, such as a health number.")
  List<String> extraIdentifiers = List.of();

  @Option(
      names = "--household-identifiers",
      split = ",",
      paramLabel = "COLUMN",
      description = "Exact identifiers that a household may share, such as a telephone number.")
  List<String> householdIdentifiers = List.of();

  @Option(
      names = "--dictionary",
      paramLabel = "FILE",
      description = "YAML with the network's own clinical columns, code systems and code lists.")
  @Nullable Path dictionaryFile;

  @Option(
      names = "--network-set",
      paramLabel = "ROLE.KEY=VALUE",
      description = "A network-wide setting of a role.")
  Map<String, String> networkSettings = new LinkedHashMap<>();

  void applyTo(ClusterOptions options) {
    options
        .setMaxQueryEpsilon(maxQueryEpsilon)
        .setPeriodEpsilonCap(periodEpsilonCap)
        .setMinCellSize(minCellSize)
        .setExpectedPeople(expectedPeople)
        .setNameTable(nameTable)
        .setExtraIdentifiers(extraIdentifiers, householdIdentifiers);
    if (epochIntervalSeconds != null) {
      options.setEpochInterval(Duration.ofSeconds(epochIntervalSeconds));
    }
    DataDictionary dictionary = DataDictionary.DEFAULT;
    if (dictionaryFile != null) {
      dictionary = DictionaryFile.readFile(dictionaryFile).createDictionary();
      options.setDictionary(dictionary);
    }
    RecordSchema.checkColumnNames(
        dictionary,
        Stream.concat(extraIdentifiers.stream(), householdIdentifiers.stream())
            .distinct()
            .toList());
    networkSettings.forEach((name, value) -> {
      List<String> parts = splitSettingName(name);
      options.setNetworkSetting(
          Role.parseLabel(parts.getFirst()), parts.getLast(), ConfigFiles.parseTree(value));
    });
  }

  static List<String> splitSettingName(String name) {
    List<String> parts = List.of(name.split("\\.", 2));
    if (parts.size() != 2) {
      throw new IllegalArgumentException("setting '" + name + "' must have the form ROLE.KEY");
    }
    return parts;
  }
}
