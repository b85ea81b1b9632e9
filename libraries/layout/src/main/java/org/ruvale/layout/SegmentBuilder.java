package org.ruvale.layout;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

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

  /** Adds the persons of {@code other}, which must not be used afterwards. */
  public void addPersons(SegmentBuilder other) {
    other.bucketBuilders.forEach((slotCount, bucket) ->
        bucketBuilders.merge(slotCount, bucket, BucketBuilder::appendPersons));
    totalSlotCount += other.totalSlotCount;
  }

  public long getTotalSlotCount() {
    return totalSlotCount;
  }

  public ImmutableList<Bucket> buildBuckets() {
    List<BucketBuilder> builders = List.copyOf(bucketBuilders.values());
    int[] firstPersonIndexes = new int[builders.size() + 1];
    for (int index = 0; index < builders.size(); index++) {
      firstPersonIndexes[index + 1] = firstPersonIndexes[index] + builders.get(index).personCount;
    }
    return IntStream.range(0, builders.size())
        .parallel()
        .mapToObj(index -> builders.get(index).buildBucket(firstPersonIndexes[index]))
        .collect(ImmutableList.toImmutableList());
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
      ensureCapacity(personCount + 1);
      int offset = personCount * slotCount;
      System.arraycopy(rowIds, 0, personMajorRowIds, offset, rowIds.length);
      Arrays.fill(personMajorRowIds, offset + rowIds.length, offset + slotCount, RowIds.PADDING);
      personIds[personCount++] = personId;
    }

    BucketBuilder appendPersons(BucketBuilder other) {
      ensureCapacity(personCount + other.personCount);
      System.arraycopy(other.personIds, 0, personIds, personCount, other.personCount);
      System.arraycopy(
          other.personMajorRowIds,
          0,
          personMajorRowIds,
          personCount * slotCount,
          other.personCount * slotCount);
      personCount += other.personCount;
      return this;
    }

    private void ensureCapacity(int minPersonCount) {
      if (minPersonCount > personIds.length) {
        int capacity = Math.max(minPersonCount, 2 * personIds.length);
        personIds = Arrays.copyOf(personIds, capacity);
        personMajorRowIds = Arrays.copyOf(personMajorRowIds, capacity * slotCount);
      }
    }

    Bucket buildBucket(int firstPersonIndex) {
      long[] sortedIds = new long[personCount];
      short[] siteIndexes = new short[personCount * slotCount];
      int[] rowIndexes = new int[personCount * slotCount];
      int[] order = sortByFirstRow();
      IntStream.range(0, personCount)
          .parallel()
          .forEach(person -> {
            sortedIds[person] = personIds[order[person]];
            for (int slot = 0; slot < slotCount; slot++) {
              long rowId = personMajorRowIds[order[person] * slotCount + slot];
              siteIndexes[slot * personCount + person] = (short) RowIds.getSiteIndex(rowId);
              rowIndexes[slot * personCount + person] = RowIds.getRowIndex(rowId);
            }
          });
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
      int[] ends = siteEnds;
      IntStream.range(0, ends.length)
          .parallel()
          .forEach(site -> Arrays.parallelSort(keys, site == 0 ? 0 : ends[site - 1], ends[site]));
      return Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
    }
  }
}
