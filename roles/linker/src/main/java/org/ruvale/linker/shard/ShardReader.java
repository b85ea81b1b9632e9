package org.ruvale.linker.shard;

/** Batched reads of the shards at one position. A failure is a {@code StatusRuntimeException}. */
public interface ShardReader {
  /**
   * Returns up to {@code limit} members of each block, removed ones included, latest first. A block
   * of one member counts as empty.
   */
  int[][] findBlocks(long[] blockKeys, int limit);

  byte[][] readEncodings(int[] serials);
}
