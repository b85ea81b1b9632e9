package org.ruvale.shuffler;

import com.google.common.collect.Maps;
import io.grpc.Server;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.layout.SegmentTasks;
import org.ruvale.shuffler.ledger.LedgerTasks;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.MixTasks;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;

/**
 * A shuffler's real files and tasks on an in-process gRPC server that is named by its directory.
 */
final class InProcessShuffler implements AutoCloseable {
  final ShufflerFiles files;
  private final Server server;

  InProcessShuffler(
      String name,
      List<String> allNames,
      Path dataDirectory,
      HealthMonitor health,
      EncodingSource sites)
      throws IOException {
    List<String> peers = allNames.stream().filter(peer -> !peer.equals(name)).toList();
    files =
        new ShufflerFiles(
            new ReplicatedStore(
                FileStore.open(dataDirectory.resolve("files")),
                name,
                () -> Maps.toMap(peers, health::getChannel)),
            new ShufflerPool(name, () -> peers, _ -> "shuffler", health));
    MixTasks.registerHandlers(files, sites, dataDirectory.resolve("scratch"));

    LedgerTasks.registerHandlers(files);
    SegmentTasks.registerHandlers(files);
    server =
        InProcessServerBuilder.forName(dataDirectory.toString())
            .addService(files.createStorageService())
            .addService(files.getPool().createService())
            .addService(
                new NodeServiceGrpc.NodeServiceImplBase() {
                  @Override
                  public void getStatus(
                      NodeStatusRequest request, StreamObserver<NodeStatus> observer) {
                    observer.onNext(NodeStatus.newBuilder().setReady(true).build());
                    observer.onCompleted();
                  }
                })
            .build()
            .start();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}
