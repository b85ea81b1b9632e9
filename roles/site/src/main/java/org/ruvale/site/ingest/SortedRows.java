package org.ruvale.site.ingest;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.TreeMap;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.input.RowSource;
import org.ruvale.site.segment.CellBuffer;
import org.ruvale.storage.TemporaryFile;

/**
 * The last row of each record of a file, ordered by record key, so that a row's index says nothing
 * about its position in the file. The rows stay in a temporary file, and memory holds 40 bytes for
 * each. One thread appends and sorts; then any may read.
 */
final class SortedRows implements Closeable {
  private static final int SIZE_BITS = 22;
  private static final int PREFIX_BITS = 18;

  private final TemporaryFile file;

  /** The file of the rows that {@link #copyRows} has taken, whose locations are complements. */
  private MemorySegment copiedContents = MemorySegment.NULL;

  private final LongArrayList keys = new LongArrayList();

  /** Each row's offset in the file, followed by {@link #SIZE_BITS} bits of its size. */
  private LongArrayList locations = new LongArrayList();

  /**
   * The index of the first key with each prefix, which makes a failed search take constant time.
   */
  private final int[] prefixStarts = new int[(1 << PREFIX_BITS) + 1];

  @SuppressWarnings("MustBeClosedChecker") // Closed in close.
  private final Arena arena = Arena.ofShared();

  /** The words of the {@link IdentityRows}, in the order of the file, until the rows are sorted. */
  private LongArrayList identityWords = new LongArrayList();

  /** See {@link FrequentIdentifiers#hashIdentifiers}. Sorted with the rows. */
  private LongArrayList identifierHashes = new LongArrayList();

  private IdentityRows identities = new IdentityRows(new long[0]);
  private MemorySegment contents = MemorySegment.NULL;
  private CellBuffer withdrawals = new CellBuffer();
  private long fileSize;
  private long replacedCount;
  private long copiedReplacedCount = -1;

  SortedRows(TemporaryFile file) {
    this.file = file;
  }

  void appendRowGroup(RowGroupEncoder.Result rowGroup) throws IOException {
    file.write(rowGroup.rows());
    keys.addAll(rowGroup.keys());
    identityWords.addAll(rowGroup.identityWords());
    identifierHashes.addAll(rowGroup.identifierHashes());
    for (int row = 0, start = 0; row < rowGroup.rowEnds().size(); row++) {
      int end = rowGroup.rowEnds().getInt(row);
      locations.add((fileSize + start) << SIZE_BITS | (end - start));
      start = end;
    }
    fileSize += rowGroup.rows().length;
  }

  void appendWithdrawal(long key, EncodedRow row) throws IOException {
    withdrawals.addEncoded(row.bytes(), 0, row.bytes().length);
    keys.add(key);
    identityWords.size(identityWords.size() + IdentityRows.WORDS_PER_ROW);
    identifierHashes.add(FrequentIdentifiers.hashIdentifiers(row));
    locations.add(fileSize << SIZE_BITS | row.bytes().length);
    fileSize += row.bytes().length;
    if (withdrawals.getSize() >= RowSource.BUFFER_BYTES) {
      flushWithdrawals();
    }
  }

  private void flushWithdrawals() throws IOException {
    file.write(withdrawals.toByteArray());
    withdrawals = new CellBuffer();
  }

  /** Starts with the rows of {@code source}, which has copied none, and must stay open. */
  void copyRows(SortedRows source) {
    copiedContents = source.contents;
    copiedReplacedCount = source.replacedCount;
    keys.addAll(source.keys);
    identifierHashes.addAll(source.identifierHashes);
    for (int index = 0; index < source.getRowCount(); index++) {
      locations.add(~source.locations.getLong(index));
      identityWords.add(source.identities.getNameAndDate(index));
      identityWords.add(source.identities.getDetails(index));
    }
  }

  void sortRows() throws IOException {
    flushWithdrawals();
    try (FileChannel channel = FileChannel.open(file.getPath())) {
      contents = channel.map(FileChannel.MapMode.READ_ONLY, 0, fileSize, arena);
    }
    long[] fileIndexes = new long[keys.size()];
    Arrays.setAll(fileIndexes, index -> index);
    // Equal keys stay in the order of the file.
    LongArrays.radixSort(keys.elements(), fileIndexes, 0, keys.size());
    removeReplacedRows(fileIndexes);
    locations = LongArrayList.wrap(selectRows(locations, 1, fileIndexes));
    identifierHashes = LongArrayList.wrap(selectRows(identifierHashes, 1, fileIndexes));
    identities =
        new IdentityRows(selectRows(identityWords, IdentityRows.WORDS_PER_ROW, fileIndexes));
    identityWords = new LongArrayList();
    for (int index = 0; index < keys.size(); index++) {
      prefixStarts[getPrefix(keys.getLong(index)) + 1]++;
    }
    for (int prefix = 1; prefix < prefixStarts.length; prefix++) {
      prefixStarts[prefix] += prefixStarts[prefix - 1];
    }
  }

