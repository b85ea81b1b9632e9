package org.ruvale.control.state;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_REFUSED;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlListQueries;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlResponse;

/** The stored ledger entries, with the indexes that follow from each. */
record QueryTable(Transaction transaction) {
  private static final int MAX_PAGE_SIZE = 100;
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final int SCAN_SIZE = 256;
  private static final String OPEN_SUMMARY_PREFIX = "open-query-summary/";

  /** A project keeps its newest refusals up to this size, which makes at most 1,024. */
  private static final long MAX_REFUSAL_BYTES = 4 << 20;

  private static final int MIN_REFUSAL_BYTES = 4 << 10;

  /** Builds the indexes that a checkpoint of format {@code version} 1 or 2 lacks. */
  static void indexStoredQueries(Supplier<Transaction> transactions, long version) {
    for (String start = ""; ; ) {
      Transaction transaction = transactions.get();
      List<ControlQuery> page =
          transaction.scanMessages("query/", start, SCAN_SIZE, ControlQuery.parser());
      if (page.isEmpty()) {
        return;
      }
      QueryTable table = new QueryTable(transaction);
      page.forEach(version == 1 ? table::addToIndexes : table::putIndexKeys);
      transaction.commitWrites();
      start = page.getLast().getId() + "\0";
    }
  }

  static ByteString getIdentityDigest(ControlQuery query) {
    return query.getIdentityDigest().isEmpty()
        ? ControlDigests.hashQueryText(query.getText())
        : query.getIdentityDigest();
  }

  Optional<ControlQuery> findQuery(String id) {
    return transaction.findMessage("query/" + id, ControlQuery.parser());
  }

  ControlQuery getQuery(String id) {
    return findQuery(id)
        .orElseThrow(() -> new ControlException(ErrorCode.NOT_FOUND, "No such query"));
  }

  ControlQuery putQuery(ControlQuery.Builder builder) {
    ControlQuery query = builder.build();
    findQuery(query.getId()).ifPresent(this::removeFromIndexes);
    transaction.putMessage("query/" + query.getId(), query);
    addToIndexes(query);
    return query;
  }

  /** Omits the texts, of which thousands of 1 MiB can be open. */
  List<ControlQuery> listOpenQueries() {
    return transaction.scanMessages("open-query/", StringValue.parser()).stream()
        .map(id ->
            transaction
                .findMessage(OPEN_SUMMARY_PREFIX + id.getValue(), ControlQuery.parser())
                // A checkpoint before format version 3 has no summaries.
                .orElseGet(() -> omitText(getQuery(id.getValue()))))
        .toList();
  }

  static ControlQuery omitText(ControlQuery query) {
    return query.toBuilder().clearText().build();
  }

  /** Returns the entries of one identity that are not refused, from the newest epoch down. */
  List<ControlQuery> listByIdentity(String project, ByteString identityDigest) {
    return scanQueries(formatPrefix("query-identity", project, identityDigest), Integer.MAX_VALUE);
  }

  /** Does the same by the digest of the stored text. */
  List<ControlQuery> listByText(String project, ByteString textDigest) {
    return scanQueries(formatPrefix("query-text", project, textDigest), Integer.MAX_VALUE);
  }

  /** Does the same by plan, for the entries that were admitted in format version 1. */
  List<ControlQuery> listByPlan(String project, ByteString planDigest) {
    return scanQueries(formatPrefix("query-plan", project, planDigest), Integer.MAX_VALUE);
  }

