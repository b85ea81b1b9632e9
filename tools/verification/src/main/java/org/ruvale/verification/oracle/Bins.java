package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.util.List;

/** Half-open intervals between ascending edges. */
record Bins(List<BigDecimal> edges) {
  int getCount() {
    return edges.size() - 1;
  }

  /** The edges before the first and after the last are infinite. */
  double getEdge(int index) {
    return index < 0 || index > getCount()
        ? index * Double.POSITIVE_INFINITY
        : edges.get(index).doubleValue();
  }

  /** Returns SQL for the index of a value's bin: -1 below the bins, and their count above. */
  String formatIndex(String value) {
    return formatIndex(value, "<");
  }

  /** As {@link #formatIndex(String)}, for bins that include their upper edge. */
  String formatTimeIndex(String time) {
    return formatIndex(time, "<=");
  }

  private String formatIndex(String value, String comparison) {
    StringBuilder sql = new StringBuilder("CASE");
    for (int edge = 0; edge < edges.size(); edge++) {
      sql.append(
          " WHEN %s %s %s THEN %d"
              .formatted(
                  value, edge == 0 ? "<" : comparison, edges.get(edge).toPlainString(), edge - 1));
    }
    return sql + " ELSE " + getCount() + " END";
  }

  /** Returns SQL that is null for a time before the first edge. */
  String formatEntry(String time) {
    return "nullif(%s >= %s, false)".formatted(time, edges.getFirst().toPlainString());
  }
}
