package org.ruvale.query;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.UnaryOperator;

/**
 * What a query's project contributes to its plan.
 *
 * @param usesRho whether the project accounts in zCDP
 * @param priceShare returns the epsilon, or with {@code usesRho} the rho, of a {@code budget_share}
 */
public record Pricing(boolean usesRho, UnaryOperator<BigDecimal> priceShare) {
  /** For a query without a project, as on dummy data: a project of epsilon 10. */
  public static final Pricing DEFAULT = ofProject(BigDecimal.TEN, BigDecimal.ZERO);

  /** Rounding down keeps n queries of a share of 1 / n within the total. */
  private static final MathContext SHARE_ROUNDING = new MathContext(12, RoundingMode.DOWN);

  /** {@code totalRho} is 0 unless the project accounts in zCDP. */
  public static Pricing ofProject(BigDecimal totalEpsilon, BigDecimal totalRho) {
    boolean usesRho = totalRho.signum() > 0;
    BigDecimal total = usesRho ? totalRho : totalEpsilon;
    return new Pricing(
        usesRho, share -> total.multiply(share, SHARE_ROUNDING).stripTrailingZeros());
  }

  /** An admitted query keeps its price, also after a raise or a conversion of its project. */
  public static Pricing ofAdmittedCost(BigDecimal epsilon, BigDecimal rho) {
    boolean usesRho = rho.signum() > 0;
    return new Pricing(usesRho, _ -> usesRho ? rho : epsilon);
  }
}
