package org.ruvale.control.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import java.util.Optional;
import java.util.function.Supplier;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlQuery;

/**
 * Applies a client's submission or cancellation once, although its copies pass through several
 * gateways. A late copy of a submission would otherwise restart a refused or cancelled query.
 */
record ClientRequests(Transaction transaction, long logIndex) {
  /**
   * Runs {@code change}, or returns the current entry of its query if {@code requestDigest} is that
   * of a recent request of {@code project}. An empty digest is never remembered.
   */
  ControlQuery applyOnce(String project, ByteString requestDigest, Supplier<ControlQuery> change) {
    if (requestDigest.isEmpty()) {
      return change.get();
    }
    String key = "client-request/" + project + "/" + Transaction.formatDigest(requestDigest);
    Optional<StringValue> queryId = transaction.findMessage(key, StringValue.parser());
    if (queryId.isPresent()) {
      return new QueryTable(transaction).getQuery(queryId.get().getValue());
    }
    ControlQuery query = change.get();
    // That refusal describes one gateway, and the client sends its next copy to another.
    if (!ErrorCode.UNAVAILABLE.matchesError(query.getRefusal())) {
      transaction.putRecentMessage(
          "client-request-slot/", logIndex, key, StringValue.of(query.getId()));
    }
    return query;
  }
}
