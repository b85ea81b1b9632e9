package org.ruvale.aggregator.session;

import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.layout.ChunkRows;
import org.ruvale.aggregator.link.PeerStream;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.wire.AggregatorPackedColumn;
import org.ruvale.wire.AggregatorRowRequest.ColumnRows;

/**
 * The transfer of some rows of one site's column to another shard.
 *
 * @param rowSets for each row set that lacks the column, the site's rows by chunk
 */
record PackedColumn(int planeCount, List<List<ChunkRows>> rowSets) {
  PackedColumn(Task task, ColumnRows column, List<List<ChunkRows>> allRowSets) {
    this(
        task.columns().get(column.getColumnIndex()).getPlaneCount(),
        column.getRowSetIndexesList().stream().map(allRowSets::get).toList());
  }

  /** Packs and sends all chunks of the column, and returns the packed size in bytes. */
  long sendChunks(PeerStream stream, List<ChunkShare> chunks) {
    List<ChunkShare> packed =
        IntStream.range(0, chunks.size())
            .mapToObj(index -> chunks.get(index).packRows(listChunkRows(index), planeCount))
            .toList();
    var header = AggregatorPackedColumn.newBuilder();
    packed.forEach(chunk -> header.addChunkIds(chunk.chunkId()).addChecksums(chunk.checksum()));
    stream.sendMessage(header.build().toByteArray());
    packed.forEach(chunk -> stream.send(MemorySegment.ofArray(chunk.words())));
    return packed.stream().mapToLong(chunk -> (long) chunk.words().length * Long.BYTES).sum();
  }

  List<ChunkShare> receiveChunks(PeerStream stream, long watermark)
      throws InvalidProtocolBufferException {
    AggregatorPackedColumn header = AggregatorPackedColumn.parseFrom(stream.receiveMessage());
    List<ChunkShare> chunks = new ArrayList<>();
    for (int index = 0; index < ColumnSharing.getChunkCount(watermark); index++) {
      List<ChunkRows> rows = listChunkRows(index);
      long[] words = new long[planeCount * ChunkRows.countPackedWords(rows)];
      stream.receive(MemorySegment.ofArray(words));
      chunks.add(
          new ChunkShare(
              header.getChunkIds(index),
              ColumnSharing.getRowCount(index, watermark),
              words,
              header.getChecksums(index),
              rows));
    }
    return chunks;
  }

  private List<ChunkRows> listChunkRows(int chunkIndex) {
    return rowSets.stream()
        .filter(chunks -> chunkIndex < chunks.size())
        .map(chunks -> chunks.get(chunkIndex))
        .toList();
  }
}
