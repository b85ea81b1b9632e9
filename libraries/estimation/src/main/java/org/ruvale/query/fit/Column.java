package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.ModelFit;

/** A covariate's column of the design matrix, with the value {@code steps / range} from 0 to 1. */
record Column(int termIndex, Expression steps, long range, boolean isNumber) {
  /**
   * A number with more values than {@link ModelFit#MAX_NUMBER_RANGE} keeps at least a third of that
   * many.
   */
  boolean mayBeRounded() {
    return 3 * range >= ModelFit.MAX_NUMBER_RANGE;
  }

  static List<Column> listColumns(ModelFit.Design design) {
    var columns = new ArrayList<Column>();
    for (int index = 0; index < design.terms().size(); index++) {
      ModelFit.Term term = design.terms().get(index);
      for (int level = 1; level <= term.getCoefficientCount(); level++) {
        columns.add(
            term.isNumber()
                ? new Column(index, term.steps(), term.range(), true)
                : new Column(index, equal(term.steps(), constant(level)), 1, false));
      }
    }
    return columns;
  }
}
