package org.ruvale.aggregator.layout;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.protocol.layout.Layout;
import org.ruvale.protocol.layout.MaskedSegment;
import org.ruvale.protocol.layout.Segment;

/**
 * A layout cut into chunks, which cover each live person exactly once. Every worker derives the
 * same chunks in the same order: the largest slot count first, because it needs the most rounds.
 *
 * @param source keeps the segments in memory, for the next layout to share
 * @param slicesBySegment does the same for their slices
 */
public record EpochLayout(
    Layout source,
    List<List<Slice>> slicesBySegment,
    long personCount,
    List<Chunk> chunks,
    int batchSlotCount) {
  /** A slice with less than this fraction of a batch's slots is joined with others. */
  private static final int SMALL_SLICE_DIVISOR = 32;

  /** Cuts {@code layout} into chunks of up to twice {@code maxSlotCount} slots, with new slices. */
  public static EpochLayout create(Layout layout, int maxSlotCount) {
    return create(layout, maxSlotCount, segment -> Slice.indexSegment(segment, maxSlotCount));
  }

  static EpochLayout create(
      Layout layout, int maxSlotCount, Function<Segment, List<Slice>> getSlices) {
    List<List<Slice>> slicesBySegment = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    Map<Integer, List<Chunk>> smallChunksBySlotCount = new TreeMap<>();
    for (MaskedSegment segment : layout.segments()) {
      slicesBySegment.add(getSlices.apply(segment.segment()));
      for (Slice slice : slicesBySegment.getLast()) {
        Chunk chunk = new Chunk(0, List.of(slice), slice.getLiveWords(segment));
        if (Arrays.stream(chunk.liveWords()).allMatch(word -> word == 0)) {
          continue;
        }
        if (chunk.getPlaneBitCount() >= maxSlotCount / SMALL_SLICE_DIVISOR
            && slice.getWordCount() > 1) {
          chunks.add(chunk);
        } else {
          smallChunksBySlotCount
              .computeIfAbsent(slice.getSlotCount(), _ -> new ArrayList<>())
              .add(chunk);
        }
      }
    }
    smallChunksBySlotCount.values().forEach(smallChunks -> chunks.add(joinChunks(smallChunks)));
    chunks.sort(Comparator.comparingInt(Chunk::getSlotCount).reversed());
    return new EpochLayout(
        layout,
        List.copyOf(slicesBySegment),
        layout.countPersons(),
        IntStream.range(0, chunks.size())
            .mapToObj(i -> new Chunk(i, chunks.get(i).slices(), chunks.get(i).liveWords()))
            .toList(),
        maxSlotCount);
  }

  /**
   * Returns the chunks of one of {@code shardCount} disjoint shards. A large slice stays in its
   * shard, and so in its triple's cache, across epochs.
   */
  public List<Chunk> getShard(int shardIndex, int shardCount) {
    return chunks.stream()
        .filter(chunk -> chunk.slices().getFirst().getShardIndex(shardCount) == shardIndex)
        .toList();
  }

  public long countSlots() {
    return chunks.stream().mapToLong(Chunk::getPlaneBitCount).sum();
  }

  private static Chunk joinChunks(List<Chunk> chunks) {
    return new Chunk(
        0,
        chunks.stream().flatMap(chunk -> chunk.slices().stream()).toList(),
        Longs.concat(chunks.stream().map(Chunk::liveWords).toArray(long[][]::new)));
  }
}
