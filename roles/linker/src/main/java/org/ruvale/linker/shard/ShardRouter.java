package org.ruvale.linker.shard;

import io.grpc.Context;
import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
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
    return readGroups(
        groups,
        (reader, indexes) ->
            reader.findBlocks(
                indexes.intStream().mapToLong(index -> blockKeys[index]).toArray(), limit),
        blocks);
  }

  @Override
  public byte[][] readEncodings(int[] serials) {
    byte[][] encodings = new byte[serials.length][];
    IntArrayList[] groups =
        Sharding.groupIndexes(
            serials.length, readers.size(), i -> readerIndexes[Sharding.getShard(serials[i])]);
    return readGroups(
        groups,
        (reader, indexes) ->
            reader.readEncodings(indexes.intStream().map(index -> serials[index]).toArray()),
        encodings);
  }

  /** Calls the readers concurrently, so that a step takes one round trip with any linker count. */
  private <T> T[] readGroups(
      IntArrayList[] groups, BiFunction<ShardReader, IntArrayList, T[]> read, T[] output) {
    Executor executor = Context.currentContextExecutor(Thread::startVirtualThread);
    Map<Integer, CompletableFuture<T[]>> calls = new HashMap<>();
    for (int index = 0; index < groups.length; index++) {
      ShardReader reader = readers.get(index);
      IntArrayList indexes = groups[index];
      if (!indexes.isEmpty() && reader instanceof RemoteShardReader) {
        calls.put(
            index, CompletableFuture.supplyAsync(() -> read.apply(reader, indexes), executor));
      }
    }
    for (int index = 0; index < groups.length; index++) {
      if (!groups[index].isEmpty() && !calls.containsKey(index)) {
        scatterResults(read.apply(readers.get(index), groups[index]), groups[index], output);
      }
    }
    try {
      calls.forEach((index, call) -> scatterResults(call.join(), groups[index], output));
    } catch (CompletionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    }
    return output;
  }

  private static <T> void scatterResults(T[] results, IntArrayList indexes, T[] output) {
    for (int index = 0; index < results.length; index++) {
      output[indexes.getInt(index)] = results[index];
    }
  }
}
