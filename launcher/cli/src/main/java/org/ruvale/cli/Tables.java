package org.ruvale.cli;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Formats JSON documents as aligned text for terminals. */
public final class Tables {
  static final int MIN_DIGIT_COUNT = 5;

  private Tables() {}

  /**
   * Formats each field as a line, a nested object as an indented block, and a list of objects as a
   * table.
   */
  static String formatDocument(JsonNode document) {
    List<String> lines = new ArrayList<>();
    document.forEachEntry((name, value) -> {
      String label = escapeControlCharacters(name) + ":";
      if (value.isObject() && !value.isEmpty()) {
        lines.add(label + "\n" + formatDocument(value).indent(2).stripTrailing());
      } else if (value.path(0).isObject()) {
        lines.add(
            label + "\n" + formatTable(value.valueStream().toList()).indent(2).stripTrailing());
      } else if (!value.isNull() && !(value.isContainer() && value.isEmpty())) {
        lines.add(label + " " + formatValue(value));
      }
    });
    return String.join("\n", lines);
  }

  /** Lists the field names of {@code rows} in order of first occurrence. */
  private static List<String> listColumns(List<? extends JsonNode> rows) {
    return rows.stream().flatMap(row -> row.propertyNames().stream()).distinct().toList();
  }

  /** Formats one line for each object; numeric columns are right-aligned. */
  public static String formatTable(List<? extends JsonNode> rows) {
    return formatTable(listColumns(rows), rows);
  }

  static String formatTable(List<String> columns, List<? extends JsonNode> rows) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(columns.stream().map(Tables::escapeControlCharacters).toList());
    rows.forEach(
        row -> lines.add(columns.stream().map(column -> formatValue(row.path(column))).toList()));
    String lineFormat =
        IntStream.range(0, columns.size())
            .mapToObj(index -> {
              boolean numeric =
                  rows.stream().anyMatch(row -> row.path(columns.get(index)).isNumber());
              int width = lines.stream().mapToInt(line -> line.get(index).length()).max().orElse(0);
              return (numeric ? "%" : "%-") + Math.max(1, width) + "s";
            })
            .collect(Collectors.joining("  "));
    return lines.stream()
        .map(line -> String.format(lineFormat, line.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }

  /** Keeps a user's label from moving the cursor or starting a terminal escape sequence. */
  static String escapeControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "\uFFFD");
  }

  /** Rounds to {@code digitCount} significant digits, but keeps every digit of the integer part. */
  static BigDecimal roundFraction(BigDecimal number, int digitCount) {
    return number
        .round(new MathContext(Math.max(digitCount, number.precision() - number.scale())))
        .stripTrailingZeros();
  }

  private static String formatValue(JsonNode value) {
    if (value.isArray()) {
      return value
          .valueStream()
          .map(Tables::formatValue)
          .collect(Collectors.joining(", ", "[", "]"));
    }
    if (value.isFloatingPointNumber()) {
      BigDecimal number = value.decimalValue();
      return (value.isBigDecimal() ? number : roundFraction(number, MIN_DIGIT_COUNT))
          .stripTrailingZeros()
          .toPlainString();
    }
    return escapeControlCharacters(value.isString() ? value.asString() : value.toString());
  }
}
