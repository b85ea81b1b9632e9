package org.ruvale.verification.evaluation;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.LinkageSettings;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.NameTable;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.linkage.InMemoryReport;
import org.ruvale.verification.linkage.LabelledRecords;
import picocli.CommandLine.Option;

/** Selects the records and the settings of {@code ruvale evaluate in-memory}. */
final class InMemoryOptions {
  @Option(
      names = "--people",
      paramLabel = "N",
      description = "The persons to generate (default: ${DEFAULT-VALUE}).")
  long personCount = 100_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the population and the linkage key (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(names = "--identifiers-only", description = "Leave out the generated patient_id.")
  boolean identifiersOnly;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Read SITE.csv files and truth.csv instead of generating records.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--expected-people",
      paramLabel = "N",
      description = "As in cluster init (default: ${DEFAULT-VALUE}).")
  long expectedPeople = LinkageSettings.DEFAULT.expectedPeople();

  @Option(names = "--name-table", paramLabel = "FILE", description = "As in cluster init.")
  @Nullable Path nameTable;

  InMemoryReport measureLinkage() throws IOException {
    LabelledRecords records =
        dataDirectory == null
            ? LabelledRecords.generate(
                new Population(personCount, seed, Population.DEFAULT_SITES), !identifiersOnly)
            : LabelledRecords.readDirectory(dataDirectory);
    byte[] linkageKey = new byte[32];
    new SplittableRandom(seed).nextBytes(linkageKey);
    return InMemoryReport.measureLinkage(
        records,
        new EncodingSettings(expectedPeople, List.of(), readNameTable()),
        SecretBytes.copyFrom(linkageKey, InsecureSecretKeyAccess.get()));
  }

  private NameTable readNameTable() throws IOException {
    if (nameTable == null) {
      return NameTable.getBuiltIn();
    }
    try (Reader reader = Files.newBufferedReader(nameTable)) {
      return NameTable.parse(reader);
    }
  }
}
