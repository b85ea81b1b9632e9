package org.ruvale.site.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.Restores;
import org.ruvale.file.AtomicFiles;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.SiteSecrets;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.wire.ControlBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the batches that control lost in a restore from a backup. A replica's batch order lists
 * only committed batches, so an entry beyond control's log is a lost one.
 */
public record BatchRecovery(
    String site,
    SiteSecrets secrets,
    SiteDirectory directory,
    BatchEntries entries,
    ReplicatedStore store,
    ControlClient control) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchRecovery.class);

  /**
   * Records that the directory has only a backup of {@code segments/}. Call it before the first
   * contact with control, after which such segments would look like failed uploads.
   */
  public static void markRestoredSegments(SiteDirectory directory, FileStore segments) {
    try {
      if (Files.notExists(directory.root().resolve(ControlClient.POSITION_FILE))
          && !directory.hasBatchOrder()
          && !SiteDirectory.listSegmentNames(segments).isEmpty()) {
        AtomicFiles.write(directory.getRestoreMarkerFile(), new byte[0]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Commits the lost batches in their order. Replicas may do so concurrently.
   *
   * @throws IOException if control has another batch at the sequence number of a lost one, or if a
   *     restored directory has a segment whose position in the log is unknown
   */
  void commitLostBatches() throws IOException {
    List<String> names = new ArrayList<>(directory.readBatchOrder());
    boolean hasOwnOrder = directory.hasBatchOrder();
    for (Optional<ControlBatch> entry = entries.findBackupEntry(names.size());
        entry.isPresent();
        entry = entries.findBackupEntry(names.size())) {
      names.add(SiteDirectory.getSegmentName(entry.get().getDigest()));
    }
    List<ControlBatch> committed = control.listBatches(site, 0);
    int firstKeptSequence = findFirstKeptSequence(committed.size(), names.size());
    for (int sequence = 0; sequence < names.size(); sequence++) {
      String name = names.get(sequence);
      if (sequence >= committed.size()) {
        Optional<ControlBatch> discarded =
            sequence < firstKeptSequence ? entries.findBackupEntry(sequence) : Optional.empty();
        if (discarded.isPresent()) {
          control.commitBatch(discarded.get());
        } else {
          commitBatch(sequence, name);
        }
      } else if (isOtherSegment(name, committed.get(sequence))
          || hasOtherBackupEntry(committed.get(sequence))) {
        throw new IOException(
            ("Control lost the batches from sequence %d on, and has another batch there. Delete %s"
                    + " and segments/%s-*, and upload their files again")
                .formatted(sequence, directory.getOrderFile(), BatchEntries.BACKUP_PREFIX));
      }
    }
    // In a directory that has received uploads, a segment that is in no log is a failed one. A
    // backup is always checked, because control can be on its own before `restore begin`.
    if (Files.exists(directory.getRestoreMarkerFile())
        || Files.notExists(directory.getOrderFile())
        || (!hasOwnOrder && Restores.getRestore(control.readState()).getBeginIndex() > 0)) {
      checkSegmentsAreCommitted();
    }
    Files.deleteIfExists(directory.getRestoreMarkerFile());
  }

  /** Returns the last sequence in a range whose batch has replaced all earlier ones, or 0. */
  private int findFirstKeptSequence(int firstSequence, int endSequence) throws IOException {
    int keptSequence = 0;
    long discardedRowCount = 0;
    for (int sequence = firstSequence; sequence < endSequence; sequence++) {
      long rowCount =
          entries.findBackupEntry(sequence).map(ControlBatch::getDiscardedRowCount).orElse(0L);
      if (rowCount > discardedRowCount) {
        discardedRowCount = rowCount;
        keptSequence = sequence;
      }
    }
    return keptSequence;
  }

  boolean hasBackupEntry(long sequence) {
    try {
      return entries.findBackupEntry(sequence).isPresent();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A name without a file is a corrupt line, which the log overwrites. */
  private boolean isOtherSegment(String name, ControlBatch committed) {
    return !name.equals(SiteDirectory.getSegmentName(committed.getDigest()))
        && store.getLocalStore().contains(name);
  }

  /** A backup that was copied into a used directory leaves that directory's batch order intact. */
  private boolean hasOtherBackupEntry(ControlBatch committed) throws IOException {
    return entries
        .findBackupEntry(committed.getSequence())
        .filter(entry -> !entry.getDigest().equals(committed.getDigest()))
        .isPresent();
  }

  private void checkSegmentsAreCommitted() throws IOException {
    Set<String> names = new TreeSet<>(SiteDirectory.listSegmentNames(store.getLocalStore()));
    control
        .listBatches(site, 0)
        .forEach(batch -> names.remove(SiteDirectory.getSegmentName(batch.getDigest())));
    if (!names.isEmpty()) {
      throw new IOException(
          ("Control may have been restored, and no log entry names these files in %s: %s. They are"
                  + " batches that control lost, or failed uploads. Restore intact log-entry-* files,"
                  + " or batch-order.v1 and batch-entries/; or move the files away and, if control was"
                  + " restored, upload again, in their order, all files since its backup")
              .formatted(directory.getSegmentDirectory(), names));
    }
  }

  private void commitBatch(long sequence, String name) throws IOException {
    ByteString digest = ByteString.copyFrom(HexFormat.of().parseHex(name));
    long rowCount = new SegmentFiles(store, secrets).openSegment(digest).countRows();
    Optional<ControlBatch> backupEntry = entries.findBackupEntry(sequence);
    // Only a batch that was lost before the upgrade from release 0.1.0 has no stored entry.
    control.commitBatch(
        entries
            .findEntry(sequence, digest)
            .or(() -> backupEntry.filter(entry -> entry.getDigest().equals(digest)))
            .orElseGet(() ->
                ControlBatch.newBuilder()
                    .setSite(site)
                    .setSequence(sequence)
                    .setIdempotencyKey(secrets.computeBatchId("recovered " + sequence + " " + name))
                    .setDigest(digest)
                    .setRowCount(rowCount)
                    .build()));
    LOGGER.warn("Committed batch {} again, because control's log lacked it", sequence);
  }
}
