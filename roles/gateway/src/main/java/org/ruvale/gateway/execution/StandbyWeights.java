package org.ruvale.gateway.execution;

import java.util.Set;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/** Estimates the gates that a query needs for sites that are replaced by their standby shares. */
public final class StandbyWeights {
  /** A prefix of three characters in the default 24 slots; see docs/design/standby-shares.md. */
  private static final long PATTERN_GATE_COUNT = 2 * 24 + 2;

  private static final long COMPARISON_GATE_COUNT = 15;

  private StandbyWeights() {}

  /**
   * Returns the gates for each record of the query. A gateway must not know the sites' row counts,
   * so each site has an equal part of the records.
   */
  public static long estimateGatesPerRecord(Plan plan, Set<String> standbySites) {
    long siteCount = plan.sites().stream().filter(standbySites::contains).count();
    if (siteCount == 0) {
      return 0;
    }
    long gateCount =
        plan.columns().stream()
            .flatMap(column -> column.listInputs().stream())
            .distinct()
            .mapToLong(input ->
                input instanceof Input.HasCode call
                    ? PATTERN_GATE_COUNT * call.patterns().size()
                    : COMPARISON_GATE_COUNT)
            .sum();
    return gateCount * siteCount / plan.sites().size();
  }
}
