package org.ruvale.shuffler.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The part of a ledger that the lease holder keeps in memory: the serials whose record was replaced
 * or withdrawn. {@link LedgerFiles} has each serial's token and row. It is append-only, so an
 * unpublished suffix is undone by truncation. Not thread-safe.
 */
public final class RecordLedger {
  public static final int ABSENT = -1;

  private final IntArrayList removals = new IntArrayList();
  private final BitSet removedSerials = new BitSet();
  private final Int2IntMap successors = new Int2IntOpenHashMap();

  public int getRemovalCount() {
    return removals.size();
  }

  /** Returns the serials of the removals with the indexes {@code start} to {@code end}. */
  public int[] getRemovals(int start, int end) {
    return Arrays.copyOfRange(removals.elements(), start, end);
  }

  public int getRemoval(int index) {
    return removals.getInt(index);
  }

  public boolean isRemoved(int serial) {
    return removedSerials.get(serial);
  }

  public BitSet copyRemovedSerials() {
    return (BitSet) removedSerials.clone();
  }

  /**
   * Returns the serial that replaced {@code serial}. It is {@link #ABSENT} for a withdrawal, and
   * for a removal that was read from a file.
   */
  public int findSuccessor(int serial) {
    return successors.getOrDefault(serial, ABSENT);
  }

  /** Removes {@code serial} if it is live; {@code successor} may be {@link #ABSENT}. */
  void removeSerial(int serial, int successor) {
    if (!removedSerials.get(serial)) {
      removals.add(serial);
      removedSerials.set(serial);
      if (successor != ABSENT) {
        successors.put(serial, successor);
      }
    }
  }

  void truncateTo(int removalCount) {
    while (removals.size() > removalCount) {
      int serial = removals.popInt();
      removedSerials.clear(serial);
      successors.remove(serial);
    }
  }
}
