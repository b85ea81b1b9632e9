package org.ruvale.control.state;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_DEBITED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_ENDED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_REFUSED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAdoptQuery;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlCancelQuery;
import org.ruvale.wire.ControlError;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRefundQuery;
import org.ruvale.wire.ControlStoreResult;

/**
 * A query's states after its {@link Admission}. A reserved query is refused (refunded) or debited.
 * A debited one is released or ends without a result. It is debited at most once, and its first
 * stored result is final.
 */
record Ledger(Transaction transaction, QueryTable queries) {
  /** Lets a gateway refund a query with its real cause before the reservation expires. */
  private static final long EXPIRY_DELAY_MILLIS = Duration.ofSeconds(10).toMillis();

  /** Bounds how long a debited query pins its epoch. It outlasts a site's weekend outage. */
  private static final Duration DEBIT_TIMEOUT = Duration.ofDays(3);

  Ledger(Transaction transaction) {
    this(transaction, new QueryTable(transaction));
  }

  /** Makes the caller the open query's gateway, unless another has adopted it meanwhile. */
  ControlQuery adoptQuery(ControlAdoptQuery request, ControlLogEntry entry) {
    ControlQuery query = queries.getQuery(request.getAttempt().getQueryId());
    if (!isOpenAttempt(request.getAttempt(), query)
        || query.getAdoptionCount() != request.getAdoptionCount()) {
      return query;
    }
    if (entry.getFormatVersion() >= Restore.FIRST_WITNESS_FORMAT_VERSION) {
      new SkippedReplicas(transaction).checkAdoptable(query);
    }
    return queries.putQuery(
        query.toBuilder()
            .setGateway(entry.getCallerName())
            .setAdoptionCount(query.getAdoptionCount() + 1)
            .setAdoptedAtMillis(entry.getTimeMillis()));
  }

  /** Debits the attempt's reservation. A query that is debited already is returned unchanged. */
  ControlQuery debitQuery(ControlAttempt attempt) {
    ControlQuery query = queries.getQuery(attempt.getQueryId());
    if (QueryStates.isDebited(query)) {
      return query;
    }
    Checks.checkState(
        isOpenAttempt(attempt, query),
        ErrorCode.CONFLICT,
        "Attempt %d of query %s no longer holds its reservation",
        attempt.getAttempt(),
        query.getId());
    new Registers(transaction).checkSitePolicies(query.getProject(), query.getSitesList());
    Budget cost = Budget.fromMessage(query.getCost());
    new Projects(transaction).settleReservation(query.getProject(), cost, cost);
    return queries.putQuery(query.toBuilder().setState(CONTROL_QUERY_DEBITED));
  }

  /** Refunds the attempt's reservation, or ends its debit after a permanent failure. */
  ControlQuery refundQuery(ControlRefundQuery request, long timeMillis) {
    ControlQuery query = queries.getQuery(request.getAttempt().getQueryId());
    return isOpenAttempt(request.getAttempt(), query)
            && (request.getPermanent() || query.getState() == CONTROL_QUERY_RESERVED)
        ? closeQuery(query, request.getRefusal(), timeMillis)
        : query;
  }

  ControlQuery cancelQuery(ControlCancelQuery request, long timeMillis) {
    ControlQuery query = queries.getQuery(request.getQueryId());
    Checks.checkState(
        query.getProject().equals(request.getProject()), ErrorCode.NOT_FOUND, "No such query");
    return QueryStates.isOpen(query)
        ? closeQuery(
            query, ErrorCode.QUERY_CANCELLED.createError("The query was cancelled"), timeMillis)
        : query;
  }

  /** Also accepts the result of a query that another gateway has ended, unless it was cancelled. */
  ControlQuery storeResult(ControlStoreResult request, long timeMillis) {
    ControlQuery query = queries.getQuery(request.getQueryId());
    if (query.getState() == CONTROL_QUERY_RELEASED
        || ErrorCode.QUERY_CANCELLED.matchesError(query.getRefusal())) {
      return query;
    }
    Checks.checkState(
        QueryStates.isDebited(query),
        ErrorCode.NOT_DEBITED,
        "Query %s is not debited",
        query.getId());
    Checks.checkRequest(!request.getResult().isEmpty(), "The result is empty");
    transaction.putMessage("result/" + query.getId(), BytesValue.of(request.getResult()));
    return queries.putQuery(
        query.toBuilder()
            .setState(CONTROL_QUERY_RELEASED)
            .clearRefusal()
            .setFinishedAtMillis(timeMillis));
  }

  /** Expires open queries, pins and then unpinned epochs, and reports whether any has expired. */
  boolean expireEntries(ControlLogEntry entry) {
    boolean expired = false;
    Set<Long> pinnedEpochs = new HashSet<>();
    for (ControlQuery query : queries.listOpenQueries()) {
      Optional<ControlError> expiry = findExpiry(query, entry);
      if (expiry.isPresent()) {
        closeQuery(queries.getQuery(query.getId()), expiry.get(), entry.getTimeMillis());
        expired = true;
      } else {
        pinnedEpochs.add(query.getEpoch());
      }
    }
    EpochPins pins = new EpochPins(transaction);
    for (ControlProject project : pins.listPinningProjects()) {
      if (entry.getTimeMillis() >= project.getPin().getExpiresAtMillis()) {
        pins.removePin(project);
        expired = true;
      } else {
        pinnedEpochs.add(project.getPin().getEpoch());
      }
    }
    return new Epochs(transaction).expireEpochs(entry, pinnedEpochs) || expired;
  }

  /** Returns the stored result, or no bytes. */
  ByteString getResult(String id) {
    return transaction
        .findMessage("result/" + id, BytesValue.parser())
        .map(BytesValue::getValue)
        .orElse(ByteString.EMPTY);
  }

  private ControlQuery closeQuery(ControlQuery query, ControlError refusal, long timeMillis) {
    boolean debited = QueryStates.isDebited(query);
    if (!debited) {
      new Projects(transaction)
          .settleReservation(query.getProject(), Budget.fromMessage(query.getCost()), Budget.ZERO);
    }
    return queries.putQuery(
        query.toBuilder()
            .setState(debited ? CONTROL_QUERY_ENDED : CONTROL_QUERY_REFUSED)
            .setRefusal(refusal)
            .setFinishedAtMillis(timeMillis));
  }

  private static Optional<ControlError> findExpiry(ControlQuery query, ControlLogEntry entry) {
    if (query.getState() == CONTROL_QUERY_RESERVED
        && entry.getTimeMillis() >= query.getDeadlineMillis() + EXPIRY_DELAY_MILLIS) {
      return Optional.of(
          ErrorCode.RESERVATION_EXPIRED.createError(
              "No gateway finished the query before its deadline"));
    }
    if (entry.getFormatVersion() > 1
        && entry.getTimeMillis() >= query.getSubmittedAtMillis() + DEBIT_TIMEOUT.toMillis()) {
      return Optional.of(
          ErrorCode.QUERY_ABANDONED.createError(
              "No gateway finished the query within " + DEBIT_TIMEOUT.toDays() + " days"));
    }
    return Optional.empty();
  }

  private static boolean isOpenAttempt(ControlAttempt attempt, ControlQuery query) {
    return QueryStates.isOpen(query) && query.getAttempt() == attempt.getAttempt();
  }
}
