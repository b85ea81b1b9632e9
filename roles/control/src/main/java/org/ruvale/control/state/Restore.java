package org.ruvale.control.state;

import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_ENDED;
import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RELEASED;

import java.util.List;
import java.util.Optional;
import org.ruvale.protocol.control.Budget;
import org.ruvale.protocol.control.QueryStates;
import org.ruvale.protocol.control.Restores;
import org.ruvale.protocol.error.ErrorCode;
import org.ruvale.protocol.wire.ControlAdvanceRestore;
import org.ruvale.protocol.wire.ControlAttempt;
import org.ruvale.protocol.wire.ControlLogEntry;
import org.ruvale.protocol.wire.ControlPosition;
import org.ruvale.protocol.wire.ControlProject;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.protocol.wire.ControlRefundQuery;
import org.ruvale.protocol.wire.ControlRegister;
import org.ruvale.protocol.wire.ControlRequest;
import org.ruvale.protocol.wire.ControlRestore;
import org.ruvale.protocol.wire.ControlRestore.Phase;
import org.ruvale.protocol.wire.ControlRestoreReport;
import org.ruvale.protocol.wire.ControlSetBudget;
import org.ruvale.protocol.wire.ControlStoreResult;
import org.ruvale.protocol.wire.LedgerJournalEntry;

/**
 * The recovery of what a backup lacks. Workers send the debits that they confirmed, and gateways
 * the results that they stored, while admission is closed. See docs/control.md.
 */
record Restore(Transaction transaction) {

  /** Refuses a request that could spend a lost debit again, or reuse a lost epoch's number. */
  void checkAllowed(ControlRequest request) {
    if (request.hasAdmitQuery() || request.hasAcquireLease()) {
      Phase phase = getRestore().getPhase();
      Checks.checkState(
          phase == Phase.FINISHED || (phase == Phase.PUBLISHING && request.hasAcquireLease()),
          ErrorCode.UNAVAILABLE,
          "Control is being restored from a backup");
    }
  }

  /** Returns the lowest number that a new epoch may have. */
  long getMinEpochNumber() {
    return getRestore().getHighestEpoch() + 1;
  }

  /** Moves to the next phase. */
  void advancePhase(ControlAdvanceRestore request, long timeMillis, long logIndex) {
    ControlRestore restore = getRestore();
    switch (request.getPhase()) {
      case COLLECTING -> {
        // A backup may have been taken during an earlier restore, whose reports are outdated.
        refundReservations(timeMillis);
        putRestore(
            ControlRestore.newBuilder()
                .setPhase(Phase.COLLECTING)
                .setBeginIndex(logIndex)
                .setHighestEpoch(restore.getHighestEpoch()),
            logIndex);
      }
      case PUBLISHING -> {
        checkCollecting(restore);
        if (request.getExhaustBudgets()) {
          Projects projects = new Projects(transaction);
          projects.listProjects().forEach(project -> projects.exhaustBudget(project.getName()));
        }
        putRestore(
            restore.toBuilder()
                .setPhase(Phase.PUBLISHING)
                .addAllSkippedNodes(request.getSkippedNodesList())
                .setBudgetsExhausted(request.getExhaustBudgets()),
            logIndex);
      }
      case FINISHED, UNRECOGNIZED -> {
        Checks.checkRequest(
            request.getPhase() == Phase.FINISHED && restore.getPhase() == Phase.PUBLISHING,
            "The restore is in phase %s, and cannot move to %s",
            restore.getPhase(),
            request.getPhase());
        putRestore(restore.toBuilder().setPhase(Phase.FINISHED), logIndex);
      }
    }
  }

