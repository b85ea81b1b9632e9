package org.ruvale.aggregator.standby;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.ruvale.config.Role;
import org.ruvale.node.DiskProbe;
import org.ruvale.node.NodeContext;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.Caller;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyChunkRequest;
import org.ruvale.wire.StandbyChunkServiceGrpc;
import org.ruvale.wire.StandbyStoreRequest;
import org.ruvale.wire.StandbyStoreResponse;
import org.ruvale.wire.StandbyStoreServiceGrpc;

/** A worker's RPCs for standby shares: sites ask it to store them, and workers to copy them. */
public final class StandbyServices {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration REGISTER_DELAY = Duration.ofMillis(200);

  /** The delays must end within the site's call timeout of 3 s. */
  private static final int MAX_REGISTER_DELAY_COUNT = 10;

  private StandbyServices() {}

  public static void registerServices(NodeContext context, StandbyStore store) {
    context
        .rpcServer()
        .register(
            new StoreService(store, context.getDiskProbe()),
            new AccessPolicy().allow(StandbyStoreServiceGrpc.getStoreRowsMethod(), Role.SITE));
    context
        .rpcServer()
        .register(
            new ChunkService(store),
            new AccessPolicy()
                .allow(StandbyChunkServiceGrpc.getReadChunkMethod(), Role.AGGREGATOR));
  }

  private static final class StoreService
      extends StandbyStoreServiceGrpc.StandbyStoreServiceImplBase {
    private final StandbyStore store;
    private final DiskProbe disk;

    StoreService(StandbyStore store, DiskProbe disk) {
      this.store = store;
      this.disk = disk;
    }

    @Override
    public void storeRows(
        StandbyStoreRequest request, StreamObserver<StandbyStoreResponse> response) {
      if (disk.isStalled()) {
        throw Status.UNAVAILABLE.withDescription("The worker's disk hangs").asRuntimeException();
      }
      response.onNext(awaitRows(Caller.get().organization(), request));
      response.onCompleted();
    }

    /** The site waits for a pending worker, so one that cannot follow control must fail. */
    private void awaitRegister(String site, String layoutId) {
      for (int delayCount = 0; store.findShares(site, layoutId).isEmpty(); delayCount++) {
        if (delayCount == MAX_REGISTER_DELAY_COUNT) {
          throw Status.UNAVAILABLE
              .withDescription("The worker has not read standby layout " + layoutId)
              .asRuntimeException();
        }
        Uninterruptibles.sleepUninterruptibly(REGISTER_DELAY);
      }
    }

    private StandbyStoreResponse awaitRows(String site, StandbyStoreRequest request) {
      Optional<SiteShares> shares = store.findShares(site, request.getLayoutId());
      if (shares.isEmpty()) {
        awaitRegister(site, request.getLayoutId());
        return StandbyStoreResponse.getDefaultInstance();
      }
      try {
        Uninterruptibles.getUninterruptibly(
            shares.get().storeRows(request.getWatermark(), request.getFirstHomeOnly()),
            STORE_TIMEOUT);
        BitSet chunks = shares.get().listStoredChunks(request.getWatermark());
        return StandbyStoreResponse.newBuilder()
            .setDurable(true)
            .setStoredChunks(ByteString.copyFrom(chunks.toByteArray()))
            .build();
      } catch (TimeoutException e) {
        return StandbyStoreResponse.getDefaultInstance();
      } catch (ExecutionException | CancellationException e) {
        throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
      }
    }
  }

  private static final class ChunkService
      extends StandbyChunkServiceGrpc.StandbyChunkServiceImplBase {
    private final StandbyStore store;

    ChunkService(StandbyStore store) {
      this.store = store;
    }

    @Override
    public void readChunk(StandbyChunkRequest request, StreamObserver<StandbyChunk> response) {
      SiteShares shares =
          store
              .findShares(request.getSite(), request.getLayoutId())
              .orElseThrow(Status.NOT_FOUND::asRuntimeException);
      ChunkFile file =
          shares
              .findFile(new ChunkVersion(request.getChunkIndex(), request.getRowCount()))
              .orElseThrow(Status.NOT_FOUND::asRuntimeException);
      try {
        response.onNext(
            request.getIdOnly()
                ? StandbyChunk.newBuilder().setChunkId(file.getChunkId()).build()
                : file.readCommonShares(shares.getLayout(), Caller.get().organization()));
      } catch (IOException e) {
        throw Status.NOT_FOUND.withDescription("The chunk is damaged").asRuntimeException();
      }
      response.onCompleted();
    }
  }
}