  ControlResponse.Builder listHistory(ControlListQueries request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_PAGE_SIZE);
    ControlResponse.Builder page = ControlResponse.newBuilder();
    int byteCount = 0;
    for (StringValue id :
        transaction.scanMessages(
            "query-history/" + request.getProject() + "/",
            Transaction.formatDescending(request.getBeforeIndex() - 1),
            limit + 1,
            StringValue.parser())) {
      if (page.getQueriesCount() == limit || byteCount > MAX_PAGE_BYTES) {
        return page.setNextBeforeIndex(page.getQueriesList().getLast().getAdmissionIndex());
      }
      ControlQuery query = getQuery(id.getValue());
      byteCount += query.getSerializedSize();
      page.addQueries(query);
    }
    return page;
  }

  /** Deletes the project's oldest refusals while they exceed the limit; returns their number. */
  int discardOldRefusals(String project) {
    int count = 0;
    if (getRefusalBytes(project) > MAX_REFUSAL_BYTES) {
      for (ControlQuery query : scanQueries("query-refusal/" + project + "/", SCAN_SIZE)) {
        // Going below the limit leaves the next admissions without a scan.
        if (getRefusalBytes(project) > MAX_REFUSAL_BYTES * 7 / 8) {
          removeFromIndexes(query);
          transaction.deleteMessage("query/" + query.getId());
          count++;
        }
      }
    }
    return count;
  }

  private void putIndexKeys(ControlQuery query) {
    listIndexKeys(query).forEach(key -> transaction.putMessage(key, StringValue.of(query.getId())));
  }

  private void addToIndexes(ControlQuery query) {
    putIndexKeys(query);
    if (QueryStates.isOpen(query)) {
      transaction.putMessage(OPEN_SUMMARY_PREFIX + query.getId(), omitText(query));
    }
    countRefusalBytes(query, 1);
  }

  private void removeFromIndexes(ControlQuery query) {
    listIndexKeys(query).forEach(transaction::deleteMessage);
    transaction.deleteMessage(OPEN_SUMMARY_PREFIX + query.getId());
    countRefusalBytes(query, -1);
  }

  private void countRefusalBytes(ControlQuery query, long sign) {
    if (query.getState() == CONTROL_QUERY_REFUSED) {
      long change = sign * Math.max(MIN_REFUSAL_BYTES, query.getSerializedSize());
      transaction.putMessage(
          "refusal-bytes/" + query.getProject(),
          UInt64Value.of(getRefusalBytes(query.getProject()) + change));
    }
  }

  private long getRefusalBytes(String project) {
    return transaction
        .findMessage("refusal-bytes/" + project, UInt64Value.parser())
        .map(UInt64Value::getValue)
        .orElse(0L);
  }

  private List<ControlQuery> scanQueries(String prefix, int limit) {
    return transaction.scanMessages(prefix, "", limit, StringValue.parser()).stream()
        .map(id -> getQuery(id.getValue()))
        .toList();
  }

  private static List<String> listIndexKeys(ControlQuery query) {
    String project = query.getProject();
    String newestFirst = Transaction.formatDescending(query.getAdmissionIndex());
    String epoch = Transaction.formatDescending(query.getEpoch());
    List<String> keys = new ArrayList<>(List.of("query-history/" + project + "/" + newestFirst));
    if (QueryStates.isOpen(query)) {
      keys.add("open-query/" + query.getId());
    }
    if (query.getState() == CONTROL_QUERY_REFUSED) {
      keys.add(
          "query-refusal/"
              + project
              + "/"
              + Transaction.formatAscending(query.getAdmissionIndex()));
      return keys;
    }
    // Format version 1 could debit one text twice at an epoch, under different plans.
    keys.add(
        formatPrefix("query-identity", project, getIdentityDigest(query)) + epoch + newestFirst);
    ByteString textDigest = ControlDigests.hashQueryText(query.getText());
    keys.add(formatPrefix("query-text", project, textDigest) + epoch + newestFirst);
    if (query.getIdentityDigest().isEmpty()) {
      keys.add(formatPrefix("query-plan", project, query.getPlanDigest()) + epoch);
    }
    return keys;
  }

  private static String formatPrefix(String index, String project, ByteString digest) {
    return index + "/" + project + "/" + Transaction.formatDigest(digest) + "/";
  }
}
