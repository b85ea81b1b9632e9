package org.ruvale.aggregator.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.layout.Chunk;
import org.ruvale.aggregator.layout.RowSet;
import org.ruvale.aggregator.layout.ShardLayout;
import org.ruvale.aggregator.layout.Slice;
import org.ruvale.config.NetworkConfig;
import org.ruvale.query.CompiledQuery;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;

/**
 * What a session computes, as this worker has derived it from the query's text and from control.
 *
 * @param chunks those of this worker's shard
 * @param rowSets the site rows of those chunks
 * @param chunkingDigest determines the persons and the records of each chunk of the layout
 * @param watermarks of the required sites that have rows
 * @param excludedSites the positions of the other sites that have rows
 * @param digest equal on all workers of all shards, or else the attempt fails
 */
public record Task(
    AggregatorEvaluateRequest request,
    CompiledQuery query,
    ControlEpoch epoch,
    List<Chunk> chunks,
    List<RowSet> rowSets,
    int layoutChunkCount,
    int batchSlotCount,
    HashCode chunkingDigest,
    List<Column> columns,
    List<ControlWatermark> watermarks,
    BitSet excludedSites,
    ByteString digest) {

  static Task create(
      AggregatorEvaluateRequest request,
      CompiledQuery query,
      ControlEpoch epoch,
      ShardLayout shard,
      NetworkConfig network) {

    List<ControlWatermark> sitesWithRows =
        epoch.getWatermarksList().stream()
            .filter(site -> site.getRowCount() > 0 && !site.getExcluded())
            .toList();
    List<ControlWatermark> watermarks =
        sitesWithRows.stream()
            .filter(site -> query.plan().sites().contains(site.getSite()))
            .toList();
    BitSet excludedSites = new BitSet();
    sitesWithRows.stream()
        .filter(site -> !watermarks.contains(site))
        .forEach(site -> excludedSites.set(network.getSitePosition(site.getSite())));
    Hasher chunking =
        Hashing.sha256()
            .newHasher()
            .putBytes(epoch.getContentDigest().toByteArray())
            .putBytes(epoch.getLayoutDigest().toByteArray())
            .putInt(shard.layout().getBatchSlotCount());
    shard.layout().hashChunks(chunking);
    HashCode chunkingDigest = chunking.hash();
    var hasher =
        Hashing.sha256()
            .newHasher()
            .putBytes(query.plan().digest().asBytes())
            .putLong(epoch.getNumber())
            .putBytes(chunkingDigest.asBytes())
            .putString(excludedSites.toString(), UTF_8)
            .putBytes(request.toByteArray());
    return new Task(
        request,
        query,
        epoch,
        shard.chunks(),
        shard.rowSets(),
        shard.layout().getChunkCount(),
        shard.layout().getBatchSlotCount(),
        chunkingDigest,
        query.plan().columns().stream().map(Column::create).toList(),
        watermarks,
        excludedSites,
        ByteString.copyFrom(hasher.hash().asBytes()));
  }

  /** Returns what the attempts have in common that can reuse each other's batches. */
  HashCode computeExecutionDigest() {
    return Hashing.sha256()
        .newHasher()
        .putLong(request.getExecutionId())
        .putBytes(query.plan().digest().asBytes())
        .putBytes(chunkingDigest.asBytes())
        .putString(excludedSites.toString(), UTF_8)
        .putString(request.getQueryId(), UTF_8)
        .hash();
  }

  /** Returns this task without the chunks at {@code chunkIndexes} of the layout. */
  Task omitChunks(Set<Integer> chunkIndexes) {
    return new Task(
        request,
        query,
        epoch,
        chunks.stream().filter(chunk -> !chunkIndexes.contains(chunk.index())).toList(),
        rowSets,
        layoutChunkCount,
        batchSlotCount,
        chunkingDigest,
        columns,
        watermarks,
        excludedSites,
        digest);
  }

  List<Slice> listSlices() {
    return chunks.stream().flatMap(chunk -> chunk.slices().stream()).toList();
  }
}
