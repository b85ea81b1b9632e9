package org.ruvale.tools;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.ruvale.cli.OutputOption;
import org.ruvale.synthetic.NameFrequencies;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationProfile;
import org.ruvale.synthetic.PopulationWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write a synthetic population as SITE.csv files and truth.csv.")
final class GenerateCommand implements Callable<Integer> {
  @Mixin OutputOption output;

  @Option(
      names = "--people",
      required = true,
      paramLabel = "N",
      description = "The number of persons.")
  long personCount;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "standard: about 2.33 records for each person (default); ehr: 50 to 500, and 10,000 to"
              + " 40,000 for a few; studies: observation periods, and treatments with known effects.")
  PopulationProfile profile = PopulationProfile.STANDARD;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The same seed gives the same files (default: 1).")
  long seed = 1;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The output directory.")
  Path outputDirectory;

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "NAME",
      description = "The sites (default: 14 hospitals and 3 registries).")
  List<String> sites = Population.DEFAULT_SITES;

  @Option(
      names = "--only-sites",
      split = ",",
      paramLabel = "NAME",
      description = "Write only the part of these sites, so that each machine generates its own.")
  @Nullable List<String> onlySites;

  @Option(names = "--gzip", description = "Write SITE.csv.gz.")
  boolean gzip;

  @Option(
      names = "--causes",
      description = "Also write causes.csv, the errors injected into each record.")
  boolean causes;

  @Option(
      names = "--name-table",
      description = "Also write name-table.csv, the population's name frequencies.")
  boolean nameTable;

  @Option(
      names = "--day",
      paramLabel = "N",
      description =
          "Write the daily batch of day N (from 1) instead: new records, corrections and withdrawals.")
  @Nullable Integer day;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "The rows of a daily batch (default: 0.6%% of the initial records).")
  @Nullable Integer rowCount;

  @Override
  public Integer call() throws IOException {
    if (day == null && rowCount != null) {
      throw new IllegalArgumentException("--rows sizes a daily batch and needs --day");
    }
    if (day != null && onlySites != null) {
      throw new IllegalArgumentException("--only-sites divides the initial load; omit --day");
    }
    Population population = new Population(personCount, seed, sites, profile);
    PopulationWriter writer = new PopulationWriter(outputDirectory, gzip, causes);
    long recordCount =
        day == null
            ? writer.writeSites(population, onlySites == null ? sites : onlySites)
            : writer.writeDailyBatch(
                population, day, rowCount == null ? getDailyRowCount() : rowCount);
    if (nameTable) {
      NameFrequencies.writeTable(outputDirectory.resolve("name-table.csv"));
    }
    output.printDocument(
        Map.of("records", recordCount, "output_directory", outputDirectory.toString()));
    return 0;
  }

  /** 18M standard persons give 250,000 rows a day. */
  private int getDailyRowCount() {
    double density = profile.getMeanRecordCount() / PopulationProfile.STANDARD.getMeanRecordCount();
    return (int) Math.ceil(personCount * density / 72);
  }
}
