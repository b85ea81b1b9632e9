package org.ruvale.control.state;

import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RELEASED;

import org.ruvale.protocol.wire.ControlFindBatch;
import org.ruvale.protocol.wire.ControlListBatches;
import org.ruvale.protocol.wire.ControlLogEntry;
import org.ruvale.protocol.wire.ControlPublishEpoch;
import org.ruvale.protocol.wire.ControlRequest;
import org.ruvale.protocol.wire.ControlResponse;
import org.ruvale.protocol.wire.ControlUpdate;
import org.ruvale.protocol.wire.ControlWriteRegisters;

/** Dispatches each request of control.proto to the part of the state that it concerns. */
record Operations(Transaction transaction) {
  ControlResponse.Builder executeCommand(ControlLogEntry entry, long logIndex) {
    ControlRequest request = entry.getRequest();
    String caller = entry.getCallerName();
    long time = entry.getTimeMillis();
    Projects projects = new Projects(transaction);
    Ledger ledger = new Ledger(transaction);
    LinkageLease lease = new LinkageLease(transaction);
    Registers registers = new Registers(transaction);
    ControlResponse.Builder response = ControlResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case COMMIT_BATCH ->
          response.addBatches(
              new BatchLog(transaction).commitBatch(request.getCommitBatch(), time));
      case ACQUIRE_LEASE ->
          response.setLease(
              lease.acquireLease(caller, request.getAcquireLease().getDurationMillis(), time));
      case PUBLISH_EPOCH -> {
        ControlPublishEpoch publish = request.getPublishEpoch();
        lease.checkToken(caller, publish.getLeaseToken());
        yield response
            .addEpochs(new Epochs(transaction).publishEpoch(publish.getEpoch(), time))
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
          response.addProjects(projects.createProject(request.getCreateProject(), entry, logIndex));
      case RAISE_BUDGET ->
          response.addProjects(projects.raiseBudget(request.getRaiseBudget(), entry, logIndex));
      case EXHAUST_BUDGET ->
          response.addProjects(projects.exhaustBudget(request.getExhaustBudget()));
      case ADD_TOKEN -> response.addProjects(projects.addToken(request.getAddToken(), time));
      case REVOKE_TOKENS -> response.addProjects(projects.revokeTokens(request.getRevokeTokens()));
      case ADMIT_QUERY ->
          response.addQueries(ledger.admitQuery(request.getAdmitQuery(), entry, logIndex));
      case DEBIT_QUERY -> response.addQueries(ledger.debitQuery(request.getDebitQuery()));
      case REFUND_QUERY -> response.addQueries(ledger.refundQuery(request.getRefundQuery(), time));
      case STORE_RESULT -> response.addQueries(ledger.storeResult(request.getStoreResult(), time));
      case EXPIRE -> {
        ledger.expireEntries(entry);
        yield response;
      }
      default -> throw new IllegalStateException("Unknown command " + request.getOperationCase());
    };
  }

  ControlResponse.Builder executeRead(ControlRequest request) {
    BatchLog batches = new BatchLog(transaction);
    Projects projects = new Projects(transaction);
    Ledger ledger = new Ledger(transaction);
    ControlResponse.Builder response = ControlResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case GET_POSITION, GET_STATE -> response;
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
      case GET_QUERY -> response.addQueries(ledger.getQuery(request.getGetQuery()));
      case LIST_QUERIES -> response.addAllQueries(ledger.listQueries(request.getListQueries()));
      case LIST_OPEN_QUERIES ->
          response.addAllQueries(
              ledger.listOpenQueries().stream()
                  .map(query -> query.toBuilder().clearText().build())
                  .toList());
      default -> throw new IllegalStateException("Unknown read " + request.getOperationCase());
    };
  }

  /** Adds the result to a response about one released query; remembered responses omit it. */
  void attachResult(ControlRequest request, ControlResponse.Builder response) {
    if (!request.hasListQueries()
        && response.getQueriesCount() == 1
        && response.getQueries(0).getState() == CONTROL_QUERY_RELEASED) {
      response.setResult(new Ledger(transaction).getResult(response.getQueries(0).getId()));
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
}
