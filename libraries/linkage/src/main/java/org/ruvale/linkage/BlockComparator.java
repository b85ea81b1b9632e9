package org.ruvale.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Turns one block into edges, as a pure function of its entries and the model. Not thread-safe.
 *
 * <p>Identical entries collapse into the first of them. A few distinct entries are compared in all
 * pairs, and more in sorted neighbourhoods, so that the comparisons for each entry are bounded.
 */
public final class BlockComparator {
  private static final int MAX_ALL_PAIRS_ENTRIES = 12;

  private static final List<List<SketchField>> SORT_KEYS =
      List.of(
          List.of(
              SketchField.BIRTH_MONTH_DAY,
              SketchField.BIRTH_DECADE,
              SketchField.BIRTH_YEAR_DIGIT,
              SketchField.GIVEN_ROOT,
              SketchField.FAMILY_FIRST_WORD,
              SketchField.POSTAL_CODE,
              SketchField.HOUSE_NUMBER),
          List.of(
              SketchField.POSTAL_CODE,
              SketchField.HOUSE_NUMBER,
              SketchField.STREET_PREFIX,
              SketchField.GIVEN_PREFIX,
              SketchField.BIRTH_DECADE,
              SketchField.FAMILY_FIRST_WORD,
              SketchField.BIRTH_MONTH_DAY),
          List.of(
              SketchField.GIVEN_ROOT,
              SketchField.FAMILY_FIRST_WORD,
              SketchField.BIRTH_DECADE,
              SketchField.BIRTH_YEAR_DIGIT,
              SketchField.POSTAL_CODE,
              SketchField.BIRTH_MONTH_DAY));

  public static final int SORT_KEY_COUNT = SORT_KEYS.size();

  private final CandidateFilter filter;

  /** Triples of left index, right index and evidence: the comparisons of the current block. */
  private final IntArrayList comparisons = new IntArrayList();

  private long[] words = new long[0];
  private int firstEntry;

  public BlockComparator(LinkageModel model) {
    this(new CandidateFilter(model.getNetworkSize()));
  }

  BlockComparator(CandidateFilter filter) {
    this.filter = filter;
  }

  /**
   * Compares the entries of one block, which must be in a fixed order of their records.
   *
   * @param entries {@value EncodingLayout#ENTRY_WORDS} words for each entry
   * @return the number of comparisons of two distinct entries
   */
  public long compare(long[] entries, int firstEntry, int entryCount, EdgeSink sink) {
    if (!filter.isBlockUsed(entries, firstEntry * ENTRY_WORDS)) {
      return 0;
    }
    this.words = entries;
    this.firstEntry = firstEntry;
    comparisons.clear();
    int[] distinct = collapseIdenticalEntries(entryCount);
    int collapsedSize = comparisons.size();
    if (distinct.length <= MAX_ALL_PAIRS_ENTRIES) {
      compareWithinWindow(distinct, distinct.length);
    } else {
      for (int sortKey = 0; sortKey < SORT_KEY_COUNT; sortKey++) {
        compareWithinWindow(sortEntries(distinct, sortKey), distinct.length > 1024 ? 4 : 2);
      }
    }
    emitEdges(isIdentifierPlausible(collapsedSize), sink);
    return (comparisons.size() - collapsedSize) / 3L;
  }

  /** Joins each entry to the first identical one, and returns those first entries. */
  private int[] collapseIdenticalEntries(int entryCount) {
    int[] order = new int[entryCount];
    Arrays.setAll(order, index -> index);
    IntArrays.mergeSort(order, this::compareWords);
    int distinctCount = 0;
    for (int start = 0, end; start < entryCount; start = end) {
      int first = order[start];
      end = start + 1;
      while (end < entryCount && compareWords(first, order[end]) == 0) {
        end++;
      }
      for (int index = start + 1; index < end; index++) {
        comparePair(first, order[index]);
      }
      order[distinctCount++] = first;
    }
    return Arrays.copyOf(order, distinctCount);
  }

  private int compareWords(int left, int right) {
    int leftOffset = getOffset(left);
    int rightOffset = getOffset(right);
    return Arrays.compare(
        words, leftOffset, leftOffset + ENTRY_WORDS, words, rightOffset, rightOffset + ENTRY_WORDS);
  }

  /** Returns the key of the entry at {@code words[offset]} in one of the neighbourhood orders. */
  public static long getSortKey(long[] words, int offset, int sortKeyIndex) {
    long key = 0;
    for (SketchField field : SORT_KEYS.get(sortKeyIndex)) {
      key = key << field.getWidth() | field.getValue(words, offset);
    }
    return key;
  }

  private int[] sortEntries(int[] indexes, int sortKeyIndex) {
    long[] keys = new long[indexes.length];
    Arrays.setAll(keys, position -> getSortKey(words, getOffset(indexes[position]), sortKeyIndex));
    int[] order = new int[indexes.length];
    Arrays.setAll(order, position -> position);
    IntArrays.mergeSort(order, (left, right) -> Long.compare(keys[left], keys[right]));
    Arrays.setAll(order, position -> indexes[order[position]]);
    return order;
  }

  private void compareWithinWindow(int[] indexes, int window) {
    for (int right = 1; right < indexes.length; right++) {
      for (int left = Math.max(0, right - window); left < right; left++) {
        comparePair(
            Math.min(indexes[left], indexes[right]), Math.max(indexes[left], indexes[right]));
      }
    }
  }

  private void comparePair(int left, int right) {
    comparisons.add(left);
    comparisons.add(right);
    comparisons.add(EntryComparison.compareEntries(words, getOffset(left), getOffset(right)));
  }

  /** Returns false if many unrelated people share the block, as under a default patient number. */
  private boolean isIdentifierPlausible(int firstIndex) {
    int unrelatedCount = 0;
    for (int index = firstIndex; index < comparisons.size(); index += 3) {
      int evidence = comparisons.getInt(index + 2);
      if (Evidence.GIVEN_NAME.getLevel(evidence) == Evidence.DIFFERENT
          && Evidence.FAMILY_NAME.getLevel(evidence) == Evidence.DIFFERENT
          && Evidence.BIRTH_DATE.getLevel(evidence) < Evidence.DATE_TYPO) {
        unrelatedCount++;
      }
    }
    return unrelatedCount < 6 || unrelatedCount * 5 < (comparisons.size() - firstIndex) / 3;
  }

  private void emitEdges(boolean identifierPlausible, EdgeSink sink) {
    for (int index = 0; index < comparisons.size(); index += 3) {
      int left = comparisons.getInt(index);
      int right = comparisons.getInt(index + 1);
      int evidence = comparisons.getInt(index + 2);
      if (identifierPlausible) {
        evidence |= EntryComparison.getBlockFlag(words, getOffset(left), getOffset(right));
      }
      if (filter.isCandidate(evidence)) {
        sink.accept(left, right, evidence);
      }
    }
  }

  private int getOffset(int index) {
    return (firstEntry + index) * ENTRY_WORDS;
  }
}
