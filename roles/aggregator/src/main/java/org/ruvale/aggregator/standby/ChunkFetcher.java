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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
 * Obtains this operator's two shares of a chunk: from the site, from another worker of the
 * operator, or one from each other operator. So the shares survive even an operator's last disk.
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
        StandbyChunk chunk = readChunk(source, version);
        failedSources.remove(source);
        var shares = sharesByChunkId.computeIfAbsent(chunk.getChunkId(), _ -> new TreeMap<>());
        chunk.getSharesList().forEach(share -> shares.put(share.getShareIndex(), share));
        if (shares.size() == StandbyChunks.SHARE_COUNT - 1) {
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

  private List<NodeDescriptor> listSources(
      ChunkVersion version, Set<NodeDescriptor> failedSources) {
    List<NodeDescriptor> sources = new ArrayList<>(context.network().getNodes(Role.SITE, site));
    // All workers ask the same replica, which thus computes the sharing once.
    Collections.rotate(sources, version.chunkIndex());
    context.network().getNodes(Role.AGGREGATOR).stream()
        .filter(worker -> !worker.equals(context.self()))
        .sorted(
            Comparator.comparing(
                worker -> !worker.organization().equals(context.self().organization())))
        .forEach(sources::add);
    sources.sort(Comparator.comparing(Set.copyOf(failedSources)::contains));
    return sources;
  }

  private StandbyChunk readChunk(NodeDescriptor source, ChunkVersion version) {
    var channel = context.channels().getChannel(source);
    // A paused node would otherwise take the whole READ_TIMEOUT.
    NodeServiceGrpc.newBlockingStub(channel)
        .withDeadlineAfter(PROBE_TIMEOUT)
        .getStatus(NodeStatusRequest.getDefaultInstance());
    StandbyChunk chunk =
        StandbyChunkServiceGrpc.newBlockingStub(channel)
            .withDeadlineAfter(READ_TIMEOUT)
            .readChunk(
                StandbyChunkRequest.newBuilder()
                    .setSite(site)
                    .setLayoutId(layout.getId())
                    .setChunkIndex(version.chunkIndex())
                    .setRowCount(version.rowCount())
                    .build());
    if (!chunk.getSharesList().stream().allMatch(share -> isValid(share, version))) {
      throw Status.DATA_LOSS.asRuntimeException();
    }
    return chunk;
  }

  private boolean isValid(StandbyShare share, ChunkVersion version) {
    int operatorIndex =
        context.network().aggregatorOperators().indexOf(context.self().organization());
    boolean isExplicit = share.getShareIndex() == version.chunkIndex() % StandbyChunks.SHARE_COUNT;
    return StandbyChunks.holdsShare(operatorIndex, share.getShareIndex())
        && (isExplicit
            ? share.getPlanes().size()
                == layout.getPlaneCount() * StandbyChunks.getPlaneBytes(version.rowCount())
            : share.getSeed().size() == MaskStreams.SEED_BYTES);
  }
}
