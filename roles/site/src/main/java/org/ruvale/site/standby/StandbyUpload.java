package org.ruvale.site.standby;

import static org.ruvale.sharing.ColumnSharing.CHUNK_ROWS;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.ruvale.config.Committee;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.NodeContext;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.wire.StandbyStoreRequest;
import org.ruvale.wire.StandbyStoreResponse;
import org.ruvale.wire.StandbyStoreServiceGrpc;

/** Has the workers fetch and store the site's new chunks, once. */
final class StandbyUpload {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final StandbyLayout layout;
  private final BooleanSupplier isLayoutActive;
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();

  private record Reply(NodeDescriptor worker, StandbyStoreResponse response) {}

  /** {@code isLayoutActive} is false once another replica has replaced {@code layout}. */
  StandbyUpload(NodeContext context, StandbyLayout layout, BooleanSupplier isLayoutActive) {
    this.context = context;
    this.layout = layout;
    this.isLayoutActive = isLayoutActive;
  }

  /**
   * Returns once every worker that responds has stored its chunks below {@code watermark}, and
   * three operators have each chunk from the row {@code firstRow} on. A worker that was down later
   * copies its chunks from the site or from other workers.
   */
  void storeRows(long firstRow, long watermark) throws IOException, InterruptedException {
    var request =
        StandbyStoreRequest.newBuilder().setLayoutId(layout.getId()).setWatermark(watermark);
    List<NodeDescriptor> workers =
        context.network().getNodes(Role.AGGREGATOR).stream()
            .filter(worker -> layout.getOperators().contains(worker.organization()))
            .toList();
    List<Reply> firstHomes = awaitWorkers(workers, request.setFirstHomeOnly(true).build());
    Map<String, BitSet> chunksByOperator = new HashMap<>();
    for (Reply reply :
        awaitWorkers(
            firstHomes.stream().map(Reply::worker).toList(),
            request.setFirstHomeOnly(false).build())) {
      chunksByOperator
          .computeIfAbsent(reply.worker().organization(), _ -> new BitSet())
          .or(BitSet.valueOf(reply.response().getStoredChunks().toByteArray()));
    }
    int endChunk = ColumnSharing.getChunkCount(watermark);
    for (int chunk = (int) (firstRow / CHUNK_ROWS); chunk < endChunk; chunk++) {
      List<String> operators = listOperators(chunksByOperator, chunk);
      if (operators.size() < Committee.SIZE) {
        throw new IOException(
            "Only the workers of %s store standby chunk %d, which needs %d operators: %s"
                .formatted(operators, chunk, Committee.SIZE, errors));
      }
    }
  }

  private static List<String> listOperators(Map<String, BitSet> chunksByOperator, int chunk) {
    return chunksByOperator.entrySet().stream()
        .filter(entry -> entry.getValue().get(chunk))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Repeats {@code request} until each worker has finished or failed, and returns the former. */
  private List<Reply> awaitWorkers(List<NodeDescriptor> workers, StandbyStoreRequest request)
      throws IOException, InterruptedException {
    List<Reply> finished = new ArrayList<>();
    List<NodeDescriptor> pending = workers;
    while (!pending.isEmpty()) {
      if (!isLayoutActive.getAsBoolean()) {
        throw new IOException("Another replica has changed the standby settings");
      }
      List<Reply> replies =
          pending.stream()
              .gather(Gatherers.mapConcurrent(pending.size(), x -> callWorker(x, request)))
              .flatMap(List::stream)
              .toList();
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      replies.stream().filter(x -> x.response().getDurable()).forEach(finished::add);
      pending =
          replies.stream().filter(x -> !x.response().getDurable()).map(Reply::worker).toList();
    }
    return finished;
  }

  /** Returns the worker's reply, or none after an error. */
  private List<Reply> callWorker(NodeDescriptor worker, StandbyStoreRequest request) {
    try {
      return List.of(
          new Reply(
              worker,
              StandbyStoreServiceGrpc.newBlockingStub(context.channels().getChannel(worker))
                  .withDeadlineAfter(CALL_TIMEOUT)
                  .storeRows(request)));
    } catch (StatusRuntimeException e) {
      errors.add(worker.name() + ": " + e.getStatus().getCode());
      return List.of();
    }
  }
}
