package org.ruvale.site.log;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.wire.ControlBatch;

/**
 * The prefix of the site's log whose segments this replica has verified. A segment that is missing
 * or corrupt, at start or later, is fetched from a peer. One thread appends; any may read.
 */
public final class BatchLog {
  private final SiteDirectory directory;
  private final BatchEntries entries;
  private final ReplicatedStore store;
  private final SegmentFiles files;
  private volatile ErasedRows erasedRows = ErasedRows.NONE;
  private final ConcurrentNavigableMap<Long, StoredBatch> batchesByFirstRow =
      new ConcurrentSkipListMap<>();
  private final Map<ByteString, StoredBatch> lastBatchesByUpload = new ConcurrentHashMap<>();
  private volatile long discardedRowCount;

  public BatchLog(
      SiteDirectory directory, BatchEntries entries, ReplicatedStore store, SiteSecrets secrets) {
    this.entries = entries;
    this.directory = directory;
    this.store = store;
    files = new SegmentFiles(store, secrets);
  }

  public long getBatchCount() {
    var last = batchesByFirstRow.lastEntry();
    return last == null ? 0 : last.getValue().entry().getSequence() + 1;
  }

  public long getRowCount() {
    var last = batchesByFirstRow.lastEntry();
    return last == null ? 0 : last.getValue().getEndRow();
  }

