package org.ruvale.aggregator.session;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.layout.ChunkRows;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.wire.AggregatorPackedChunk;
import org.ruvale.wire.AggregatorRowRequest.ColumnRows;

/**
 * Some rows of one site's column, on their way to another worker.
 *
 * @param rowSets for each row set that lacks the column, the site's rows by chunk
 */
record PackedColumn(int planeCount, List<List<ChunkRows>> rowSets) {
  PackedColumn(LoadedQuery query, ColumnRows column, List<List<ChunkRows>> allRowSets) {
    this(
        query.columns().get(column.getColumnIndex()).getPlaneCount(),
        column.getRowSetIndexesList().stream().map(allRowSets::get).toList());
  }

  AggregatorPackedChunk packChunk(ChunkShare chunk, int chunkIndex) {
    ChunkShare packed = chunk.packRows(listChunkRows(chunkIndex), planeCount);
    ByteBuffer bytes = ByteBuffer.allocate(packed.words().length * Long.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(packed.words());
    return AggregatorPackedChunk.newBuilder()
        .setChunkId(packed.chunkId())
        .setChecksum(packed.checksum())
        .setWords(UnsafeByteOperations.unsafeWrap(bytes.array()))
        .build();
  }

  ChunkShare parseChunk(AggregatorPackedChunk chunk, int chunkIndex, long watermark) {
    List<ChunkRows> rows = listChunkRows(chunkIndex);
    long[] words = new long[planeCount * ChunkRows.countPackedWords(rows)];
    chunk
        .getWords()
        .asReadOnlyByteBuffer()
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(words);
    return new ChunkShare(
        chunk.getChunkId(),
        ColumnSharing.getRowCount(chunkIndex, watermark),
        words,
        chunk.getChecksum(),
        rows);
  }

  private List<ChunkRows> listChunkRows(int chunkIndex) {
    return rowSets.stream()
        .filter(chunks -> chunkIndex < chunks.size())
        .map(chunks -> chunks.get(chunkIndex))
        .toList();
  }
}
