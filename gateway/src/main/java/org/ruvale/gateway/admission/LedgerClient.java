package org.ruvale.gateway.admission;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.site.AdmissionTickets;
import org.ruvale.protocol.wire.ControlAdmitQuery;
import org.ruvale.protocol.wire.ControlAttempt;
import org.ruvale.protocol.wire.ControlCredential;
import org.ruvale.protocol.wire.ControlEmpty;
import org.ruvale.protocol.wire.ControlError;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.protocol.wire.ControlRefundQuery;
import org.ruvale.protocol.wire.ControlRequest;
import org.ruvale.protocol.wire.ControlResponse;
import org.ruvale.protocol.wire.ControlStoreResult;
import org.ruvale.query.CompiledQuery;

/** The gateway's operations on control's ledger. Those that return a response concern one query. */
public record LedgerClient(ControlClient control) {
  ControlResponse admitQuery(
      ControlCredential credential, ControlQuery query, CompiledQuery compiled, Duration timeout) {
    return control.executeRequest(
        ControlRequest.newBuilder()
            .setAdmitQuery(
                ControlAdmitQuery.newBuilder()
                    .setCredential(credential)
                    .setQuery(query)
                    .addAllColumnDigests(AdmissionTickets.listColumns(compiled))
                    .setTimeoutMillis(timeout.toMillis())));
  }

  ControlResponse readQuery(String queryId) {
    return control.executeRequest(ControlRequest.newBuilder().setGetQuery(queryId));
  }

  void debitQuery(ControlQuery query) {
    control.executeRequest(ControlRequest.newBuilder().setDebitQuery(toAttempt(query)));
  }

  /** Refunds the query unless it has been debited or submitted again meanwhile. */
  ControlResponse refundQuery(ControlQuery query, ControlError refusal) {
    return control.executeRequest(
        ControlRequest.newBuilder()
            .setRefundQuery(
                ControlRefundQuery.newBuilder().setAttempt(toAttempt(query)).setRefusal(refusal)));
  }

  /** Stores {@code result} unless another gateway has; the response has the one that counts. */
  ControlResponse storeResult(ControlQuery query, byte[] result) {
    ByteString.Output compressed = ByteString.newOutput();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(result);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return control.executeRequest(
        ControlRequest.newBuilder()
            .setStoreResult(
                ControlStoreResult.newBuilder()
                    .setQueryId(query.getId())
                    .setResult(compressed.toByteString())));
  }

  /** Returns the response body of the released query in {@code response}. */
  public static byte[] decodeResult(ControlResponse response) throws IOException {
    try (InputStream input = new GZIPInputStream(response.getResult().newInput())) {
      return input.readAllBytes();
    }
  }

  /** Returns the reserved and debited queries of all projects, without their text. */
  public List<ControlQuery> listOpenQueries() {
    return control
        .executeRequest(
            ControlRequest.newBuilder().setListOpenQueries(ControlEmpty.getDefaultInstance()))
        .getQueriesList();
  }

  static ControlAttempt toAttempt(ControlQuery query) {
    return ControlAttempt.newBuilder()
        .setQueryId(query.getId())
        .setAttempt(query.getAttempt())
        .build();
  }
}
