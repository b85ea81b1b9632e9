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
  private final Map<Integer, Supplier<List<ChunkRows>>> chunksBySite = new ConcurrentHashMap<>();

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

  /** Returns a site's rows by chunk index, up to the last chunk that has one. */
  public List<ChunkRows> getChunks(int site) {
    return chunksBySite
        .computeIfAbsent(site, _ -> Suppliers.memoize(() -> collectChunks(site)))
        .get();
  }

  private List<ChunkRows> collectChunks(int site) {
    int chunkCount = Slice.countChunks(slices, site);
    List<StagingIndex> indexes = Slice.listStagingIndexes(slices);
    List<ChunkRows> chunks = new ArrayList<>();
    long[] mask = new long[ChunkRows.CHUNK_WORDS];
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      Arrays.fill(mask, 0);
      for (StagingIndex index : indexes) {
        index.markRows(site, chunk, mask);
      }
      chunks.add(ChunkRows.compressMask(mask));
    }
    return chunks;
  }
}
