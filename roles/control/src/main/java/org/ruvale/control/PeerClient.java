package org.ruvale.control;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.ruvale.config.ConfigException;
import org.ruvale.control.raft.SnapshotSource;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlForwardedRequest;
import org.ruvale.wire.ControlPeerPollReport;
import org.ruvale.wire.ControlPeerPollRequest;
import org.ruvale.wire.ControlPeerServiceGrpc;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlSnapshot;
import org.ruvale.wire.ControlSnapshotRead;

/** Calls another control node. */
record PeerClient(NodeContext context, String peer) implements SnapshotSource {
  private static final Duration PEER_POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

  Optional<ControlPeerPollReport> requestReport(ControlPeerPollRequest request) {
    try {
      return Optional.of(callPeer(PEER_POLL_TIMEOUT, stub -> stub.pollPeer(request)));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Returns the time of the peer's system clock, or nothing if the peer does not answer. */
  OptionalLong readClockMillis() {
    try {
      return OptionalLong.of(
          callPeer(PEER_POLL_TIMEOUT, stub -> stub.readClock(ControlEmpty.getDefaultInstance()))
              .getTimeMillis());
    } catch (IOException e) {
      return OptionalLong.empty();
    }
  }

  @Override
  public ControlSnapshot listSnapshot() throws IOException {
    return callPeer(SNAPSHOT_TIMEOUT, stub -> stub.listSnapshot(ControlEmpty.getDefaultInstance()));
  }

  @Override
  public ByteString readChunk(ControlSnapshotRead request) throws IOException {
    return callPeer(SNAPSHOT_TIMEOUT, stub -> stub.readSnapshot(request)).getData();
  }

  @Override
  public void requestVerification() throws IOException {
    callPeer(SNAPSHOT_TIMEOUT, stub -> stub.verifySnapshot(ControlEmpty.getDefaultInstance()));
  }

  ControlResponse forwardRequest(ControlForwardedRequest request) throws IOException {
    return callPeer(
        FORWARD_TIMEOUT,
        stub -> stub.withMaxInboundMessageSize(MAX_RESPONSE_BYTES).forwardRequest(request));
  }

  private <T> T callPeer(
      Duration timeout, Function<ControlPeerServiceGrpc.ControlPeerServiceBlockingStub, T> call)
      throws IOException {
    try {
      return call.apply(
          ControlPeerServiceGrpc.newBlockingStub(
                  context.channels().getChannel(context.network().getNode(peer)))
              .withDeadlineAfter(timeout));
    } catch (StatusRuntimeException | ConfigException e) {
      throw new IOException(peer + ": " + e.getMessage(), e);
    }
  }
}