  /** Call it before an upload's segment is stored, so that it cannot pass for a restored one. */
  public void prepareUpload() {
    try {
      directory.createBatchOrder();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the number of first rows that are not live, and whose segments are not read. */
  public long getDiscardedRowCount() {
    return discardedRowCount;
  }

  /** Discards the batches before {@code endRow}, also those that are appended later. */
  void discardRows(long endRow) {
    if (endRow > discardedRowCount) {
      discardedRowCount = endRow;
      batchesByFirstRow.headMap(endRow).replaceAll((_, batch) -> createDiscarded(batch.entry()));
    }
  }

  private static StoredBatch createDiscarded(ControlBatch entry) {
    return new StoredBatch(entry, Segment.createDiscarded(entry.getRowCount()));
  }

  /** Returns whether this replica or a peer has an intact copy of a batch's segment. */
  public boolean canObtainSegment(ControlBatch entry) {
    try (MappedFile _ = files.mapSegment(entry.getDigest())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Appends the next committed batch, which has at least one row. */
  public void appendBatch(ControlBatch entry) throws IOException {
    checkState(
        entry.getFirstRow() == getRowCount(),
        "Batch %s starts at row %s; expected %s",
        entry.getSequence(),
        entry.getFirstRow(),
        getRowCount());
    StoredBatch batch =
        entry.getFirstRow() < discardedRowCount ? createDiscarded(entry) : openBatch(entry);
    entries.storeEntry(entry);
    directory.writeBatchOrder(entry.getSequence(), SiteDirectory.getSegmentName(entry.getDigest()));
    lastBatchesByUpload.put(entry.getMetadata(), batch);
    batchesByFirstRow.put(entry.getFirstRow(), batch);
  }

  /** Verifies and indexes the stored segment of a batch, which need not be committed. */
  StoredBatch openBatch(ControlBatch entry) throws IOException {
    return new StoredBatch(entry, files.openSegment(entry.getDigest()));
  }

  /** Returns the batch that holds {@code row}, which must be below {@link #getRowCount}. */
  public StoredBatch getBatchOfRow(long row) {
    return requireNonNull(batchesByFirstRow.floorEntry(row)).getValue();
  }

  /** Returns the most recent batch that was uploaded with these bytes. */
  public Optional<StoredBatch> findLastBatch(ByteString uploadDigest) {
    return Optional.ofNullable(lastBatchesByUpload.get(uploadDigest));
  }

  /** Returns the batches that overlap the rows from {@code firstRow} to before {@code endRow}. */
  public Collection<StoredBatch> listBatches(long firstRow, long endRow) {
    long start = firstRow < endRow ? getBatchOfRow(firstRow).entry().getFirstRow() : endRow;
    return batchesByFirstRow.subMap(start, endRow).values();
  }

  /**
   * Returns the row groups that overlap the rows from {@code firstRow} to before {@code endRow},
   * except for discarded ones.
   */
  public Stream<RowGroupReference> listRowGroups(long firstRow, long endRow) {
    return listAllRowGroups(Math.min(Math.max(firstRow, discardedRowCount), endRow), endRow);
  }

  /** As {@link #listRowGroups}, with the empty row groups of the discarded batches. */
  public Stream<RowGroupReference> listAllRowGroups(long firstRow, long endRow) {
    return listBatches(firstRow, endRow).stream()
        .flatMap(batch ->
            batch.segment().getRowGroups().stream()
                .map(frame -> new RowGroupReference(batch, frame)))
        .filter(rowGroup -> rowGroup.getEndRow() > firstRow && rowGroup.getFirstRow() < endRow);
  }

  public RowGroup readRowGroup(RowGroupReference rowGroup) {
    BitSet blankRows = erasedRows.getRows(rowGroup.batch());
    return readWithRepair(
        rowGroup.batch(), segment -> segment.readRowGroup(rowGroup.frame().firstRow(), blankRows));
  }

  public BatchSummary readSummary(StoredBatch batch) {
    return readWithRepair(batch, Segment::readSummary);
  }

  /** Verifies every segment, so that a damaged copy is repaired while the other one is intact. */
  public void verifySegments() throws IOException {
    for (StoredBatch batch : batchesByFirstRow.values()) {
      if (batch.getEndRow() > discardedRowCount) {
        try (MappedFile file = files.mapSegment(batch.entry().getDigest())) {
          if (!batch.segment().isIndexOf(file)) {
            reopenBatch(batch);
          }
        }
      }
      entries.storeEntry(batch.entry());
    }
  }

  public ErasedRows getErasedRows() {
    return erasedRows;
  }

  /** Makes {@code rows} read as blank from now on. */
  public void setErasedRows(ErasedRows rows) {
    erasedRows = rows;
  }

  /** Rewrites each file that still has an erased row. */
  public void rewriteErasedSegments() throws IOException {
    for (StoredBatch batch : batchesByFirstRow.tailMap(discardedRowCount).values()) {
      BitSet rows = erasedRows.getRows(batch);
      if (batch.segment().getErasedRowCount() < rows.cardinality()) {
        files.eraseRows(batch.entry().getDigest(), reopenBatch(batch).segment(), rows);
        reopenBatch(batch);
      }
    }
  }

  /** Writes a blank file for a missing batch whose rows are all erased; false for another batch. */
  public boolean recreateErasedSegment(ControlBatch entry) throws IOException {
    StoredBatch blank = createDiscarded(entry);
    BitSet rows = erasedRows.getRows(blank);
    boolean isErased = rows.cardinality() == entry.getRowCount();
    if (isErased) {
      files.eraseRows(entry.getDigest(), blank.segment(), rows);
    }
    return isErased;
  }

  /** Deletes the files of the discarded batches, which are never read. */
  public void deleteDiscardedSegments() throws IOException {
    Set<String> names = listSegmentNames(batchesByFirstRow.headMap(discardedRowCount).values());
    names.removeAll(listSegmentNames(batchesByFirstRow.tailMap(discardedRowCount).values()));
    for (String name : names) {
      store.getLocalStore().delete(name);
    }
  }

  /** Deletes the segments written before {@code cutoff} that this log lacks: failed uploads. */
  public void deleteUncommittedSegments(Instant cutoff) throws IOException {
    // With an empty log, or an entry beyond it, the segments can be batches that control has lost.
    if (getBatchCount() > 0 && entries.findBackupEntry(getBatchCount()).isEmpty()) {
      for (String name : listUncommittedSegments(cutoff)) {
        store.getLocalStore().delete(name);
      }
    }
  }

  /** Returns the names of the segments written before {@code cutoff} that this log lacks. */
  public List<String> listUncommittedSegments(Instant cutoff) throws IOException {
    FileStore localStore = store.getLocalStore();
    Set<String> committedNames = listSegmentNames(batchesByFirstRow.values());
    List<String> names = new ArrayList<>();
    for (String name : SiteDirectory.listSegmentNames(localStore)) {
      if (!committedNames.contains(name)
          && Files.getLastModifiedTime(localStore.getPath(name)).toInstant().isBefore(cutoff)) {
        names.add(name);
      }
    }
    return names;
  }

  private static Set<String> listSegmentNames(Collection<StoredBatch> batches) {
    return batches.stream()
        .map(batch -> SiteDirectory.getSegmentName(batch.entry().getDigest()))
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Indexes the batch's file again, since an erasure or a repair may have replaced it. */
  private StoredBatch reopenBatch(StoredBatch batch) throws IOException {
    StoredBatch reopened = openBatch(batch.entry());
    batchesByFirstRow.computeIfPresent(
        batch.entry().getFirstRow(),
        (firstRow, listed) ->
            firstRow >= discardedRowCount && listed.entry().equals(batch.entry())
                ? reopened
                : listed);
    return reopened;
  }

  private <T> T readWithRepair(StoredBatch batch, SegmentRead<T> read) {
    StoredBatch listed = batchesByFirstRow.get(batch.entry().getFirstRow());
    StoredBatch current =
        listed != null
                && listed.entry().equals(batch.entry())
                && listed.getEndRow() > discardedRowCount
            ? listed
            : batch;
    try {
      return read.readFrom(current.segment());
    } catch (IOException firstFailure) {
      try {
        return read.readFrom(reopenBatch(current).segment());
      } catch (IOException e) {
        e.addSuppressed(firstFailure);
        throw new UncheckedIOException(e);
      }
    }
  }

  private interface SegmentRead<T> {
    T readFrom(Segment segment) throws IOException;
  }
}
