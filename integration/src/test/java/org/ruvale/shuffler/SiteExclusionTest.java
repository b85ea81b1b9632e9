package org.ruvale.shuffler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;
import org.ruvale.wire.SiteServiceGrpc;

class SiteExclusionTest {
  @Test
  void countsTheCollisionsOfASiteThatHasJustRefusedAPull(@TempDir Path directory) throws Exception {
    NetworkConfig network =
        LocalCluster.initialize(directory, new ClusterOptions().setSites(List.of("north")))
            .getNetwork();
    Server server =
        InProcessServerBuilder.forName(directory.toString())
            .addService(new SiteWithNewEncoder())
            .addService(new ReadyNode())
            .build()
            .start();
    ManagedChannel channel = InProcessChannelBuilder.forName(directory.toString()).build();
    try (HealthMonitor health = new HealthMonitor(_ -> channel)) {
      SiteClient sites =
          new SiteClient(() -> network, () -> NetworkState.EMPTY, health, Ticker.systemTicker());
      TestLinkage.waitUntil(() -> sites.isAvailable("north"));
      assertThatThrownBy(() -> sites.pullRows(0, SiteEncodingRequest.getDefaultInstance()))
          .isInstanceOf(SiteUnavailableException.class);

      assertThat(sites.countCollisions(0, SiteCollisionRequest.getDefaultInstance()))
          .isEqualTo(SiteCollisionCounts.getDefaultInstance());
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private static final class SiteWithNewEncoder extends SiteServiceGrpc.SiteServiceImplBase {
    @Override
    public void pullEncodings(
        SiteEncodingRequest request, StreamObserver<SiteCiphertextRun> observer) {
      observer.onError(Status.FAILED_PRECONDITION.asRuntimeException());
    }

    @Override
    public void countCollisions(
        SiteCollisionRequest request, StreamObserver<SiteCollisionCounts> observer) {
      observer.onNext(SiteCollisionCounts.getDefaultInstance());
      observer.onCompleted();
    }
  }

  private static final class ReadyNode extends NodeServiceGrpc.NodeServiceImplBase {
    @Override
    public void getStatus(NodeStatusRequest request, StreamObserver<NodeStatus> observer) {
      observer.onNext(NodeStatus.newBuilder().setReady(true).build());
      observer.onCompleted();
    }
  }
}
