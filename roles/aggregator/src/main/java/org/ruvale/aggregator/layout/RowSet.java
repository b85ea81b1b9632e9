package org.ruvale.aggregator.layout;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The site rows of some slices. It follows from the layout, so no site may see it. Thread-safe. */
public final class RowSet {
  private final Set<Slice> slices;
  private final ByteString id;
  private final Map<Integer, Supplier<List<BlockRows>>> blocksBySite = new ConcurrentHashMap<>();

  RowSet(List<Slice> members) {
    slices = Set.copyOf(members);
    id =
        ByteString.copyFrom(
            Hashing.combineUnordered(
                    members.stream()
                        .map(slice ->
                            slice.getId().deriveSeed(Ints.toByteArray(slice.getWordCount())))
                        .toList())
                .asBytes());
  }

  /** Returns an identifier that is equal for equal slices, in every epoch and on every worker. */
  public ByteString getId() {
    return id;
  }

  public boolean containsAnySlice(List<Slice> candidates) {
    return candidates.stream().anyMatch(slices::contains);
  }

  /** Returns a site's rows by block index, up to the last block that has one. */
  public List<BlockRows> getBlocks(int site) {
    return blocksBySite
        .computeIfAbsent(site, _ -> Suppliers.memoize(() -> collectBlocks(site)))
        .get();
  }

  private List<BlockRows> collectBlocks(int site) {
    int blockCount = slices.stream().mapToInt(slice -> slice.countBlocks(site)).max().orElse(0);
    List<StagingIndex> indexes =
        slices.stream().flatMap(slice -> slice.getStagingIndexes().stream()).toList();
    List<BlockRows> blocks = new ArrayList<>();
    long[] mask = new long[BlockRows.BLOCK_WORDS];
    for (int block = 0; block < blockCount; block++) {
      Arrays.fill(mask, 0);
      for (StagingIndex index : indexes) {
        index.markRows(site, block, mask);
      }
      blocks.add(BlockRows.compressMask(mask));
    }
    return blocks;
  }
}
