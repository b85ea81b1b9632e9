package org.ruvale.linker.shard;

import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads each shard from this linker's own copy, or else from a random linker that has one. */
public final class ShardRouter implements ShardReader {
  private final List<ShardReader> readers;
  private final int[] readerIndexes = new int[Sharding.SHARD_COUNT];

  /** Creates a router over {@code shardMasks}, which are the current shards by linker name. */
  public ShardRouter(
      Map<String, Long> shardMasks, String self, Function<String, ShardReader> getReader) {
    List<Map.Entry<String, Long>> linkers = List.copyOf(shardMasks.entrySet());
    readers = linkers.stream().map(linker -> getReader.apply(linker.getKey())).toList();
    Arrays.setAll(readerIndexes, shard -> selectLinker(linkers, self, shard));
  }

  private static int selectLinker(List<Map.Entry<String, Long>> linkers, String self, int shard) {
    int[] holders =
        IntStream.range(0, linkers.size())
            .filter(index -> Sharding.containsShard(linkers.get(index).getValue(), shard))
            .toArray();
    if (holders.length == 0) {
      throw Status.INVALID_ARGUMENT
          .withDescription("shard_masks lacks shard " + shard)
          .asRuntimeException();
    }
    return Arrays.stream(holders)
        .filter(index -> linkers.get(index).getKey().equals(self))
        .findFirst()
        .orElse(holders[ThreadLocalRandom.current().nextInt(holders.length)]);
  }

  @Override
  public int[][] findBlocks(long[] blockKeys, int limit) {
    int[][] blocks = new int[blockKeys.length][];
    IntArrayList[] groups =
        Sharding.groupIndexes(
            blockKeys.length, readers.size(), i -> readerIndexes[Sharding.getShard(blockKeys[i])]);
    for (int reader = 0; reader < groups.length; reader++) {
      long[] keys = groups[reader].intStream().mapToLong(index -> blockKeys[index]).toArray();
      scatterResults(readers.get(reader).findBlocks(keys, limit), groups[reader], blocks);
    }
    return blocks;
  }

  @Override
  public byte[][] readEncodings(int[] serials) {
    byte[][] encodings = new byte[serials.length][];
    IntArrayList[] groups =
        Sharding.groupIndexes(
            serials.length, readers.size(), i -> readerIndexes[Sharding.getShard(serials[i])]);
    for (int reader = 0; reader < groups.length; reader++) {
      int[] keys = groups[reader].intStream().map(index -> serials[index]).toArray();
      scatterResults(readers.get(reader).readEncodings(keys), groups[reader], encodings);
    }
    return encodings;
  }

  private static <T> void scatterResults(T[] results, IntArrayList indexes, T[] output) {
    for (int index = 0; index < results.length; index++) {
      output[indexes.getInt(index)] = results[index];
    }
  }
}
