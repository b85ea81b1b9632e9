package org.ruvale.linker.shard;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.wire.LinkerPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shards of one linker, of any generation. Thread-safe. */
public final class ShardStore implements Closeable {
  public static final String DIRECTORY_NAME = "shards";
  private static final String COMPACTED_FILE_NAME = "compacted.tmp";
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardStore.class);

  /** A shard that is being sorted holds its new entries twice. */
  private static final int MAX_CONCURRENT_SHARDS = 10;

  /** Names a shard and its file. */
  public record ShardId(long generation, int shard) {
    public String getFileName() {
      return "%016x-%02d".formatted(generation, shard);
    }

    public static List<ShardId> listShards(Path directory) throws IOException {
      try (Stream<Path> paths = Files.list(directory)) {
        return paths
            .map(path -> path.getFileName().toString())
            .filter(name -> name.matches("[0-9a-f]{16}-[0-9]{2}"))
            .map(name ->
                new ShardId(
                    Long.parseUnsignedLong(name.substring(0, 16), 16),
                    Integer.parseInt(name.substring(17))))
            .toList();
      }
    }
  }

  /** An operation on one shard, which returns whether it succeeded. */
  interface ShardOperation {
    boolean applyToShard(int shard) throws IOException;
  }

  private final Path directory;
  private final Map<ShardId, Shard> shards = new ConcurrentHashMap<>();

  public ShardStore(Path dataDirectory) {
    directory = dataDirectory.resolve(DIRECTORY_NAME);
  }

  /** Verifies and indexes the files of an earlier run. */
  public void loadShards() throws IOException {
    Files.createDirectories(directory);
    Files.deleteIfExists(directory.resolve(COMPACTED_FILE_NAME));
    ShardId.listShards(directory).stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_SHARDS, id -> Map.entry(id, openShard(id))))
        .forEach(entry -> shards.put(entry.getKey(), entry.getValue()));
  }

  public int countShards() {
    return shards.size();
  }

  public Optional<Shard> findShard(long generation, int shard) {
    return Optional.ofNullable(shards.get(new ShardId(generation, shard)));
  }

  public Shard getOrCreateShard(long generation, int shard) {
    return shards.computeIfAbsent(new ShardId(generation, shard), this::openShard);
  }

  /** Returns the mask of the shards that have {@code position}. */
  public long locateShards(LinkerPosition position) {
    long mask = 0;
    for (int shard = 0; shard < Sharding.SHARD_COUNT; shard++) {
      if (findShard(position.getGeneration(), shard)
          .filter(candidate -> candidate.hasPosition(position))
          .isPresent()) {
        mask |= 1L << shard;
      }
    }
    return mask;
  }

  /** Syncs the shards that have {@code position}, and returns the mask of those that succeeded. */
  public long syncShards(LinkerPosition position) {
    return applyToShards(
        locateShards(position),
        shard -> {
          getShard(position, shard).flushShard();
          return true;
        });
  }

  /** Applies an operation to shards in parallel, and returns the mask of those that succeeded. */
  static long applyToShards(long mask, ShardOperation operation) {
    return Sharding.listShards(mask).stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_SHARDS,
                shard -> {
                  try {
                    return operation.applyToShard(shard) ? 1L << shard : 0;
                  } catch (IOException | RuntimeException e) {
                    // If thrown, it would interrupt the other shards, which closes their files.
                    LOGGER.warn("Writing shard {} failed: {}", shard, e.toString());
                    return 0L;
                  }
                }))
        .mapToLong(bit -> bit)
        .sum();
  }

  /**
   * Erases the removed records from each shard that has {@code position} and at least {@code
   * minRecordCount} of them. It rewrites one shard at a time, which bounds the further disk and
   * memory.
   */
  public synchronized void compactShards(
      LinkerPosition position, IntPredicate isRemoved, int minRecordCount) throws IOException {
    for (int index : Sharding.listShards(locateShards(position))) {
      Shard shard = getShard(position, index);
      int recordCount = shard.countErasableRecords(index, isRemoved);
      if (recordCount >= minRecordCount) {
        shard.eraseRecords(index, position, isRemoved, directory.resolve(COMPACTED_FILE_NAME));
        LOGGER.info("Erased {} removed records from shard {}", recordCount, index);
      }
    }
  }

  /** Fails if a shard is old or of another generation, so that a compaction would skip it. */
  public void checkAllShardsHave(LinkerPosition position) {
    if (shards.size() > Long.bitCount(locateShards(position))) {
      throw createUnavailable("This linker has shards without mix " + position.getMixCount());
    }
  }

  /** Deletes the shards that are not in the mask of their generation. */
  public void retainShards(Map<Long, Long> masksByGeneration) throws IOException {
    for (Map.Entry<ShardId, Shard> entry : Map.copyOf(shards).entrySet()) {
      ShardId id = entry.getKey();
      if (!Sharding.containsShard(
          masksByGeneration.getOrDefault(id.generation(), 0L), id.shard())) {
        try {
          entry.getValue().closeShard(true);
        } finally {
          shards.remove(id, entry.getValue());
        }
      }
    }
  }

  /** Returns a reader of this linker's own shards. */
  public ShardReader createReader(LinkerPosition position) {
    return new ShardReader() {
      @Override
      public int[][] findBlocks(long[] blockKeys, int limit) {
        int[][] blocks = new int[blockKeys.length][];
        IntArrayList[] groups =
            Sharding.groupIndexes(
                blockKeys.length, Sharding.SHARD_COUNT, i -> Sharding.getShard(blockKeys[i]));
        for (int shard = 0; shard < groups.length; shard++) {
          if (!groups[shard].isEmpty()) {
            getShard(position, shard).findBlocks(position, blockKeys, groups[shard], limit, blocks);
          }
        }
        return blocks;
      }

      @Override
      public byte[][] readEncodings(int[] serials) {
        byte[][] encodings = new byte[serials.length][];
        IntArrayList[] groups =
            Sharding.groupIndexes(
                serials.length, Sharding.SHARD_COUNT, i -> Sharding.getShard(serials[i]));
        try {
          for (int shard = 0; shard < groups.length; shard++) {
            if (!groups[shard].isEmpty()) {
              getShard(position, shard).readEncodings(position, serials, groups[shard], encodings);
            }
          }
        } catch (IOException e) {
          throw createUnavailable(e.getMessage());
        }
        return encodings;
      }
    };
  }

  @Override
  public void close() throws IOException {
    for (Shard shard : shards.values()) {
      shard.closeShard(false);
    }
  }

  private Shard getShard(LinkerPosition position, int shard) {
    return findShard(position.getGeneration(), shard)
        .orElseThrow(() -> createUnavailable("This linker lacks shard " + shard));
  }

  private Shard openShard(ShardId id) {
    try {
      return new Shard(id.generation(), directory.resolve(id.getFileName()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static StatusRuntimeException createUnavailable(@Nullable String description) {
    return Status.UNAVAILABLE.withDescription(description).asRuntimeException();
  }
}
