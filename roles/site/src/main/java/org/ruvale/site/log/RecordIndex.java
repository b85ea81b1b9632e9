package org.ruvale.site.log;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.site.input.Header;
import org.ruvale.site.segment.Block;

/**
 * The record key of each stored row, in 8 bytes of memory a row. A block is indexed at its first
 * use, so the replica that takes no uploads holds nothing. Thread-safe.
 */
public final class RecordIndex {
  private final BatchLog log;
  private final ToLongFunction<String> computeKey;
  private final int threadCount;
  private final Map<Long, IndexedBlock> blocksByFirstRow = new ConcurrentHashMap<>();

  /** A block with the key of each of its rows, and the rows that are withdrawals. */
  public record IndexedBlock(BlockReference reference, long[] keys, BitSet withdrawals) {}

  public RecordIndex(BatchLog log, ToLongFunction<String> computeKey, int threadCount) {
    this.log = log;
    this.computeKey = computeKey;
    this.threadCount = threadCount;
  }

  /** Returns, in log order, the blocks of the given rows that have a key that is selected. */
  public Stream<IndexedBlock> findBlocks(long firstRow, long endRow, LongPredicate isSelected) {
    return listBlocks(firstRow, endRow)
        .filter(block -> Arrays.stream(block.keys()).anyMatch(isSelected));
  }

  /**
   * Returns the rows before {@code endRow} that are no withdrawal and the last of their key. This
   * serves statistics: the few different records with one key count as one.
   */
  public BitSet findLiveRows(long endRow) {
    var liveRows = new BitSet();
    var laterKeys = new LongOpenHashSet(Math.toIntExact(endRow));
    for (IndexedBlock block : listBlocks(0, endRow).toList().reversed()) {
      long firstRow = block.reference().getFirstRow();
      for (int row = (int) Math.min(block.keys().length, endRow - firstRow) - 1; row >= 0; row--) {
        if (laterKeys.add(block.keys()[row]) && !block.withdrawals().get(row)) {
          liveRows.set((int) firstRow + row);
        }
      }
    }
    return liveRows;
  }

  private Stream<IndexedBlock> listBlocks(long firstRow, long endRow) {
    log.listBlocks(firstRow, endRow)
        .filter(block -> !blocksByFirstRow.containsKey(block.getFirstRow()))
        .gather(Gatherers.mapConcurrent(threadCount, this::indexBlock))
        .forEach(block -> blocksByFirstRow.put(block.reference().getFirstRow(), block));
    return log.listBlocks(firstRow, endRow).map(block -> blocksByFirstRow.get(block.getFirstRow()));
  }

  private IndexedBlock indexBlock(BlockReference reference) {
    Block block = log.readBlock(reference);
    long[] deleted = block.readValues(Block.DELETED);
    var withdrawals = new BitSet();
    for (int row = 0; row < deleted.length; row++) {
      withdrawals.set(row, deleted[row] == 1);
    }
    return new IndexedBlock(
        reference,
        Arrays.stream(block.readTexts(Header.RECORD_ID)).mapToLong(computeKey).toArray(),
        withdrawals);
  }
}
