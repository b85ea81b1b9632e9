package org.ruvale.aggregator;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.ruvale.config.Role;
import org.ruvale.engine.layout.LayoutCache;
import org.ruvale.engine.layout.Shard;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.ResponseStreams;
import org.ruvale.wire.AggregatorIndexRequest;
import org.ruvale.wire.AggregatorIndexResponse;
import org.ruvale.wire.AggregatorLayoutServiceGrpc;
import org.ruvale.wire.ControlEpoch;

/** Indexes a layout with large new segments before the shuffler publishes its epoch. */
final class LayoutIndexService extends AggregatorLayoutServiceGrpc.AggregatorLayoutServiceImplBase {
  private final LayoutCache layouts;
  private final Supplier<Shard> homeShard;
  private final Executor executor;

  LayoutIndexService(LayoutCache layouts, Supplier<Shard> homeShard, Executor executor) {
    this.layouts = layouts;
    this.homeShard = homeShard;
    this.executor = executor;
  }

  static AccessPolicy createAccessPolicy() {
    return new AccessPolicy()
        .allow(AggregatorLayoutServiceGrpc.getIndexLayoutMethod(), Role.SHUFFLER);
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
}
