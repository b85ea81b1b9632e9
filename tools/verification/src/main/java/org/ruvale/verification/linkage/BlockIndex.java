package org.ruvale.verification.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The entries of an {@link EncodingTable}, grouped by block token. */
public final class BlockIndex {
  private static final int SHARD_COUNT = 256;
  private static final int RANGE_RECORDS = 1 << 18;

  private final EncodingTable table;

  /** For each value of the token's high 8 bits: its low 32 bits, then the entry's number. */
  private final long[][] shards = new long[SHARD_COUNT][];

  /** Receives the blocks of one shard. */
  public interface Visitor {
    /** The arrays are valid only during the call; records ascend. */
    void visitBlock(int size, int[] records, int[] slots, long[] words);
  }

  public BlockIndex(EncodingTable table) {
    this.table = table;
    List<LongArrayList[]> ranges =
        IntStream.rangeClosed(0, table.getRecordCount() / RANGE_RECORDS)
            .parallel()
            .mapToObj(this::partitionRange)
            .toList();
    Arrays.parallelSetAll(
        shards,
        shard -> {
          var entries = new LongArrayList();
          for (LongArrayList[] range : ranges) {
            entries.addAll(range[shard]);
            range[shard] = new LongArrayList();
          }
          long[] sorted = entries.toLongArray();
          Arrays.sort(sorted);
          return sorted;
        });
  }

  /**
   * Visits every block of two or more entries, with one new visitor for each shard, in parallel.
   */
  public <V extends Visitor> List<V> visitBlocks(Supplier<V> visitors) {
    return Arrays.stream(shards)
        .parallel()
        .map(shard -> visitShard(shard, visitors.get()))
        .toList();
  }

  private LongArrayList[] partitionRange(int range) {
    var lists = new LongArrayList[SHARD_COUNT];
    Arrays.setAll(lists, _ -> new LongArrayList());
    int end = Math.min(table.getRecordCount(), (range + 1) * RANGE_RECORDS);
    for (int record = range * RANGE_RECORDS; record < end; record++) {
      for (int slot = 0; slot < table.getSlotCount(); slot++) {
        long token = table.getToken(record, slot);
        if (token != 0) {
          lists[(int) (token >>> 32)].add(token << 32 | (record * table.getSlotCount() + slot));
        }
      }
    }
    return lists;
  }

  private <V extends Visitor> V visitShard(long[] shard, V visitor) {
    int[] records = new int[0];
    int[] slots = new int[0];
    long[] words = new long[0];
    for (int start = 0, end; start < shard.length; start = end) {
      end = start + 1;
      while (end < shard.length && shard[end] >>> 32 == shard[start] >>> 32) {
        end++;
      }
      int size = end - start;
      if (size > records.length) {
        records = new int[size];
        slots = new int[size];
        words = new long[size * ENTRY_WORDS];
      }
      if (size > 1) {
        for (int index = 0; index < size; index++) {
          records[index] = (int) shard[start + index] / table.getSlotCount();
          slots[index] = (int) shard[start + index] % table.getSlotCount();
          table.copyEntry(records[index], slots[index], words, index * ENTRY_WORDS);
        }
        visitor.visitBlock(size, records, slots, words);
      }
    }
    return visitor;
  }
}
