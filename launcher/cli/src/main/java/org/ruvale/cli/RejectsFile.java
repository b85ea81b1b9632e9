package org.ruvale.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The file of {@code ingest --rejects}. It has identifiers, so only its owner can read a new one.
 */
record RejectsFile(Path path) {
  private static final String LINE_COLUMN = "rejected_line";

  /** Fails before the upload if the file cannot be written, or is the input. */
  void checkWritable(Path inputFile) throws IOException {
    if (Files.notExists(path)) {
      Files.createFile(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    if (Files.isSameFile(path, inputFile) || Files.isDirectory(path) || !Files.isWritable(path)) {
      throw new IOException("--rejects needs a writable file other than the input: " + path);
    }
  }

  /** Returns whether {@code file} is empty, or an earlier run has written it. */
  static boolean isRejectsFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return LINE_COLUMN.startsWith(new String(input.readNBytes(LINE_COLUMN.length()), US_ASCII));
    }
  }

  /** Moves the rejected rows from {@code receipt} to the file. */
  void moveRows(ObjectNode receipt) throws IOException {
    try (CsvWriter csv = CsvWriter.builder().build(path)) {
      csv.writeRecord(prependCells(LINE_COLUMN, "rejected_cause", receipt.path("header")));
      for (JsonNode row : receipt.path("rejected_rows")) {
        String causes =
            row.path("errors")
                .valueStream()
                .map(error ->
                    (error.has("column") ? error.get("column").asString() + ": " : "")
                        + error.path("cause").asString())
                .collect(joining(" | "));
        csv.writeRecord(
            prependCells(
                row.path("line").asString(),
                (row.has("source") ? row.get("source").asString() + ": " : "") + causes,
                row.path("cells")));
      }
    }
    receipt.remove(List.of("header", "rejected_rows"));
    if (receipt.path("rejected").asLong() > 0) {
      System.err.println(
          "rejected rows: %s, written to %s".formatted(receipt.path("rejected"), path));
    }
  }

  private static List<String> prependCells(String line, String cause, JsonNode cells) {
    return Stream.concat(Stream.of(line, cause), cells.valueStream().map(JsonNode::asString))
        .toList();
  }
}
