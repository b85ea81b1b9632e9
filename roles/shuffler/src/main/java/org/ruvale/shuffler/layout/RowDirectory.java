package org.ruvale.shuffler.layout;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ContiguousSet;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.ruvale.layout.Bucket;
import org.ruvale.layout.RowIds;
import org.ruvale.layout.Segment;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.files.FileCache;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerLocateRequest;
import org.ruvale.wire.ShufflerPartitionRequest;
import org.ruvale.wire.ShufflerRowLocations;
import org.ruvale.wire.ShufflerRowPartition;
import org.ruvale.wire.ShufflerSegmentSummary;
import org.ruvale.wire.ShufflerTaskServiceGrpc;

/**
 * A partitioned join of rows with the persons of a layout. The shufflers divide the rows into
 * partitions, and each collects its own from all segments at the first lookup. So any number of
 * lookups reads a segment once. A partition is a function of immutable files, and any shuffler can
 * compute it again. Thread-safe.
 */
final class RowDirectory {
  /** The other 23 bits of a row index, 10 of a site index and 31 of a person fill one long. */
  private static final int PARTITION_BITS = 8;

  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int PERSON_BITS = Integer.SIZE - 1;
  private static final int CONCURRENT_PARTITION_COUNT = 8;
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(2);

  /**
   * The rows of a request that one segment has.
   *
   * @param requestIndexes the index of each row in the request
   * @param personIndexes the index of each row's person in the segment
   */
  record SegmentRows(IntArrayList requestIndexes, IntArrayList personIndexes) {}

  private record PartitionKey(List<ByteString> segmentDigests, int partition) {}

  private final ShufflerPool pool;

  /** The entries of each partition, for the segments that this shuffler owns. */
  private final FileCache<List<long[]>> partitionedSegments;

  /** The sorted entries of all segments, for the partitions that this shuffler owns. */
  private final Cache<PartitionKey, long[]> partitions;

  private RowDirectory(ShufflerPool pool, FileCache<Segment> segments) {
    this.pool = pool;
    partitionedSegments =
        new FileCache<>(pool, digest -> partitionSegment(segments.getContent(digest)));
    partitions =
        pool.registerCache(
            CacheBuilder.newBuilder().softValues().expireAfterAccess(MAX_IDLE_TIME).build());
  }

  static void registerHandlers(ShufflerPool pool, FileCache<Segment> segments) {
    RowDirectory directory = new RowDirectory(pool, segments);
    pool.registerHandler(
        ShufflerTaskServiceGrpc.getReadRowPartitionMethod(), directory::readPartition);
    pool.registerHandler(ShufflerTaskServiceGrpc.getLocateRowsMethod(), directory::lookUpRows);
  }

  /** Returns, for each of {@code segments}, which of {@code rowIds} it has, masked or not. */
  static List<SegmentRows> locateRows(
      ShufflerPool pool, List<ShufflerSegmentSummary> segments, long[] rowIds)
      throws IOException, InterruptedException {
    var template = ShufflerLocateRequest.newBuilder();
    List<SegmentRows> result = new ArrayList<>();
    int[] firstOrdinals = new int[segments.size() + 1];
    for (ShufflerSegmentSummary segment : segments) {
      int personCount = segment.getPersonCountsList().stream().mapToInt(Integer::intValue).sum();
      template.addSegmentDigests(segment.getDigest()).addPersonCounts(personCount);
      firstOrdinals[result.size() + 1] = Math.addExact(firstOrdinals[result.size()], personCount);
      result.add(new SegmentRows(new IntArrayList(), new IntArrayList()));
    }
    ShufflerLocateRequest emptyRequest = template.build();
    IntArrayList[] indexesByPartition = new IntArrayList[PARTITION_COUNT];
    Arrays.setAll(indexesByPartition, _ -> new IntArrayList());
    for (int index = 0; index < rowIds.length; index++) {
      indexesByPartition[getPartition(rowIds[index])].add(index);
    }
    for (var owner :
        pool.callOwners(
            ContiguousSet.closedOpen(0, PARTITION_COUNT).asList(),
            partition -> "rows-" + partition,
            ShufflerTaskServiceGrpc.getLocateRowsMethod(),
            owned -> {
              var request = emptyRequest.toBuilder();
              concatenateLists(owned, indexesByPartition)
                  .forEach((int index) -> request.addRowIds(rowIds[index]));
              return request.build();
            })) {
      IntArrayList indexes = concatenateLists(owner.files(), indexesByPartition);
      ShufflerRowLocations locations = owner.response();
      for (int match = 0; match < locations.getRequestIndexesCount(); match++) {
        int ordinal = locations.getPersonOrdinals(match);
        int segment = Math.abs(Arrays.binarySearch(firstOrdinals, ordinal) + 1) - 1;
        result
            .get(segment)
            .requestIndexes()
            .add(indexes.getInt(locations.getRequestIndexes(match)));
        result.get(segment).personIndexes().add(ordinal - firstOrdinals[segment]);
      }
    }
    return result;
  }

