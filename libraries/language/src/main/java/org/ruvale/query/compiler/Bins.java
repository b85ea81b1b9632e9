package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.plan.QueryLimits.MAX_BINS;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.syntax.DocumentNode;

/**
 * The {@code [a, b)} intervals of a number or date.
 *
 * @param edges as the query gives them; epoch days for a date
 */
record Bins(SqlValue value, List<BigDecimal> edges, List<String> labels) {
  static Bins read(DocumentNode node, SqlValue value) {
    var edges = new ArrayList<BigDecimal>();
    var labels = new ArrayList<String>();
    String previous = "";
    for (DocumentNode item : node.readList(2, MAX_BINS + 1)) {
      boolean isDate = value.type() == SqlType.DATE;
      BigDecimal edge =
          isDate
              ? BigDecimal.valueOf(Errors.locate(item, () -> SqlValue.parseDate(item.readString())))
              : item.readExactNumber();
      String text = isDate ? item.readString() : edge.toPlainString();
      if (!edges.isEmpty()) {
        if (edge.compareTo(edges.getLast()) <= 0) {
          throw item.createError("bins must ascend, but " + text + " follows " + previous);
        }
        labels.add("[" + previous + "," + text + ")");
      }
      edges.add(edge);
      previous = text;
    }
    return new Bins(value, edges, labels);
  }

  int getCount() {
    return labels.size();
  }

  /** Returns the least integer value, in steps of the value's precision, at or above each edge. */
  List<Long> listScaledEdges() {
    return edges.stream()
        .map(edge -> edge.movePointRight(value.scale()).setScale(0, RoundingMode.CEILING))
        .map(BigDecimal::longValueExact)
        .toList();
  }

  /**
   * Returns the {@code [a, b)} bins that have the values of these as {@code (a, b]} intervals. The
   * first includes its lower edge too.
   */
  Bins closeOnRight() {
    BigDecimal step = BigDecimal.ONE.movePointLeft(value.scale());
    var shiftedEdges = new ArrayList<>(List.of(edges.getFirst()));
    edges.stream()
        .skip(1)
        .forEach(
            edge -> shiftedEdges.add(edge.setScale(value.scale(), RoundingMode.FLOOR).add(step)));
    return new Bins(value, shiftedEdges, labels);
  }

  /** Returns the number of values in each bin, and refuses a bin that has none. */
  List<Long> listWidths() {
    List<Long> scaled = listScaledEdges();
    var widths = new ArrayList<Long>();
    for (int bin = 0; bin < getCount(); bin++) {
      widths.add(Math.subtractExact(scaled.get(bin + 1), scaled.get(bin)));
      checkArgument(widths.getLast() > 0, "no value is in the bin %s; widen it", labels.get(bin));
    }
    return widths;
  }

  /** Applies {@code mapping} to the bin's index: -1 below the bins and {@link #getCount} above. */
  Expression mapBin(LongUnaryOperator mapping) {
    List<Long> results = LongStream.rangeClosed(-1, getCount()).map(mapping).boxed().toList();
    return Expressions.step(value.value(), listScaledEdges(), results);
  }

  /** Returns the bin's index, with values outside the bins in the nearest one. */
  Expression findNearestBin() {
    return mapBin(bin -> Math.clamp(bin, 0, getCount() - 1));
  }
}
