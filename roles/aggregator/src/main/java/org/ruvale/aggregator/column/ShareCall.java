package org.ruvale.aggregator.column;

import com.google.common.base.Ticker;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.AdmissionTickets;
import org.ruvale.engine.column.Column;
import org.ruvale.node.Failpoints;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.MaskStreams;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.SiteColumnChunk;
import org.ruvale.wire.SiteColumnChunk.ShareCase;
import org.ruvale.wire.SiteColumnRequest;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.SiteShareRequest;
import org.ruvale.wire.SiteShareResponse;

/** One streaming call to a site replica. It accepts exactly the chunks that the epoch requires. */
final class ShareCall implements ClientResponseObserver<SiteShareRequest, SiteShareResponse> {
  /** The chunks of {@code column} from {@code firstChunk} up to the watermark. */
  record ColumnRange(Column column, int firstChunk) {}

  private final ControlWatermark watermark;
  private final List<ColumnRange> ranges;
  private final List<List<ChunkShare>> chunksByRange = new ArrayList<>();
  private final CompletableFuture<List<List<ChunkShare>>> result = new CompletableFuture<>();
  private volatile @Nullable ClientCallStreamObserver<SiteShareRequest> call;
  private final Ticker ticker;
  private volatile long lastResponseNanos;

  ShareCall(ControlWatermark watermark, List<ColumnRange> ranges, Ticker ticker) {
    this.ticker = ticker;
    lastResponseNanos = ticker.read();
    this.watermark = watermark;
    this.ranges = ranges;
    ranges.forEach(_ -> chunksByRange.add(new ArrayList<>()));
  }

  void start(Channel channel, AggregatorEvaluateRequest query) {
    var request =
        SiteShareRequest.newBuilder()
            .setProject(query.getProject())
            .addAllCommittee(query.getCommittee().getOperatorsList())
            .setQueryId(query.getQueryId())
            .setTicket(AdmissionTickets.selectSite(query.getTicket(), watermark.getSite()))
            .addAllDictionaryDigests(query.getAdmittedPlan().getDictionaryDigestsList())
            .setWatermark(watermark.getRowCount());
    for (ColumnRange range : ranges) {
      request.addColumns(
          SiteColumnRequest.newBuilder()
              .setColumn(range.column().expression().text())
              .setFirstChunk(range.firstChunk()));
    }
    SiteServiceGrpc.newStub(channel).pullColumnShares(request.build(), this);
  }

  /** Returns the future chunks of each range. */
  CompletableFuture<List<List<ChunkShare>>> getResult() {
    return result;
  }

  Duration getIdleTime() {
    return Duration.ofNanos(ticker.read() - lastResponseNanos);
  }

  void cancel() {
    ClientCallStreamObserver<SiteShareRequest> started = call;
    if (started != null) {
      started.cancel("the shares are no longer needed", null);
    }
  }

  @Override
  public void beforeStart(ClientCallStreamObserver<SiteShareRequest> stream) {
    call = stream;
  }

  @Override
  public void onNext(SiteShareResponse response) {
    lastResponseNanos = ticker.read();
    if (response.getWatermark() != watermark.getRowCount()
        || !response.getChainedDigest().equals(watermark.getChainedDigest())) {
      reject("the watermark or the chained digest differs from the epoch's");
    }
    for (SiteColumnChunk chunk : response.getChunksList()) {
      if (result.isDone()) {
        return;
      } else if (isExpected(chunk)) {
        long[] words = ColumnSharing.expandShare(chunk);
        Failpoints.corruptWord("aggregator.expanded-chunk", words);
        chunksByRange
            .get(chunk.getColumnIndex())
            .add(
                new ChunkShare(
                    Failpoints.corruptBytes("aggregator.chunk-id", chunk.getChunkId()),
                    chunk.getRowCount(),
                    words,
                    chunk.getChecksum()));
      } else {
        reject("chunk " + chunk.getChunkIndex() + " is out of order or has a wrong size");
      }
    }
  }

  @Override
  public void onError(Throwable error) {
    result.completeExceptionally(error);
  }

  @Override
  public void onCompleted() {
    for (int i = 0; i < ranges.size(); i++) {
      if (getNextChunkIndex(i) != ColumnSharing.getChunkCount(watermark.getRowCount())) {
        reject("the stream ended before chunk " + getNextChunkIndex(i));
      }
    }
    result.complete(chunksByRange);
  }

  private int getNextChunkIndex(int rangeIndex) {
    return ranges.get(rangeIndex).firstChunk() + chunksByRange.get(rangeIndex).size();
  }

  private boolean isExpected(SiteColumnChunk chunk) {
    int rangeIndex = chunk.getColumnIndex();
    if (rangeIndex < 0 || rangeIndex >= ranges.size()) {
      return false;
    }
    int planeCount = ranges.get(rangeIndex).column().getPlaneCount();
    int rowCount = ColumnSharing.getRowCount(chunk.getChunkIndex(), watermark.getRowCount());
    int planeBytes = ColumnSharing.getWordCount(rowCount) * Long.BYTES;
    return chunk.getChunkIndex() == getNextChunkIndex(rangeIndex)
        && chunk.getRowCount() == rowCount
        && chunk.getPlaneCount() == planeCount
        && !chunk.getChunkId().isEmpty()
        && (chunk.getShareCase() == ShareCase.MASK_SEED
            ? chunk.getMaskSeed().size() == MaskStreams.SEED_BYTES
            : chunk.getMaskedPlanes().size() == planeCount * planeBytes);
  }

  private void reject(String reason) {
    result.completeExceptionally(Status.DATA_LOSS.withDescription(reason).asRuntimeException());
    cancel();
  }
}
