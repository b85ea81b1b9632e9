package org.ruvale.circuit.record;

import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.input;
import static org.ruvale.query.expression.Expressions.lessOrEqual;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.ruvale.circuit.expression.ExpressionCompiler;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/**
 * Merges each person's records into {@link Plan.Episodes}. It sorts the members by their start,
 * before all other slots. A member then continues an episode if it starts within the gap after the
 * greatest end before it. A result that no output depends on costs nothing.
 */
final class EpisodeCircuit {
  /** Up to this slot count, a network has hardly more comparators than rows. */
  private static final int MAX_SLOT_COUNT_WITH_UNSORTING = 4;

  private final int slotCount;
  private final BitVector starts;
  private final SortingNetwork network;
  private final Bit startFlags;
  private final Supplier<BitVector> lazyEnds = Suppliers.memoize(this::unsortEnds);

  /** In sorted order: the end of each member's episode. */
  private final BitVector sortedEnds;

  /** In sorted order: whether a row is in the episode of the row before it. */
  private final Bit isContinuation;

  EpisodeCircuit(Plan.Episodes definition, ExpressionCompiler records, Bit present) {
    slotCount = present.getRowCount();
    Bit isMember = records.compileCondition(definition.filter()).and(present);
    starts = records.compile(definition.start());
    int width = starts.getWidth();
    network =
        new SortingNetwork(
            slotCount, starts.xor(BitVector.of(isMember.not()).shiftLeft(width)), slotCount);
    BitVector keys = network.getSortedKeys();
    BitVector maxEnds = scanMaximum(records.compile(definition.end()).map(network::sortRows));
    Bit isLaterMember =
        shiftDown(Rows.sliceWithZeros(keys.getBit(width).not(), 1, slotCount - 1, slotCount));
    isContinuation =
        isLaterMember.and(
            isWithinGap(definition, keys.resize(width), maxEnds.map(this::shiftDown)));
    sortedEnds = propagateEnds(maxEnds);
    startFlags = isMember.xor(network.unsortRows(isContinuation));
  }

  /** Returns {@link Input.StartsEpisode}. */
  Bit getStartFlags() {
    return startFlags;
  }

  /** Returns {@link Input.EpisodeEnd}. */
  BitVector getEnds() {
    return lazyEnds.get();
  }

  /**
   * Returns the end of the episode whose first record is selected. Finding its start among the
   * sorted rows costs a comparison for each row, and unsorting all ends one for each comparator.
   */
  BitVector selectEnd(Selection firstRecord) {
    if (slotCount <= MAX_SLOT_COUNT_WITH_UNSORTING) {
      return firstRecord.selectValue(getEnds());
    }
    Bit hasSameStart = network.getSortedKeys().equalTo(firstRecord.selectValue(starts));
    return new Selection(slotCount, hasSameStart.and(isContinuation.not()), firstRecord.exists())
        .selectValue(sortedEnds);
  }

  private BitVector unsortEnds() {
    return sortedEnds.map(network::unsortRows);
  }

  /** A segmented scan copies the greatest end from each episode's last row to its other rows. */
  private BitVector propagateEnds(BitVector maxEnds) {
    BitVector ends = maxEnds;
    Bit isOpen = Rows.sliceWithZeros(isContinuation, 1, slotCount - 1, slotCount);
    for (RowPairs pairs : RowPairs.listScanLayers(slotCount, true)) {
      Bit isLowerOpen = pairs.gatherLower(isOpen);
      ends = ends.map(bit -> pairs.toggleLower(bit, isLowerOpen.and(pairs.gatherDifference(bit))));
      isOpen = pairs.toggleLower(isOpen, isLowerOpen.and(pairs.gatherUpper(isOpen).not()));
    }
    return ends;
  }

  private BitVector scanMaximum(BitVector values) {
    BitVector maxima = values;
    for (RowPairs pairs : RowPairs.listScanLayers(slotCount, false)) {
      BitVector previous = maxima;
      BitVector toggles = PairComparison.compareKeys(pairs, previous).toggles();
      maxima =
          BitVector.generate(
              values.getWidth(), i -> pairs.toggleUpper(previous.getBit(i), toggles.getBit(i)));
    }
    return maxima;
  }

  /** Returns the previous row of each row, and zero in row 0. */
  private Bit shiftDown(Bit rows) {
    return slotCount == 1
        ? Bit.ZERO
        : rows.sumRows(new RowTerms.Builder(slotCount).addRun(1, 0, 0, slotCount - 1).build());
  }

  private static Bit isWithinGap(Plan.Episodes definition, BitVector starts, BitVector ends) {
    Expression start = input(new Input.SharedColumn(0), definition.start().getRange());
    Expression end = input(new Input.EpisodeEnd(0), definition.end().getRange());
    return new ExpressionCompiler(leaf -> leaf instanceof Input.EpisodeEnd ? ends : starts)
        .compileCondition(lessOrEqual(start, add(end, constant(definition.maxGap()))));
  }
}
