package org.ruvale.control;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.ruvale.config.Role;
import org.ruvale.control.raft.RaftMember;
import org.ruvale.control.raft.RaftOptions;
import org.ruvale.control.state.ControlState;
import org.ruvale.control.state.Permissions;
import org.ruvale.control.state.Visibility;
import org.ruvale.controlclient.AdmissionTickets;
import org.ruvale.controlclient.Credentials;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.Caller;
import org.ruvale.security.Principal;
import org.ruvale.wire.AdmissionClaims;
import org.ruvale.wire.AdmissionTicket;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlForwardedRequest;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlServiceGrpc;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatchRequest;

/** Checks each caller's permissions, passes its request through Raft, and filters the answer. */
final class ControlRpcService extends ControlServiceGrpc.ControlServiceImplBase {
  /** Leaves room for the fields that the log entry adds. */
  private static final int MAX_REQUEST_BYTES = RaftOptions.MAX_ENTRY_BYTES - (4 << 10);

  private static final int MIN_REQUEST_ID_BYTES = 16;
  private static final int MAX_REQUEST_ID_BYTES = 64;

  private final RaftMember member;
  private final ControlState state;
  private final WatchStreams watches;
  private final BiFunction<Principal, ControlRequest, ControlLogEntry> entryFactory;
  private final Function<String, PeerClient> peers;
  private final MeterRegistry metrics;
  private final InstantSource clock;

  ControlRpcService(
      RaftMember member,
      ControlState state,
      WatchStreams watches,
      BiFunction<Principal, ControlRequest, ControlLogEntry> entryFactory,
      Function<String, PeerClient> peers,
      MeterRegistry metrics,
      InstantSource clock) {
    this.peers = peers;
    this.member = member;
    this.state = state;
    this.watches = watches;
    this.entryFactory = entryFactory;
    this.metrics = metrics;
    this.clock = clock;
  }

  static AccessPolicy createAccessPolicy() {
    Role[] roles = {Role.SITE, Role.SHUFFLER, Role.AGGREGATOR, Role.GATEWAY, Role.ADMIN};
    return new AccessPolicy()
        .allow(ControlServiceGrpc.getExecuteMethod(), roles)
        .allow(ControlServiceGrpc.getWatchMethod(), roles);
  }

  @Override
  public void execute(ControlRequest received, StreamObserver<ControlResponse> observer) {
    Principal caller = Caller.get();
    Optional<String> leader = member.findOtherLeader().filter(_ -> received.getAllowsForwarding());
    if (leader.isEmpty()) {
      executeLocally(caller, received, observer);
      return;
    }
    checkRequest(caller, received);
    ignoreCancellation(observer);
    handleResponse(
        forwardRequest(leader.get(), caller, received),
        observer,
        response -> {
          observer.onNext(response.toBuilder().setForwarded(true).build());
          observer.onCompleted();
        });
  }

  /** Answers only if this member leads. */
  void executeLocally(
      Principal caller, ControlRequest received, StreamObserver<ControlResponse> observer) {
    ControlRequest request = Credentials.hashSecrets(received);
    checkRequest(caller, request);
    ignoreCancellation(observer);
    Visibility visibility = new Visibility(caller);
    Timer.Sample sample = Timer.start();
    CompletableFuture<ControlResponse> response =
        Permissions.isCommand(request)
            ? member.submitCommand(entryFactory.apply(caller, request))
            : executeRead(request, visibility);
    handleResponse(
        response,
        observer,
        value -> {
          observer.onNext(visibility.filterResponse(attachTicket(request, value)));
          observer.onCompleted();
          sample.stop(
              metrics.timer(
                  "ruvale.control.requests", "operation", request.getOperationCase().name()));
        });
  }

  @Override
  public void watch(ControlWatchRequest request, StreamObserver<ControlUpdate> observer) {
    Visibility visibility = new Visibility(Caller.get());
    ServerCallStreamObserver<ControlUpdate> stream = ignoreCancellation(observer);
    ControlRequest historyCheck =
        ControlRequest.newBuilder()
            .setKnownPosition(request.getKnownPosition())
            .setRequestId(ByteString.copyFrom(new byte[MIN_REQUEST_ID_BYTES]))
            .setGetPosition(ControlEmpty.getDefaultInstance())
            .build();
    handleResponse(
        member
            .findOtherLeader()
            .filter(_ -> request.getAllowsForwarding())
            .map(leader -> forwardRequest(leader, visibility.caller(), historyCheck))
            .orElseGet(() -> executeRead(historyCheck, visibility)),
        observer,
        response -> {
          if (response.hasError()) {
            observer.onError(
                Status.DATA_LOSS.withDescription(response.getError().getMessage()).asException());
          } else if (state.getView().position().getIndex() < request.getStateIndex()) {
            observer.onError(
                Status.UNAVAILABLE
                    .withDescription("This follower lags behind the caller")
                    .asException());
          } else {
            watches.addStream(visibility, stream, state.getView(), request);
          }
        });
  }