  /** Returns the words of the kept rows, in the order of their keys. */
  private long[] selectRows(LongArrayList words, int wordsPerRow, long[] fileIndexes) {
    long[] selected = new long[keys.size() * wordsPerRow];
    for (int index = 0; index < keys.size(); index++) {
      for (int word = 0; word < wordsPerRow; word++) {
        selected[index * wordsPerRow + word] =
            words.getLong((int) fileIndexes[index] * wordsPerRow + word);
      }
    }
    return selected;
  }

  private void removeReplacedRows(long[] fileIndexes) {
    int keptCount = 0;
    for (int start = 0, end; start < keys.size(); start = end) {
      long key = keys.getLong(start);
      end = getKeyEnd(start);
      if (end == start + 1) {
        keys.set(keptCount, key);
        fileIndexes[keptCount++] = fileIndexes[start];
        continue;
      }
      var lastIndexes = new TreeMap<String, Long>();
      for (int index = start; index < end; index++) {
        lastIndexes.put(
            NumericText.removeZeroFraction(getRow((int) fileIndexes[index]).getRecordId()),
            fileIndexes[index]);
      }
      for (long fileIndex : lastIndexes.values()) {
        keys.set(keptCount, key);
        fileIndexes[keptCount++] = fileIndex;
      }
    }
    replacedCount = (long) keys.size() - keptCount;
    keys.size(keptCount);
    keys.trim();
  }

  int getRowCount() {
    return keys.size();
  }

  /** Returns the number of rows that a later row of the file has replaced. */
  long getReplacedCount() {
    return hasImpliedWithdrawals() ? copiedReplacedCount : replacedCount;
  }

  boolean hasImpliedWithdrawals() {
    return copiedReplacedCount >= 0;
  }

  EncodedRow getRow(int index) {
    byte[] bytes = new byte[getRowSize(index)];
    long offset = getLocation(index) >>> SIZE_BITS;
    MemorySegment.copy(
        locations.getLong(index) < 0 ? copiedContents : contents,
        JAVA_BYTE,
        offset,
        bytes,
        0,
        bytes.length);
    return new EncodedRow(bytes);
  }

  IdentityRows getIdentities() {
    return identities;
  }

  long getIdentifierHashes(int index) {
    return identifierHashes.getLong(index);
  }

  /** Returns the key of each row, which the caller must not change. */
  long[] getKeys() {
    return keys.elements();
  }

  long getKey(int index) {
    return keys.getLong(index);
  }

  int getRowSize(int index) {
    return (int) getLocation(index) & ((1 << SIZE_BITS) - 1);
  }

  private long getLocation(int index) {
    long location = locations.getLong(index);
    return location < 0 ? ~location : location;
  }

  boolean containsKey(long key) {
    return findKey(key) >= 0;
  }

  /** Returns the index of the first row with {@code key}, or a negative number. */
  int findKey(long key) {
    int prefix = getPrefix(key);
    int index =
        Arrays.binarySearch(keys.elements(), prefixStarts[prefix], prefixStarts[prefix + 1], key);
    while (index > 0 && keys.getLong(index - 1) == key) {
      index--;
    }
    return index;
  }

  /** Returns the index after the last row with the key of the row at {@code index}. */
  int getKeyEnd(int index) {
    int end = index + 1;
    while (end < keys.size() && keys.getLong(end) == keys.getLong(index)) {
      end++;
    }
    return end;
  }

  /** Returns whether another row has the key of the row at {@code index}. */
  boolean sharesKey(int index) {
    return getKeyEnd(index) - findKey(keys.getLong(index)) > 1;
  }

  private static int getPrefix(long key) {
    return (int) (key >> (Long.SIZE - PREFIX_BITS)) + (1 << (PREFIX_BITS - 1));
  }

  @Override
  public void close() throws IOException {
    try (file) {
      arena.close();
    }
  }
}
