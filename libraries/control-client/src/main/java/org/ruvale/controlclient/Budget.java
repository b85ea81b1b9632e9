package org.ruvale.controlclient;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.ruvale.accounting.QueryCost;
import org.ruvale.wire.ControlBudget;

/** An exact, non-negative amount of epsilon, delta and rho, without trailing zeros. */
public record Budget(BigDecimal epsilon, BigDecimal delta, BigDecimal rho) {
  /** Bounds the digits before and after the decimal point, and so the cost of arithmetic. */
  private static final int MAX_DIGITS = 60;

  private static final BigDecimal MAX_SCALED_DELTA = new BigDecimal("1e-3");
  private static final MathContext SCALED_PRECISION = new MathContext(6, RoundingMode.DOWN);

  public static final Budget ZERO = new Budget(BigDecimal.ZERO, BigDecimal.ZERO);

  public Budget {
    epsilon = normalizeAmount("epsilon", epsilon);
    delta = normalizeAmount("delta", delta);
    rho = normalizeAmount("rho", rho);
  }

  public Budget(BigDecimal epsilon, BigDecimal delta) {
    this(epsilon, delta, BigDecimal.ZERO);
  }

  /** Returns what the ledger debits for a query. */
  public static Budget fromCost(QueryCost cost) {
    return new Budget(
        cost.usesRho() ? BigDecimal.ZERO : cost.epsilon(), cost.getDebitedDelta(), cost.rho());
  }

  public static Budget fromMessage(ControlBudget message) {
    return new Budget(
        parseAmount(message.getEpsilon()),
        parseAmount(message.getDelta()),
        message.getRho().isEmpty() ? BigDecimal.ZERO : parseAmount(message.getRho()));
  }

  /** Returns zero for a field that is not set. */
  public static Budget fromOptionalMessage(ControlBudget message) {
    return message.equals(ControlBudget.getDefaultInstance()) ? ZERO : fromMessage(message);
  }

  public ControlBudget toMessage() {
    return ControlBudget.newBuilder()
        .setEpsilon(epsilon.toPlainString())
        .setDelta(delta.toPlainString())
        .setRho(usesRho() ? rho.toPlainString() : "")
        .build();
  }

  /** Returns the guarantee of a query that is debited this amount. */
  public QueryCost toCost() {
    return usesRho() ? QueryCost.ofRho(rho, delta) : new QueryCost(epsilon, delta, rho);
  }

  public boolean usesRho() {
    return rho.signum() > 0;
  }

  /** Returns whether epsilon or rho is positive. */
  public boolean hasPrivacyLoss() {
    return epsilon.signum() > 0 || usesRho();
  }

  public Budget withRho(BigDecimal newRho) {
    return new Budget(epsilon, delta, newRho);
  }

  public Budget add(Budget other) {
    return new Budget(epsilon.add(other.epsilon), delta.add(other.delta), rho.add(other.rho));
  }

  public Budget subtract(Budget other) {
    return new Budget(
        epsilon.subtract(other.epsilon), delta.subtract(other.delta), rho.subtract(other.rho));
  }

  /** Returns the greater epsilon, with the greater delta and the greater rho. */
  public Budget selectMaximum(Budget other) {
    return new Budget(epsilon.max(other.epsilon), delta.max(other.delta), rho.max(other.rho));
  }

  /** Returns {@code newEpsilon} with a delta in proportion, which grows to at most 1e-3. */
  public Budget scaleTo(BigDecimal newEpsilon) {
    BigDecimal scaled =
        epsilon.signum() == 0
            ? delta
            : delta.multiply(newEpsilon).divide(epsilon, SCALED_PRECISION);
    return new Budget(newEpsilon, scaled.min(MAX_SCALED_DELTA).max(delta));
  }

  /** Returns whether epsilon, delta or rho is greater than that of {@code limit}. */
  public boolean exceeds(Budget limit) {
    return epsilon.compareTo(limit.epsilon) > 0
        || delta.compareTo(limit.delta) > 0
        || rho.compareTo(limit.rho) > 0;
  }

  @Override
  public String toString() {
    return (usesRho() && epsilon.signum() == 0 ? "rho " + rho : "epsilon " + epsilon)
        + " and delta "
        + delta;
  }

  private static BigDecimal parseAmount(String text) {
    if (text.isEmpty() || text.length() > 2 * MAX_DIGITS + 1) {
      throw new IllegalArgumentException("A budget amount has " + text.length() + " characters");
    }
    return new BigDecimal(text);
  }

  private static BigDecimal normalizeAmount(String name, BigDecimal amount) {
    BigDecimal stripped = amount.stripTrailingZeros();
    if (stripped.signum() < 0
        || stripped.scale() > MAX_DIGITS
        || (long) stripped.precision() - stripped.scale() > MAX_DIGITS) {
      throw new IllegalArgumentException(
          "%s is %s; it must be at least 0, with at most %d digits on each side of the point"
              .formatted(name, amount, MAX_DIGITS));
    }
    return stripped.scale() < 0 ? stripped.setScale(0) : stripped;
  }
}
