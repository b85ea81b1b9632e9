package org.ruvale.control.state;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_ENDED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.controlclient.Restores;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAdvanceRestore;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRefundQuery;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResetReport;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlRestore.Phase;
import org.ruvale.wire.ControlRestoreReport;
import org.ruvale.wire.ControlStoreResult;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.LedgerJournalEntry;

/**
 * The recovery of what a backup lacks. Workers send the debits that they confirmed, and gateways
 * the results that they stored, while admission is closed. See docs/design/control.md.
 */
record Restore(Transaction transaction) {

  /** Entries of earlier formats adopt any query, and end the retention window at lost epochs. */
  static final int FIRST_WITNESS_FORMAT_VERSION = 4;

  /** Refuses a request that could spend a lost debit again, or reuse a lost epoch's number. */
  void checkAllowed(ControlRequest request) {
    new Rollbacks(transaction).checkNotHalted(request);
    if (request.hasAdmitQuery() || request.hasAcquireLease()) {
      Phase phase = getRestore().getPhase();
      Checks.checkState(
          phase == Phase.FINISHED || (phase == Phase.PUBLISHING && request.hasAcquireLease()),
          ErrorCode.UNAVAILABLE,
          "Control is being restored from a backup");
    }
  }

  /** Returns when the lost successor of the backup's newest epoch was published, or 0. */
  long getLostEpochTimeMillis() {
    return getRestore().getLostEpochTimeMillis();
  }

  /** Returns whether a node may still report a pin that the backup lacks. */
  boolean isCollecting() {
    return getRestore().getPhase() == Phase.COLLECTING;
  }

  /** Returns the lowest number that a new epoch may have. */
  long getMinEpochNumber() {
    return getRestore().getHighestEpoch() + 1;
  }