  private static IntArrayList concatenateLists(List<Integer> partitions, IntArrayList[] lists) {
    var values = new IntArrayList();
    partitions.forEach(partition -> values.addAll(lists[partition]));
    return values;
  }

  /** The rows of one partition are consecutive in {@code request}. */
  private ShufflerRowLocations lookUpRows(ShufflerLocateRequest request)
      throws IOException, InterruptedException {
    List<Integer> starts = new ArrayList<>();
    for (int index = 0; index < request.getRowIdsCount(); index++) {
      if (index == 0
          || getPartition(request.getRowIds(index)) != getPartition(request.getRowIds(index - 1))) {
        starts.add(index);
      }
    }
    var locations = ShufflerRowLocations.newBuilder();
    TaskGroup.mapConcurrently(
            starts, CONCURRENT_PARTITION_COUNT, start -> searchPartition(request, start))
        .forEach(locations::mergeFrom);
    return locations.build();
  }

  private ShufflerRowLocations searchPartition(ShufflerLocateRequest request, int start)
      throws IOException {
    int partition = getPartition(request.getRowIds(start));
    long[] entries;
    try {
      entries =
          partitions.get(
              new PartitionKey(List.copyOf(request.getSegmentDigestsList()), partition),
              () -> collectPartition(request, partition));
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
    var locations = ShufflerRowLocations.newBuilder();
    for (int index = start;
        index < request.getRowIdsCount() && getPartition(request.getRowIds(index)) == partition;
        index++) {
      long lowestEntry = packEntry(request.getRowIds(index), 0);
      int position = Arrays.binarySearch(entries, lowestEntry);
      for (position = position >= 0 ? position : -position - 1;
          position < entries.length && (entries[position] ^ lowestEntry) >>> PERSON_BITS == 0;
          position++) {
        locations
            .addRequestIndexes(index)
            .addPersonOrdinals((int) (entries[position] - lowestEntry));
      }
    }
    return locations.build();
  }

  private long[] collectPartition(ShufflerLocateRequest request, int partition)
      throws IOException, InterruptedException {
    var entries = new LongArrayList();
    int firstOrdinal = 0;
    for (int segment = 0; segment < request.getSegmentDigestsCount(); segment++) {
      ByteString digest = request.getSegmentDigests(segment);
      ShufflerRowPartition rows =
          pool.callOwner(
              ShufflerFiles.getFileName(digest),
              ShufflerTaskServiceGrpc.getReadRowPartitionMethod(),
              ShufflerPartitionRequest.newBuilder()
                  .setDigest(digest)
                  .setPartition(partition)
                  .build());
      for (int index = 0; index < rows.getEntriesCount(); index++) {
        entries.add(rows.getEntries(index) + firstOrdinal);
      }
      firstOrdinal += request.getPersonCounts(segment);
    }
    long[] sorted = entries.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private ShufflerRowPartition readPartition(ShufflerPartitionRequest request) throws IOException {
    var rows = ShufflerRowPartition.newBuilder();
    for (long entry :
        partitionedSegments.getContent(request.getDigest()).get(request.getPartition())) {
      rows.addEntries(entry);
    }
    return rows.build();
  }

  private static List<long[]> partitionSegment(Segment segment) {
    int[] remainingCounts = new int[PARTITION_COUNT];
    for (Bucket bucket : segment.buckets()) {
      for (int rowIndex : bucket.rowIndexes()) {
        remainingCounts[getPartition(rowIndex)] += rowIndex >= 0 ? 1 : 0;
      }
    }
    long[][] entries = new long[PARTITION_COUNT][];
    Arrays.setAll(entries, partition -> new long[remainingCounts[partition]]);
    for (Bucket bucket : segment.buckets()) {
      for (int slot = 0; slot < bucket.slotCount(); slot++) {
        for (int person = 0; person < bucket.getPersonCount(); person++) {
          long rowId = bucket.getRowId(slot, person);
          if (rowId != RowIds.PADDING) {
            int partition = getPartition(rowId);
            entries[partition][--remainingCounts[partition]] =
                packEntry(rowId, bucket.firstPersonIndex() + person);
          }
        }
      }
    }
    return List.of(entries);
  }

  private static int getPartition(long rowId) {
    return (int) rowId & (PARTITION_COUNT - 1);
  }

  private static long packEntry(long rowId, int person) {
    long key =
        ((long) RowIds.getSiteIndex(rowId) << (Integer.SIZE - 1) | RowIds.getRowIndex(rowId))
            >>> PARTITION_BITS;
    return key << PERSON_BITS | person;
  }
}
