package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.InputFormat;
import picocli.CommandLine.Option;

/** Overrides, for one ingest command, the input format in the site's configuration. */
final class InputFormatOptions {
  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description = "How dates are written, such as dd/MM/yyyy.")
  @Nullable String dateFormat;

  @Option(
      names = "--charset",
      paramLabel = "NAME",
      description = "The character set, such as windows-1252.")
  @Nullable String charset;

  @Option(
      names = "--decimal-separator",
      paramLabel = "CHARACTER",
      description = "A point or a comma.")
  @Nullable String decimalSeparator;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone in which UTC timestamps have their date, such as Europe/Berlin.")
  @Nullable String timeZone;

  @Option(
      names = "--column",
      paramLabel = "HEADER=COLUMN",
      description = "Read the file's HEADER as COLUMN.")
  List<String> columnMappings = new ArrayList<>();

  @Option(
      names = "--ignore-column",
      paramLabel = "HEADER",
      description = "Leave the file's HEADER out. '#1' is the first column, if it has no name.")
  List<String> ignoredColumns = new ArrayList<>();

  InputFormat createFormat() {
    Map<String, String> columnNames = new HashMap<>();
    for (String mapping : columnMappings) {
      int separator = mapping.lastIndexOf('=');
      checkArgument(separator > 0, "--column is '%s'; expected HEADER=COLUMN", mapping);
      columnNames.put(mapping.substring(0, separator), mapping.substring(separator + 1));
    }
    return new InputFormat(
        columnNames,
        ignoredColumns,
        dateFormat,
        requireNonNullElse(charset, InputFormat.DEFAULT.charset()),
        decimalSeparator,
        timeZone);
  }

  List<Map.Entry<String, String>> listParameters() {
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    Stream.ofNullable(dateFormat).forEach(value -> parameters.add(Map.entry("date_format", value)));
    Stream.ofNullable(charset).forEach(value -> parameters.add(Map.entry("charset", value)));
    Stream.ofNullable(decimalSeparator)
        .forEach(value -> parameters.add(Map.entry("decimal_separator", value)));
    Stream.ofNullable(timeZone).forEach(value -> parameters.add(Map.entry("time_zone", value)));
    columnMappings.forEach(value -> parameters.add(Map.entry("column", value)));
    ignoredColumns.forEach(value -> parameters.add(Map.entry("ignore_column", value)));
    return parameters;
  }
}
