package org.ruvale.aggregator.layout;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * One triple's part of a query. Slices and sites are dealt to the triples by consecutive keys. The
 * parts have equally many keys, and adding or losing a triple moves only the keys of that triple.
 *
 * @param tripleCount the triples in the gateway's network description
 * @param triplePositions for each shard of the query, the position of its triple among those
 * @param halvingCounts for each shard, how often its part is halved; 0 for at least one
 * @param index this shard's index in {@code triplePositions}
 */
public record Shard(
    int tripleCount, List<Integer> triplePositions, List<Integer> halvingCounts, int index) {
  public static final int MAX_HALVING_COUNT = 8;

  public static final int KEY_COUNT = 4096;

  private static final Map<Integer, int[]> HOME_POSITIONS = new ConcurrentHashMap<>();

  /** The only shard of a query. */
  public static final Shard WHOLE = new Shard(1, List.of(0), 0);

  /** Creates one of equal shards. */
  public Shard(int tripleCount, List<Integer> triplePositions, int index) {
    this(tripleCount, triplePositions, Collections.nCopies(triplePositions.size(), 0), index);
  }

  /** Returns the shard of the triple at {@code position} in a query on all triples. */
  public static Shard createHome(int tripleCount, int position) {
    return new Shard(tripleCount, IntStream.range(0, tripleCount).boxed().toList(), position);
  }

  /** Returns the index of the shard that has the non-negative {@code key}. */
  public int getOwnerIndex(int key) {
    int[] homePositions = HOME_POSITIONS.computeIfAbsent(tripleCount, Shard::dealKeys);
    int position = homePositions[key % KEY_COUNT];
    int homeIndex = triplePositions.indexOf(position);
    if (homeIndex >= 0 && halvingCounts.get(homeIndex) == 0) {
      return homeIndex;
    }
    long rank =
        Arrays.stream(homePositions, 0, key % KEY_COUNT).filter(other -> other == position).count();
    if (homeIndex >= 0) {
      int divisor = 1 << halvingCounts.get(homeIndex);
      if (rank % divisor == 0) {
        return homeIndex;
      }
      rank -= Math.ceilDiv(rank, divisor);
    }
    int[] fullIndexes =
        IntStream.range(0, halvingCounts.size()).filter(i -> halvingCounts.get(i) == 0).toArray();
    return fullIndexes[(int) ((rank + position) % fullIndexes.length)];
  }

  /**
   * The n-th triple takes one of every n consecutive keys, from the triple that has most so far.
   */
  private static int[] dealKeys(int tripleCount) {
    int[] positions = new int[KEY_COUNT];
    for (int added = 1; added < tripleCount; added++) {
      int[] keyCounts = new int[added];
      for (int start = 0; start + added < KEY_COUNT; start += added + 1) {
        int takenKey = start;
        for (int key = start; key <= start + added; key++) {
          keyCounts[positions[key]]++;
          takenKey = keyCounts[positions[key]] >= keyCounts[positions[takenKey]] ? key : takenKey;
        }
        keyCounts[positions[takenKey]]--;
        positions[takenKey] = added;
      }
    }
    return positions;
  }

  public boolean containsKey(int key) {
    return getOwnerIndex(key) == index;
  }
}
