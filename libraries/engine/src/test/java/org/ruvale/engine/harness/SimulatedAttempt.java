package org.ruvale.engine.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.GatewayLink;
import org.ruvale.engine.QueryAttempt;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorLease;
import org.ruvale.wire.AggregatorRelease;
import org.ruvale.wire.AggregatorTriple;

/** Plays the gateway in one attempt on a {@link SimulatedCluster}. One thread uses it. */
public final class SimulatedAttempt implements AutoCloseable {
  private static final AtomicLong LAST_ID = new AtomicLong();
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A lease, or the first triple of a release. */
  public record Part(long id, List<NodeDescriptor> triple) {}

  /** {@code isFetch} separates a lease's first event from its outcome. */
  private record EventKey(long id, NodeDescriptor worker, boolean isFetch) {}

  private final SimulatedCluster cluster;
  private final AggregatorEvaluateRequest request;
  private final Map<NodeDescriptor, QueryAttempt> attempts = new HashMap<>();
  private final Map<EventKey, CompletableFuture<AggregatorEvent>> events =
      new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final Queue<Double> progressShares = new ConcurrentLinkedQueue<>();
  private boolean isDebitAnnounced;

  SimulatedAttempt(SimulatedCluster cluster, AggregatorEvaluateRequest request) {
    this.cluster = cluster;
    this.request = request;
  }

  static long createId() {
    return LAST_ID.incrementAndGet();
  }

  /** Returns the tasks whose index modulo {@code modulus} is {@code remainder}. */
  public static BitSet selectTasks(int modulus, int remainder) {
    BitSet tasks = new BitSet();
    IntStream.iterate(remainder, task -> task < TaskPlacement.TASK_COUNT, task -> task + modulus)
        .forEach(tasks::set);
    return tasks;
  }

  public Part grantLease(List<NodeDescriptor> triple, BitSet tasks) {
    var lease =
        AggregatorLease.newBuilder()
            .setId(createId())
            .setTriple(createTriple(triple))
            .setTasks(ByteString.copyFrom(tasks.toByteArray()));
    sendCommand(triple, AggregatorCommand.newBuilder().setLease(lease));
    return new Part(lease.getId(), triple);
  }

  /** Deals all tasks to {@code triples} in turn. */
  public List<Part> grantLeases(List<List<NodeDescriptor>> triples) {
    return IntStream.range(0, triples.size())
        .mapToObj(index -> grantLease(triples.get(index), selectTasks(triples.size(), index)))
        .toList();
  }

  public Part startRelease(List<Part> winners) {
    var release = AggregatorRelease.newBuilder().setId(createId());
    Map<List<NodeDescriptor>, AggregatorRelease.Part.Builder> parts = new LinkedHashMap<>();
    for (Part lease : winners) {
      parts
          .computeIfAbsent(
              lease.triple(), x -> release.addPartsBuilder().setTriple(createTriple(x)))
          .addLeaseIds(lease.id());
    }
    parts.keySet().forEach(x -> sendCommand(x, AggregatorCommand.newBuilder().setRelease(release)));
    return new Part(release.getId(), winners.getFirst().triple());
  }

  public void revokeSession(Part part) {
    sendCommand(part.triple(), AggregatorCommand.newBuilder().setRevokedId(part.id()));
  }

  public void debitQuery() {
    cluster.recordDebit(request.getQueryId());
    announceDebit();
  }

  /** Claims a debit, whether or not the ledger has it. */
  public void announceDebit() {
    isDebitAnnounced = true;
    sendCommand(attempts.keySet(), AggregatorCommand.newBuilder().setDebited(true));
  }

  /** Waits until the lease needs no site any more. */
  public void awaitFetch(Part lease) {
    assertThat(awaitEvents(lease, true)).allMatch(AggregatorEvent::hasFetched);
  }

  /** Returns whether a worker has reported that the lease needs no site any more, or has failed. */
  public boolean hasFetched(Part lease) {
    return lease.triple().stream().anyMatch(x -> getEvent(lease.id(), x, true).isDone());
  }

  /** Returns each worker's first event after the fetch: its sum, its output or its failure. */
  public List<AggregatorEvent> awaitOutcome(Part part) {
    return awaitEvents(part, false);
  }

  public long[] awaitOutput(Part release) {
    List<AggregatorEvent> shares = awaitOutcome(release);
    assertThat(shares).allMatch(AggregatorEvent::hasOutput);
    long[] output = new long[shares.getFirst().getOutput().getOwnShareCount()];
    for (AggregatorEvent share : shares) {
      Arrays.setAll(output, index -> output[index] ^ share.getOutput().getOwnShare(index));
    }
    return output;
  }

  public List<Double> listProgressShares() {
    return List.copyOf(progressShares);
  }

  /** Ends the calls as a gateway's crash does. */
  public void cancel() {
    end.complete(false);
  }

  @Override
  public void close() {
    end.complete(true);
  }

  private List<AggregatorEvent> awaitEvents(Part part, boolean isFetch) {
    return part.triple().stream()
        .map(worker -> getEvent(part.id(), worker, isFetch).copy())
        .map(event -> event.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join())
        .toList();
  }

  private CompletableFuture<AggregatorEvent> getEvent(
      long id, NodeDescriptor worker, boolean isFetch) {
    return events.computeIfAbsent(
        new EventKey(id, worker, isFetch), _ -> new CompletableFuture<>());
  }

  private void sendCommand(Collection<NodeDescriptor> workers, AggregatorCommand.Builder command) {
    workers.forEach(
        x -> attempts.computeIfAbsent(x, this::openAttempt).handleCommand(command.build()));
  }

  private QueryAttempt openAttempt(NodeDescriptor worker) {
    QueryAttempt attempt =
        cluster.openAttempt(
            worker,
            request,
            new GatewayLink() {
              @Override
              public CompletableFuture<Boolean> getEnd() {
                return end;
              }

              @Override
              public void sendEvent(long id, AggregatorEvent.Builder event) {
                if (event.hasProgress()) {
                  progressShares.add(event.getProgress());
                  return;
                }
                getEvent(id, worker, event.hasFetched()).complete(event.build());
                getEvent(id, worker, true).complete(event.build());
              }
            });
    if (isDebitAnnounced) {
      attempt.handleCommand(AggregatorCommand.newBuilder().setDebited(true).build());
    }
    return attempt;
  }

  private static AggregatorTriple createTriple(List<NodeDescriptor> workers) {
    return AggregatorTriple.newBuilder()
        .addAllWorkers(Lists.transform(workers, NodeDescriptor::name))
        .build();
  }
}
