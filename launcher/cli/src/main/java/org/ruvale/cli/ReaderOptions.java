package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.Conversion;
import org.ruvale.readers.fhir.FhirReader;
import org.ruvale.readers.omop.OmopReader;
import org.ruvale.readers.table.PostgresLocation;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The inputs of {@code ingest} that the command converts to one file. */
final class ReaderOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--omop",
      paramLabel = "JDBC_URL_OR_DIRECTORY",
      description = "Read OMOP CDM 5.3 or 5.4 from PostgreSQL or files, as a snapshot.")
  @Nullable String omopLocation;

  @Option(
      names = "--identities",
      paramLabel = "TABLE_OR_FILE",
      description = "For --omop: the patient index, with person_id, names and addresses; or none.")
  @Nullable String identities;

  @Option(
      names = "--fhir",
      paramLabel = "DIRECTORY",
      description = "Read a FHIR R4 Bulk Data export, with its deletions.")
  @Nullable Path fhirDirectory;

  @Option(
      names = "--references",
      paramLabel = "DIRECTORY",
      description = "For --fhir: an earlier export, with resources that this one refers to.")
  List<Path> earlierExports = new ArrayList<>();

  @Option(
      names = "--patient-identifier",
      paramLabel = "SYSTEM",
      description = "For --fhir: take patient_id from the identifier of this system, not from id.")
  @Nullable String patientIdentifierSystem;

  /** Returns whether a reader gives the input, and not {@code files}. */
  boolean checkInput(List<Path> files) {
    checkUsage(
        Stream.of(!files.isEmpty(), omopLocation != null, fhirDirectory != null)
                .filter(isGiven -> isGiven)
                .count()
            == 1,
        "give files, --omop or --fhir, and only one of these");
    checkUsage(
        (identities == null) == (omopLocation == null),
        "--omop and --identities go together; without a patient index, give --identities none");
    checkUsage(
        (earlierExports.isEmpty() && patientIdentifierSystem == null) || fhirDirectory != null,
        "--references and --patient-identifier need --fhir");
    return files.isEmpty();
  }

  private void checkUsage(boolean isValid, String message) {
    if (!isValid) {
      throw new ParameterException(command.commandLine(), message);
    }
  }

  /** Refuses a rejects file that would replace an input. */
  void checkOutsideInput(Path rejectsPath) throws IOException {
    if (Files.notExists(rejectsPath) || RejectsFile.isRejectsFile(rejectsPath)) {
      return;
    }
    Path rejects = rejectsPath.toRealPath();
    for (Object input :
        Stream.concat(Stream.of(omopLocation, identities, fhirDirectory), earlierExports.stream())
            .filter(Objects::nonNull)
            .toList()) {
      Path path = Path.of(input.toString());
      checkArgument(
          !Files.exists(path) || !rejects.startsWith(path.toRealPath()),
          "--rejects needs a file other than the input: %s",
          rejectsPath);
    }
  }

  boolean isOmop() {
    return omopLocation != null;
  }

  /** Returns the input's name, without credentials. */
  String getName() {
    return omopLocation == null
        ? String.valueOf(fhirDirectory)
        : PostgresLocation.removeCredentials(omopLocation);
  }

  Conversion convertInput(InputFormatOptions format, boolean isSnapshot, Path scratchDirectory)
      throws IOException {
    return omopLocation == null
        ? new FhirReader(
                requireNonNull(fhirDirectory), earlierExports, patientIdentifierSystem, isSnapshot)
            .convertRecords(scratchDirectory)
        : new OmopReader(
                omopLocation, requireNonNull(identities), format.createFormat(), System.getenv())
            .convertRecords(scratchDirectory);
  }

  /** Returns the parameters of the upload, but for those of a snapshot. */
  List<Map.Entry<String, String>> listParameters(InputFormatOptions format, Conversion conversion) {
    // The reader has applied the others.
    List<String> siteParameters = List.of("date_format", "time_zone", "ignore_column");
    return Stream.of(
            format.listParameters().stream()
                .filter(parameter -> siteParameters.contains(parameter.getKey())),
            Stream.of(Map.entry("decimal_separator", ".")),
            Stream.of(Map.entry("resolve_patients", FhirReader.RECORD_ID_PREFIX))
                .filter(_ -> conversion.lacksPatients()))
        .flatMap(group -> group)
        .toList();
  }
}
