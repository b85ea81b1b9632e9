package org.ruvale.gateway.admission;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.LedgerJournal;
import org.ruvale.controlclient.QueryId;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlAdoptQuery;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlError;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRefundQuery;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlStoreResult;

/** The gateway's operations on control's ledger. Those that return a response concern one query. */
public record LedgerClient(ControlClient control, LedgerJournal journal) {
  /** Below control's limit on a log entry, and far above any result within the query limits. */
  private static final int MAX_STORED_BYTES = 14 << 20;

  ControlResponse admitQuery(ControlAdmitQuery.Builder request) {
    return control.executeRequest(ControlRequest.newBuilder().setAdmitQuery(request));
  }

  /** Returns the entry that admission would return. It is a read, and a new entry has attempt 0. */
  ControlQuery previewQuery(ControlAdmitQuery.Builder request) {
    return control
        .executeRequest(ControlRequest.newBuilder().setPreviewQuery(request))
        .getQueries(0);
  }

  /** Looks up a request's identity. The preview needs a cost, which no debited entry depends on. */
  Optional<ControlQuery> findDebitedQuery(ControlAdmitQuery.Builder lookup) {
    lookup.getQueryBuilder().setCost(new Budget(BigDecimal.ONE, BigDecimal.ZERO).toMessage());
    return Optional.of(previewQuery(lookup)).filter(QueryStates::isDebited);
  }

  /** Takes over {@code query} unless another gateway has since it was read. */
  ControlResponse adoptQuery(ControlQuery query) {
    return control.executeRequest(
        ControlRequest.newBuilder()
            .setAdoptQuery(
                ControlAdoptQuery.newBuilder()
                    .setAttempt(toAttempt(query))
                    .setAdoptionCount(query.getAdoptionCount())));
  }

  ControlResponse readQuery(QueryId queryId) {
    return control.executeRequest(ControlRequest.newBuilder().setGetQuery(queryId.text()));
  }

  void debitQuery(ControlQuery query) {
    control.executeRequest(ControlRequest.newBuilder().setDebitQuery(toAttempt(query)));
  }

  /** Refunds the attempt if it is not debited; a debited one ends if the failure is permanent. */
  ControlResponse refundQuery(ControlQuery query, ControlError refusal, boolean permanent) {
    return control.executeRequest(
        ControlRequest.newBuilder()
            .setRefundQuery(
                ControlRefundQuery.newBuilder()
                    .setAttempt(toAttempt(query))
                    .setRefusal(refusal)
                    .setPermanent(permanent)));
  }

  /**
   * Stores {@code result} unless another gateway has; the response has the one that counts.
   *
   * @param text for the journal: control's responses omit it, and a restored history needs it
   */
  ControlResponse storeResult(ControlQuery query, String text, byte[] result) {
    ByteString.Output compressed = ByteString.newOutput();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(result);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    checkState(
        compressed.size() <= MAX_STORED_BYTES,
        "The result has %s compressed bytes",
        compressed.size());
    ControlResponse response =
        control.executeRequest(
            ControlRequest.newBuilder()
                .setStoreResult(
                    ControlStoreResult.newBuilder()
                        .setQueryId(query.getId())
                        .setResult(compressed.toByteString())));
    journal.appendQuery(
        response.getQueries(0).toBuilder().setText(text).build(), response.getResult());
    return response;
  }

  /** Returns the response body of the released query in {@code response}. */
  public static byte[] decodeResult(ControlResponse response) throws IOException {
    try (InputStream input = new GZIPInputStream(response.getResult().newInput())) {
      return input.readAllBytes();
    }
  }

  /** Returns the reserved and debited queries of all projects, without their text. */
  public List<ControlQuery> listOpenQueries() {
    return readOpenQueries().getQueriesList();
  }

  /** Returns the open queries and control's time. */
  ControlResponse readOpenQueries() {
    return control.executeRequest(
        ControlRequest.newBuilder().setListOpenQueries(ControlEmpty.getDefaultInstance()));
  }

  static ControlAttempt toAttempt(ControlQuery query) {
    return ControlAttempt.newBuilder()
        .setQueryId(query.getId())
        .setAttempt(query.getAttempt())
        .build();
  }
}
