package org.ruvale.query;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.util.List;
import org.ruvale.query.schema.DataDictionary;

/**
 * The parts of the network configuration that determine a query's plan.
 *
 * @param sites all sites, in configuration order
 * @param maxEpsilon the largest epsilon of one query
 * @param delta the delta of each query
 * @param minCellSize the smallest number of persons in a released cell
 */
public record QuerySettings(
    DataDictionary dictionary,
    List<String> sites,
    BigDecimal maxEpsilon,
    BigDecimal delta,
    int minCellSize) {
  public QuerySettings {
    sites = List.copyOf(sites);
    checkArgument(minCellSize >= 10, "minCellSize %s is below 10", minCellSize);
    checkArgument(
        delta.doubleValue() >= 1e-15 && delta.doubleValue() <= 1e-3,
        "delta %s is outside 1e-15 to 1e-3",
        delta);
  }

  public QuerySettings withDictionary(DataDictionary newDictionary) {
    return new QuerySettings(newDictionary, sites, maxEpsilon, delta, minCellSize);
  }
}
