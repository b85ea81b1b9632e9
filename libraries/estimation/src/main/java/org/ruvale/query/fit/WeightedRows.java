package org.ruvale.query.fit;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Tabulation;

/**
 * Public rows on which a pass runs: the patterns of a table, or the units of a plaintext cohort.
 *
 * @param rows the inputs of {@link FitPass#tabulation}
 * @param frequencies how often each row occurs, or additive shares of that
 */
public record WeightedRows(List<long[]> rows, long[] frequencies) {
  public static WeightedRows of(List<long[]> rows) {
    return new WeightedRows(rows, rows.stream().mapToLong(_ -> 1).toArray());
  }

  /**
   * Returns the totals of a pass. They are linear in the frequencies. An interrupt ends it with a
   * {@link CancellationException}.
   */
  public long[] computeTotals(FitPass pass) {
    return new BlockEvaluator(pass.tabulation()).sumRows(rows, frequencies);
  }

  /**
   * Returns the cells of a table in row-major order.
   *
   * @param totals has the count of each cell, from {@code offset} on
   */
  static WeightedRows readTable(List<Tabulation.Factor> factors, long[] totals, int offset) {
    List<long[]> rows = Tabulation.listCells(factors);
    return new WeightedRows(rows, Arrays.copyOfRange(totals, offset, offset + rows.size()));
  }
}
