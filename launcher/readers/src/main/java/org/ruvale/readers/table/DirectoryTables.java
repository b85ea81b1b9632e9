package org.ruvale.readers.table;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ruvale.site.input.RowSource.Quoting;

/**
 * The tables in a directory. Table {@code t} is the file {@code t.csv}, the numbered files {@code
 * t_1.csv} and so on, or the files below the directory {@code t}, in any letter case.
 */
public record DirectoryTables(Path directory, String charset, Path spoolDirectory)
    implements Tables {
  private static final String EXTENSION = "(\\.(csv|tsv|txt|parquet|snappy|zstd|gz))*";

  public DirectoryTables {
    checkArgument(Files.isDirectory(directory), "%s is not a directory", directory);
  }

  @Override
  public String getName() {
    return directory.toString();
  }

  @Override
  public Optional<Table> findTable(String name) throws IOException {
    List<Path> wholeTables = listEntries(Pattern.quote(name) + EXTENSION);
    List<Path> parts =
        listEntries(Pattern.quote(name) + EXTENSION + "[._-](part[._-]?)?\\d+" + EXTENSION);
    checkArgument(
        wholeTables.size() + (parts.isEmpty() ? 0 : 1) <= 1,
        "several files can be the table %s: %s; remove the copies",
        name,
        Stream.concat(wholeTables.stream(), parts.stream().limit(1)).toList());
    List<Path> files = wholeTables.isEmpty() ? parts : listDataFiles(wholeTables.getFirst());
    Quoting quoting = name.startsWith("concept") ? Quoting.LITERAL_BETWEEN_TABS : Quoting.STANDARD;
    return files.isEmpty()
        ? Optional.empty()
        : Optional.of(new FileTable(files, charset, quoting, spoolDirectory));
  }

  private List<Path> listEntries(String nameRegex) throws IOException {
    Pattern name = Pattern.compile(nameRegex, Pattern.CASE_INSENSITIVE);
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> name.matcher(entry.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }

  /** Returns {@code root} or the files below it, without hidden ones and markers of Spark. */
  public static List<Path> listDataFiles(Path root) throws IOException {
    try (Stream<Path> entries = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      return entries
          .filter(entry -> !Files.isDirectory(entry))
          .filter(file -> !root.relativize(file).toString().matches("(.*/)?[._].*"))
          .sorted()
          .toList();
    }
  }

  @Override
  public void close() {
    // Each table closes its files.
  }
}
