package org.ruvale.mpc.compact;

import static org.ruvale.mpc.compact.Grouping.ROWS_PER_CALL;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.compact.Grouping.InputRow;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.party.Syndrome;

/**
 * The local step of a {@link FirstMemberCompaction}: additive shares of the selected lanes.
 *
 * <p>It is linear in the rows. So the XOR of all input rows, extracted as one more row, must give
 * the XOR of all output rows, which their consumer checks. The holders compare the rows and the
 * selectors that were read.
 */
final class Extraction {
  /** A tile of four rows' two shares stays in the first-level cache for all rounds. */
  private static final int TILE_WORDS = 512;

  /**
   * One round's selected bundles.
   *
   * @param sum the XOR of the own and the previous share
   */
  record Selector(Grouping grouping, long[] own, long[] sum) {}

  /** Row {@code index} of {@code plane}, and of its {@code output}. */
  private record Row(SharedPlane plane, int index, long[] output) {}

  private final PlaneTable table;
  private final GroupSchedule schedule;
  private final List<Selector> selectors;
  private final Syndrome syndrome;
  private final PlanePool pool;
  private final int partWordCount;
  private final int outputWordCount;
  private final int partOutputWordCount;
  private final int stripeWordCount;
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
    partOutputWordCount = schedule.countGroupWords();
    stripeWordCount = selectors.stream().mapToInt(x -> x.grouping().stripeWordCount).sum();
    stripes = pool.allocate(ROWS_PER_CALL * stripeWordCount);
    parity = pool.allocatePlane(table.wordCount());
    parity.clear(0, table.wordCount());
  }

  /** Returns the table, and releases the selectors. */
  AdditiveTable extractTable() {
    List<Integer> rowCounts = table.listRowCounts();
    List<long[]> outputs = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    for (SharedPlane plane : table.listPlanes()) {
      int rowCount = rowCounts.get(outputs.size());
      long[] output = pool.allocate(rowCount * outputWordCount);
      for (int row = 0; row < rowCount; row++) {
        rows.add(new Row(plane, row, output));
      }
      Arrays.fill(output, 0, rowCount * outputWordCount, 0);
      outputs.add(output);
    }
    long[] parityRow = new long[outputWordCount];
    rows.add(new Row(parity, 0, parityRow));
    for (List<Row> group : Lists.partition(rows, ROWS_PER_CALL)) {
      for (int part = 0; part < schedule.bundleSize(); part++) {
        extractPart(group, part);
      }
    }
    pool.release(stripes);
    pool.release(parity);
    selectors.forEach(this::releaseSelector);
    return new AdditiveTable(outputWordCount, rowCounts, outputs, parityRow);
  }

  /** The parity row is the last, so each of its tiles is complete before it is read. */
  private void extractPart(List<Row> rows, int part) {
    int firstWord = part * partWordCount;
    InputRow[] inputs = new InputRow[ROWS_PER_CALL];
    for (int index = 0; index < inputs.length; index++) {
      Row row = rows.get(Math.min(index, rows.size() - 1));
      int offset = row.index() * table.wordCount() + firstWord;
      inputs[index] = new InputRow(row.plane().own(), row.plane().previous(), offset);
    }
    Arrays.fill(stripes, 0, ROWS_PER_CALL * stripeWordCount, 0);
    int wordCount = Math.min(partWordCount, table.wordCount() - firstWord);
    int tableRowCount = rows.size() - (rows.getLast().plane().equals(parity) ? 1 : 0);
    for (int from = 0; from < wordCount; from += TILE_WORDS) {
      int to = Math.min(wordCount, from + TILE_WORDS);
      for (Peer peer : Peer.values()) {
        long[] target = parity.getCommonShare(peer);
        syndrome.addCommonDigest(
            peer, ParityKernel.addRows(inputs, tableRowCount, peer, from, to, target, firstWord));
      }
      addProducts(inputs, from, to);
    }
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      foldStripes(
          index * stripeWordCount,
          row.output(),
          row.index() * outputWordCount + part * partOutputWordCount);
    }
  }

  private void addProducts(InputRow[] rows, int from, int to) {
    int stripeOffset = 0;
    for (Selector selector : selectors) {
      selector
          .grouping()
          .addProducts(
              rows,
              selector.own(),
              selector.sum(),
              from,
              to,
              stripes,
              stripeOffset,
              stripeWordCount);
      stripeOffset += selector.grouping().stripeWordCount;
    }
  }

  private void foldStripes(int firstStripeWord, long[] output, int firstOutputWord) {
    int stripeOffset = firstStripeWord;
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
