package org.ruvale.shuffler.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerClusters;
import org.ruvale.wire.ShufflerLedgerFile;
import org.ruvale.wire.ShufflerMatchRequest;
import org.ruvale.wire.ShufflerPersons;
import org.ruvale.wire.ShufflerTaskServiceGrpc;

/** Finds the persons of a layout who share a row with clusters, in batches on all shufflers. */
record PersonFinder(
    ShufflerPool pool, List<ShufflerLedgerFile> ledgerFiles, List<StoredSegment> segments) {
  private static final int CONCURRENT_BATCHES_PER_SHUFFLER = 2;

  /** Bounds the batches and responses in the lease holder's memory, of about 30 MB each. */
  private static final int MAX_CONCURRENT_BATCH_COUNT = 12;

  /**
   * Each batch of up to this many rows scans every segment. From here on, those scans cost more
   * than the row directory; see {@code journal/decisions/shuffler-tasks.md}.
   */
  static final long MAX_SCANNED_SERIAL_COUNT = 16L * ClusterBatches.MAX_SERIAL_COUNT;

  /** A person, of whose {@code rowCount} rows a cluster has {@code sharedRowCount}. */
  record Person(StoredSegment segment, int index, long id, int rowCount, int sharedRowCount) {
    boolean isLive() {
      return segment.isLive(index);
    }
  }

  interface Visitor {
    /** Receives a cluster with those of its persons who are live at the time of the call. */
    void visitCluster(int[] serials, List<Person> persons) throws IOException, InterruptedException;
  }

  private record MatchedBatch(ShufflerClusters clusters, ShufflerPersons persons) {}

  /**
   * Calls {@code visitor} for each cluster in order, on the calling thread.
   *
   * @param serialCount about the total size of {@code clusters}, which selects the kind of join
   */
  void visitClusters(Iterable<int[]> clusters, long serialCount, Visitor visitor)
      throws IOException, InterruptedException {
    int taskCount =
        Math.min(
            MAX_CONCURRENT_BATCH_COUNT,
            CONCURRENT_BATCHES_PER_SHUFFLER * pool.listLiveShufflers().size());
    try (var tasks =
        new OrderedTasks<MatchedBatch>(taskCount, batch -> visitBatch(batch, visitor))) {
      ShufflerClusters.Builder builder = ShufflerClusters.newBuilder();
      int batchCount = 0;
      for (Iterator<int[]> iterator = clusters.iterator(); iterator.hasNext(); ) {
        int[] serials = iterator.next();
        if (segments.isEmpty()) {
          visitor.visitCluster(serials, List.of());
        } else if (ClusterBatches.appendCluster(builder, serials) || !iterator.hasNext()) {
          ShufflerClusters batch = builder.build();
          builder.clear();
          int taskIndex = batchCount++;
          tasks.submitTask(() -> matchBatch(batch, serialCount, taskIndex));
        }
      }
      tasks.awaitCompletion();
    }
  }

  private MatchedBatch matchBatch(ShufflerClusters clusters, long serialCount, int taskIndex)
      throws IOException, InterruptedException {
    var request =
        ShufflerMatchRequest.newBuilder()
            .addAllLedgerFiles(ledgerFiles)
            .setClusters(clusters)
            .setUsesRowDirectory(serialCount > MAX_SCANNED_SERIAL_COUNT);
    segments.forEach(segment -> request.addSegments(segment.getSummary()));
    return new MatchedBatch(
        clusters,
        pool.runTask(
            pool.selectShuffler(taskIndex),
            ShufflerTaskServiceGrpc.getMatchClustersMethod(),
            request.build()));
  }

  private void visitBatch(MatchedBatch batch, Visitor visitor)
      throws IOException, InterruptedException {
    ShufflerPersons matches = batch.persons();
    int matchIndex = 0;
    int offset = 0;
    for (int cluster = 0; cluster < batch.clusters().getSizesCount(); cluster++) {
      int[] serials = new int[batch.clusters().getSizes(cluster)];
      for (int member = 0; member < serials.length; member++) {
        serials[member] = batch.clusters().getSerials(offset++);
      }
      List<Person> persons = new ArrayList<>();
      for (;
          matchIndex < matches.getRequestIndexesCount()
              && matches.getRequestIndexes(matchIndex) == cluster;
          matchIndex++) {
        Person person =
            new Person(
                segments.get(matches.getSegmentIndexes(matchIndex)),
                matches.getPersonIndexes(matchIndex),
                matches.getPersonIds(matchIndex),
                matches.getRowCounts(matchIndex),
                matches.getSharedRowCounts(matchIndex));
        if (person.isLive()) {
          persons.add(person);
        }
      }
      visitor.visitCluster(serials, persons);
    }
  }
}
