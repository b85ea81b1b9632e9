package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.multiply;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.PassBuilder.BoundedSum;
import org.ruvale.query.plan.Tabulation.ProductSum;

/**
 * A non-negative quantity of a unit that accrues over the intervals of follow-up.
 *
 * @param cumulative its value by the end of each interval, which never decreases
 * @param denominator the integer that represents 1
 */
record Weight(List<Expression> cumulative, long denominator) {
  Expression getTotal() {
    return cumulative.getLast();
  }

  /**
   * Returns the sum of the weight times the contrasts of two columns; only {@code left} may be an
   * interval's.
   */
  BoundedSum sumContrasts(Column left, Column right) {
    var coefficients = new LinkedHashMap<ProductSum, Long>();
    addProduct(left, right, 4, coefficients);
    addProduct(left, Column.INTERCEPT, -2 * right.range(), coefficients);
    addProduct(Column.INTERCEPT, right, -2 * left.range(), coefficients);
    long ranges = left.range() * right.range();
    addProduct(Column.INTERCEPT, Column.INTERCEPT, ranges, coefficients);
    return new BoundedSum(
        coefficients, ranges * getTotal().getRange().max(), (double) ranges * denominator);
  }

  private void addProduct(
      Column left, Column right, long coefficient, Map<ProductSum, Long> coefficients) {
    if (left.interval() > 0) {
      coefficients.merge(
          new ProductSum(cumulative.get(left.interval()), right.steps()), coefficient, Long::sum);
      coefficients.merge(
          new ProductSum(cumulative.get(left.interval() - 1), right.steps()),
          -coefficient,
          Long::sum);
      return;
    }
    // A circuit multiplies the weight by the narrower column; the sum of products needs no gates.
    boolean isLeftNarrower =
        left.steps().equals(TRUE) || (!right.steps().equals(TRUE) && left.range() <= right.range());
    Expression narrow = (isLeftNarrower ? left : right).steps();
    Expression wide = (isLeftNarrower ? right : left).steps();
    coefficients.merge(new ProductSum(multiply(getTotal(), narrow), wide), coefficient, Long::sum);
  }
}
