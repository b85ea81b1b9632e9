package org.ruvale.control.state;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;

import org.ruvale.wire.ControlCancelQuery;
import org.ruvale.wire.ControlFindBatch;
import org.ruvale.wire.ControlListBatches;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPublishEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWriteRegisters;

/** Dispatches each request of control.proto to the part of the state that it concerns. */
record Operations(Transaction transaction) {
  ControlResponse.Builder executeCommand(ControlLogEntry entry, long logIndex) {
    new CommandOrder(transaction).checkAndRecord(entry.getRequest(), logIndex);
    new ProjectCopies(transaction, entry, logIndex).createMissingCopies();
    ControlResponse.Builder response = dispatchCommand(entry, logIndex);
    ProjectCopies.findChangedProject(entry.getRequest())
        .ifPresent(new ProjectCopies(transaction, entry, logIndex)::updateCopy);
    return response;
  }

  private ControlResponse.Builder dispatchCommand(ControlLogEntry entry, long logIndex) {
    ControlRequest request = entry.getRequest();
    String caller = entry.getCallerName();
    long time = entry.getTimeMillis();
    Projects projects = new Projects(transaction);
    Ledger ledger = new Ledger(transaction);
    LinkageLease lease = new LinkageLease(transaction);
    Registers registers = new Registers(transaction);
    Restore restore = new Restore(transaction);
    restore.checkAllowed(request);
    ControlResponse.Builder response = ControlResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case COMMIT_BATCH ->
          response.addBatches(
              new BatchLog(transaction).commitBatch(request.getCommitBatch(), time));
      case ACQUIRE_LEASE -> {
        if (entry.hasMajorityTimeMillis()) {
          response.setMajorityTimeMillis(entry.getMajorityTimeMillis());
        }
        yield response.setLease(
            lease.acquireLease(caller, request.getAcquireLease().getDurationMillis(), time));
      }
      case PUBLISH_EPOCH -> {
        ControlPublishEpoch publish = request.getPublishEpoch();
        lease.checkToken(caller, publish.getLeaseToken());
        yield response
            .addEpochs(new Epochs(transaction).publishEpoch(publish.getEpoch(), entry))
            .addAllRegisters(
                registers.writeRegisters(
                    publish.getRegisterWritesList(), caller, publish.getLeaseToken(), logIndex));
      }
      case WRITE_REGISTERS -> {
        ControlWriteRegisters write = request.getWriteRegisters();
        yield response.addAllRegisters(
            registers.writeRegisters(
                write.getWritesList(), caller, write.getLeaseToken(), logIndex));
      }
      case CREATE_PROJECT ->
          response.addProjects(
              new BudgetCommands(transaction, entry, logIndex)
                  .createProject(request.getCreateProject()));
      case RAISE_BUDGET ->
          response.addProjects(
              new BudgetCommands(transaction, entry, logIndex)
                  .changeBudget(request.getRaiseBudget()));
      case EXHAUST_BUDGET ->
          response.addProjects(
              new ProjectCopies(transaction, entry, logIndex)
                  .exhaustBudget(request.getExhaustBudget()));
      case ADD_TOKEN -> response.addProjects(projects.addToken(request.getAddToken(), time));
      case REVOKE_TOKENS -> response.addProjects(projects.revokeTokens(request.getRevokeTokens()));
      case PIN_EPOCH ->
          response.addProjects(new EpochPins(transaction).pinEpoch(request.getPinEpoch(), entry));
      case ADMIT_QUERY ->
          respondWith(
              new Admission(transaction, entry, logIndex).admitQuery(request.getAdmitQuery()));
      case ADOPT_QUERY -> respondWith(ledger.adoptQuery(request.getAdoptQuery(), entry));
      case DEBIT_QUERY -> respondWith(ledger.debitQuery(request.getDebitQuery()));
      case REFUND_QUERY -> respondWith(ledger.refundQuery(request.getRefundQuery(), time));
      case CANCEL_QUERY -> {
        ControlCancelQuery cancel = request.getCancelQuery();
        yield respondWith(
            new ClientRequests(transaction, logIndex)
                .applyOnce(
                    cancel.getProject(),
                    cancel.getRequestDigest(),
                    () -> ledger.cancelQuery(cancel, time)));
      }
      case STORE_RESULT -> respondWith(ledger.storeResult(request.getStoreResult(), time));
      case ADVANCE_RESTORE -> {
        restore.advancePhase(request.getAdvanceRestore(), entry, logIndex);
        yield response;
      }
      case RECOVER_QUERY -> {
        restore.recoverQuery(request.getRecoverQuery(), entry, logIndex);
        yield response;
      }
      case REPORT_RESTORE -> {
        restore.recordReport(request.getReportRestore(), entry, logIndex);
        yield response;
      }
      case REPORT_RESET -> {
        restore.recordReset(request.getReportReset(), caller, logIndex);
        yield response;
      }
      case REPORT_WITNESS -> {
        new Rollbacks(transaction).recordWitness(request.getReportWitness(), caller, logIndex);
        yield response;
      }
      case EXPIRE -> {
        ledger.expireEntries(entry);
        new SkippedReplicas(transaction).dropRemovedReplicas(entry, logIndex);
        yield response;
      }
      default ->
          throw new UnsupportedOperationException("Unknown command " + request.getOperationCase());
    };
  }

  ControlResponse.Builder executeRead(ControlRequest request) {
    BatchLog batches = new BatchLog(transaction);
    Projects projects = new Projects(transaction);
    QueryTable queries = new QueryTable(transaction);
    ControlResponse.Builder response = ControlResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case GET_POSITION, GET_STATE -> response;
      case GET_LAST_INDEX ->
          response.setLastIndex(ControlState.getLastIndex(transaction, request.getGetLastIndex()));
      case LIST_BATCHES -> {
        ControlListBatches list = request.getListBatches();
        yield response.addAllBatches(batches.listBatches(list.getSite(), list.getFromSequence()));
      }
      case FIND_BATCH -> {
        ControlFindBatch find = request.getFindBatch();
        batches.findBatch(find.getSite(), find.getIdempotencyKey()).ifPresent(response::addBatches);
        yield response;
      }
      case GET_EPOCH -> response.addEpochs(new Epochs(transaction).getEpoch(request.getGetEpoch()));
      case LIST_EPOCHS -> response.addAllEpochs(new Epochs(transaction).listAdmissibleEpochs());
      case GET_REGISTER ->
          response.addRegisters(new Registers(transaction).getRegister(request.getGetRegister()));
      case GET_PROJECT -> response.addProjects(projects.getProject(request.getGetProject()));
      case LIST_PROJECTS -> response.addAllProjects(projects.listProjects());
      case AUTHENTICATE ->
          response.addProjects(projects.authenticateCredential(request.getAuthenticate()));
      case GET_QUERY -> response.addQueries(queries.getQuery(request.getGetQuery()));
      case LIST_QUERIES -> queries.listHistory(request.getListQueries());
      case PREVIEW_QUERY ->
          respondWith(
              new Admission(transaction, ControlLogEntry.getDefaultInstance(), 0)
                  .admitQuery(request.getPreviewQuery()));
      case LIST_OPEN_QUERIES -> response.addAllQueries(queries.listOpenQueries());
      default -> throw new IllegalStateException("Unknown read " + request.getOperationCase());
    };
  }

  /** Adds the text and result to a response about one released query; remembered ones omit them. */
  void attachResult(ControlRequest request, ControlResponse.Builder response) {
    if (!request.hasListQueries()
        && response.getQueriesCount() == 1
        && response.getQueries(0).getState() == CONTROL_QUERY_RELEASED) {
      String id = response.getQueries(0).getId();
      response
          .setQueries(0, new QueryTable(transaction).getQuery(id))
          .setResult(new Ledger(transaction).getResult(id));
    }
  }

  /** Returns everything that watchers can see. */
  ControlUpdate.Builder readWatchedState() {
    return new Epochs(transaction)
        .getIndex().toBuilder()
            .addAllHeads(new BatchLog(transaction).listHeads())
            .addAllRegisters(new Registers(transaction).listRegisters(""))
            .setLease(new LinkageLease(transaction).getLease());
  }

  /** A text can be large, and control remembers the responses to recent commands. */
  private static ControlResponse.Builder respondWith(ControlQuery query) {
    return ControlResponse.newBuilder().addQueries(QueryTable.omitText(query));
  }
}
