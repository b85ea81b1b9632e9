package org.ruvale.aggregator.column;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.PlaneView;
import org.ruvale.engine.layout.SourceChunk;

/**
 * One site's shares, in row order, of every row below its watermark.
 *
 * @param chunksByColumn for each requested column, all of its chunks
 */
public record SiteContribution(int sitePosition, List<List<ChunkShare>> chunksByColumn) {
  /** Returns for each column a digest that is equal at two holders whose shares belong together. */
  public List<ByteString> listChunkDigests() {
    List<ByteString> digests = new ArrayList<>();
    for (List<ChunkShare> chunks : chunksByColumn) {
      Hasher hasher = Hashing.sha256().newHasher();
      chunks.forEach(chunk -> hasher.putBytes(chunk.chunkId().toByteArray()));
      digests.add(ByteString.copyFrom(hasher.hash().asBytes()));
    }
    return digests;
  }

  /** Returns the contribution of some of the {@code requested} columns. */
  public SiteContribution selectColumns(List<Column> requested, List<Column> selected) {
    return new SiteContribution(
        sitePosition,
        selected.stream().map(x -> chunksByColumn.get(requested.indexOf(x))).toList());
  }

  /** Returns each chunk with the planes of all {@code columns}, which are the requested ones. */
  public List<SourceChunk> listSourceChunks(List<Column> columns) {
    List<SourceChunk> chunks = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < chunksByColumn.getFirst().size(); chunkIndex++) {
      List<PlaneView> planes = new ArrayList<>();
      for (int column = 0; column < columns.size(); column++) {
        for (int plane = 0; plane < columns.get(column).getPlaneCount(); plane++) {
          planes.add(chunksByColumn.get(column).get(chunkIndex).getPlane(plane));
        }
      }
      chunks.add(new SourceChunk(sitePosition, chunkIndex, planes));
    }
    return chunks;
  }
}
