package org.ruvale.aggregator.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.ruvale.engine.column.Column;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.MaskStreams;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.SiteColumnChunk;
import org.ruvale.wire.SiteShareResponse;

/** A site's response counts only if it has exactly the rows of the query's epoch. */
class ShareCallTest {
  private static final int LAST_CHUNK_ROW_COUNT = 10;
  private static final ControlWatermark WATERMARK =
      ControlWatermark.newBuilder()
          .setSite("north")
          .setRowCount(ColumnSharing.CHUNK_ROWS + LAST_CHUNK_ROW_COUNT)
          .setChainedDigest(ByteString.copyFromUtf8("batches of the epoch"))
          .build();

  @Test
  void acceptsTheRowsOfTheEpoch() {
    assertThat(receiveResponse(createResponse()).resultNow().getFirst())
        .extracting(ChunkShare::rowCount)
        .containsExactly(ColumnSharing.CHUNK_ROWS, LAST_CHUNK_ROW_COUNT);
  }

  @Test
  void rejectsAnotherWatermarkOrOtherBatches() {
    assertRejected(createResponse().setWatermark(WATERMARK.getRowCount() + 1), "the watermark");
    assertRejected(
        createResponse().setChainedDigest(ByteString.copyFromUtf8("other batches")),
        "chained digest");
  }

  @Test
  void rejectsMissingAndRepeatedChunks() {
    assertRejected(createResponse().removeChunks(1), "ended before chunk 1");
    assertRejected(createResponse().removeChunks(0), "chunk 1 is out of order");
    assertRejected(createResponse().addChunks(createLastChunk()), "chunk 1 is out of order");
  }

  @Test
  void rejectsAMalformedChunk() {
    for (SiteColumnChunk.Builder chunk :
        List.of(
            createLastChunk().setRowCount(LAST_CHUNK_ROW_COUNT + 1),
            createLastChunk().setPlaneCount(2),
            createLastChunk().setColumnIndex(1),
            createLastChunk().clearChunkId(),
            createLastChunk().clearMaskSeed(),
            createLastChunk().setMaskedPlanes(ByteString.copyFrom(new byte[1])))) {
      assertRejected(createResponse().setChunks(1, chunk), "wrong size");
    }
  }

  private static void assertRejected(SiteShareResponse.Builder response, String expectedCause) {
    Status status = Status.fromThrowable(receiveResponse(response).exceptionNow());
    assertThat(status.getCode()).isEqualTo(Status.Code.DATA_LOSS);
    assertThat(status.getDescription()).contains(expectedCause);
  }

  private static CompletableFuture<List<List<ChunkShare>>> receiveResponse(
      SiteShareResponse.Builder response) {
    Column column =
        Column.create(
            RecordExpression.of(Expressions.input(new Input.ColumnValue("a"), new Interval(0, 1))));
    ShareCall call =
        new ShareCall(
            WATERMARK, List.of(new ShareCall.ColumnRange(column, 0)), Ticker.systemTicker());
    call.onNext(response.build());
    call.onCompleted();
    return call.getResult();
  }

  private static SiteShareResponse.Builder createResponse() {
    return SiteShareResponse.newBuilder()
        .setWatermark(WATERMARK.getRowCount())
        .setChainedDigest(WATERMARK.getChainedDigest())
        .addChunks(createLastChunk().setChunkIndex(0).setRowCount(ColumnSharing.CHUNK_ROWS))
        .addChunks(createLastChunk());
  }

  private static SiteColumnChunk.Builder createLastChunk() {
    return SiteColumnChunk.newBuilder()
        .setChunkIndex(1)
        .setRowCount(LAST_CHUNK_ROW_COUNT)
        .setPlaneCount(1)
        .setChunkId(ByteString.copyFromUtf8("id"))
        .setMaskSeed(ByteString.copyFrom(new byte[MaskStreams.SEED_BYTES]));
  }
}
