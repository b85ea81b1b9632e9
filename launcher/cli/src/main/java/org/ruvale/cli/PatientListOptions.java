package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.IngestOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of {@code site opt-out} and {@code site erase}. */
final class PatientListOptions {
  @Parameters(
      paramLabel = "FILE",
      description = "One patient_id a line, or CSV with that column; - is standard input.")
  Path file;

  @Option(names = "--dry-run", description = "Validate and count; change nothing.")
  boolean dryRun;

  @Option(
      names = "--no-wait",
      description = "Return once the withdrawals are durable, before they are acknowledged.")
  boolean noWait;

  @Option(
      names = "--column",
      paramLabel = "HEADER=patient_id",
      description = "The header of the ids, if it is another.")
  @Nullable String columnMapping;

  @Option(
      names = "--charset",
      paramLabel = "NAME",
      description = "The character set of a file without a byte-order mark.")
  @Nullable String charset;

  @Mixin PublicationTimeoutOption timeoutOption;

  byte[] readList() throws IOException {
    if (file.toString().equals("-")) {
      return System.in.readAllBytes();
    }
    if (!Files.isRegularFile(file)) {
      throw new IOException(
          file + (Files.exists(file) ? " is not a regular file" : " does not exist"));
    }
    return Files.readAllBytes(file);
  }

  IngestOptions toIngestOptions() {
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    if (columnMapping != null) {
      parameters.add(Map.entry("column", columnMapping));
    }
    if (charset != null) {
      parameters.add(Map.entry("charset", charset));
    }
    return new IngestOptions(null, dryRun, !noWait, timeoutOption.getTimeout(), parameters);
  }
}
