package org.ruvale.aggregator.layout;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.node.Caches;

/**
 * The number of slots that each site row has in some slices of one segment. Counting costs as much
 * as a pass of the permutation and depends on the layout alone, so the counters are cached.
 */
final class RowCounters {
  private record SliceKey(Slice.Id id, int wordCount) {}

  /** The headers of a {@link ChunkRows}, its arrays and its list. */
  private static final int OBJECT_BYTES = 100;

  /** The counters of 42M rows take about 7 MB. */
  private static final Cache<Set<SliceKey>, RowCounters> CACHE =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 100)
          .<Set<SliceKey>, RowCounters>weigher((_, counters) -> counters.countBytes())
          .build();

  /** By site and chunk index: the counters' binary digits, least significant first. */
  private final List<List<List<ChunkRows>>> digits;

  private RowCounters(List<Slice> slices) {
    List<StagingIndex> indexes = Slice.listStagingIndexes(slices);
    digits =
        IntStream.range(0, slices.stream().mapToInt(Slice::countSites).max().orElse(0))
            .mapToObj(site ->
                IntStream.range(0, Slice.countChunks(slices, site))
                    .mapToObj(chunkIndex -> countRows(indexes, site, chunkIndex))
                    .toList())
            .toList();
  }

  /** Returns counters for each segment, so that those of a large segment outlive epochs. */
  static List<RowCounters> loadCounters(List<Slice> slices) {
    return slices.stream().collect(groupingBy(x -> x.getId().segmentDigest())).values().stream()
        .map(members ->
            Caches.getOrLoad(
                CACHE,
                members.stream()
                    .map(slice -> new SliceKey(slice.getId(), slice.getWordCount()))
                    .collect(Collectors.toSet()),
                () -> new RowCounters(members)))
        .toList();
  }

  /** Forgets all counters, of which one may be the cause of a failed check. */
  static void clearCache() {
    CACHE.invalidateAll();
  }

  /** Returns the number of slots whose row is set in {@code plane} of a chunk. */
  long countSlots(int site, int chunkIndex, PlaneView plane) {
    long slotCount = 0;
    if (site < digits.size() && chunkIndex < digits.get(site).size()) {
      List<ChunkRows> chunkDigits = digits.get(site).get(chunkIndex);
      for (int digit = 0; digit < chunkDigits.size(); digit++) {
        slotCount += (long) chunkDigits.get(digit).countSetRows(plane) << digit;
      }
    }
    return slotCount;
  }

  private int countBytes() {
    return digits.stream()
        .flatMap(List::stream)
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
