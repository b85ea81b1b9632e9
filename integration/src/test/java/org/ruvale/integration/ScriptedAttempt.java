package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorLease;
import org.ruvale.wire.AggregatorRelease;
import org.ruvale.wire.AggregatorServiceGrpc;
import org.ruvale.wire.AggregatorTriple;

/** Plays the gateway in one attempt. It claims at once that the debit is committed. */
final class ScriptedAttempt implements AutoCloseable {
  private static final Random IDS = new Random(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Three workers in party order, and their leases. */
  record Part(List<NodeDescriptor> triple, List<Long> leaseIds) {}

  private final RpcChannels channels;
  private final Function<NodeDescriptor, AggregatorEvaluateRequest> getRequest;
  private final long attemptId = IDS.nextLong();
  private final Map<NodeDescriptor, StreamObserver<AggregatorCommand>> calls = new HashMap<>();
  private final Map<NodeDescriptor, Queue<AggregatorEvent>> events = new HashMap<>();
  private final CompletableFuture<Void> callFailure = new CompletableFuture<>();

  ScriptedAttempt(
      RpcChannels channels, Function<NodeDescriptor, AggregatorEvaluateRequest> getRequest) {
    this.channels = channels;
    this.getRequest = getRequest;
  }

  /** Returns the tasks whose index modulo {@code modulus} is {@code remainder}. */
  static BitSet selectTasks(int modulus, int remainder) {
    BitSet tasks = new BitSet();
    for (int task = remainder; task < TaskPlacement.TASK_COUNT; task += modulus) {
      tasks.set(task);
    }
    return tasks;
  }

  Part grantLease(List<NodeDescriptor> triple, BitSet tasks, List<List<NodeDescriptor>> rowOwners) {
    var lease =
        AggregatorLease.newBuilder()
            .setId(IDS.nextLong())
            .setTriple(createTriple(triple))
            .setTasks(ByteString.copyFrom(tasks.toByteArray()))
            .setHomeTasks(ByteString.copyFrom(TaskPlacement.createAllTasks().toByteArray()))
            .addAllRowOwners(rowOwners.stream().map(ScriptedAttempt::createTriple).toList());
    triple.forEach(
        worker -> getCall(worker).onNext(AggregatorCommand.newBuilder().setLease(lease).build()));
    rowOwners.forEach(owner -> owner.forEach(this::getCall));
    return new Part(triple, List.of(lease.getId()));
  }

  /** Divides all tasks among {@code triples}, which also own the rows. */
  List<Part> grantLeases(List<List<NodeDescriptor>> triples) {
    return IntStream.range(0, triples.size())
        .mapToObj(i -> grantLease(triples.get(i), selectTasks(triples.size(), i), triples))
        .toList();
  }

  /**
   * Waits until the part's first lease has evaluated or failed, and returns each worker's event.
   */
  List<AggregatorEvent> awaitLease(Part part) {
    return awaitEvents(part.triple(), part.leaseIds().getFirst());
  }

  /** Names the winners, and returns the first triple's outputs or failures. */
  List<AggregatorEvent> runRelease(List<Part> winners) {
    return awaitEvents(winners.getFirst().triple(), startRelease(winners));
  }

  /**
   * A release waits for a failed lease until it is revoked. This revokes it after {@code delay}.
   */
  List<AggregatorEvent> runRelease(List<Part> winners, Duration delay) {
    long id = startRelease(winners);
    Uninterruptibles.sleepUninterruptibly(delay);
    calls
        .values()
        .forEach(call -> call.onNext(AggregatorCommand.newBuilder().setRevokedId(id).build()));
    return awaitEvents(winners.getFirst().triple(), id);
  }

  private long startRelease(List<Part> winners) {
    var release = AggregatorRelease.newBuilder().setId(IDS.nextLong());
    for (Part part : winners) {
      release
          .addPartsBuilder()
          .setTriple(createTriple(part.triple()))
          .addAllLeaseIds(part.leaseIds());
    }
    AggregatorCommand command = AggregatorCommand.newBuilder().setRelease(release).build();
    winners.forEach(part -> part.triple().forEach(worker -> getCall(worker).onNext(command)));
    return release.getId();
  }

  long[] computeOutput(List<Part> winners) {
    winners.forEach(part -> assertThat(awaitLease(part)).allMatch(AggregatorEvent::hasEvaluated));
    List<AggregatorEvent> shares = runRelease(winners);
    long[] output = new long[shares.getFirst().getOutput().getOwnShareCount()];
    for (AggregatorEvent share : shares) {
      assertThat(share.getFailure().getMessage()).isEmpty();
      Arrays.setAll(output, i -> output[i] ^ share.getOutput().getOwnShare(i));
    }
    return output;
  }

  @Override
  public void close() {
    calls.values().forEach(StreamObserver::onCompleted);
  }

  /** Throws the status with which a worker has ended its call. */
  private List<AggregatorEvent> awaitEvents(List<NodeDescriptor> workers, long id) {
    for (Stopwatch duration = Stopwatch.createStarted(); ; ) {
      callFailure.getNow(null);
      List<AggregatorEvent> found =
          workers.stream()
              .flatMap(worker ->
                  events.get(worker).stream()
                      .filter(x -> x.getId() == id && !x.hasFetched() && !x.hasProgress())
                      .limit(1))
              .toList();
      if (found.size() == workers.size()) {
        return found;
      }
      assertThat(duration.elapsed()).isLessThan(TIMEOUT);
      calls.values().forEach(call -> call.onNext(AggregatorCommand.getDefaultInstance()));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  private StreamObserver<AggregatorCommand> getCall(NodeDescriptor worker) {
    return calls.computeIfAbsent(worker, this::openCall);
  }

  private StreamObserver<AggregatorCommand> openCall(NodeDescriptor worker) {
    Queue<AggregatorEvent> received = new ConcurrentLinkedQueue<>();
    events.put(worker, received);
    StreamObserver<AggregatorCommand> call =
        AggregatorServiceGrpc.newStub(channels.getChannel(worker))
            .withWaitForReady()
            .evaluate(
                new StreamObserver<>() {
                  @Override
                  public void onNext(AggregatorEvent event) {
                    received.add(event);
                  }

                  @Override
                  public void onError(Throwable error) {
                    callFailure.completeExceptionally(error);
                  }

                  @Override
                  public void onCompleted() {}
                });
    var request = getRequest.apply(worker).toBuilder().setAttemptId(attemptId);
    call.onNext(AggregatorCommand.newBuilder().setOpen(request).build());
    call.onNext(AggregatorCommand.newBuilder().setDebited(true).build());
    return call;
  }

  private static AggregatorTriple createTriple(List<NodeDescriptor> workers) {
    return AggregatorTriple.newBuilder()
        .addAllWorkers(workers.stream().map(NodeDescriptor::name).toList())
        .build();
  }
}
