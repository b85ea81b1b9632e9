package org.ruvale.mpc.compact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.PlaneKernels;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.party.Syndrome;

/**
 * The local step of a {@link FirstMemberCompaction}: additive shares of the selected lanes.
 *
 * <p>It is linear in the rows. So the XOR of all input rows, extracted as one more row, must give
 * the XOR of all output rows. The holders compare the rows and the selectors that were read.
 */
final class Extraction {
  /** A tile of a row's two shares stays in the first-level cache for all rounds. */
  private static final int TILE_WORDS = 1024;

  /**
   * One round's selected bundles.
   *
   * @param sum the XOR of the own and the previous share
   */
  record Selector(Grouping grouping, long[] own, long[] sum) {}

  private final PlaneTable table;
  private final GroupSchedule schedule;
  private final List<Selector> selectors;
  private final Syndrome syndrome;
  private final PlanePool pool;
  private final int partWordCount;
  private final int outputWordCount;
  private final long[] stripes;
  private final SharedPlane parity;

  Extraction(
      PlaneTable table,
      GroupSchedule schedule,
      List<Selector> selectors,
      Syndrome syndrome,
      PlanePool pool) {
    this.table = table;
    this.schedule = schedule;
    this.selectors = selectors;
    this.syndrome = syndrome;
    this.pool = pool;
    partWordCount = Math.ceilDiv(table.wordCount(), schedule.bundleSize());
    outputWordCount = schedule.countOutputWords();
    stripes = pool.allocate(selectors.stream().mapToInt(x -> x.grouping().stripeWordCount).sum());
    parity = pool.allocatePlane(table.wordCount());
    parity.clear(0, table.wordCount());
  }

  /** Returns the table, and releases the selectors. */
  AdditiveTable extractTable() {
    List<Integer> rowCounts = table.listRowCounts();
    List<long[]> outputs = new ArrayList<>();
    for (SharedPlane plane : table.listPlanes()) {
      int rowCount = rowCounts.get(outputs.size());
      long[] output = pool.allocate(rowCount * outputWordCount);
      for (int row = 0; row < rowCount; row++) {
        extractRow(plane, row, output, true);
      }
      outputs.add(output);
    }
    long[] parityRow = new long[outputWordCount];
    extractRow(parity, 0, parityRow, false);
    pool.release(stripes);
    pool.release(parity);
    selectors.forEach(this::releaseSelector);
    var result = new AdditiveTable(outputWordCount, rowCounts, outputs, parityRow);
    syndrome.addLocalError(result.computeParityError());
    return result;
  }

  private void extractRow(SharedPlane plane, int row, long[] output, boolean isInputRow) {
    Arrays.fill(output, row * outputWordCount, (row + 1) * outputWordCount, 0);
    for (int part = 0; part < schedule.bundleSize(); part++) {
      Arrays.fill(stripes, 0);
      int partOffset = row * table.wordCount() + part * partWordCount;
      int wordCount = Math.min(partWordCount, table.wordCount() - part * partWordCount);
      for (int from = 0; from < wordCount; from += TILE_WORDS) {
        int to = Math.min(wordCount, from + TILE_WORDS);
        if (isInputRow) {
          syndrome.addPlane(plane, partOffset + from, to - from);
          addToParity(plane, partOffset + from, part * partWordCount + from, to - from);
        }
        addProducts(plane, partOffset, from, to);
      }
      foldStripes(output, row * outputWordCount + part * schedule.countGroupWords());
    }
  }

  private void addToParity(SharedPlane plane, int from, int to, int length) {
    PlaneKernels.addRun(parity.own(), to, plane.own(), from, length);
    PlaneKernels.addRun(parity.previous(), to, plane.previous(), from, length);
  }

  private void addProducts(SharedPlane plane, int partOffset, int from, int to) {
    int stripeOffset = 0;
    for (Selector selector : selectors) {
      selector
          .grouping()
          .addProducts(
              plane.own(),
              plane.previous(),
              partOffset,
              selector.own(),
              selector.sum(),
              from,
              to,
              stripes,
              stripeOffset);
      stripeOffset += selector.grouping().stripeWordCount;
    }
  }

  private void foldStripes(long[] output, int firstOutputWord) {
    int stripeOffset = 0;
    int outputOffset = firstOutputWord;
    for (Selector selector : selectors) {
      selector.grouping().foldStripe(stripes, stripeOffset, output, outputOffset);
      stripeOffset += selector.grouping().stripeWordCount;
      outputOffset += selector.grouping().groupWordCount;
    }
  }

  private void releaseSelector(Selector selector) {
    long ownDigest = RowDigests.digestRow(selector.own(), 0, partWordCount);
    syndrome.addCommonDigest(Peer.NEXT, ownDigest);
    syndrome.addCommonDigest(
        Peer.PREVIOUS, ownDigest ^ RowDigests.digestRow(selector.sum(), 0, partWordCount));
    pool.release(selector.own());
    pool.release(selector.sum());
  }
}
