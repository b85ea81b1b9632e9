package org.ruvale.circuit;

import java.util.List;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.simulation.PlaintextTally;

/** Computes a plan's totals in plaintext. */
final class ReferenceEvaluator {
  private ReferenceEvaluator() {}

  static long[] computeTotals(Plan plan, List<TestBucket> buckets) {
    return new PlaintextTally(plan)
        .computeTotals(
            buckets.stream().flatMap(bucket -> bucket.listLivePersons().stream()).toList());
  }

  static long[] computePersonTotals(Plan plan, List<long[]> records) {
    return new PlaintextTally(plan).computeTotals(List.of(records));
  }
}
