package org.ruvale.shuffler.ledger;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The map between the serials that linkers know, and rows and record tokens. It is append-only, so
 * an unpublished suffix is undone by truncation. Not thread-safe.
 */
public final class RecordLedger {
  public static final int ABSENT = -1;
  private static final int MAX_TABLE_SIZE = 1 << 30;

  private final LongArrayList rowIds = new LongArrayList();
  private final LongArrayList tokenHighs = new LongArrayList();
  private final LongArrayList tokenLows = new LongArrayList();
  private final IntArrayList removals = new IntArrayList();
  private final BitSet removedSerials = new BitSet();

  // A chained hash table by token, whose chains run from later to earlier serials.
  private final IntArrayList nextSerials = new IntArrayList();
  private int[] chainHeads = {ABSENT};

  public int getSerialCount() {
    return rowIds.size();
  }

  public int getRemovalCount() {
    return removals.size();
  }

  public long getRowId(int serial) {
    return rowIds.getLong(serial);
  }

  public RecordToken getToken(int serial) {
    return new RecordToken(tokenHighs.getLong(serial), tokenLows.getLong(serial));
  }

  /** Returns the serials of the removals with the indexes {@code start} to {@code end}. */
  public int[] getRemovals(int start, int end) {
    return Arrays.copyOfRange(removals.elements(), start, end);
  }

  public BitSet copyRemovedSerials() {
    return (BitSet) removedSerials.clone();
  }

  /** Returns whether any serial, live or removed, has {@code token}. */
  public boolean containsToken(RecordToken token) {
    return findSerial(token, chainHeads[getChain(token.low())]) != ABSENT;
  }

  /** Removes the live record with {@code token}, if there is one. */
  public void removeRecord(RecordToken token) {
    int serial = findSerial(token, chainHeads[getChain(token.low())]);
    if (serial != ABSENT && !removedSerials.get(serial)) {
      appendRemoval(serial);
    }
  }

  /** Returns the previous serial of the same record, or {@link #ABSENT}. */
  public int findPredecessor(int serial) {
    return findSerial(getToken(serial), nextSerials.getInt(serial));
  }

  /** Gives a row the next serial. The record's previous row must be removed separately. */
  public void appendRecord(RecordToken token, long rowId) {
    int serial = getSerialCount();
    ensureCapacity(serial + 1);
    int chain = getChain(token.low());
    rowIds.add(rowId);
    tokenHighs.add(token.high());
    tokenLows.add(token.low());
    nextSerials.add(chainHeads[chain]);
    chainHeads[chain] = serial;
  }

  void appendRemoval(int serial) {
    removals.add(serial);
    removedSerials.set(serial);
  }

  void truncateTo(int serialCount, int removalCount) {
    while (removals.size() > removalCount) {
      removedSerials.clear(removals.popInt());
    }
    while (rowIds.size() > serialCount) {
      rowIds.popLong();
      tokenHighs.popLong();
      chainHeads[getChain(tokenLows.popLong())] = nextSerials.popInt();
    }
  }

  /** Reserves memory for {@code serialCount} serials, which avoids repeated copying. */
  public void ensureCapacity(int serialCount) {
    if (serialCount > rowIds.elements().length) {
      // The lists would grow by half, which is a gigabyte at 42M records.
      int capacity = Ints.saturatedCast(serialCount + serialCount / 8L);
      List.of(rowIds, tokenHighs, tokenLows).forEach(list -> list.ensureCapacity(capacity));
      nextSerials.ensureCapacity(capacity);
    }

    if (serialCount <= chainHeads.length || chainHeads.length == MAX_TABLE_SIZE) {
      return;
    }
    chainHeads = new int[Integer.highestOneBit(Math.min(serialCount, MAX_TABLE_SIZE) - 1) << 1];
    Arrays.fill(chainHeads, ABSENT);
    for (int serial = 0; serial < getSerialCount(); serial++) {
      int chain = getChain(tokenLows.getLong(serial));
      nextSerials.set(serial, chainHeads[chain]);
      chainHeads[chain] = serial;
    }
  }

  private int findSerial(RecordToken token, int firstSerial) {
    int serial = firstSerial;
    while (serial != ABSENT
        && (tokenLows.getLong(serial) != token.low()
            || tokenHighs.getLong(serial) != token.high())) {
      serial = nextSerials.getInt(serial);
    }
    return serial;
  }

  private int getChain(long tokenLow) {
    return (int) tokenLow & (chainHeads.length - 1);
  }
}
