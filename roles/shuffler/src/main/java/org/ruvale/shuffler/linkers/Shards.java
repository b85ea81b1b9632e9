package org.ruvale.shuffler.linkers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Operations on sets of the linkers' virtual shards, which are bit masks. */
public final class Shards {
  static final int SHARD_COUNT = Long.SIZE;
  private static final int COPY_COUNT = 2;

  private Shards() {}

  /**
   * Gives each shard to two linkers by rendezvous hashing, which moves few shards on a change. A
   * linker that has its even share goes last, since so few shards do not balance by chance.
   */
  public static Map<String, Long> assignShards(List<String> linkers) {
    Map<String, Long> masks = new TreeMap<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int evenShare =
          Math.ceilDiv(COPY_COUNT * Math.min(shard + 8, SHARD_COUNT), Math.max(1, linkers.size()));
      HashFunction hash = Hashing.murmur3_128(shard);
      Comparator<String> preference =
          Comparator.<String, Boolean>comparing(
                  linker -> Long.bitCount(masks.getOrDefault(linker, 0L)) >= evenShare)
              .thenComparingLong(linker -> hash.hashString(linker, UTF_8).asLong());
      for (String linker : linkers.stream().sorted(preference).limit(COPY_COUNT).toList()) {
        masks.put(linker, masks.getOrDefault(linker, 0L) | 1L << shard);
      }
    }
    return masks;
  }

  static boolean containsShard(long mask, int shard) {
    return (mask >>> shard & 1) != 0;
  }

  /** Returns the number of shards that fewer than {@code copyCount} of the masks contain. */
  public static int countShardsBelow(int copyCount, Collection<Long> masks) {
    int shardCount = 0;
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int index = shard;
      if (masks.stream().filter(mask -> containsShard(mask, index)).count() < copyCount) {
        shardCount++;
      }
    }
    return shardCount;
  }

  public static void requireAllShards(Collection<Long> masks) throws IOException {
    int missingCount = countShardsBelow(1, masks);
    if (missingCount > 0) {
      throw new IOException(missingCount + " shards have no current copy on a live linker");
    }
  }
}
