package org.ruvale.shuffler.layout;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import org.ruvale.layout.RowIds;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.files.KeyIndex;
import org.ruvale.shuffler.ledger.LedgerFiles;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerClusters;
import org.ruvale.wire.ShufflerMatchRequest;
import org.ruvale.wire.ShufflerPersonRequest;
import org.ruvale.wire.ShufflerPersons;
import org.ruvale.wire.ShufflerSegmentSummary;

/** The task that joins a batch of clusters with the ledger, and then with each segment. */
final class ClusterMatcher {
  private ClusterMatcher() {}

  /** The persons of one segment, by the index of a serial in the batch. */
  private record SegmentMatches(ShufflerPersons persons, int[] matchIndexes) {}

  static ShufflerPersons matchClusters(ShufflerPool pool, ShufflerMatchRequest request)
      throws IOException, InterruptedException {
    ShufflerClusters clusters = request.getClusters();
    long[] rowIds =
        new LedgerFiles(pool, request.getLedgerFilesList())
            .readRowIds(clusters.getSerialsCount(), clusters::getSerials);
    List<RowDirectory.SegmentRows> locatedRows =
        request.getUsesRowDirectory()
            ? RowDirectory.locateRows(pool, request.getSegmentsList(), rowIds)
            : List.of();
    List<SegmentMatches> segments;
    try (TaskGroup tasks = new TaskGroup()) {
      List<Future<SegmentMatches>> searches = new ArrayList<>();
      for (ShufflerSegmentSummary segment : request.getSegmentsList()) {
        int index = searches.size();
        searches.add(
            tasks.startTask(() ->
                request.getUsesRowDirectory()
                    ? readPersons(pool, segment, locatedRows.get(index), rowIds.length)
                    : findPersons(pool, segment, rowIds)));
      }
      segments = TaskGroup.awaitResults(searches);
    }
    ShufflerPersons.Builder result = ShufflerPersons.newBuilder();
    LongArrayList matches = new LongArrayList();
    for (int cluster = 0, start = 0; cluster < clusters.getSizesCount(); cluster++) {
      int end = start + clusters.getSizes(cluster);
      for (int segmentIndex = 0; segmentIndex < segments.size(); segmentIndex++) {
        SegmentMatches segment = segments.get(segmentIndex);
        matches.clear();
        for (int member = start; member < Math.min(end, segment.matchIndexes().length); member++) {
          int matchIndex = segment.matchIndexes()[member];
          if (matchIndex != KeyIndex.ABSENT) {
            matches.add((long) segment.persons().getPersonIndexes(matchIndex) << 32 | matchIndex);
          }
        }
        appendDistinctPersons(matches, segment.persons(), cluster, segmentIndex, result);
      }
      start = end;
    }
    return result.build();
  }

  /**
   * Each of {@code matches} has a person index in its high half, and its index in {@code persons}.
   */
  private static void appendDistinctPersons(
      LongArrayList matches,
      ShufflerPersons persons,
      int cluster,
      int segmentIndex,
      ShufflerPersons.Builder result) {
    Arrays.sort(matches.elements(), 0, matches.size());
    for (int start = 0, end = 0; start < matches.size(); start = end) {
      int matchIndex = (int) matches.getLong(start);
      int personIndex = persons.getPersonIndexes(matchIndex);
      while (end < matches.size() && matches.getLong(end) >>> 32 == personIndex) {
        end++;
      }
      result
          .addRequestIndexes(cluster)
          .addSegmentIndexes(segmentIndex)
          .addPersonIndexes(personIndex)
          .addPersonIds(persons.getPersonIds(matchIndex))
          .addRowCounts(persons.getRowCounts(matchIndex))
          .addSharedRowCounts(end - start);
    }
  }

  /** Leaves out the rows that are newer than the segment, which are most rows of a large epoch. */
  private static SegmentMatches findPersons(
      ShufflerPool pool, ShufflerSegmentSummary segment, long[] rowIds)
      throws IOException, InterruptedException {
    var request = ShufflerPersonRequest.newBuilder().setDigest(segment.getDigest());
    IntArrayList members = new IntArrayList();
    for (int member = 0; member < rowIds.length; member++) {
      int site = RowIds.getSiteIndex(rowIds[member]);
      if (site < segment.getEndRowsCount()
          && RowIds.getRowIndex(rowIds[member]) < segment.getEndRows(site)) {
        request.addRowIds(rowIds[member]);
        members.add(member);
      }
    }
    return indexMatches(
        new SegmentClient(pool).findPersons(request.build()), members, rowIds.length);
  }

  private static SegmentMatches readPersons(
      ShufflerPool pool,
      ShufflerSegmentSummary segment,
      RowDirectory.SegmentRows rows,
      int rowCount)
      throws IOException, InterruptedException {
    var request = ShufflerPersonRequest.newBuilder().setDigest(segment.getDigest());
    rows.personIndexes().forEach((int index) -> request.addPersonIndexes(index));
    return indexMatches(
        new SegmentClient(pool).findPersons(request.build()), rows.requestIndexes(), rowCount);
  }

  /** {@code members} has the index in the batch for each request index of {@code persons}. */
  private static SegmentMatches indexMatches(
      ShufflerPersons persons, IntArrayList members, int rowCount) {
    int[] matchIndexes = new int[persons.getRequestIndexesCount() == 0 ? 0 : rowCount];
    Arrays.fill(matchIndexes, KeyIndex.ABSENT);
    for (int index = 0; index < persons.getRequestIndexesCount(); index++) {
      matchIndexes[members.getInt(persons.getRequestIndexes(index))] = index;
    }
    return new SegmentMatches(persons, matchIndexes);
  }
}
