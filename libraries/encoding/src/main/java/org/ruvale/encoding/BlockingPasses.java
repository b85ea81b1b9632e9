package org.ruvale.encoding;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Chooses the demographic blocks of a record from a list of {@link Pass}es. Immutable.
 *
 * <p>A block should hold one person. Which persons share a block does not depend on the key, so a
 * linker can match them with a population register. A record therefore takes a pass only if it
 * rarely expects a collision in that block. It also skips a pass whose block is a subset of one
 * that it has taken, which leaves the slots to other passes.
 */
final class BlockingPasses {
  static final BlockingPasses GENERAL = new BlockingPasses("general-passes.txt");
  static final BlockingPasses COARSE = new BlockingPasses("coarse-passes.txt");
  static final BlockingPasses NARROW = new BlockingPasses("narrow-passes.txt");

  private final Pass[] passes;

  /** For each pass, the mask of the earlier passes whose blocks contain its own. */
  private final long[] supersetMasks;

  private BlockingPasses(String resourceName) {
    passes = WordLists.readLines(resourceName).stream().map(Pass::parse).toArray(Pass[]::new);
    supersetMasks = new long[passes.length];
    for (int index = 0; index < passes.length; index++) {
      for (int earlier = 0; earlier < index; earlier++) {
        supersetMasks[index] |= passes[earlier].contains(passes[index]) ? 1L << earlier : 0;
      }
    }
  }

  /** Returns the distinct fingerprints of up to {@code maxBlocks} blocks. */
  LongArrayList selectBlocks(PartValues values, long expectedPeople, int maxBlocks) {
    var blocks = new LongArrayList(maxBlocks);
    long takenMask = 0;
    for (int index = 0; index < passes.length; index++) {
      Pass pass = passes[index];
      int blockCount = (takenMask & supersetMasks[index]) == 0 ? pass.countBlocks(values) : 0;
      if (blockCount > 0
          && blocks.size() + blockCount <= maxBlocks
          && pass.isSelective(values, expectedPeople)) {
        takenMask |= 1L << index;
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
          long block = pass.hashBlock(values, blockIndex);
          if (!blocks.contains(block)) {
            blocks.add(block);
          }
        }
      }
    }
    return blocks;
  }
}
