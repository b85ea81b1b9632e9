package org.ruvale.site.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.ruvale.file.MessageLog;
import org.ruvale.wire.ControlBatch;

/**
 * The replica's copy of its batches' entries in control, in {@code batch-entries/}. With it, a
 * batch that control lost keeps its id, so that a retry of its upload is still recognized. {@link
 * BackupFiles} has a second copy, from which a restored site also gets the batches' order.
 */
public final class BatchEntries {
  private record Key(long sequence, ByteString digest) {}

  static final String BACKUP_PREFIX = "log-entry";

  private final MessageLog<ControlBatch> log;
  private final BackupFiles backupFiles;
  private final Map<Key, ControlBatch> entries = new HashMap<>();
  private boolean loaded;

  public BatchEntries(Path dataDirectory, BackupFiles backupFiles, InstantSource clock) {
    this.backupFiles = backupFiles;
    log = new MessageLog<>(dataDirectory.resolve("batch-entries"), ControlBatch.parser(), clock);
  }

  /** Stores the fields of {@code batch} that the site has set durably, unless they are stored. */
  synchronized void storeEntry(ControlBatch batch) throws IOException {
    ControlBatch entry =
        batch.toBuilder()
            .clearFirstRow()
            .clearChainedDigest()
            .clearCommittedAtMillis()
            .clearEpoch()
            .build();
    if (findBackupEntry(entry.getSequence())
        .filter(stored -> !stored.getDigest().equals(entry.getDigest()))
        .isPresent()) {
      throw new IOException(
          "segments/ has the log entry of another batch at sequence %d. Restart this replica"
              .formatted(entry.getSequence()));
    }
    backupFiles.storeValue(BACKUP_PREFIX, entry.getSequence(), entry.toByteString());
    if (findEntry(batch.getSequence(), batch.getDigest()).isEmpty()) {
      log.appendMessage(entry);
      log.syncMessages();
      putEntry(entry);
    }
  }

  /** Returns the entry that {@code segments/} has for {@code sequence}. */
  Optional<ControlBatch> findBackupEntry(long sequence) throws IOException {
    Optional<ByteString> value = backupFiles.readValue(BACKUP_PREFIX, sequence);
    return value.isEmpty() ? Optional.empty() : Optional.of(ControlBatch.parseFrom(value.get()));
  }

  synchronized Optional<ControlBatch> findEntry(long sequence, ByteString digest)
      throws IOException {
    if (!loaded) {
      try (Stream<ControlBatch> stored = log.readMessages()) {
        stored.forEach(this::putEntry);
      }
      loaded = true;
    }
    return Optional.ofNullable(entries.get(new Key(sequence, digest)));
  }

  private void putEntry(ControlBatch entry) {
    entries.put(new Key(entry.getSequence(), entry.getDigest()), entry);
  }
}
