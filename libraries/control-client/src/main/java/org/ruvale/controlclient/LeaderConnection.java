package org.ruvale.controlclient;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.error.ErrorCode;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlRequest.OperationCase;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlServiceGrpc;

/**
 * Sends requests to control's leader. A paused leader keeps its sockets open, so a request that is
 * late is also sent to the other members, repeatedly, until one of them answers as the leader.
 * Control deduplicates the copies by request id. If the leader stays silent, followers pass the
 * request on to it.
 */
final class LeaderConnection {
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Longer than a usual election, whose winner the client then calls directly. */
  private static final long FORWARDING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How often a client that goes through a follower tries all members again. */
  private static final long DIRECT_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  /** Bounds the wait on a connection whose peer lost power; the member is then asked again. */
  private static final long CALL_TIMEOUT_SECONDS = 5;

  /** gRPC itself reports a transport's limits as {@code RESOURCE_EXHAUSTED}, which is not final. */
  private static final Map<Status.Code, ErrorCode> FINAL_FAILURES =
      Map.of(
          Status.Code.PERMISSION_DENIED, ErrorCode.FORBIDDEN,
          Status.Code.UNAUTHENTICATED, ErrorCode.FORBIDDEN,
          Status.Code.INVALID_ARGUMENT, ErrorCode.INVALID_REQUEST);

  /** A researcher waits for these, and can send them to another gateway. */
  private static final Set<OperationCase> INTERACTIVE_OPERATIONS =
      Set.of(OperationCase.AUTHENTICATE, OperationCase.ADMIT_QUERY, OperationCase.PREVIEW_QUERY);

  private record Reply(String member, @Nullable ControlResponse response, Status status) {}

  private final Supplier<List<String>> members;
  private final Function<String, ? extends Channel> channels;
  private final PositionStore positions;
  private final ProbePacer pacer = new ProbePacer();
  private volatile @Nullable String leader;
  private volatile Duration maxInteractiveOutage = ChronoUnit.FOREVER.getDuration();
  private volatile boolean historyLost;
  private volatile boolean forwarding;
  private volatile long lastProbeNanos = System.nanoTime();

  LeaderConnection(
      Supplier<List<String>> members,
      Function<String, ? extends Channel> channels,
      PositionStore positions) {
    this.members = members;
    this.channels = channels;
    this.positions = positions;
  }

  /** Returns the member that answered last, if any did. */
  @Nullable String getLeader() {
    return leader;
  }

  /** Returns whether the member that answered last is a follower. */
  boolean isForwarding() {
    return forwarding;
  }

  /** Returns whether the last response refused the position that this client has seen. */
  boolean isHistoryLost() {
    return historyLost;
  }

  void setMaxInteractiveOutage(Duration outage) {
    maxInteractiveOutage = outage;
  }

  /** Throws if no leader has answered for longer than a researcher should wait for this node. */
  void checkReachable() {
    Duration outage = pacer.getOutageTime(System.nanoTime());
    if (outage.compareTo(maxInteractiveOutage) > 0) {
      throw new ControlException(
          ErrorCode.CONTROL_UNAVAILABLE,
          "No control leader has answered this node for %d ms".formatted(outage.toMillis()));
    }
  }

  /** Returns a stub whose observers run on the event loop, and so must not block. */
  ControlServiceGrpc.ControlServiceStub createStub(String member) {
    return ControlServiceGrpc.newStub(channels.apply(member))
        .withExecutor(MoreExecutors.directExecutor())
        .withMaxInboundMessageSize(RpcChannels.MAX_MESSAGE_BYTES);
  }

