package org.ruvale.controlclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.ruvale.error.ErrorCode;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlServiceGrpc;

class LeaderConnectionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The member answers with these, and afterwards with an empty response. */
  private final Queue<Status> failures = new ConcurrentLinkedQueue<>();

  private Server server;
  private ManagedChannel channel;
  private LeaderConnection connection;

  @BeforeEach
  void startMember() throws IOException {
    String name = InProcessServerBuilder.generateName();
    server = InProcessServerBuilder.forName(name).addService(new ScriptedMember()).build().start();
    channel = InProcessChannelBuilder.forName(name).build();
    connection = new LeaderConnection(() -> List.of(name), _ -> channel, new PositionStore(null));
  }

  @AfterEach
  void stopMember() {
    channel.shutdownNow();
    server.shutdownNow();
  }

  @Test
  void retriesAfterALimitOfTheTransport() {
    failures.add(Status.RESOURCE_EXHAUSTED.withDescription("too_many_pings"));
    assertThat(connection.executeRequest(ControlRequest.newBuilder(), TIMEOUT))
        .isEqualTo(ControlResponse.getDefaultInstance());
    assertThat(failures).isEmpty();
  }

  @Test
  void researchersRequestIsRefusedAfterAShortOutageWhileOthersAreRetried() {
    connection.setMaxInteractiveOutage(Duration.ofMillis(100));
    failures.addAll(Collections.nCopies(1000, Status.UNAVAILABLE));
    var authenticate =
        ControlRequest.newBuilder().setAuthenticate(ControlCredential.getDefaultInstance());
    var other =
        CompletableFuture.supplyAsync(
            () -> connection.executeRequest(ControlRequest.newBuilder(), TIMEOUT),
            Thread::startVirtualThread);

    assertThatExceptionOfType(ControlException.class)
        .isThrownBy(() -> connection.executeRequest(authenticate, TIMEOUT))
        .withMessageContaining("has answered this node");
    assertThat(other).isNotDone();

    failures.clear();
    assertThat(other).succeedsWithin(TIMEOUT);
    connection.checkReachable();
    assertThat(connection.executeRequest(authenticate, TIMEOUT).hasError()).isFalse();
  }

  @Test
  void doesNotRetryARequestThatControlRefuses() {
    failures.add(Status.INVALID_ARGUMENT);
    assertInvalid(ControlRequest.newBuilder());
  }

  @Test
  void doesNotSendARequestAboveTheMessageLimit() {
    var padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[RpcChannels.MAX_MESSAGE_BYTES]));
    assertInvalid(
        ControlRequest.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, padding.build()).build()));
  }

  private void assertInvalid(ControlRequest.Builder request) {
    assertThatExceptionOfType(ControlException.class)
        .isThrownBy(() -> connection.executeRequest(request, TIMEOUT))
        .matches(refusal -> refusal.hasCode(ErrorCode.INVALID_REQUEST));
  }

  private final class ScriptedMember extends ControlServiceGrpc.ControlServiceImplBase {
    @Override
    public void execute(ControlRequest request, StreamObserver<ControlResponse> observer) {
      Status failure = failures.poll();
      if (failure != null) {
        observer.onError(failure.asRuntimeException());
        return;
      }
      observer.onNext(ControlResponse.getDefaultInstance());
      observer.onCompleted();
    }
  }
}