  private CompletableFuture<ControlResponse> forwardRequest(
      String leader, Principal caller, ControlRequest request) {
    var forwarded =
        ControlForwardedRequest.newBuilder()
            .setCallerSubject(caller.toSubject().getName())
            .setRequest(request)
            .build();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return peers.apply(leader).forwardRequest(forwarded);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  /** Adds the sites' ticket to the response that admits a query. */
  private ControlResponse attachTicket(ControlRequest request, ControlResponse response) {
    if (!request.hasAdmitQuery()
        || response.getQueriesCount() == 0
        || !QueryStates.isOpen(response.getQueries(0))) {
      return response;
    }
    ControlQuery query = response.getQueries(0);
    AdmissionClaims claims =
        AdmissionTickets.createClaims(
            query, request.getAdmitQuery().getColumnDigestsList(), clock.instant());
    AdmissionTicket ticket =
        AdmissionTickets.issueTicket(claims, query.getSitesList(), state.getView().network());
    return response.toBuilder().setQueries(0, query.toBuilder().setTicket(ticket)).build();
  }

  private CompletableFuture<ControlResponse> executeRead(
      ControlRequest request, Visibility visibility) {
    return member
        .awaitReadBarrier()
        .thenApplyAsync(
            _ -> {
              ControlResponse response = state.executeRead(request);
              if (request.hasListOpenQueries() || request.hasGetLastIndex()) {
                return response.toBuilder().setTimeMillis(clock.millis()).build();
              }
              if (!request.hasGetState() || response.hasError()) {
                return response;
              }
              ControlState.View view = state.getView();
              return response.toBuilder()
                  .setPosition(view.position())
                  .setState(visibility.describeState(view, 0))
                  .build();
            },
            Thread::startVirtualThread);
  }

  private static void checkRequest(Principal caller, ControlRequest request) {
    if (!Permissions.isAllowed(caller, request)) {
      throw Status.PERMISSION_DENIED
          .withDescription(caller.name() + " may not make this " + request.getOperationCase())
          .asRuntimeException();
    }
    int idBytes = request.getRequestId().size();
    if (request.getSerializedSize() > MAX_REQUEST_BYTES
        || idBytes < MIN_REQUEST_ID_BYTES
        || idBytes > MAX_REQUEST_ID_BYTES) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              "the request has %d bytes (limit %d) and its request_id %d (expected %d to %d)"
                  .formatted(
                      request.getSerializedSize(),
                      MAX_REQUEST_BYTES,
                      idBytes,
                      MIN_REQUEST_ID_BYTES,
                      MAX_REQUEST_ID_BYTES))
          .asRuntimeException();
    }
  }

  /**
   * Any failure of Raft leaves the outcome unknown; the client retries with the same request id.
   */
  private static void handleResponse(
      CompletableFuture<ControlResponse> response,
      StreamObserver<?> observer,
      Consumer<ControlResponse> handler) {
    var _ =
        response.whenComplete((value, failure) -> {
          if (failure == null) {
            handler.accept(value);
          } else {
            observer.onError(
                Status.UNAVAILABLE.withDescription(describeFailure(failure)).asException());
          }
        });
  }

  /** Researchers see this text, so it has no path of a stored file. */
  private static String describeFailure(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
            .anyMatch(UncheckedIOException.class::isInstance)
        ? "The leader's storage has failed"
        : String.valueOf(Throwables.getRootCause(failure).getMessage());
  }

  /** With a cancellation handler, writing to a cancelled call does not throw. */
  private static <T> ServerCallStreamObserver<T> ignoreCancellation(StreamObserver<T> observer) {
    ServerCallStreamObserver<T> stream = (ServerCallStreamObserver<T>) observer;
    stream.setOnCancelHandler(() -> {});
    return stream;
  }
}
