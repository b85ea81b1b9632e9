package org.ruvale.linker;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import io.grpc.Channel;
import io.grpc.Server;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.ruvale.linker.search.LinkWorker;
import org.ruvale.linker.shard.ShardStore;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;

/** A linker's real services on an in-process gRPC server, with transport keys in the clear. */
public final class InProcessLinker implements AutoCloseable {
  public static final String ORGANIZATION = "linker";

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final ShardStore store;
  private final Server server;
  private final AtomicInteger decryptedMixCount = new AtomicInteger();

  /** Starts a linker whose in-process server name is its data directory. */
  public InProcessLinker(String name, Path dataDirectory, Function<String, Channel> peers)
      throws IOException {
    store = new ShardStore(dataDirectory);
    store.loadShards();
    LinkWorker worker = new LinkWorker(2, () -> 1_000_000, metrics);
    LinkerService service =
        new LinkerService(
            name,
            store,
            peers,
            mix -> {
              decryptedMixCount.incrementAndGet();
              return SecretBytes.copyFrom(
                  mix.getWrappedKeysOrThrow(ORGANIZATION).toByteArray(),
                  InsecureSecretKeyAccess.get());
            },
            worker);
    server =
        InProcessServerBuilder.forName(dataDirectory.toString())
            .addService(service)
            .addService(new LinkerPeerService(store, service::getStagedMix))
            .addService(
                new NodeServiceGrpc.NodeServiceImplBase() {
                  @Override
                  public void getStatus(
                      NodeStatusRequest request, StreamObserver<NodeStatus> observer) {
                    UnaryCalls.sendResponse(
                        observer, () -> NodeStatus.newBuilder().setReady(true).build());
                  }
                })
            .build()
            .start();
  }

  public int getDecryptedMixCount() {
    return decryptedMixCount.get();
  }

  public double getComparisonCount() {
    return metrics.counter("ruvale.linker.comparisons").count();
  }

  public double getSearchedRecordCount() {
    return metrics.counter("ruvale.linker.searched.records").count();
  }

  public double getClusteredRecordCount() {
    return metrics.counter("ruvale.linker.clustered.records").count();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    server.shutdownNow().awaitTermination();
    store.close();
  }
}