  /** Moves to the next phase. */
  void advancePhase(ControlAdvanceRestore request, ControlLogEntry entry, long logIndex) {
    ControlRestore restore = getRestore();
    switch (request.getPhase()) {
      case COLLECTING -> {
        // A backup may have been taken during an earlier restore, whose reports are outdated.
        refundReservations(new QueryTable(transaction).listOpenQueries(), entry.getTimeMillis());
        new Epochs(transaction).reinstateExpiredEpochs();
        // A running holder would record the restore floor, or publish, before the batches return.
        if (entry.getFormatVersion() >= ProjectCopies.FIRST_FORMAT_VERSION) {
          new LinkageLease(transaction).revokeLease();
        }
        boolean repeated = restore.getPhase() != Phase.FINISHED;
        putRestore(
            ControlRestore.newBuilder()
                .setPhase(Phase.COLLECTING)
                .setBeginIndex(logIndex)
                .setBeginTimeMillis(entry.getTimeMillis())
                .setWitnessedIndex(Rollbacks.getOpenWitnessedIndex(restore))
                .setBackupEpoch(new Epochs(transaction).getLatestNumber())
                .setHighestEpoch(restore.getHighestEpoch())
                // A node proves these only once, and a later backup contains the earlier one.
                .setBackupIndex(restore.getBackupIndex())
                .putAllProvenOrigins(restore.getProvenOriginsMap())
                .putAllLostIndexes(repeated ? restore.getLostIndexesMap() : Map.of())
                .putAllKnownIndexes(repeated ? restore.getKnownIndexesMap() : Map.of()),
            logIndex);
      }
      case PUBLISHING -> {
        checkCollecting(restore);
        Checks.checkRequest(
            Set.copyOf(request.getDescribedNodesList())
                .equals(Set.copyOf(entry.getDescribedNodesList())),
            "The network description of this profile has other nodes than that of control's leader; install the newest one in both");
        ProjectCopies copies = new ProjectCopies(transaction, entry, logIndex);
        for (ControlProject project : new Projects(transaction).listProjects()) {
          if (request.getExhaustBudgets()) {
            copies.closeProject(project.getName());
          } else {
            copies.completeExhaustion(project.getName());
          }
        }
        putRestore(
            restore.toBuilder()
                .setPhase(Phase.PUBLISHING)
                .addAllSkippedNodes(request.getSkippedNodesList())
                .putAllSitesByMissingReplica(request.getSitesByMissingReplicaMap())
                .addAllConfirmedWorkers(request.getConfirmedWorkersList())
                .putAllRecoveredBatchCounts(
                    new BatchLog(transaction)
                        .listHeads().stream()
                            .collect(
                                Collectors.toMap(
                                    ControlWatermark::getSite, ControlWatermark::getBatchCount)))
                .setBudgetsExhausted(request.getExhaustBudgets()),
            logIndex);
        // Only a recovered pin proves that the shufflers still have a reinstated epoch.
        // Entries of earlier releases lack the retention settings.
        if (entry.getMaxRetainedEpochs() > 0) {
          new Ledger(transaction)
              .expireEntries(
                  entry.toBuilder().setTimeMillis(EntryTimes.getMajorityTimeMillis(entry)).build());
        }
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
   * one. An entry without a query has a project or an epoch's number.
   */
  void recoverQuery(LedgerJournalEntry recovered, ControlLogEntry entry, long logIndex) {
    ControlRestore restore = getRestore();
    if (isLate(restore, entry)) {
      // A lost grant must not reopen a budget whose debits are missing. All tokens are revoked.
      if (recovered.hasProject() && restore.getBudgetsExhausted()) {
        return;
      }
      // A later epoch may have taken the number of a lost one that control does not know.
      if (!recovered.hasProject()
          && new QueryTable(transaction)
              .findQuery(recovered.getQuery().getId())
              .filter(QueryStates::isDebited)
              .filter(query -> query.getPlanDigest().equals(recovered.getQuery().getPlanDigest()))
              .isEmpty()) {
        return;
      }
    } else {
      checkCollecting(restore);
    }
    ProjectCopies copies = new ProjectCopies(transaction, entry, logIndex);
    if (recovered.hasProject()) {
      copies.recoverCopy(recovered.getProject());
      if (isLate(restore, entry)) {
        // The end of the collection, which does this for all projects, has passed.
        copies.completeExhaustion(recovered.getProject().getName());
      }
      return;
    }
    if (recovered.getPublishedEpoch() > 0) {
      long highestEpoch = Math.max(restore.getHighestEpoch(), recovered.getPublishedEpoch());
      ControlRestore.Builder next = restore.toBuilder().setHighestEpoch(highestEpoch);
      if (recovered.getPublishedEpoch() == restore.getBackupEpoch() + 1) {
        next.setLostEpochTimeMillis(recovered.getPublishedAtMillis());
      }
      putRestore(next, logIndex);
      return;
    }
    ControlRestore.Builder next = restore.toBuilder();
    ControlQuery lost = recovered.getQuery();
    QueryTable queries = new QueryTable(transaction);
    ControlQuery query =
        queries.findQuery(lost.getId()).filter(QueryStates::isDebited).orElse(null);
    if (query == null) {
      copies.chargeProject(lost.getProject(), Checks.parseBudget(lost.getCost()));
      query =
          queries.putQuery(
              lost.toBuilder()
                  .clearTicket()
                  .setState(CONTROL_QUERY_ENDED)
                  .setAdmissionIndex(logIndex)
                  .setRecoveredAtMillis(entry.getTimeMillis())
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

  void recordReport(ControlRestoreReport report, ControlLogEntry entry, long logIndex) {
    ControlRestore restore = getRestore();
    String node = entry.getCallerName();
    if (isLate(restore, entry)) {
      new SkippedReplicas(transaction).recordLateReport(restore, node, logIndex);
      return;
    }
    checkCollecting(restore);
    if (!restore.getReportedNodesList().contains(node)) {
      ControlRestore.Builder next =
          restore.toBuilder()
              .addReportedNodes(node)
              .putAllOperatorsByWorker(report.getOperatorsByWorkerMap());
      ControlPosition origin = report.getJournalOrigin();
      if (report.hasJournalOrigin()
          && origin.getIndex() < restore.getBeginIndex()
          && origin.getIndex() <= ControlState.getLastIndex(transaction, origin.getProposer())) {
        next.addCompleteNodes(node).putJournalOrigins(node, origin);
      }
      putRestore(next, logIndex);
    }
  }

  /**
   * Control cannot see where the backup ends, since it appends entries as soon as it runs on it.
   * But whatever precedes a lost entry and is in this history must be in the backup.
   */
  void recordReset(ControlResetReport report, String node, long logIndex) {
    ControlRestore restore = getRestore();
    checkCollecting(restore);
    ControlPosition seen = report.getLastPosition();
    long lastIndex = ControlState.getLastIndex(transaction, seen.getProposer());
    ControlRestore.Builder next = restore.toBuilder();
    if (seen.getIndex() > lastIndex) {
      next.setBackupIndex(Math.max(restore.getBackupIndex(), lastIndex))
          .putLostIndexes(node, seen.getIndex());
      if (report.hasJournalOrigin()) {
        next.putProvenOrigins(node, report.getJournalOrigin());
      }
    } else if (!restore.containsKnownIndexes(node)) {
      next.putKnownIndexes(node, seen.getIndex());
    }
    putRestore(next, logIndex);
  }

  /** A reservation of the backup may have been refunded, and its budget spent, since. */
  void refundReservations(List<ControlQuery> queries, long timeMillis) {
    for (ControlQuery query : queries) {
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

  private static boolean isLate(ControlRestore restore, ControlLogEntry entry) {
    return entry.getFormatVersion() >= ProjectCopies.FIRST_FORMAT_VERSION
        && restore.getPhase() != Phase.COLLECTING
        && Restores.awaitsReport(restore, entry.getCallerName());
  }

  ControlRestore getRestore() {
    return Restores.parseRestore(
        new Registers(transaction).getRegister(Restores.REGISTER_KEY).getValue());
  }

  void putRestore(ControlRestore.Builder restore, long logIndex) {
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
