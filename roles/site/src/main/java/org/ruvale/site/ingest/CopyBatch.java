package org.ruvale.site.ingest;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.segment.BatchSummary;

/**
 * The rows that an upload makes the site store again, for another age or shared identity. Under a
 * schedule they precede the file's batch as batches of their own, so that the file neither grows by
 * them nor requires the batches of their originals.
 *
 * @param metadata the upload's digest, followed by one byte for the selection of rows
 */
record CopyBatch(ChangeSet changes, ByteString metadata) {
  /** The copies of rows that may be deferred. No other copy shall wait for those. */
  private static final ByteString WAITING_SUFFIX = ByteString.copyFromUtf8("w");

  private static final ByteString ALL_SUFFIX = ByteString.copyFromUtf8("a");

  /**
   * Returns the next batch of copies in {@code changes}, if there is one.
   *
   * @param waitingSequences the batches that are deferred, or may still be
   */
  static Optional<CopyBatch> findNextBatch(
      ChangeSet changes, ByteString uploadDigest, Collection<Long> waitingSequences) {
    return listBatches(changes, uploadDigest, waitingSequences)
        .filter(batch -> batch.changes.getRowCount() > 0)
        .findFirst();
  }

  /** Returns the rows of {@code entry}, for which {@link #belongsToUpload} must hold. */
  static ChangeSet recreateChanges(ChangeSet changes, ByteString uploadDigest, ControlBatch entry) {
    return listBatches(changes, uploadDigest, entry.getRequiredSequencesList())
        .filter(batch -> batch.metadata.equals(entry.getMetadata()))
        .findFirst()
        .orElseThrow()
        .changes;
  }

  private static Stream<CopyBatch> listBatches(
      ChangeSet changes, ByteString uploadDigest, Collection<Long> waitingSequences) {
    return Stream.of(
        new CopyBatch(changes.selectCopies(waitingSequences), uploadDigest.concat(WAITING_SUFFIX)),
        new CopyBatch(changes.selectCopies(), uploadDigest.concat(ALL_SUFFIX)));
  }

  /** Returns whether {@code entry} is a batch of copies of the upload {@code uploadDigest}. */
  static boolean belongsToUpload(ControlBatch entry, ByteString uploadDigest) {
    return Stream.of(WAITING_SUFFIX, ALL_SUFFIX)
        .anyMatch(suffix -> entry.getMetadata().equals(uploadDigest.concat(suffix)));
  }

  /** Adds the notes of an upload's batches of copies, which end at {@code endRow}. */
  static BatchSummary addNotes(
      BatchSummary summary, BatchLog log, ByteString uploadDigest, long endRow) {
    List<String> notes = new ArrayList<>();
    for (long row = endRow; row > log.getDiscardedRowCount(); ) {
      StoredBatch batch = log.getBatchOfRow(row - 1);
      if (!belongsToUpload(batch.entry(), uploadDigest)) {
        break;
      }
      notes.addAll(0, Objects.requireNonNull(log.readSummary(batch).quality()).notes());
      row = batch.entry().getFirstRow();
    }
    return summary.quality() == null
        ? summary
        : new BatchSummary(
            summary.rowCount(), summary.changes(), summary.quality().withNotes(notes));
  }
}
