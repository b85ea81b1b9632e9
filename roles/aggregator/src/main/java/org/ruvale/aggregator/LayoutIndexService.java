package org.ruvale.aggregator;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.ruvale.aggregator.layout.StoredLayouts;
import org.ruvale.config.Role;
import org.ruvale.engine.layout.LayoutCache;
import org.ruvale.engine.layout.Shard;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.ResponseStreams;
import org.ruvale.wire.AggregatorIndexRequest;
import org.ruvale.wire.AggregatorIndexResponse;
import org.ruvale.wire.AggregatorLayoutServiceGrpc;
import org.ruvale.wire.AggregatorStoreFileRequest;
import org.ruvale.wire.ControlEpoch;

/**
 * Indexes a layout's large new segments, or stores the second copy of its files, before the
 * shuffler publishes its epoch.
 */
final class LayoutIndexService extends AggregatorLayoutServiceGrpc.AggregatorLayoutServiceImplBase {
  private final LayoutCache layouts;
  private final StoredLayouts files;
  private final Supplier<Shard> homeShard;
  private final Executor executor;

  LayoutIndexService(
      LayoutCache layouts, StoredLayouts files, Supplier<Shard> homeShard, Executor executor) {
    this.layouts = layouts;
    this.files = files;
    this.homeShard = homeShard;
    this.executor = executor;
  }

  static AccessPolicy createAccessPolicy() {
    return new AccessPolicy()
        .allow(AggregatorLayoutServiceGrpc.getIndexLayoutMethod(), Role.SHUFFLER)
        .allow(AggregatorLayoutServiceGrpc.getStoreLayoutFileMethod(), Role.SHUFFLER);
  }

  @Override
  public void indexLayout(
      AggregatorIndexRequest request, StreamObserver<AggregatorIndexResponse> observer) {
    ControlEpoch epoch =
        ControlEpoch.newBuilder()
            .setNumber(request.getEpoch())
            .setLayout(request.getLayout())
            .build();
    ResponseStreams.sendResponses(
        observer,
        executor,
        sink -> {
          layouts.loadUnpublished(epoch, homeShard.get());
          sink.accept(AggregatorIndexResponse.getDefaultInstance());
        });
  }

  @Override
  public void storeLayoutFile(
      AggregatorStoreFileRequest request, StreamObserver<AggregatorIndexResponse> observer) {
    ResponseStreams.sendResponses(
        observer,
        executor,
        sink -> {
          try {
            var _ = files.storeFile(request.getDigest());
          } catch (IOException e) {
            throw Status.UNAVAILABLE.withDescription(e.toString()).asRuntimeException();
          }
          sink.accept(AggregatorIndexResponse.getDefaultInstance());
        });
  }
}
