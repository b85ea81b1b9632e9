package org.ruvale.site.columns;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import org.ruvale.site.segment.RowGroup;

/** Collects the cells of one chunk of a codes column. */
final class CodeColumnBuilder {
  private static final Interner<String> CODES = Interners.newWeakInterner();

  private final Object2IntOpenHashMap<String> arrivalIndexes = new Object2IntOpenHashMap<>();
  private final IntArrayList entries = new IntArrayList();
  private final BitSet rowEnds = new BitSet();

  CodeColumnBuilder() {
    arrivalIndexes.defaultReturnValue(-1);
    arrivalIndexes.put("", 0);
  }

  /** Appends a row with at most the first {@code maxCodeCount} codes of {@code cell}. */
  void appendCell(String cell, int maxCodeCount) {
    int start = 0;
    for (int count = 0; count < maxCodeCount && start <= cell.length(); count++) {
      int separator = cell.indexOf(RowGroup.CODE_SEPARATOR, start);
      int end = separator < 0 ? cell.length() : separator;
      entries.add(getArrivalIndex(cell.substring(start, end)));
      start = end + 1;
    }
    rowEnds.set(entries.size() - 1);
  }

  private int getArrivalIndex(String code) {
    int index = arrivalIndexes.getInt(code);
    if (index < 0) {
      index = arrivalIndexes.size();
      arrivalIndexes.put(CODES.intern(code), index);
    }
    return index;
  }

  /** Returns the rows so far. The builder stays usable. */
  CodeColumn build() {
    String[] dictionary = arrivalIndexes.keySet().toArray(String[]::new);
    Arrays.sort(dictionary);
    int[] sortedIndexes = new int[dictionary.length];
    for (int index = 0; index < dictionary.length; index++) {
      sortedIndexes[arrivalIndexes.getInt(dictionary[index])] = index;
    }
    long[] ends = rowEnds.toLongArray();
    short[] lowIndexes = new short[ends.length * Long.SIZE];
    short[] highIndexes = dictionary.length > 0xffff ? new short[lowIndexes.length] : null;
    for (int entry = 0; entry < entries.size(); entry++) {
      int index = sortedIndexes[entries.getInt(entry)];
      lowIndexes[entry] = (short) index;
      if (highIndexes != null) {
        highIndexes[entry] = (short) (index >>> Short.SIZE);
      }
    }
    return new CodeColumn(dictionary, lowIndexes, highIndexes, ends);
  }
}
