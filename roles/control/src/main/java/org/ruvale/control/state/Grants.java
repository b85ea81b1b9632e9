package org.ruvale.control.state;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.ruvale.accounting.ConcentratedPrivacy;
import org.ruvale.controlclient.Budget;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlProject;

/**
 * The grants of budget, and the network's cap on those of one period. Grants of epsilon add up.
 * Grants of rho add up too, and their sum converts to epsilon at the smallest of their deltas.
 */
record Grants(Transaction transaction, ControlLogEntry entry, long logIndex) {
  void recordEpsilon(String project, Budget grant) {
    recordGrant(
        ControlProject.newBuilder()
            .setName(project)
            .setTotal(grant.withRho(BigDecimal.ZERO).toMessage()));
  }

  /** {@code delta} is the one at which the project's rho converts to its epsilon. */
  void recordRho(String project, BigDecimal rho, BigDecimal delta) {
    recordGrant(
        ControlProject.newBuilder()
            .setName(project)
            .setTotal(Budget.ZERO.withRho(rho).toMessage())
            .setConverted(new Budget(BigDecimal.ZERO, delta).toMessage()));
  }

  private void recordGrant(ControlProject.Builder grant) {
    Budget amount = Budget.fromMessage(grant.getTotal());
    if (!entry.getPeriodEpsilonCap().isEmpty() && amount.hasPrivacyLoss()) {
      checkCap(grant.build());
      EntryTimes.checkClocksAgree(entry);
    }
    // One recovered entry can raise a budget twice.
    String key = "grant/" + Transaction.formatAscending(logIndex);
    ControlProject.Builder sum = ControlProject.newBuilder();
    transaction
        .findMessage(key, ControlProject.parser())
        .ifPresent(earlier -> {
          sum.mergeFrom(earlier);
          grant.setTotal(Budget.fromMessage(earlier.getTotal()).add(amount).toMessage());
        });
    transaction.putMessage(
        key, sum.mergeFrom(grant.build()).setCreatedAtMillis(entry.getTimeMillis()).build());
  }

  private void checkCap(ControlProject grant) {
    BigDecimal cap = new BigDecimal(entry.getPeriodEpsilonCap());
    List<ControlProject> earlier =
        transaction.scanMessages("grant/", ControlProject.parser()).stream()
            .filter(x ->
                EntryTimes.getMajorityTimeMillis(entry) - x.getCreatedAtMillis()
                    < entry.getPeriodMillis())
            .toList();
    List<ControlProject> all = new ArrayList<>(earlier);
    all.add(grant);
    Budget sum = sumGrants(all);
    BigDecimal remaining = cap.subtract(sum.epsilon());
    Checks.checkState(
        remaining.signum() >= 0
            && (!sum.usesRho()
                || sum.rho()
                        .compareTo(ConcentratedPrivacy.convertToRho(remaining, findLeastDelta(all)))
                    <= 0),
        ErrorCode.GRANT_CAP_EXCEEDED,
        "Cannot grant epsilon %s: %s was granted in the last %d days, and the cap is %s",
        composeEpsilon(all).subtract(composeEpsilon(earlier)).toPlainString(),
        composeEpsilon(earlier).toPlainString(),
        Duration.ofMillis(entry.getPeriodMillis()).toDays(),
        cap);
  }

  private static BigDecimal composeEpsilon(List<ControlProject> grants) {
    Budget sum = sumGrants(grants);
    return sum.epsilon()
        .add(ConcentratedPrivacy.convertToEpsilon(sum.rho(), findLeastDelta(grants)));
  }

  private static Budget sumGrants(List<ControlProject> grants) {
    return grants.stream()
        .map(grant -> Budget.fromMessage(grant.getTotal()))
        .reduce(Budget.ZERO, Budget::add);
  }

  /** Returns 0 if there is no grant of rho. */
  private static BigDecimal findLeastDelta(List<ControlProject> grants) {
    return grants.stream()
        .map(grant -> Budget.fromOptionalMessage(grant.getConverted()).delta())
        .filter(delta -> delta.signum() > 0)
        .min(Comparator.naturalOrder())
        .orElse(BigDecimal.ZERO);
  }
}
