package org.ruvale.aggregator.session;

import java.util.BitSet;
import java.util.List;
import org.ruvale.aggregator.link.PeerStream;
import org.ruvale.aggregator.link.SessionFailure;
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
      throw new SessionFailure(Kind.TRANSIENT, "The shards count a chunk of the layout twice");
    }
    chunkIndexes.set(chunkIndex);
  }

  /** Adds all shards' chunks to those of shard 0, which fails unless it then has the layout's. */
  void checkAtFirstShard(boolean isFirstShard, List<PeerStream> shardStreams) {
    for (PeerStream stream : shardStreams) {
      if (isFirstShard) {
        BitSet.valueOf(stream.receiveMessage()).stream().forEach(this::addChunk);
      } else {
        stream.sendMessage(chunkIndexes.toByteArray());
      }
    }
    if (isFirstShard && chunkIndexes.nextClearBit(0) != layoutChunkCount) {
      throw new SessionFailure(Kind.TRANSIENT, "No shard counts one of the layout's chunks");
    }
  }
}
