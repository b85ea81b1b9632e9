package org.ruvale.engine.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.ruvale.layout.SegmentFile;

/**
 * A layout cut into chunks, which cover each live person exactly once. Every worker derives the
 * same chunks in the same order: the largest slot count first, because it needs the most rounds. It
 * reads and indexes only the slices of the shards that it is asked for. Thread-safe.
 */
public final class EpochLayout {
  /** A slice with less than this fraction of a batch's slots is joined with others. */
  private static final int SMALL_SLICE_DIVISOR = 32;

  private final Map<SegmentFile, BitSet> liveMasks;
  private final int batchSlotCount;
  private final long personCount;
  private final SliceLoader loader;
  private final List<List<SliceRange>> rangesByChunk = new ArrayList<>();
  private final Map<Slice.Id, Slice> loadedSlices = new ConcurrentHashMap<>();
  private final Map<Integer, Chunk> loadedChunks = new ConcurrentHashMap<>();
  private final Map<List<Integer>, ShardLayout> shardsByChunkIndexes = new ConcurrentHashMap<>();

  /** Cuts the segments into chunks of up to {@code batchSlotCount} persons. */
  EpochLayout(Map<SegmentFile, BitSet> liveMasks, int batchSlotCount, SliceLoader loader) {
    this.liveMasks = liveMasks;
    this.batchSlotCount = batchSlotCount;
    this.loader = loader;
    personCount = liveMasks.values().stream().mapToLong(BitSet::cardinality).sum();
    Map<Integer, List<SliceRange>> smallRangesBySlotCount = new TreeMap<>();
    liveMasks.forEach((segment, liveMask) -> {
      for (SliceRange range : SliceRange.divideSegment(segment, batchSlotCount)) {
        if (!range.hasLivePerson(liveMask)) {
          continue;
        }
        if (range.getPlaneBitCount() >= batchSlotCount / SMALL_SLICE_DIVISOR
            && range.getWordCount() > 1) {
          rangesByChunk.add(List.of(range));
        } else {
          smallRangesBySlotCount
              .computeIfAbsent(range.bucket().slotCount(), _ -> new ArrayList<>())
              .add(range);
        }
      }
    });
    rangesByChunk.addAll(smallRangesBySlotCount.values());
    rangesByChunk.sort(Comparator.comparingInt(ranges -> -ranges.getFirst().bucket().slotCount()));
  }

  public long getPersonCount() {
    return personCount;
  }

  public int getBatchSlotCount() {
    return batchSlotCount;
  }

  /** Returns the number of chunks of all shards. */
  public int getChunkCount() {
    return rangesByChunk.size();
  }

  /** Adds what determines the persons of each chunk, of all shards, to {@code hasher}. */
  public void hashChunks(Hasher hasher) {
    for (List<SliceRange> ranges : rangesByChunk) {
      hasher.putInt(ranges.size());
      for (SliceRange range : ranges) {
        Slice.Id id = range.getId();
        hasher
            .putBytes(id.segmentDigest().toByteArray())
            .putInt(id.firstPersonIndex())
            .putInt(range.personCount());
      }
    }
  }

  public boolean containsChunk(Shard shard, int chunkIndex) {
    return shard.containsKey(rangesByChunk.get(chunkIndex).getFirst().shardKey());
  }

  long countSlots() {
    return rangesByChunk.stream()
        .flatMap(List::stream)
        .mapToLong(SliceRange::getPlaneBitCount)
        .sum();
  }

  long countLoadedSlots() {
    return loadedChunks.values().stream().mapToLong(Chunk::getPlaneBitCount).sum();
  }

  /**
   * Returns a shard, after loading the slices that this worker lacks. A large slice stays in its
   * shard, and so in its triple's cache, across epochs.
   */
  ShardLayout loadShard(Shard shard) {
    List<Integer> chunkIndexes =
        IntStream.range(0, rangesByChunk.size())
            .filter(index -> containsChunk(shard, index))
            .boxed()
            .toList();
    loader.loadSlices(
        chunkIndexes.stream()
            .flatMap(index -> rangesByChunk.get(index).stream())
            .filter(range -> !loadedSlices.containsKey(range.getId()))
            .toList(),
        slice -> loadedSlices.put(slice.getId(), slice));
    return shardsByChunkIndexes.computeIfAbsent(chunkIndexes, this::createShard);
  }

  private ShardLayout createShard(List<Integer> chunkIndexes) {
    List<Chunk> chunks =
        chunkIndexes.stream()
            .map(index -> loadedChunks.computeIfAbsent(index, this::createChunk))
            .toList();
    return new ShardLayout(this, chunks);
  }

  private Chunk createChunk(int index) {
    List<Slice> slices =
        rangesByChunk.get(index).stream()
            .map(range -> requireNonNull(loadedSlices.get(range.getId())))
            .toList();
    return new Chunk(
        index,
        slices,
        Longs.concat(
            slices.stream()
                .map(slice -> slice.getLiveWords(requireNonNull(liveMasks.get(slice.getSegment()))))
                .toArray(long[][]::new)));
  }
}
