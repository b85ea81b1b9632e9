package org.ruvale.controlclient;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.ruvale.wire.ControlBudget;

/** An exact, non-negative amount of epsilon and delta, without trailing zeros. */
public record Budget(BigDecimal epsilon, BigDecimal delta) {
  /** Bounds the digits before and after the decimal point, and so the cost of arithmetic. */
  private static final int MAX_DIGITS = 60;

  private static final BigDecimal MAX_SCALED_DELTA = new BigDecimal("1e-3");
  private static final MathContext SCALED_PRECISION = new MathContext(6, RoundingMode.DOWN);

  public static final Budget ZERO = new Budget(BigDecimal.ZERO, BigDecimal.ZERO);

  public Budget {
    epsilon = normalizeAmount("epsilon", epsilon);
    delta = normalizeAmount("delta", delta);
  }

  public static Budget fromMessage(ControlBudget message) {
    return new Budget(parseAmount(message.getEpsilon()), parseAmount(message.getDelta()));
  }

  public ControlBudget toMessage() {
    return ControlBudget.newBuilder()
        .setEpsilon(epsilon.toPlainString())
        .setDelta(delta.toPlainString())
        .build();
  }

  public Budget add(Budget other) {
    return new Budget(epsilon.add(other.epsilon), delta.add(other.delta));
  }

  public Budget subtract(Budget other) {
    return new Budget(epsilon.subtract(other.epsilon), delta.subtract(other.delta));
  }

  /** Returns the greater epsilon with the greater delta. */
  public Budget selectMaximum(Budget other) {
    return new Budget(epsilon.max(other.epsilon), delta.max(other.delta));
  }

  /** Returns {@code newEpsilon} with a delta in proportion, which grows to at most 1e-3. */
  public Budget scaleTo(BigDecimal newEpsilon) {
    BigDecimal scaled =
        epsilon.signum() == 0
            ? delta
            : delta.multiply(newEpsilon).divide(epsilon, SCALED_PRECISION);
    return new Budget(newEpsilon, scaled.min(MAX_SCALED_DELTA).max(delta));
  }

  /** Returns whether epsilon or delta is greater than that of {@code limit}. */
  public boolean exceeds(Budget limit) {
    return epsilon.compareTo(limit.epsilon) > 0 || delta.compareTo(limit.delta) > 0;
  }

  @Override
  public String toString() {
    return "epsilon " + epsilon + " and delta " + delta;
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
