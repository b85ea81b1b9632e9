package org.ruvale.linker.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.linkage.Encodings;

/** How serials and blocks map to the virtual shards. */
public final class Sharding {
  static final int SHARD_BITS = 6;
  public static final int SHARD_COUNT = 1 << SHARD_BITS;
  private static final long BLOCK_KEY_MASK = (1L << (SHARD_BITS + Integer.SIZE)) - 1;

  private Sharding() {}

  /**
   * Returns the part of a slot's block token that the index stores. Tokens with the same key form
   * one block, in which records without a common token are no candidates.
   */
  public static long getBlockKey(byte[] encoding, int slot) {
    return Encodings.getToken(encoding, slot) & BLOCK_KEY_MASK;
  }

  public static int getShard(long serialOrBlockKey) {
    return (int) serialOrBlockKey & (SHARD_COUNT - 1);
  }

  /** Returns what distinguishes a serial or a block key from the others of its shard. */
  static int getKeyInShard(long serialOrBlockKey) {
    return (int) (serialOrBlockKey >>> SHARD_BITS);
  }

  public static boolean containsShard(long mask, int shard) {
    return (mask >>> shard & 1) != 0;
  }

  static List<Integer> listShards(long mask) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> containsShard(mask, shard))
        .boxed()
        .toList();
  }

  /** Divides the indexes from 0 to {@code indexCount} into ascending lists, one for each group. */
  public static IntArrayList[] groupIndexes(
      int indexCount, int groupCount, IntUnaryOperator getGroup) {
    IntArrayList[] groups = new IntArrayList[groupCount];
    for (int group = 0; group < groupCount; group++) {
      groups[group] = new IntArrayList();
    }
    for (int index = 0; index < indexCount; index++) {
      groups[getGroup.applyAsInt(index)].add(index);
    }
    return groups;
  }
}
