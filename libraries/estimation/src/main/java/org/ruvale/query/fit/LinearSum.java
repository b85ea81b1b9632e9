package org.ruvale.query.fit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation.ProductSum;

/** An integer combination of sums of products over the units. */
final class LinearSum {
  final Map<ProductSum, Long> coefficients = new LinkedHashMap<>();

  static LinearSum createProduct(long coefficient, Expression left, Expression right) {
    return new LinearSum().addProduct(coefficient, left, right);
  }

  /** Adds {@code coefficient * left * right}, and returns this sum. */
  @CanIgnoreReturnValue
  LinearSum addProduct(long coefficient, Expression left, Expression right) {
    if (coefficient != 0) {
      coefficients.merge(new ProductSum(left, right), coefficient, Long::sum);
    }
    return this;
  }
}
