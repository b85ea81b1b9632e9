package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.ModelFit;

/**
 * A column of the design matrix, with the value {@code x = steps / range} from 0 to 1. Sums are
 * measured over its <i>contrast</i> {@code 2x - 1}, which halves their noise.
 *
 * @param interval positive for the indicator of that period of a {@link BaselineHazard}. It applies
 *     to a part of a unit's follow-up, and {@code steps} is 1.
 */
record Column(int termIndex, Expression steps, long range, boolean isNumber, int interval) {
  static final Column INTERCEPT = new Column(-1, TRUE, 1, false, 0);

  /**
   * A number with more values than {@link ModelFit#MAX_NUMBER_RANGE} keeps at least a third of that
   * many.
   */
  boolean mayBeRounded() {
    return 3 * range >= ModelFit.MAX_NUMBER_RANGE;
  }

  /** Returns the covariates' columns, then those of the later periods. */
  static List<Column> listColumns(ModelFit.Design design, int periodCount) {
    var columns = new ArrayList<Column>();
    for (int index = 0; index < design.terms().size(); index++) {
      ModelFit.Term term = design.terms().get(index);
      for (int level = 1; level <= term.getCoefficientCount(); level++) {
        columns.add(
            term.isNumber()
                ? new Column(index, term.steps(), term.range(), true, 0)
                : new Column(index, equal(term.steps(), constant(level)), 1, false, 0));
      }
    }
    for (int interval = 1; interval < periodCount; interval++) {
      columns.add(new Column(design.terms().size(), TRUE, 1, false, interval));
    }
    return columns;
  }
}
