package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.measure.Excess;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;

/**
 * The statistics that measure what clamping removes. Each clamped value has one vector: a
 * remainder, and the capped excess at each bound. A clamped unit adds {@link #SENSITIVITY} to them
 * together, so their sum counts those units. The outcome of a linear regression follows the
 * covariates.
 */
final class ExcessStatistics {
  static final long SENSITIVITY = 1 << 16;

  private static final double MEAN_SHARE = 0.2;
  private static final double OUTCOME_SHARE = 0.1;

  /** For all covariates together. Their excess biases a fit only in proportion to their effect. */
  private static final double COVARIATE_SHARE = 0.04;

  /** A clamped value, and its part of the measure's epsilon. */
  private record ClampedValue(String prefix, List<Excess> excesses, double share) {}

  private final List<ClampedValue> values = new ArrayList<>();

  ExcessStatistics(Measure measure) {
    if (measure instanceof Measure.Mean mean) {
      values.add(new ClampedValue("", mean.excesses(), MEAN_SHARE));
    } else if (measure instanceof Measure.LinearRegression regression) {
      addTerms(regression.covariates(), COVARIATE_SHARE);
      addTerms(List.of(regression.outcome()), OUTCOME_SHARE);
    } else if (measure instanceof Measure.EventRegression regression) {
      addTerms(regression.covariates(), COVARIATE_SHARE);
    }
    values.removeIf(value -> value.excesses.isEmpty());
  }

  /** Returns these statistics' part of the measure's epsilon. */
  double getShare() {
    return values.stream().mapToDouble(ClampedValue::share).sum();
  }

  /**
   * Appends the rows to {@code section}, which has {@code sectionShare} of the measure's epsilon.
   */
  Section appendRows(Section section, double sectionShare) {
    double sectionWeight =
        section.rows().stream().map(Row::vector).distinct().mapToDouble(x -> x.weight).sum();
    var rows = new ArrayList<>(section.rows());
    for (ClampedValue value : values) {
      var vector =
          new StatisticVector(
              value.prefix + "excess over the bounds",
              SENSITIVITY,
              sectionWeight * value.share / sectionShare);
      LinearForm remainder = LinearForm.ZERO;
      int remainderRow = rows.size();
      for (Excess excess : value.excesses) {
        LinearForm sum = LinearForm.sumProducts(excess.steps(), TRUE).times(getStepWeight(excess));
        rows.add(new Row(vector, sum));
        remainder =
            remainder
                .plus(LinearForm.sumProducts(excess.isPositive(), TRUE), SENSITIVITY)
                .plus(sum, -1);
      }
      rows.add(remainderRow, new Row(vector, remainder));
    }
    return new Section(rows, section.thresholdedCounts(), section.flags());
  }

  /** Returns what one of {@link Excess#steps} adds to its row. */
  static long getStepWeight(Excess excess) {
    return SENSITIVITY / excess.stepCount();
  }

  private void addTerms(List<RegressionTerm> terms, double totalShare) {
    List<RegressionTerm> clamped = terms.stream().filter(x -> !x.excesses().isEmpty()).toList();
    for (RegressionTerm term : clamped) {
      values.add(
          new ClampedValue(term.name() + ": ", term.excesses(), totalShare / clamped.size()));
    }
  }
}
