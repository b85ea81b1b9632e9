package org.ruvale.query.compiler;

import static org.ruvale.accounting.ConcentratedPrivacy.convertToRho;

import java.math.BigDecimal;
import java.util.Optional;
import org.ruvale.accounting.QueryCost;
import org.ruvale.query.Pricing;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.syntax.DocumentNode;

/** Reads {@code epsilon} or {@code budget_share}. */
record CostReader(QuerySettings settings, Pricing pricing) {
  private static final BigDecimal MIN_EPSILON = new BigDecimal("0.000001");

  QueryCost readCost(DocumentNode root) {
    Optional<DocumentNode> share = root.findField("budget_share");
    if (share.isPresent() && root.findField("epsilon").isPresent()) {
      throw share.get().createError("a query has epsilon or budget_share, not both");
    }
    BigDecimal amount =
        share.map(this::readShare).orElseGet(() -> readEpsilon(root.getField("epsilon")));
    return pricing.usesRho()
        ? QueryCost.ofRho(amount, QueryCost.getThresholdDelta(settings.delta()))
        : new QueryCost(amount, settings.delta(), BigDecimal.ZERO);
  }

  private BigDecimal readEpsilon(DocumentNode node) {
    BigDecimal epsilon = node.readNumber();
    if (epsilon.compareTo(MIN_EPSILON) < 0 || epsilon.compareTo(settings.maxEpsilon()) > 0) {
      throw node.createError(
          "epsilon must be from %s to this network's limit of %s"
              .formatted(MIN_EPSILON, settings.maxEpsilon().toPlainString()));
    }
    return priceEpsilon(epsilon);
  }

  private BigDecimal readShare(DocumentNode node) {
    BigDecimal share = node.readNumber();
    if (share.signum() <= 0 || share.compareTo(BigDecimal.ONE) > 0) {
      throw node.createError(
          "budget_share must be above 0 and at most 1, as in budget_share: 0.01");
    }
    BigDecimal amount = pricing.priceShare().apply(share);
    BigDecimal min = priceEpsilon(MIN_EPSILON);
    BigDecimal max = priceEpsilon(settings.maxEpsilon());
    if (amount.compareTo(min) < 0 || amount.compareTo(max) > 0) {
      throw node.createError(
          "this share of the project's budget is %s %s; a query must cost from %s to this network's limit of %s"
              .formatted(
                  pricing.usesRho() ? "rho" : "epsilon",
                  amount.toPlainString(),
                  min,
                  max.toPlainString()));
    }
    return amount;
  }

  /** Returns the epsilon or the rho at which a query alone is private at {@code epsilon}. */
  private BigDecimal priceEpsilon(BigDecimal epsilon) {
    return pricing.usesRho()
        ? convertToRho(epsilon, QueryCost.getThresholdDelta(settings.delta()))
        : epsilon;
  }
}
