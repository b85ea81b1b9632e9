package org.ruvale.aggregator.standby;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import org.ruvale.aggregator.TaskHomes;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.NodeContext;
import org.ruvale.sharing.MaskStreams;
import org.ruvale.sharing.StandbyChunks;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatusRequest;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyChunkRequest;
import org.ruvale.wire.StandbyChunkServiceGrpc;
import org.ruvale.wire.StandbyShare;

/**
 * Obtains this operator's shares of a chunk: from another worker of the operator, from the site, or
 * from two other operators. So the shares survive even an operator's last disk.
 *
 * @param memory has a permit for each chunk that the worker may hold in memory, for all sites
 */
record ChunkFetcher(NodeContext context, String site, StandbyLayout layout, Semaphore memory) {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration BUSY_DELAY = Duration.ofMillis(100);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  /** Makes a chunk durable. */
  interface ChunkWriter {
    void writeChunk(StandbyChunk chunk) throws IOException;
  }

  /** Passes the shares to {@code writer}. The nodes in {@code failedSources} are tried last. */
  void fetchChunk(ChunkVersion version, Set<NodeDescriptor> failedSources, ChunkWriter writer)
      throws IOException, InterruptedException {
    Map<ByteString, Map<Integer, StandbyShare>> sharesByChunkId = new HashMap<>();
    List<String> errors = new ArrayList<>();
    Deque<NodeDescriptor> sources = new ArrayDeque<>(listSources(version, failedSources));
    while (!sources.isEmpty()) {
      NodeDescriptor source = sources.removeFirst();
      try {
        // No permit is held meanwhile, so that a node that is down delays no other site's chunks.
        probeNode(source);
        memory.acquire();
        try {
          StandbyChunk chunk = readChunk(source, createRequest(version));
          failedSources.remove(source);
          var shares = sharesByChunkId.computeIfAbsent(chunk.getChunkId(), _ -> new TreeMap<>());
          chunk.getSharesList().forEach(share -> shares.put(share.getShareIndex(), share));
          if (shares.size() == layout.getShareCount() - 1) {
            writer.writeChunk(
                chunk.toBuilder().clearShares().addAllShares(shares.values()).build());
            return;
          }
        } finally {
          memory.release();
        }
      } catch (StatusRuntimeException e) {
        Status.Code code = e.getStatus().getCode();
        if (code == Status.Code.ABORTED) {
          Thread.sleep(BUSY_DELAY);
          sources.addFirst(source);
        } else {
          errors.add(source.name() + ": " + code);
          if (code != Status.Code.NOT_FOUND) {
            failedSources.add(source);
          }
        }
      }
    }
    throw new IOException(
        "No node sent chunk %d of %s: %s".formatted(version.chunkIndex(), site, errors));
  }

  /** Returns this operator's workers that store a chunk, the first home first. */
  List<NodeDescriptor> listOwnHomes(int chunkIndex) {
    return listHomes(context.self().organization(), chunkIndex);
  }

  /** Returns whether {@code worker} answers that it has stored {@code version}. */
  boolean hasChunk(NodeDescriptor worker, ChunkVersion version) {
    try {
      probeNode(worker);
      var _ = readChunk(worker, createRequest(version).toBuilder().setIdOnly(true).build());
      return true;
    } catch (StatusRuntimeException e) {
      return false;
    }
  }

  private List<NodeDescriptor> listHomes(String operator, int chunkIndex) {
    return TaskHomes.listHomes(context.network(), operator, SiteChunk.getTask(site, chunkIndex));
  }

  /** The workers that are no homes come last; they may have been homes until recently. */
  private List<NodeDescriptor> listSources(
      ChunkVersion version, Set<NodeDescriptor> failedSources) {
    List<NodeDescriptor> replicas = new ArrayList<>(context.network().getNodes(Role.SITE, site));
    // All operators ask the same replica, which thus computes the sharing once.
    Collections.rotate(replicas, version.chunkIndex());
    Set<NodeDescriptor> sources = new LinkedHashSet<>(listOwnHomes(version.chunkIndex()));
    sources.addAll(replicas);
    layout.getOperators().forEach(x -> sources.addAll(listHomes(x, version.chunkIndex())));
    layout
        .getOperators()
        .forEach(x -> sources.addAll(context.network().getNodes(Role.AGGREGATOR, x)));
    sources.remove(context.self());
    return sources.stream()
        .sorted(Comparator.comparing(Set.copyOf(failedSources)::contains))
        .toList();
  }

  private StandbyChunkRequest createRequest(ChunkVersion version) {
    return StandbyChunkRequest.newBuilder()
        .setSite(site)
        .setLayoutId(layout.getId())
        .setChunkIndex(version.chunkIndex())
        .setRowCount(version.rowCount())
        .build();
  }

  /** A paused node would otherwise take the whole {@link #READ_TIMEOUT}. */
  private void probeNode(NodeDescriptor node) {
    var _ =
        NodeServiceGrpc.newBlockingStub(context.channels().getChannel(node))
            .withDeadlineAfter(PROBE_TIMEOUT)
            .getStatus(NodeStatusRequest.getDefaultInstance());
  }

  private StandbyChunk readChunk(NodeDescriptor source, StandbyChunkRequest request) {
    StandbyChunk chunk =
        StandbyChunkServiceGrpc.newBlockingStub(context.channels().getChannel(source))
            .withDeadlineAfter(READ_TIMEOUT)
            .readChunk(request);
    if (!chunk.getSharesList().stream().allMatch(share -> isValid(share, request))) {
      throw Status.DATA_LOSS.asRuntimeException();
    }
    return chunk;
  }

  private boolean isValid(StandbyShare share, StandbyChunkRequest request) {
    boolean isExplicit = share.getShareIndex() == layout.getExplicitShare(request.getChunkIndex());
    return layout.holdsShare(context.self().organization(), share.getShareIndex())
        && (isExplicit
            ? share.getPlanes().size()
                == layout.getPlaneCount() * StandbyChunks.getPlaneBytes(request.getRowCount())
            : share.getSeed().size() == MaskStreams.SEED_BYTES);
  }
}
