package org.ruvale.engine.layout;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.node.Caches;

/**
 * The number of slots that each row of one site has in some slices of one segment. Counting costs
 * as much as a pass of the permutation and depends on the layout alone, so the counters are cached.
 */
final class RowCounters {
  private record Key(Set<ByteString> sliceKeys, int site) {}

  /** The headers of a {@link ChunkRows}, its arrays and its list. */
  private static final int OBJECT_BYTES = 100;

  /** The counters of 42M rows take about 7 MB. */
  private static final Cache<Key, RowCounters> CACHE =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 100)
          .<Key, RowCounters>weigher((_, counters) -> counters.countBytes())
          .build();

  /** By chunk index: the counters' binary digits, least significant first. */
  private final List<List<ChunkRows>> digits;

  RowCounters(List<StagingIndex> indexes, int site) {
    digits =
        IntStream.range(0, indexes.stream().mapToInt(x -> x.countChunks(site)).max().orElse(0))
            .parallel()
            .mapToObj(chunkIndex -> countRows(indexes, site, chunkIndex))
            .toList();
  }

  /** Returns counters for each segment, so that those of a large segment outlive epochs. */
  static List<RowCounters> loadCounters(List<Slice> slices, int site) {
    return slices.stream().collect(groupingBy(x -> x.getId().segmentDigest())).values().stream()
        .map(members ->
            Caches.getOrLoad(
                CACHE,
                new Key(members.stream().map(Slice::getKey).collect(Collectors.toSet()), site),
                () -> new RowCounters(Slice.listStagingIndexes(members), site)))
        .toList();
  }

  /** Forgets all counters, of which one may be the cause of a failed check. */
  static void clearCache() {
    CACHE.invalidateAll();
  }

  /** Returns the number of slots whose row is set in {@code plane} of a chunk. */
  long countSlots(int chunkIndex, PlaneView plane) {
    long slotCount = 0;
    if (chunkIndex < digits.size()) {
      List<ChunkRows> chunkDigits = digits.get(chunkIndex);
      for (int digit = 0; digit < chunkDigits.size(); digit++) {
        slotCount += (long) chunkDigits.get(digit).countSetRows(plane) << digit;
      }
    }
    return slotCount;
  }

  private int countBytes() {
    return digits.stream()
        .flatMap(List::stream)
        .mapToInt(rows -> rows.countBytes() + OBJECT_BYTES)
        .sum();
  }

  private static List<ChunkRows> countRows(List<StagingIndex> indexes, int site, int chunkIndex) {
    List<long[]> digitPlanes = new ArrayList<>(List.of(new long[1][ChunkRows.CHUNK_WORDS]));
    indexes.forEach(index -> index.incrementRowCounters(site, chunkIndex, digitPlanes));
    return digitPlanes.stream().map(ChunkRows::compressMask).toList();
  }
}
