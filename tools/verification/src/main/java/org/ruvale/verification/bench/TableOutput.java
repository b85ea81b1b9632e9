package org.ruvale.verification.bench;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.ruvale.verification.timing.Limits;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the Markdown tables that show where the time goes. */
final class TableOutput {
  @Option(
      names = "--tables",
      paramLabel = "FILE",
      description =
          "Append the Markdown tables of where the time goes to FILE, instead of printing them.")
  @Nullable Path file;

  @Mixin Limits limits = new Limits();

  /** An unwritable file fails here, before the run. */
  void checkValues() throws IOException {
    limits.checkValues();
    if (file != null) {
      Files.writeString(file, "", CREATE, APPEND);
    }
  }

  void writeTables(String markdown, PrintStream console) throws IOException {
    if (file == null) {
      console.println(markdown);
    } else {
      Files.writeString(file, markdown + "\n", CREATE, APPEND);
    }
  }
}
