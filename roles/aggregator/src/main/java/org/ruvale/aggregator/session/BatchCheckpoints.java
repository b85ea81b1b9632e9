package org.ruvale.aggregator.session;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.circuit.QueryCircuit.BatchResult;
import org.ruvale.circuit.tally.UnitPlanes;

/**
 * This worker's shares of recently finished batches. A rerun on the same triple skips their chunks,
 * so a lost or slow triple costs the other triples none of their finished work. Thread-safe.
 */
public final class BatchCheckpoints {
  private static final Duration RETENTION = Duration.ofSeconds(30);
  private static final int OVERHEAD_BYTES = 1024;

  /**
   * One finished batch.
   *
   * @param id equal exactly on the three workers that computed it together
   * @param chunkIndexes in the layout
   */
  record Checkpoint(long id, Set<Integer> chunkIndexes, BatchResult result) {}

  private record Key(HashCode executionDigest, long checkpointId) {}

  private final Cache<Key, Checkpoint> cache;

  public BatchCheckpoints(long maxBytes, Ticker ticker) {
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .ticker(ticker)
            .expireAfterWrite(RETENTION)
            .maximumWeight(maxBytes)
            .weigher((Key _, Checkpoint checkpoint) -> countBytes(checkpoint.result()))
            .build();
  }

  void addCheckpoint(HashCode executionDigest, Checkpoint checkpoint) {
    cache.put(new Key(executionDigest, checkpoint.id()), checkpoint);
  }

  /** Returns an execution's checkpoints in the order of their ids. */
  List<Checkpoint> listCheckpoints(HashCode executionDigest) {
    return cache.asMap().entrySet().stream()
        .filter(entry -> entry.getKey().executionDigest().equals(executionDigest))
        .map(Map.Entry::getValue)
        .sorted(Comparator.comparingLong(Checkpoint::id))
        .toList();
  }

  void removeCheckpoints() {
    cache.invalidateAll();
  }

  /**
   * Returns those of {@code offered} that both peers hold too, and that cover each of {@code
   * chunkIndexes} at most once and no other chunk. The three workers get the same list.
   */
  static List<Checkpoint> selectCheckpoints(
      List<Checkpoint> offered, List<List<Long>> idsByPeer, Set<Integer> chunkIndexes) {
    Set<Integer> uncoveredIndexes = new HashSet<>(chunkIndexes);
    List<Checkpoint> selected = new ArrayList<>();
    for (Checkpoint checkpoint : offered) {
      if (idsByPeer.stream().allMatch(ids -> ids.contains(checkpoint.id()))
          && uncoveredIndexes.containsAll(checkpoint.chunkIndexes())) {
        uncoveredIndexes.removeAll(checkpoint.chunkIndexes());
        selected.add(checkpoint);
      }
    }
    return selected;
  }

  private static int countBytes(BatchResult result) {
    long unitBytes = result.units().stream().mapToLong(UnitPlanes::countBytes).sum();
    return Math.clamp(
        OVERHEAD_BYTES + (long) Long.BYTES * result.totals().length + unitBytes,
        0,
        Integer.MAX_VALUE);
  }
}
