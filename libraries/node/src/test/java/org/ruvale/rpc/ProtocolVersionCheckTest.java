package org.ruvale.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;

/** A side without the interceptor behaves as release 0.1.0 does. */
class ProtocolVersionCheckTest {
  @Test
  void failsCallsBetweenDifferentVersionsInBothDirections() throws IOException {
    assertThat(callServer(true, true).getReady()).isTrue();
    assertThatThrownBy(() -> callServer(false, true))
        .hasMessageContaining("UNAVAILABLE: The caller has protocol version 1");
    assertThatThrownBy(() -> callServer(true, false))
        .hasMessageContaining("UNAVAILABLE: The server has protocol version 1");
  }

  private static NodeStatus callServer(boolean clientHasCheck, boolean serverHasCheck)
      throws IOException {
    var service =
        new NodeServiceGrpc.NodeServiceImplBase() {
          @Override
          public void getStatus(NodeStatusRequest request, StreamObserver<NodeStatus> response) {
            response.onNext(NodeStatus.newBuilder().setReady(true).build());
            response.onCompleted();
          }
        };
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
            .addService(
                serverHasCheck
                    ? ServerInterceptors.intercept(service, new ProtocolVersionCheck())
                    : service.bindService())
            .build()
            .start();
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
            .proxyDetector(_ -> null)
            .build();
    try {
      var stub = NodeServiceGrpc.newBlockingStub(channel);
      return (clientHasCheck ? stub.withInterceptors(new ProtocolVersionCheck()) : stub)
          .getStatus(NodeStatusRequest.getDefaultInstance());
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }
}
