package org.ruvale.shuffler.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerRemovalRange;

/**
 * The withdrawals of a generation that the linkers have not received. A linker could attribute the
 * records of a lone withdrawal to their site. So they leave the layout in the epoch of their batch,
 * and the linkers keep clustering them until a mix has room for them.
 */
public record UndisclosedWithdrawals(ShufflerGeneration state) {
  public boolean isEmpty() {
    return state.getUndisclosedWithdrawalsCount() == 0;
  }

  public long countWithdrawals(int siteIndex) {
    return state.getUndisclosedWithdrawalsList().stream()
        .filter(range -> range.getSiteIndex() == siteIndex)
        .mapToLong(range -> range.getEndRemoval() - range.getFirstRemoval())
        .sum();
  }

  /** Returns the indexes of the ledger's other removals, which the linkers have received. */
  public BitSet listDisclosedRemovals() {
    BitSet indexes = new BitSet();
    indexes.set(0, state.getRemovalCount());
    state
        .getUndisclosedWithdrawalsList()
        .forEach(range -> indexes.clear(range.getFirstRemoval(), range.getEndRemoval()));
    return indexes;
  }

  public BitSet listSerials(RecordLedger ledger) {
    BitSet serials = new BitSet();
    for (ShufflerRemovalRange range : state.getUndisclosedWithdrawalsList()) {
      for (int serial : ledger.getRemovals(range.getFirstRemoval(), range.getEndRemoval())) {
        serials.set(serial);
      }
    }
    return serials;
  }

  /**
   * Returns the state after the disclosure of each site's oldest withdrawals.
   *
   * @param maxCounts by site index; all withdrawals of an absent site are disclosed
   */
  ShufflerGeneration discloseOldest(Map<Integer, Long> maxCounts) {
    Map<Integer, Long> remainingCounts = new HashMap<>(maxCounts);
    List<ShufflerRemovalRange> ranges = new ArrayList<>();
    for (ShufflerRemovalRange range : state.getUndisclosedWithdrawalsList()) {
      long maxCount = remainingCounts.getOrDefault(range.getSiteIndex(), Long.MAX_VALUE);
      int count = (int) Math.min(maxCount, range.getEndRemoval() - range.getFirstRemoval());
      remainingCounts.put(range.getSiteIndex(), maxCount - count);
      if (range.getFirstRemoval() + count < range.getEndRemoval()) {
        appendRange(
            ranges, range.toBuilder().setFirstRemoval(range.getFirstRemoval() + count).build());
      }
    }
    return state.toBuilder()
        .clearUndisclosedWithdrawals()
        .addAllUndisclosedWithdrawals(ranges)
        .build();
  }

  /** Appends {@code range}, or extends the last of {@code ranges} if it continues that one. */
  static void appendRange(List<ShufflerRemovalRange> ranges, ShufflerRemovalRange range) {
    if (!ranges.isEmpty()
        && ranges.getLast().getSiteIndex() == range.getSiteIndex()
        && ranges.getLast().getEndRemoval() == range.getFirstRemoval()) {
      ranges.add(ranges.removeLast().toBuilder().setEndRemoval(range.getEndRemoval()).build());
    } else {
      ranges.add(range);
    }
  }
}
