package org.ruvale.control;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.InstantSource;
import javax.security.auth.x500.X500Principal;
import org.ruvale.config.Role;
import org.ruvale.control.raft.RaftMember;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.Caller;
import org.ruvale.security.Principal;
import org.ruvale.wire.ControlClockReading;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlForwardedRequest;
import org.ruvale.wire.ControlPeerPollReport;
import org.ruvale.wire.ControlPeerPollRequest;
import org.ruvale.wire.ControlPeerServiceGrpc;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlSnapshot;
import org.ruvale.wire.ControlSnapshotChunk;
import org.ruvale.wire.ControlSnapshotRead;

/** Answers the other control nodes. */
final class PeerService extends ControlPeerServiceGrpc.ControlPeerServiceImplBase {
  private interface Handler<T> {
    T computeResponse() throws IOException;
  }

  private final RaftMember member;

  private final ControlRpcService clientService;

  private final InstantSource systemClock;

  PeerService(RaftMember member, ControlRpcService clientService, InstantSource systemClock) {
    this.systemClock = systemClock;
    this.clientService = clientService;
    this.member = member;
  }

  static AccessPolicy createAccessPolicy() {
    return new AccessPolicy()
        .allow(ControlPeerServiceGrpc.getPollPeerMethod(), Role.CONTROL)
        .allow(ControlPeerServiceGrpc.getReadClockMethod(), Role.CONTROL)
        .allow(ControlPeerServiceGrpc.getListSnapshotMethod(), Role.CONTROL)
        .allow(ControlPeerServiceGrpc.getForwardRequestMethod(), Role.CONTROL)
        .allow(ControlPeerServiceGrpc.getVerifySnapshotMethod(), Role.CONTROL)
        .allow(ControlPeerServiceGrpc.getReadSnapshotMethod(), Role.CONTROL);
  }

  @Override
  public void pollPeer(
      ControlPeerPollRequest request, StreamObserver<ControlPeerPollReport> observer) {
    sendResponse(observer, () -> member.answerPeerPoll(Caller.get().name(), request));
  }

  @Override
  public void readClock(ControlEmpty request, StreamObserver<ControlClockReading> observer) {
    sendResponse(
        observer,
        () -> ControlClockReading.newBuilder().setTimeMillis(systemClock.millis()).build());
  }

  @Override
  public void listSnapshot(ControlEmpty request, StreamObserver<ControlSnapshot> observer) {
    sendResponse(observer, () -> member.getSnapshotSource().listSnapshot());
  }

  @Override
  public void readSnapshot(
      ControlSnapshotRead request, StreamObserver<ControlSnapshotChunk> observer) {
    sendResponse(
        observer,
        () ->
            ControlSnapshotChunk.newBuilder()
                .setData(member.getSnapshotSource().readChunk(request))
                .build());
  }

  @Override
  public void verifySnapshot(ControlEmpty request, StreamObserver<ControlEmpty> observer) {
    sendResponse(
        observer,
        () -> {
          member.getSnapshotSource().requestVerification();
          return request;
        });
  }

  @Override
  public void forwardRequest(
      ControlForwardedRequest request, StreamObserver<ControlResponse> observer) {
    clientService.executeLocally(
        Principal.fromSubject(new X500Principal(request.getCallerSubject())),
        request.getRequest(),
        observer);
  }

  private static <T> void sendResponse(StreamObserver<T> observer, Handler<T> handler) {
    try {
      observer.onNext(handler.computeResponse());
      observer.onCompleted();
    } catch (IOException e) {
      observer.onError(Status.UNAVAILABLE.withDescription(e.toString()).asException());
    }
  }
}
