package org.ruvale.verification.timing;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Builds a Markdown table. A {@code Double} cell gets three significant digits. */
final class MarkdownTable {
  private final StringBuilder text = new StringBuilder();
  private final int columnCount;

  MarkdownTable(String... headers) {
    columnCount = headers.length;
    addRow((Object[]) headers);
    text.append("|").append("---|".repeat(columnCount)).append('\n');
  }

  /** Missing cells at the end stay empty. */
  MarkdownTable addRow(Object... cells) {
    List<String> padding = Collections.nCopies(columnCount - cells.length, "");
    text.append(
        Stream.concat(Arrays.stream(cells), padding.stream())
            .map(cell -> cell instanceof Double value ? formatNumber(value) : cell.toString())
            .collect(joining(" | ", "| ", " |\n")));
    return this;
  }

  /** NaN, the result of an empty sample, gives an empty text. */
  static String formatNumber(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "" : "infinite";
    }
    return BigDecimal.valueOf(Math.round(value * 1000), 3)
        .round(new MathContext(3))
        .stripTrailingZeros()
        .toPlainString();
  }

  static String formatPercent(double part, double total) {
    return total > 0 ? Math.round(100 * part / total) + "%" : "";
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
