package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.min;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.select;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.TruthTables;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import org.ruvale.query.measure.Study.AttritionStep;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Tabulation.Factor;

/** Divides a query's epsilon among its measures, its attrition table and its truncated share. */
final class StudyStatistics {
  private static final double TRUNCATION_SHARE = 0.1;

  /** The part of a Newton fit's rho for the thresholded counts that it starts from. */
  private static final double FIT_START_SHARE = 0.035;

  /** The part of a section's epsilon for {@link #appendEventCount}. */
  private static final double EVENT_COUNT_SHARE = 0.05;

  /**
   * A section with its share of epsilon.
   *
   * @param prefix precedes the names of the section's vectors in a dry run
   * @param sectionShare the section's part of {@code share}; the rest is for {@code design}
   * @param firstExcessRow the first row of {@link ExcessStatistics}, if the measure has any
   * @param pooled whether the section covers all groups together
   * @param design the Newton fit that follows the section, within the same share
   * @param fitUsesTable see {@link Measure.NewtonRegression#usesTable}
   * @param countedSets those of a measure, if the study has others
   */
  record Component(
      String prefix,
      Section section,
      double share,
      double sectionShare,
      int firstExcessRow,
      boolean pooled,
      ModelFit.@Nullable Design design,
      boolean fitUsesTable,
      List<CountedSet> countedSets) {
    static Component createPooled(String prefix, Section section, double share) {
      return new Component(
          prefix, section, share, 1, section.rows().size(), true, null, false, List.of());
    }
  }

  private StudyStatistics() {}

  static List<Component> listComponents(Study study, TruthTables truthTables) {
    var equivalentSets = new EquivalentSets(truthTables);
    Study.Truncation truncation = study.truncation();
    double shareOfWeight =
        (truncation == null ? 1 : 1 - TRUNCATION_SHARE)
            / (study.entries().stream().mapToDouble(Study.Entry::budgetWeight).sum()
                + (study.attrition().isEmpty() ? 0 : 1));
    Expression retained = study.getRetainedCondition();
    var components = new ArrayList<Component>();
    for (Study.Entry entry : study.entries()) {
      var excess = new ExcessStatistics(entry.measure());
      boolean hasFit = entry.measure() instanceof Measure.NewtonRegression;
      double mainShare = hasFit ? FIT_START_SHARE : 1 - excess.getShare();
      Section main = MeasureStatistics.specifyMeasure(entry.measure());
      Expression included = and(retained, entry.getIncludedCondition());
      Section section =
          appendExcludedCounts(
              appendEventCount(excess.appendRows(main, mainShare), entry).restrictTo(included),
              entry,
              retained);
      components.add(
          new Component(
              study.usesNames() ? entry.name() + ": " : "",
              section,
              shareOfWeight * entry.budgetWeight(),
              hasFit ? mainShare + excess.getShare() : 1,
              main.rows().size(),
              false,
              entry.measure() instanceof Measure.NewtonRegression regression
                  ? FitStatistics.createDesign(regression, included)
                  : null,
              entry.measure() instanceof Measure.NewtonRegression regression
                  && regression.usesTable(),
              study.entries().size() > 1
                  ? equivalentSets.unifySets(
                      CountedSets.listSets(entry, section), section.findGroupRows())
                  : List.of()));
    }
    if (!study.attrition().isEmpty()) {
      components.add(
          Component.createPooled(
              "attrition: ",
              specifyAttrition(study.attrition()).restrictTo(study.cohort()),
              shareOfWeight));
    }
    if (truncation != null) {
      components.add(Component.createPooled("", specifyTruncation(truncation), TRUNCATION_SHARE));
    }
    return components;
  }

  /**
   * If the time can be null, appends a row for the units with the event at any time. The measure's
   * own rows count an event outside its follow-up as a censoring, which a null time cannot be.
   */
  private static Section appendEventCount(Section section, Study.Entry entry) {
    Study.NullTime nullTime = entry.nullTime();
    if (nullTime == null) {
      return section;
    }
    double totalWeight =
        section.rows().stream().map(Row::vector).distinct().mapToDouble(x -> x.weight).sum();
    var vector =
        new StatisticVector(
            "events at any time", 1, totalWeight * EVENT_COUNT_SHARE / (1 - EVENT_COUNT_SHARE));
    var rows = new ArrayList<>(section.rows());
    rows.add(new Row(vector, LinearForm.UNIT_COUNT.restrictTo(nullTime.event())));
    return new Section(rows, section.thresholdedCounts(), section.flags());
  }

  /**
   * Appends the {@link Study.Entry#countExcludedRows} rows: the units with a null time, without and
   * with the event; and those with any other null. A flag thresholds their sum, if it is shown.
   */
  private static Section appendExcludedCounts(
      Section section, Study.Entry entry, Expression retained) {
    Section result = section;
    Expression remaining = retained;
    Study.NullTime nullTime = entry.nullTime();
    if (nullTime != null) {
      Expression lacksTime = and(retained, not(nullTime.hasTime()));
      result =
          result
              .appendDisjointCount(and(lacksTime, not(nullTime.event())))
              .appendDisjointCount(and(lacksTime, nullTime.event()));
      remaining = and(retained, nullTime.hasTime());
    }
    return entry.complete().equals(TRUE)
        ? result
        : result
            .appendDisjointCount(and(remaining, not(entry.complete())))
            .flagLastRows(entry.countExcludedRows());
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
   * Rows: a remainder; the qualifying units; the excess of the persons with few records; and, of
   * those with many, the excess and its distance from the wide cap. A person with an excess has
   * {@code limit} units, and each adds the person's records less {@code limit} if it qualifies.
   * That can be negative, but the sum over the person's units is {@code limit} times the excess. So
   * each person adds to each row a non-negative sum, which the pooled release needs. The flag
   * thresholds the last three rows.
   */
  private static Section specifyTruncation(Study.Truncation truncation) {
    long limit = truncation.limit();
    long wideCap = truncation.getWideCap();
    long unitWeight = Study.Truncation.WIDE_RATIO * limit;
    var vector = new StatisticVector("truncated records", wideCap + unitWeight, 1);
    Expression hasMany = less(constant(truncation.getNarrowCap()), truncation.recordCount());
    Expression hasFew = and(truncation.isTruncated(), not(hasMany));
    LinearForm qualifying = LinearForm.sumProducts(truncation.qualifies(), TRUE);
    LinearForm narrow =
        LinearForm.sumProducts(
                min(truncation.recordCount(), constant(truncation.getNarrowCap())), TRUE)
            .plus(qualifying, -limit)
            .restrictTo(hasFew)
            .times(Study.Truncation.WIDE_RATIO);
    LinearForm wide =
        LinearForm.sumProducts(min(truncation.recordCount(), constant(wideCap)), TRUE)
            .plus(qualifying, -limit)
            .restrictTo(hasMany);
    var forms =
        new ArrayList<>(
            List.of(
                qualifying.times(unitWeight),
                narrow,
                wide,
                LinearForm.sumProducts(hasMany, TRUE).times(wideCap).plus(wide, -1)));
    forms.addFirst(
        forms.stream()
            .reduce(LinearForm.UNIT_COUNT.times(vector.sensitivity), (a, b) -> a.plus(b, -1)));
    return new Section(
        forms.stream().map(form -> new Row(vector, form)).toList(),
        List.of(ThresholdedCount.ofSum(MeasureStatistics.listIndexes(0, 5), vector.sensitivity)),
        List.of(List.of(ThresholdedCount.ofSum(MeasureStatistics.listIndexes(2, 5), wideCap))));
  }
}
