package org.ruvale.site.columns;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ruvale.query.schema.CodeSystem;
import org.ruvale.site.segment.RowGroup;

/** Collects the cells of one chunk of a codes column. */
final class CodeColumnBuilder {
  private static final Interner<String> CODES = Interners.newWeakInterner();

  private final CodeSystem system;

  /** The dictionary's entry of each arrival index. Several spellings can have the same one. */
  private final List<String> keys = new ArrayList<>();

  private final Object2IntOpenHashMap<String> arrivalIndexes = new Object2IntOpenHashMap<>();
  private final IntArrayList entries = new IntArrayList();
  private final BitSet rowEnds = new BitSet();

  CodeColumnBuilder(CodeSystem system) {
    this.system = system;
    arrivalIndexes.defaultReturnValue(-1);
    arrivalIndexes.put("", 0);
    keys.add("");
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
      keys.add(CODES.intern(CodeColumn.getKey(system.convertCode(code))));
    }
    return index;
  }

  /** Returns the rows so far. The builder stays usable. */
  CodeColumn build() {
    String[] dictionary = keys.stream().sorted().distinct().toArray(String[]::new);
    int[] sortedIndexes =
        keys.stream().mapToInt(key -> Arrays.binarySearch(dictionary, key)).toArray();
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
