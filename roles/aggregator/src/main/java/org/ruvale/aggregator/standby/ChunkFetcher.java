package org.ruvale.aggregator.standby;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
 */
record ChunkFetcher(NodeContext context, String site, StandbyLayout layout) {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  /** Returns the sharing, after it has tried the nodes in {@code failedSources} last. */
  StandbyChunk fetchChunk(ChunkVersion version, Set<NodeDescriptor> failedSources)
      throws IOException {
    Map<ByteString, Map<Integer, StandbyShare>> sharesByChunkId = new HashMap<>();
    List<String> errors = new ArrayList<>();
    for (NodeDescriptor source : listSources(version, failedSources)) {
      try {
        StandbyChunk chunk = readChunk(source, createRequest(version));
        failedSources.remove(source);
        var shares = sharesByChunkId.computeIfAbsent(chunk.getChunkId(), _ -> new TreeMap<>());
        chunk.getSharesList().forEach(share -> shares.put(share.getShareIndex(), share));
        if (shares.size() == layout.getShareCount() - 1) {
          return chunk.toBuilder().clearShares().addAllShares(shares.values()).build();
        }
      } catch (StatusRuntimeException e) {
        errors.add(source.name() + ": " + e.getStatus().getCode());
        if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
          failedSources.add(source);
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

  private StandbyChunk readChunk(NodeDescriptor source, StandbyChunkRequest request) {
    var channel = context.channels().getChannel(source);
    // A paused node would otherwise take the whole READ_TIMEOUT.
    NodeServiceGrpc.newBlockingStub(channel)
        .withDeadlineAfter(PROBE_TIMEOUT)
        .getStatus(NodeStatusRequest.getDefaultInstance());
    StandbyChunk chunk =
        StandbyChunkServiceGrpc.newBlockingStub(channel)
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
