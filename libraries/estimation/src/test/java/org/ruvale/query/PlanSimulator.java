package org.ruvale.query;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;
import org.ruvale.query.simulation.PlaintextTally;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs plans in plaintext. A record maps columns to encoded values, and omits nulls. */
final class PlanSimulator {
  private PlanSimulator() {}

  static List<long[]> evaluateColumns(Plan plan, List<Map<String, Long>> records) {
    return records.stream()
        .map(x -> new PlaintextRecord(x, Map.of()).evaluateColumns(plan))
        .toList();
  }

  /** Returns the totals of one person. */
  static long[] computeTotals(Plan plan, List<Map<String, Long>> records) {
    return new PlaintextTally(plan).computeTotals(List.of(evaluateColumns(plan, records)));
  }

  /** Adds noise, applies the thresholds and returns the result. */
  static JsonNode releaseResult(CompiledQuery query, long[] totals, RandomGenerator random) {
    return buildResult(
        query,
        PlaintextRelease.releaseCohort(query.plan(), totals, WeightedRows.of(List.of()), random));
  }

  static JsonNode buildResult(CompiledQuery query, long[] output) {
    return JsonMapper.shared().readTree(ResultBuilder.buildResult(query, "id", 1, output));
  }

  static JsonNode releaseCells(CompiledQuery query, long[] totals, RandomGenerator random) {
    return releaseResult(query, totals, random).get("cells");
  }
}
