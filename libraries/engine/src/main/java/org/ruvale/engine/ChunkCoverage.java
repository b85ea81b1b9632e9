package org.ruvale.engine;

import java.util.BitSet;
import java.util.List;
import org.ruvale.transport.PeerStream;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/** Checks that the sums of an attempt count each chunk of the layout exactly once. */
final class ChunkCoverage {
  private final int layoutChunkCount;
  private final BitSet chunkIndexes = new BitSet();

  ChunkCoverage(int layoutChunkCount) {
    this.layoutChunkCount = layoutChunkCount;
  }

  void addChunk(int chunkIndex) {
    if (chunkIndexes.get(chunkIndex)) {
      throw new SessionFailure(Kind.TRANSIENT, "The leases count a chunk of the layout twice");
    }
    chunkIndexes.set(chunkIndex);
  }

  /**
   * Adds all triples' chunks to those of the first triple, which fails unless it then has the
   * layout's.
   */
  void checkAtFirstTriple(boolean isFirstTriple, List<PeerStream> sumStreams) {
    for (PeerStream stream : sumStreams) {
      if (isFirstTriple) {
        BitSet.valueOf(stream.receiveMessage()).stream().forEach(this::addChunk);
      } else {
        stream.sendMessage(chunkIndexes.toByteArray());
      }
    }
    if (isFirstTriple && chunkIndexes.nextClearBit(0) != layoutChunkCount) {
      throw new SessionFailure(Kind.TRANSIENT, "No lease counts one of the layout's chunks");
    }
  }
}
