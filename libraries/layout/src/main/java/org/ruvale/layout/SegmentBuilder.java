package org.ruvale.layout;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Collects persons and arranges them in the buckets of one segment. */
public final class SegmentBuilder {
  private final Map<Integer, BucketBuilder> bucketBuilders = new TreeMap<>();
  private long totalSlotCount;

  /** Adds a person with at least one row; {@code rowIds} are in the order of its slots. */
  public void addPerson(long personId, long[] rowIds) {
    int slotCount = Bucket.computeSlotCount(rowIds.length);
    bucketBuilders.computeIfAbsent(slotCount, BucketBuilder::new).addPerson(personId, rowIds);
    totalSlotCount += slotCount;
  }

  public long getTotalSlotCount() {
    return totalSlotCount;
  }

  public ImmutableList<Bucket> buildBuckets() {
    ImmutableList.Builder<Bucket> buckets = ImmutableList.builder();
    int firstPersonIndex = 0;
    for (BucketBuilder builder : bucketBuilders.values()) {
      buckets.add(builder.buildBucket(firstPersonIndex));
      firstPersonIndex += builder.personCount;
    }
    return buckets.build();
  }

  private static final class BucketBuilder {
    private final int slotCount;
    private long[] personIds = new long[1];
    private long[] personMajorRowIds;
    private int personCount;

    BucketBuilder(int slotCount) {
      this.slotCount = slotCount;
      this.personMajorRowIds = new long[slotCount];
    }

    void addPerson(long personId, long[] rowIds) {
      if (personCount == personIds.length) {
        personIds = Arrays.copyOf(personIds, 2 * personCount);
        personMajorRowIds = Arrays.copyOf(personMajorRowIds, 2 * personCount * slotCount);
      }
      int offset = personCount * slotCount;
      System.arraycopy(rowIds, 0, personMajorRowIds, offset, rowIds.length);
      Arrays.fill(personMajorRowIds, offset + rowIds.length, offset + slotCount, RowIds.PADDING);
      personIds[personCount++] = personId;
    }

    Bucket buildBucket(int firstPersonIndex) {
      long[] sortedIds = new long[personCount];
      short[] siteIndexes = new short[personCount * slotCount];
      int[] rowIndexes = new int[personCount * slotCount];
      int[] order = sortByFirstRow();
      for (int person = 0; person < personCount; person++) {
        sortedIds[person] = personIds[order[person]];
        for (int slot = 0; slot < slotCount; slot++) {
          long rowId = personMajorRowIds[order[person] * slotCount + slot];
          siteIndexes[slot * personCount + person] = (short) RowIds.getSiteIndex(rowId);
          rowIndexes[slot * personCount + person] = RowIds.getRowIndex(rowId);
        }
      }
      return new Bucket(slotCount, firstPersonIndex, sortedIds, siteIndexes, rowIndexes);
    }

    /** Groups the persons by their first site, then sorts (row, person) pairs in each group. */
    private int[] sortByFirstRow() {
      int[] siteEnds = new int[2];
      for (int person = 0; person < personCount; person++) {
        int siteIndex = RowIds.getSiteIndex(personMajorRowIds[person * slotCount]);
        if (siteIndex + 1 >= siteEnds.length) {
          siteEnds = Arrays.copyOf(siteEnds, siteIndex + 2);
        }
        siteEnds[siteIndex + 1]++;
      }
      Arrays.parallelPrefix(siteEnds, Integer::sum);
      long[] keys = new long[personCount];
      for (int person = 0; person < personCount; person++) {
        long rowId = personMajorRowIds[person * slotCount];
        keys[siteEnds[RowIds.getSiteIndex(rowId)]++] = rowId << 32 | person;
      }
      int start = 0;
      for (int end : siteEnds) {
        Arrays.parallelSort(keys, start, end);
        start = end;
      }
      return Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
    }
  }
}
