package org.ruvale.query.privacy;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.select;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import org.ruvale.query.measure.Study.AttritionStep;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.privacy.Section.Row;
import org.ruvale.query.privacy.Section.StatisticVector;
import org.ruvale.query.privacy.Section.ThresholdedCount;

/** Divides a query's epsilon among its measures, its attrition table and its truncated share. */
final class StudyStatistics {
  private static final double TRUNCATION_SHARE = 0.1;

  /**
   * A section with its share of epsilon.
   *
   * @param prefix precedes the names of the section's vectors in a dry run
   * @param pooled whether the section covers all groups together
   * @param design the Newton fit that follows the section, within the same share
   * @param fitUsesTable see {@link Measure.NewtonRegression#usesTable}
   * @param countedSets those of a measure, if the study has others
   */
  record Component(
      String prefix,
      Section section,
      double share,
      boolean pooled,
      ModelFit.@Nullable Design design,
      boolean fitUsesTable,
      List<CountedSet> countedSets) {
    static Component createPooled(String prefix, Section section, double share) {
      return new Component(prefix, section, share, true, null, false, List.of());
    }
  }

  private StudyStatistics() {}

  static List<Component> listComponents(Study study) {
    Study.Truncation truncation = study.truncation();
    double share =
        (truncation == null ? 1 : 1 - TRUNCATION_SHARE)
            / (study.entries().size() + (study.attrition().isEmpty() ? 0 : 1));
    Expression retained = study.getRetainedCondition();
    var components = new ArrayList<Component>();
    for (Study.Entry entry : study.entries()) {
      Section section =
          MeasureStatistics.specifyMeasure(entry.measure())
              .restrictTo(and(retained, entry.complete()));
      if (!entry.complete().equals(TRUE)) {
        section = section.appendDisjointCount(and(retained, not(entry.complete())));
      }
      components.add(
          new Component(
              study.usesNames() ? entry.name() + ": " : "",
              section,
              share,
              false,
              entry.measure() instanceof Measure.NewtonRegression regression
                  ? FitStatistics.createDesign(regression, and(retained, entry.complete()))
                  : null,
              entry.measure() instanceof Measure.NewtonRegression regression
                  && regression.usesTable(),
              study.entries().size() > 1 ? CountedSets.listSets(entry, section) : List.of()));
    }
    if (!study.attrition().isEmpty()) {
      components.add(
          Component.createPooled("attrition: ", specifyAttrition(study.attrition()), share));
    }
    if (truncation != null) {
      components.add(Component.createPooled("", specifyTruncation(truncation), TRUNCATION_SHARE));
    }
    return components;
  }

  /** Rows and flags: the units that each step excludes first, then those that remain. */
  private static Section specifyAttrition(List<AttritionStep> steps) {
    Expression firstFailure = constant(steps.size());
    for (int index = steps.size() - 1; index >= 0; index--) {
      firstFailure = select(steps.get(index).condition(), firstFailure, constant(index));
    }
    List<Row> rows =
        MeasureStatistics.countCells(List.of(new Factor(firstFailure, steps.size() + 1)));
    List<Integer> all = MeasureStatistics.listIndexes(0, rows.size());
    return new Section(
        rows,
        List.of(ThresholdedCount.ofSum(all, 1)),
        all.stream().map(row -> List.of(ThresholdedCount.ofSum(List.of(row), 1))).toList());
  }

  /**
   * Rows: the sums of {@code maxExcess - excess} and of {@code excess}. The flag thresholds the
   * last.
   */
  private static Section specifyTruncation(Study.Truncation truncation) {
    int max = truncation.maxExcess();
    var vector = new StatisticVector("truncated records", max, 1);
    LinearForm excess = LinearForm.sumProducts(truncation.excess(), TRUE);
    return new Section(
        List.of(
            new Row(vector, LinearForm.UNIT_COUNT.times(max).plus(excess, -1)),
            new Row(vector, excess)),
        List.of(ThresholdedCount.ofSum(List.of(0, 1), max)),
        List.of(List.of(ThresholdedCount.ofSum(List.of(1), max))));
  }
}
