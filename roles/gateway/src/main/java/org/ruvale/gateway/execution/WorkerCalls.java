package org.ruvale.gateway.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Queues;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorServiceGrpc;

/** The {@code Evaluate} calls of one attempt, and their events. One thread uses it. */
final class WorkerCalls {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  /** An event of {@code worker}. The failure of its whole call has the id 0. */
  record Event(NodeDescriptor worker, AggregatorEvent message) {}

  private final RpcChannels channels;
  private final AggregatorEvaluateRequest request;
  private final Map<NodeDescriptor, StreamObserver<AggregatorCommand>> calls = new HashMap<>();
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final Stopwatch sinceHeartbeat = Stopwatch.createStarted();
  private boolean isDebited;

  WorkerCalls(RpcChannels channels, AggregatorEvaluateRequest request) {
    this.channels = channels;
    this.request = request;
  }

  /** Opens the attempt on {@code worker}, unless it is open. */
  void openCall(NodeDescriptor worker) {
    if (!calls.containsKey(worker)) {
      var stub = AggregatorServiceGrpc.newStub(channels.getChannel(worker));
      calls.put(worker, stub.evaluate(createObserver(worker)));
      sendCommand(worker, AggregatorCommand.newBuilder().setOpen(request).build());
      if (isDebited) {
        sendCommand(worker, AggregatorCommand.newBuilder().setDebited(true).build());
      }
    }
  }

  void sendCommand(NodeDescriptor worker, AggregatorCommand command) {
    openCall(worker);
    requireNonNull(calls.get(worker)).onNext(command);
  }

  void announceDebit() {
    isDebited = true;
    broadcastCommand(AggregatorCommand.newBuilder().setDebited(true).build());
  }

  Set<NodeDescriptor> listWorkers() {
    return Set.copyOf(calls.keySet());
  }

  /** Sends the heartbeats that are due, and returns the events after at most {@code timeout}. */
  List<Event> awaitEvents(Duration timeout) {
    if (sinceHeartbeat.elapsed().compareTo(HEARTBEAT_INTERVAL) >= 0) {
      sinceHeartbeat.reset().start();
      broadcastCommand(AggregatorCommand.getDefaultInstance());
    }
    List<Event> received = new ArrayList<>();
    var _ = Queues.drainUninterruptibly(events, received, 1, timeout);
    events.drainTo(received);
    return received;
  }

  /** Ends the calls after their last commands. The workers then improve their caches. */
  void close() {
    calls.values().forEach(StreamObserver::onCompleted);
    calls.clear();
  }

  /** Makes the workers drop their cached rows of the query's columns, and ends the calls. */
  void dropRows() {
    broadcastCommand(AggregatorCommand.newBuilder().setDropsRows(true).build());
    close();
  }

  /** Aborts the calls that are open. */
  void cancel() {
    calls.values().forEach(call -> call.onError(Status.CANCELLED.asRuntimeException()));
    calls.clear();
  }

  private void broadcastCommand(AggregatorCommand command) {
    calls.values().forEach(call -> call.onNext(command));
  }

  private StreamObserver<AggregatorEvent> createObserver(NodeDescriptor worker) {
    return new StreamObserver<>() {
      @Override
      public void onNext(AggregatorEvent message) {
        events.add(new Event(worker, message));
      }

      @Override
      public void onError(Throwable error) {
        Status status = Status.fromThrowable(error);
        String reason = status.getCode() + ": " + status.getDescription();
        onNext(AggregatorEvent.newBuilder().setFailure(createFailure(worker, reason)).build());
      }

      @Override
      public void onCompleted() {}
    };
  }

  static AggregatorFailure createFailure(NodeDescriptor worker, String reason) {
    return AggregatorFailure.newBuilder()
        .setWorker(worker.name())
        .setMessage(worker.name() + ": " + reason)
        .build();
  }
}
