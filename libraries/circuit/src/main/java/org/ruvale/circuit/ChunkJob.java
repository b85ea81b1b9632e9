package org.ruvale.circuit;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.circuit.compact.Route;
import org.ruvale.mpc.compact.PlaneTable;
import org.ruvale.mpc.compact.ShuffleCompaction;

/**
 * A selected chunk and how it is evaluated.
 *
 * @param capacity null if none was opened; the route is then dense
 * @param groupSeed equal on the three parties, and unknown to researchers
 */
public record ChunkJob(Chunk chunk, Route route, @Nullable Capacity capacity, long groupSeed) {
  public static ChunkJob createDense(Chunk chunk) {
    return new ChunkJob(chunk, Route.DENSE, null, 0);
  }

  /** Returns the words of persons after the route's compactions, unless one of them overflows. */
  int countOutputWords() {
    if (route.shuffleStage() != Route.ShuffleStage.NONE) {
      return ShuffleCompaction.countOutputWords(requireNonNull(capacity).value());
    }
    return route.schedule() == null ? chunk.wordCount() : route.schedule().countOutputWords();
  }

  ChunkJob withTable(PlaneTable compacted) {
    return withChunk(chunk.withTable(compacted));
  }

  ChunkJob withChunk(Chunk newChunk) {
    return new ChunkJob(newChunk, route, capacity, groupSeed);
  }
}
