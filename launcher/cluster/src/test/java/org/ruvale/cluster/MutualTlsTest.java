package org.ruvale.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.rpc.RpcServer;
import org.ruvale.security.TlsIdentity;
import org.ruvale.wire.ControlServiceGrpc;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatchRequest;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;

/** Calls a site's RPC server, which allows only shufflers, with several identities. */
class MutualTlsTest {
  @TempDir Path directory;
  private LocalCluster cluster;
  private volatile NetworkConfig network;
  private NodeDescriptor site;
  private RpcServer server;
  private final AtomicInteger requestCount = new AtomicInteger();

  @BeforeEach
  void startServer() throws Exception {
    cluster = createCluster("first");
    network = cluster.getNetwork();
    site = network.getNode("a-1");
    server =
        new RpcServer(
            new InetSocketAddress(site.host(), site.rpcPort()), loadIdentity(cluster, "a-1"));
    server.register(
        new NodeServiceGrpc.NodeServiceImplBase() {
          @Override
          public void getStatus(NodeStatusRequest request, StreamObserver<NodeStatus> response) {
            requestCount.incrementAndGet();
            response.onNext(NodeStatus.getDefaultInstance());
            response.onCompleted();
          }
        },
        new AccessPolicy().allow(NodeServiceGrpc.getGetStatusMethod(), Role.SHUFFLER));
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void checksTheCallersRole() {
    assertThat(callOnce(cluster, "shuffler-1", site)).isEqualTo(Status.Code.OK);
    assertThat(callOnce(cluster, "linker-1", site)).isEqualTo(Status.Code.PERMISSION_DENIED);
  }

  @Test
  void refusesACertificateOfAnotherNetwork() throws Exception {
    assertThat(callOnce(createCluster("second"), "shuffler-1", site))
        .isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void refusesAServerThatIsAnotherNode() {
    NodeDescriptor expected = new NodeDescriptor("a-2", Role.SITE, "a", site.host(), site.port());

    assertThat(callOnce(cluster, "shuffler-1", expected)).isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void appliesRevocationAndRemovalToOpenAndNewConnections() {
    TlsIdentity identity = loadIdentity(cluster, "shuffler-1");
    try (RpcChannels channels = new RpcChannels(identity)) {
      assertThat(callServer(channels, site)).isEqualTo(Status.Code.OK);
      editNetwork(editor -> editor.revokeCertificate(identity.getCertificate()));
      assertThat(callServer(channels, site)).isEqualTo(Status.Code.UNAUTHENTICATED);
    }
    assertThat(callOnce(cluster, "shuffler-1", site)).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(callOnce(cluster, "shuffler-2", site)).isEqualTo(Status.Code.OK);
    editNetwork(editor -> editor.removeNode("shuffler-2"));
    assertThat(callOnce(cluster, "shuffler-2", site)).isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void endsAnOpenStreamOfARevokedCaller() throws Exception {
    var streams = new CompletableFuture<ServerCallStreamObserver<ControlUpdate>>();
    server.register(
        new ControlServiceGrpc.ControlServiceImplBase() {
          @Override
          public void watch(ControlWatchRequest request, StreamObserver<ControlUpdate> stream) {
            streams.complete((ServerCallStreamObserver<ControlUpdate>) stream);
          }
        },
        new AccessPolicy().allow(ControlServiceGrpc.getWatchMethod(), Role.SHUFFLER));
    TlsIdentity identity = loadIdentity(cluster, "shuffler-1");
    try (RpcChannels channels = new RpcChannels(identity)) {
      Iterator<ControlUpdate> updates =
          ControlServiceGrpc.newBlockingStub(channels.getChannel(site))
              .withDeadlineAfter(30, TimeUnit.SECONDS)
              .watch(ControlWatchRequest.getDefaultInstance());
      var stream = streams.get(30, TimeUnit.SECONDS);
      stream.onNext(ControlUpdate.getDefaultInstance());
      assertThat(updates.next()).isEqualTo(ControlUpdate.getDefaultInstance());

      editNetwork(editor -> editor.revokeCertificate(identity.getCertificate()));
      stream.onNext(ControlUpdate.getDefaultInstance());

      assertThatThrownBy(updates::next).hasMessageContaining("UNAUTHENTICATED");
      assertThat(stream.isCancelled()).isTrue();
      stream.onCompleted();
    }
  }

  @Test
  void sendsNoRequestToARevokedServerOnAnOpenConnection() {
    try (RpcChannels channels = new RpcChannels(loadIdentity(cluster, "shuffler-1"))) {
      assertThat(callServer(channels, site)).isEqualTo(Status.Code.OK);
      editNetwork(
          editor -> editor.revokeCertificate(loadIdentity(cluster, "a-1").getCertificate()));
      for (int attempt = 0; attempt < 3; attempt++) {
        assertThat(callServer(channels, site)).isEqualTo(Status.Code.UNAVAILABLE);
      }
      assertThat(requestCount).hasValue(1);
    }
  }

  private void editNetwork(Consumer<NetworkEditor> change) {
    NetworkEditor editor = new NetworkEditor(network);
    change.accept(editor);
    network = editor.build();
  }

  private LocalCluster createCluster(String name) throws Exception {
    return LocalCluster.initialize(
        directory.resolve(name), new ClusterOptions().setSites(List.of("a")));
  }

  private TlsIdentity loadIdentity(LocalCluster issuer, String name) {
    NodeDirectory node = issuer.getNode(name).getDirectory();
    return new TlsIdentity(
        node.getCertificateFile(),
        node.path().resolve(NodeDirectory.PRIVATE_KEY_FILE),
        () -> network);
  }

  private Status.Code callOnce(LocalCluster issuer, String caller, NodeDescriptor target) {
    try (RpcChannels channels = new RpcChannels(loadIdentity(issuer, caller))) {
      return callServer(channels, target);
    }
  }

  private static Status.Code callServer(RpcChannels channels, NodeDescriptor target) {
    try {
      var _ =
          NodeServiceGrpc.newBlockingStub(channels.getChannel(target))
              .withDeadlineAfter(30, TimeUnit.SECONDS)
              .getStatus(NodeStatusRequest.getDefaultInstance());
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }
}