  /** Returns the leader's response, or throws its refusal. */
  ControlResponse executeRequest(ControlRequest.Builder request, Duration timeout) {
    request
        .setKnownPosition(positions.getPosition())
        .setRequestId(ByteString.copyFromUtf8(UUID.randomUUID().toString()));
    ControlRequest message = request.build();
    if (message.getSerializedSize() >= RpcChannels.MAX_MESSAGE_BYTES) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST,
          "The request to control has %d bytes, and a message's limit is %d"
              .formatted(message.getSerializedSize(), RpcChannels.MAX_MESSAGE_BYTES));
    }
    try (Context.CancellableContext context = Context.ROOT.withCancellation()) {
      ControlResponse response = awaitResponse(message, timeout, context);
      positions.advancePosition(response.getPosition());
      historyLost = ErrorCode.CONTROL_HISTORY_LOST.matchesError(response.getError());
      if (response.hasError()) {
        throw new ControlException(response.getError());
      }
      return response;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ControlException(ErrorCode.CONTROL_UNAVAILABLE, "Interrupted in a call to control");
    }
  }

  private ControlResponse awaitResponse(ControlRequest request, Duration timeout, Context context)
      throws InterruptedException {
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    Set<String> pending = new HashSet<>();
    long start = System.nanoTime();
    long deadline = start + timeout.toNanos();
    long nextRound = start;
    String presumedLeader = leader;
    boolean wasForwarding = forwarding;
    if (wasForwarding && start - lastProbeNanos > DIRECT_PROBE_INTERVAL_NANOS) {
      lastProbeNanos = start;
    } else if (presumedLeader != null && members.get().contains(presumedLeader)) {
      pending.add(presumedLeader);
      context.run(() -> sendRequest(presumedLeader, request, wasForwarding, replies));
      nextRound += HEDGE_DELAY_NANOS;
    }
    boolean hedged = false;
    Status lastFailure = Status.DEADLINE_EXCEEDED;
    for (long now = start; now - deadline < 0; now = System.nanoTime()) {
      if (now - start > HEDGE_DELAY_NANOS
          && INTERACTIVE_OPERATIONS.contains(request.getOperationCase())) {
        checkReachable();
      }
      if (now - nextRound >= 0 || (pending.isEmpty() && !hedged)) {
        boolean allowsForwarding = wasForwarding || now - start >= FORWARDING_DELAY_NANOS;
        for (String member : pacer.tryStartRound(now) ? members.get() : List.<String>of()) {
          if (pending.add(member)) {
            context.run(() -> sendRequest(member, request, allowsForwarding, replies));
          }
        }
        hedged = true;
        nextRound = now + RETRY_NANOS;
      }
      Reply reply = replies.poll(Math.min(nextRound - now, deadline - now), TimeUnit.NANOSECONDS);
      if (reply == null) {
        continue;
      }
      if (reply.response() != null) {
        pacer.recordResponse();
        leader = reply.member();
        forwarding = reply.response().getForwarded();
        return reply.response();
      }
      pending.remove(reply.member());
      lastFailure = reply.status();
      ErrorCode code = FINAL_FAILURES.get(lastFailure.getCode());
      if (code != null) {
        throw new ControlException(code, "Control refused: " + lastFailure.getDescription());
      }
    }
    throw new ControlException(
        ErrorCode.CONTROL_UNAVAILABLE,
        "No control leader answered %s within %d ms (last failure: %s %s)"
            .formatted(
                request.getOperationCase(),
                timeout.toMillis(),
                lastFailure.getCode(),
                lastFailure.getDescription()));
  }

  private void sendRequest(
      String member,
      ControlRequest request,
      boolean allowsForwarding,
      BlockingQueue<Reply> replies) {
    createStub(member)
        .withDeadline(Deadline.after(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .execute(
            request.toBuilder().setAllowsForwarding(allowsForwarding).build(),
            new StreamObserver<>() {
              private @Nullable ControlResponse response;

              @Override
              public void onNext(ControlResponse value) {
                response = value;
              }

              @Override
              public void onError(Throwable failure) {
                replies.add(new Reply(member, null, Status.fromThrowable(failure)));
              }

              @Override
              public void onCompleted() {
                replies.add(new Reply(member, response, Status.OK));
              }
            });
  }
}
