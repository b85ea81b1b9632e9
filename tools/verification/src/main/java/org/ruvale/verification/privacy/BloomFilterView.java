package org.ruvale.verification.privacy;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;
import static org.ruvale.linkage.EncodingLayout.ENTRY_BYTES;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.verification.linkage.BlockIndex;
import org.ruvale.verification.linkage.EncodingTable;

/**
 * The control: one keyed Bloom filter of padded bigrams for each field. Such filters are comparable
 * across all records, so a linker can form blocks on any filter or pair of filters.
 */
final class BloomFilterView implements LinkerView {
  static final int HASH_COUNT = 4;

  private static final int FILTER_BITS = 1024;
  private static final List<List<Field>> PASSES =
      List.of(
          List.of(Field.FAMILY_NAME),
          List.of(Field.GIVEN_NAME),
          List.of(Field.BIRTH_DATE),
          List.of(Field.BIRTH_DATE, Field.FAMILY_NAME),
          List.of(Field.BIRTH_DATE, Field.GIVEN_NAME));

  private final Plaintext plaintext;
  private final long key;
  private final BlockIndex blocks;

  BloomFilterView(Plaintext plaintext, long key) {
    this.plaintext = plaintext;
    this.key = key;
    var table = new EncodingTable(plaintext.getRecordCount(), PASSES.size());
    IntStream.range(0, plaintext.getRecordCount())
        .parallel()
        .forEach(record -> table.putEncoding(record, createTokens(record)));
    blocks = new BlockIndex(table);
  }

  /** Returns the distinct bigrams of a value that is padded with a space on each side. */
  static int[] listBigrams(String value) {
    return IntStream.rangeClosed(0, value.length())
        .map(index -> getBigram(value, index))
        .distinct()
        .toArray();
  }

  @Override
  public int getRecordCount() {
    return plaintext.getRecordCount();
  }

  @Override
  public BlockIndex getBlocks() {
    return blocks;
  }

  @Override
  public long[] getFieldBits(int record, Field field) {
    String value = plaintext.getValue(record, field);
    long[] filter = new long[value.isEmpty() ? 0 : FILTER_BITS / Long.SIZE];
    for (int index = 0; index <= value.length() && !value.isEmpty(); index++) {
      long hash = murmurHash3(key + ((long) field.ordinal() << 32) + getBigram(value, index));
      for (int round = 0; round < HASH_COUNT; round++, hash >>>= 16) {
        int position = (int) hash & (FILTER_BITS - 1);
        filter[position / Long.SIZE] |= 1L << position;
      }
    }
    return filter;
  }

  @Override
  public int getFrequencyClass(int record, Field field) {
    return 0;
  }

  @Override
  public int getRecordLabel(int record) {
    return estimateBigramCount(record, Field.GIVEN_NAME) << 4
        | estimateBigramCount(record, Field.FAMILY_NAME);
  }

  /** The filter of a birth date stands for an age, which differs between sites. */
  @Override
  public int getSiteTraits(int record) {
    return (int) hashFilter(record, Field.BIRTH_DATE);
  }

  @Override
  public long getFieldCode(int record, long[] words, int offset, Field field) {
    return hashFilter(record, field);
  }

  @Override
  public int compareEntries(int left, int right, long[] words, int leftOffset, int rightOffset) {
    int commonBigrams = 0;
    int equalities = 0;
    for (Field field : Field.values()) {
      long[] leftFilter = getFieldBits(left, field);
      long[] rightFilter = getFieldBits(right, field);
      int commonBits = 0;
      for (int word = 0; word < Math.min(leftFilter.length, rightFilter.length); word++) {
        commonBits += Long.bitCount(leftFilter[word] & rightFilter[word]);
      }
      commonBigrams = commonBigrams << 3 | Math.min(7, commonBits / HASH_COUNT);
      equalities = equalities << 1 | (Arrays.equals(leftFilter, rightFilter) ? 1 : 0);
    }
    return commonBigrams << EQUALITY_BITS | equalities;
  }

  private byte[] createTokens(int record) {
    long[] codes = new long[Field.values().length];
    Arrays.setAll(codes, field -> hashFilter(record, Field.values()[field]));
    var tokens = ByteBuffer.allocate(PASSES.size() * ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int pass = 0; pass < PASSES.size(); pass++) {
      long token = pass + 1L;
      for (Field field : PASSES.get(pass)) {
        long code = codes[field.ordinal()];
        token = murmurHash3(token + (code == 0 ? record : code));
      }
      tokens.putLong(pass * ENTRY_BYTES, token);
    }
    return tokens.array();
  }

  private long hashFilter(int record, Field field) {
    return FrequencyAlignment.hashBits(getFieldBits(record, field));
  }

  private int estimateBigramCount(int record, Field field) {
    int bitCount = 0;
    for (long word : getFieldBits(record, field)) {
      bitCount += Long.bitCount(word);
    }
    return Math.min(15, Math.ceilDiv(bitCount, HASH_COUNT));
  }

  private static int getBigram(String value, int index) {
    return (index == 0 ? ' ' : value.charAt(index - 1)) << 16
        | (index == value.length() ? ' ' : value.charAt(index));
  }
}
