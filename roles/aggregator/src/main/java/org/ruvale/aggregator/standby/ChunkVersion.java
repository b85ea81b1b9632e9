package org.ruvale.aggregator.standby;

import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.sharing.ColumnSharing;

/** The first {@code rowCount} rows of a chunk. Each version is shared under its own masks. */
record ChunkVersion(int chunkIndex, int rowCount) {
  /** Returns the versions that hold exactly the rows below {@code watermark}. */
  static List<ChunkVersion> listVersions(long watermark) {
    return IntStream.range(0, ColumnSharing.getChunkCount(watermark))
        .mapToObj(index -> new ChunkVersion(index, ColumnSharing.getRowCount(index, watermark)))
        .toList();
  }
}
