package org.ruvale.verification.linkage;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.ruvale.linkage.BlockComparator;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linkage.LinkageStatistics;

/** A relink from scratch in one process, with the functions that the linkers use. */
public final class InMemoryLinkage {
  private static final int RANGE_RECORDS = 4096;

  private final EncodingTable table;
  private final List<EdgeCollector> collectors;
  private final int[] roots;

  /** For each record, the next record of its component, or 0 after the last. */
  private final int[] successors;

  /** Finds the components of the match graph, which do not depend on a fit of the model. */
  public InMemoryLinkage(EncodingTable table, BlockIndex index, LinkageModel model) {
    this.table = table;
    var components = new DisjointSets(table.getRecordCount());
    collectors = index.visitBlocks(() -> new EdgeCollector(new BlockComparator(model), components));
    roots = components.getRoots();
    successors = new int[roots.length];
    for (int record = roots.length - 1; record >= 0; record--) {
      if (roots[record] != record) {
        successors[record] = successors[roots[record]];
        successors[roots[record]] = record;
      }
    }
  }

  public long getComparisonCount() {
    return collectors.stream().mapToLong(collector -> collector.comparisonCount).sum();
  }

  public int getLargestBlockSize() {
    return collectors.stream().mapToInt(collector -> collector.largestBlock).max().orElse(0);
  }

  public int getLargestComponentSize() {
    int[] sizes = new int[roots.length];
    Arrays.stream(roots).forEach(root -> sizes[root]++);
    return Arrays.stream(sizes).max().orElse(0);
  }

  public LinkageStatistics collectStatistics(LinkageModel model) {
    var linker = new ComponentLinker(model);
    return new LinkageStatistics(
        streamRanges()
            .collect(
                () -> new long[LinkageStatistics.SIZE],
                (counts, range) ->
                    visitComponents(
                        range, records -> linker.accumulate(getEncodings(records), counts)),
                (counts, other) -> Arrays.setAll(counts, index -> counts[index] + other[index])));
  }

  /** Returns, for each record, the smallest record in its cluster. */
  public int[] clusterRecords(LinkageModel model) {
    var linker = new ComponentLinker(model);
    int[] labels = new int[roots.length];
    Consumer<int[]> clusterComponent =
        records -> {
          int[] localLabels = linker.cluster(getEncodings(records));
          for (int index = 0; index < records.length; index++) {
            labels[records[index]] = records[localLabels[index]];
          }
        };
    streamRanges().forEach(range -> visitComponents(range, clusterComponent));
    return labels;
  }

  private IntStream streamRanges() {
    return IntStream.rangeClosed(0, roots.length / RANGE_RECORDS).parallel();
  }

  private void visitComponents(int range, Consumer<int[]> visitor) {
    int end = Math.min(roots.length, (range + 1) * RANGE_RECORDS);
    for (int root = range * RANGE_RECORDS; root < end; root++) {
      if (roots[root] == root) {
        int size = 1;
        for (int record = successors[root]; record != 0; record = successors[record]) {
          size++;
        }
        visitor.accept(IntStream.iterate(root, record -> successors[record]).limit(size).toArray());
      }
    }
  }

  private byte[][] getEncodings(int[] records) {
    return Arrays.stream(records).mapToObj(table::getEncoding).toArray(byte[][]::new);
  }

  private static final class EdgeCollector implements BlockIndex.Visitor {
    private final BlockComparator comparator;
    private final DisjointSets components;
    private long comparisonCount;
    private int largestBlock;

    EdgeCollector(BlockComparator comparator, DisjointSets components) {
      this.comparator = comparator;
      this.components = components;
    }

    @Override
    public void visitBlock(int size, int[] records, int[] slots, long[] words) {
      largestBlock = Math.max(largestBlock, size);
      comparisonCount +=
          comparator.compare(
              words,
              0,
              size,
              (left, right, _) -> components.joinSets(records[left], records[right]));
    }
  }
}
