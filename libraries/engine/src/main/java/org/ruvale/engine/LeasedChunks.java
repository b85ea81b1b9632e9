package org.ruvale.engine;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.BitSet;
import java.util.List;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.EpochLayout;
import org.ruvale.engine.layout.Shard;
import org.ruvale.engine.layout.ShardLayout;
import org.ruvale.engine.layout.Slice;
import org.ruvale.wire.ControlWatermark;

/**
 * The chunks that a lease evaluates.
 *
 * @param chunkingDigest determines the persons and the records of each chunk of the layout
 */
public record LeasedChunks(
    LoadedQuery query,
    List<Chunk> chunks,
    int layoutChunkCount,
    int batchSlotCount,
    HashCode chunkingDigest) {
  public static LeasedChunks create(LoadedQuery query, ShardLayout home, Shard leased) {
    EpochLayout layout = home.layout();
    Hasher chunking =
        Hashing.sha256()
            .newHasher()
            .putBytes(query.epoch().getContentDigest().toByteArray())
            .putBytes(query.epoch().getLayoutDigest().toByteArray())
            .putInt(layout.getBatchSlotCount());
    layout.hashChunks(chunking);
    return new LeasedChunks(
        query,
        home.chunks().stream().filter(x -> layout.containsChunk(leased, x.index())).toList(),
        layout.getChunkCount(),
        layout.getBatchSlotCount(),
        chunking.hash());
  }

  public List<ControlWatermark> watermarks() {
    return query.watermarks();
  }

  public List<Column> columns() {
    return query.columns();
  }

  public BitSet excludedSites() {
    return query.excludedSites();
  }

  LeasedChunks replaceChunks(List<Chunk> otherChunks) {
    return new LeasedChunks(query, otherChunks, layoutChunkCount, batchSlotCount, chunkingDigest);
  }

  public List<Slice> listSlices() {
    return chunks.stream().flatMap(chunk -> chunk.slices().stream()).toList();
  }
}
