package org.ruvale.accounting;

import java.math.BigDecimal;

/**
 * The guarantee of one query by itself: it is (epsilon, delta)-differentially private.
 *
 * @param rho 0 if the ledger debits {@code epsilon} and {@code delta}. Otherwise it debits this,
 *     and the half of {@code delta} that the query's thresholds spend; the other half converts rho
 *     to {@code epsilon}.
 */
public record QueryCost(BigDecimal epsilon, BigDecimal delta, BigDecimal rho) {
  /** Returns the cost of a query in a project that accounts in zCDP. */
  public static QueryCost ofRho(BigDecimal rho, BigDecimal thresholdDelta) {
    return new QueryCost(
        ConcentratedPrivacy.convertToEpsilon(rho, thresholdDelta),
        thresholdDelta.multiply(BigDecimal.TWO).stripTrailingZeros(),
        rho);
  }

  /** Returns the half of {@code delta} that is left beside a conversion to rho. */
  public static BigDecimal getThresholdDelta(BigDecimal delta) {
    return delta.divide(BigDecimal.TWO);
  }

  public boolean usesRho() {
    return rho.signum() > 0;
  }

  /** Returns the delta that the ledger debits. */
  public BigDecimal getDebitedDelta() {
    return usesRho() ? getThresholdDelta(delta) : delta;
  }
}
