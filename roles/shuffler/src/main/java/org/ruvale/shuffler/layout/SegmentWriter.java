package org.ruvale.shuffler.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ruvale.layout.Bucket;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ShufflerClusters;
import org.ruvale.wire.ShufflerLedgerFile;
import org.ruvale.wire.ShufflerMaskedSegment;
import org.ruvale.wire.ShufflerRowSets;
import org.ruvale.wire.ShufflerSegmentRequest;
import org.ruvale.wire.ShufflerSegmentSummary;
import org.ruvale.wire.ShufflerTaskServiceGrpc;

/**
 * Divides persons into segments of a bounded size, each of which another shuffler builds. Persons
 * arrive by size, so a bucket spans few segments, which keeps gathers sequential. Not thread-safe.
 */
final class SegmentWriter implements AutoCloseable {
  private static final int CONCURRENT_BATCH_COUNT = 4;

  private final ShufflerFiles files;
  private final MergePolicy policy;
  private final List<ShufflerLedgerFile> ledgerFiles;
  private final List<StoredSegment> segments = new ArrayList<>();
  private final OrderedTasks<ShufflerSegmentSummary> writes;
  private final ShufflerSegmentRequest.Builder request = ShufflerSegmentRequest.newBuilder();
  private final OrderedTasks<StoredFile> batchWrites =
      new OrderedTasks<>(
          CONCURRENT_BATCH_COUNT, file -> request.addClusterDigests(ShufflerFiles.getDigest(file)));
  private final ShufflerClusters.Builder batch = ShufflerClusters.newBuilder();
  private long previousPersonId;
  private long slotCount;
  private long totalSlotCount;
  private int startedCount;

  SegmentWriter(ShufflerFiles files, MergePolicy policy, List<ShufflerLedgerFile> ledgerFiles) {
    this.files = files;
    this.policy = policy;
    this.ledgerFiles = ledgerFiles;
    writes =
        new OrderedTasks<>(
            files.getPool().listLiveShufflers().size(),
            summary -> segments.add(new StoredSegment(summary, new BitSet())));
  }

  void addPerson(long personId, int[] serials) throws IOException, InterruptedException {
    reserveSlots(Bucket.computeSlotCount(serials.length));
    batch.addPersonIdDeltas(personId - (batch.getSizesCount() == 0 ? 0 : previousPersonId));
    previousPersonId = personId;
    if (ClusterBatches.appendCluster(batch, serials)) {
      ShufflerClusters fullBatch = batch.build();
      batch.clear();
      batchWrites.submitTask(() -> files.writeLocalFile(fullBatch.toByteArray()));
    }
  }

  /** Adds the live persons of {@code segment}, who have {@code liveSlotCount} slots. */
  void addSegment(ShufflerMaskedSegment segment, long liveSlotCount)
      throws IOException, InterruptedException {
    if (liveSlotCount > 0) {
      reserveSlots(liveSlotCount);
      request.addMergedSegments(segment);
    }
  }

  /** Like {@link #addSegment}, without {@code removedRows}, which are the same in each call. */
  void addReducedSegment(ShufflerMaskedSegment segment, long slotCount, ShufflerRowSets removedRows)
      throws IOException, InterruptedException {
    addSegment(segment, slotCount);
    request.setRemovedRows(removedRows);
  }

  long getTotalSlotCount() {
    return totalSlotCount;
  }

  List<StoredSegment> finishSegments() throws IOException, InterruptedException {
    startSegmentWrite();
    writes.awaitCompletion();
    return segments;
  }

  @Override
  public void close() {
    batchWrites.close();
    writes.close();
  }

  private void reserveSlots(long addedSlotCount) throws IOException, InterruptedException {
    if (slotCount + addedSlotCount > policy.maxSegmentSlotCount()) {
      startSegmentWrite();
    }
    slotCount += addedSlotCount;
    totalSlotCount += addedSlotCount;
  }

  private void startSegmentWrite() throws IOException, InterruptedException {
    if (slotCount == 0) {
      return;
    }
    batchWrites.awaitCompletion();
    ShufflerSegmentRequest task = request.addAllLedgerFiles(ledgerFiles).setClusters(batch).build();
    request.clear();
    batch.clear();
    slotCount = 0;
    int taskIndex = startedCount++;
    ShufflerPool pool = files.getPool();
    writes.submitTask(() ->
        pool.runTask(
            pool.selectShuffler(taskIndex), ShufflerTaskServiceGrpc.getWriteSegmentMethod(), task));
  }
}
