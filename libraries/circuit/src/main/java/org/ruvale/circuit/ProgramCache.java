package org.ruvale.circuit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.circuit.record.RecordProgram;
import org.ruvale.circuit.record.SelectionProgram;
import org.ruvale.circuit.tally.TallyProgram;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;

/**
 * The compiled programs of recent plans. Queries that differ only in what the sites compute, such
 * as their code sets and periods, share them. A program holds no share and no key.
 */
final class ProgramCache {
  record Programs(
      Optional<SelectionProgram> selection, RecordProgram records, TallyProgram tally) {}

  /** Everything that the programs read of a plan. */
  private record Structure(
      int partyIndex,
      List<Interval> columnRanges,
      Optional<List<Expression>> selectionConditions,
      List<Plan.Episodes> episodes,
      Plan.@Nullable Index index,
      List<Plan.Variable> variables,
      Tabulation tabulation,
      List<String> derivationKeys) {}

  /** The values are soft, since a program's size grows with the index limit and the cell count. */
  private static final Cache<Structure, Programs> PROGRAMS =
      CacheBuilder.newBuilder().maximumSize(64).softValues().build();

  private ProgramCache() {}

  static Programs getPrograms(Plan plan, int partyIndex) {
    RecordProgram records = new RecordProgram(plan, partyIndex);
    Optional<List<Expression>> conditions =
        Optional.ofNullable(plan.selection()).map(Plan.Selection::conditions);
    Structure structure =
        new Structure(
            partyIndex,
            plan.columns().stream().map(RecordExpression::getRange).toList(),
            conditions,
            plan.episodes(),
            plan.index(),
            plan.variables(),
            plan.tabulation(),
            records.listDerivations().stream().map(Derivation::getKey).toList());
    return PROGRAMS
        .asMap()
        .computeIfAbsent(
            structure,
            _ ->
                new Programs(
                    conditions.map(x -> new SelectionProgram(plan, x, partyIndex)),
                    records,
                    new TallyProgram(plan.tabulation(), partyIndex)));
  }
}