  /**
   * Debits the query of {@code recovered} unless it is debited, and stores its result if it has
   * one.
   */
  void recoverQuery(LedgerJournalEntry recovered, ControlLogEntry entry, long logIndex) {
    ControlRestore restore = getRestore();
    checkCollecting(restore);
    ControlRestore.Builder next = restore.toBuilder();
    ControlQuery lost = recovered.getQuery();
    QueryTable queries = new QueryTable(transaction);
    ControlQuery query =
        queries.findQuery(lost.getId()).filter(QueryStates::isDebited).orElse(null);
    if (query == null) {
      chargeProject(lost.getProject(), Checks.parseBudget(lost.getCost()), entry, logIndex);
      query =
          queries.putQuery(
              lost.toBuilder()
                  .clearTicket()
                  .setState(CONTROL_QUERY_ENDED)
                  .setAdmissionIndex(logIndex)
                  .setFinishedAtMillis(entry.getTimeMillis())
                  .setRefusal(
                      ErrorCode.QUERY_ABANDONED.createError(
                          "The result was lost in a restore of control")));
      next.setRecoveredDebitCount(restore.getRecoveredDebitCount() + 1)
          .setHighestEpoch(Math.max(restore.getHighestEpoch(), lost.getEpoch()));
    }
    if (query.getState() != CONTROL_QUERY_RELEASED && !recovered.getResult().isEmpty()) {
      // The query may have been cancelled before the backup, and sent again after it.
      queries.putQuery(query.toBuilder().clearRefusal());
      var result =
          ControlStoreResult.newBuilder().setQueryId(lost.getId()).setResult(recovered.getResult());
      new Ledger(transaction).storeResult(result.build(), lost.getFinishedAtMillis());
      next.setRecoveredResultCount(restore.getRecoveredResultCount() + 1);
    }
    if (!next.build().equals(restore)) {
      putRestore(next, logIndex);
    }
  }

  void recordReport(ControlRestoreReport report, String node, long logIndex) {
    ControlRestore restore = getRestore();
    checkCollecting(restore);
    if (!restore.getReportedNodesList().contains(node)) {
      ControlRestore.Builder next = restore.toBuilder().addReportedNodes(node);
      ControlPosition origin = report.getJournalOrigin();
      if (report.hasJournalOrigin()
          && origin.getIndex() < restore.getBeginIndex()
          && origin.getIndex() <= ControlState.getLastIndex(transaction, origin.getProposer())) {
        next.addCompleteNodes(node);
      }
      putRestore(next, logIndex);
    }
  }

  /**
   * A lost debit proves a lost grant: the total rises as far as needed, whatever the period's cap.
   */
  private void chargeProject(String name, Budget cost, ControlLogEntry entry, long logIndex) {
    Projects projects = new Projects(transaction);
    ControlLogEntry uncapped = entry.toBuilder().clearPeriodEpsilonCap().build();
    Optional<ControlProject> project = projects.findProject(name);
    ControlSetBudget.Builder grant = ControlSetBudget.newBuilder().setProject(name);
    if (project.isEmpty()) {
      projects.createProject(grant.setTotal(cost.toMessage()).build(), uncapped, logIndex);
    } else {
      Budget total = Budget.fromMessage(project.get().getTotal());
      Budget spent = Budget.fromMessage(project.get().getSpent()).add(cost);
      if (spent.exceeds(total)) {
        var raised =
            new Budget(spent.epsilon().max(total.epsilon()), spent.delta().max(total.delta()));
        projects.raiseBudget(grant.setTotal(raised.toMessage()).build(), uncapped, logIndex);
      }
    }
    projects.settleReservation(name, Budget.ZERO, cost);
  }

  /** A reservation of the backup may have been refunded, and its budget spent, since. */
  private void refundReservations(long timeMillis) {
    for (ControlQuery query : new QueryTable(transaction).listOpenQueries()) {
      var refund =
          ControlRefundQuery.newBuilder()
              .setAttempt(
                  ControlAttempt.newBuilder()
                      .setQueryId(query.getId())
                      .setAttempt(query.getAttempt()))
              .setRefusal(
                  ErrorCode.RESERVATION_EXPIRED.createError("Control was restored from a backup"));
      new Ledger(transaction).refundQuery(refund.build(), timeMillis);
    }
  }

  private ControlRestore getRestore() {
    return Restores.parseRestore(
        new Registers(transaction).getRegister(Restores.REGISTER_KEY).getValue());
  }

  private void putRestore(ControlRestore.Builder restore, long logIndex) {
    Registers registers = new Registers(transaction);
    ControlRegister write =
        registers.getRegister(Restores.REGISTER_KEY).toBuilder()
            .setValue(restore.build().toByteString())
            .build();
    registers.writeRegisters(List.of(write), "", 0, logIndex);
  }

  private static void checkCollecting(ControlRestore restore) {
    Checks.checkState(
        restore.getPhase() == Phase.COLLECTING,
        ErrorCode.CONFLICT,
        "No restore is collecting reports");
  }
}
