package org.ruvale.site.log;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Monitor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EventTypes;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.wire.ControlBatch;

/**
 * Keeps the {@link BatchLog} and the in-memory columns equal to the site's log in control. Every
 * start is the same: whatever the disk holds, the replica is ready only after it has verified or
 * fetched each batch of a linearizable read of that log.
 */
public final class LogFollower {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final String site;
  private final Supplier<NetworkConfig> network;
  private final ControlClient control;
  private final BatchLog log;
  private final BatchRecovery recovery;
  private final Monitor progress = new Monitor();
  private volatile boolean hasRecovered;
  private volatile @Nullable ControlBatch missingBatch;
  private final StoredColumns storedColumns = new StoredColumns();
  private @Nullable ColumnStore store;
  private volatile ColumnStore.@Nullable Snapshot columns;

  public LogFollower(
      String site,
      Supplier<NetworkConfig> network,
      ControlClient control,
      BatchLog log,
      BatchRecovery recovery) {
    this.site = site;
    this.network = network;
    this.control = control;
    this.log = log;
    this.recovery = recovery;
  }

  public boolean isReady() {
    return columns != null;
  }

  /** Returns the next batch of the log if this replica has failed to obtain its segment. */
  public Optional<ControlBatch> findMissingBatch() {
    return Optional.ofNullable(missingBatch)
        .filter(entry -> entry.getSequence() == log.getBatchCount());
  }

  /** Waits briefly for new batches and applies them. One thread calls this in a loop. */
  public void applyNextBatches() throws IOException {
    if (!isReady()) {
      recovery.commitLostBatches();
      hasRecovered = true;
    }
    if (!isReady() || awaitNewBatch()) {
      List<ControlBatch> entries = control.listBatches(site, log.getBatchCount());
      if (!entries.isEmpty()) {
        log.discardRows(entries.getLast().getDiscardedRowCount());
      }
      for (ControlBatch entry : entries) {
        try {
          log.appendBatch(entry);
        } catch (IOException e) {
          missingBatch = entry;
          throw new IOException(
              "Cannot load batch %s: %s".formatted(entry.getIdempotencyKey(), e.getMessage()), e);
        }
        signalProgress();
      }
    }
    updateColumns();
    // An upload marks them before its commit; this repeats that after a restore of control.
    if (storedColumns.hasEventTypes(network.get().dictionary())) {
      EventTypes.markUsed(control);
    }
  }

  /**
   * Throws unless control has all of this replica's batches. A peer with an empty disk accepts an
   * old backup of control, and must not get the second copy of a batch that replaces a lost one.
   */
  public void checkControlHasBatches() {
    long batchCount = log.getBatchCount();
    checkState(
        hasRecovered && control.readState().getHead(site).getBatchCount() >= batchCount,
        "Control may lack batches of this replica");
    checkBackupIsRecovered();
  }

  /** Refuses if a backup with batches that control lacks was copied in after the start. */
  public void checkBackupIsRecovered() {
    long batchCount = log.getBatchCount();
    if (recovery.hasBackupEntry(batchCount)
        && control.readState().getHead(site).getBatchCount() <= batchCount) {
      throw new RefusedException(
          ErrorCode.UNAVAILABLE,
          "segments/ has a log entry for batch %d, which control lacks. Restart this replica"
              .formatted(batchCount));
    }
  }

  /** Waits until the log has {@code rowCount} rows; false on timeout. */
  public boolean awaitRows(long rowCount, Duration timeout) {
    return awaitCondition(() -> isReady() && log.getRowCount() >= rowCount, timeout);
  }

  /** Waits for columns with at least {@code rowCount} rows; empty on timeout. */
  public Optional<ColumnStore.Snapshot> awaitColumns(long rowCount, Duration timeout) {
    awaitCondition(() -> findColumns(rowCount).isPresent(), timeout);
    return findColumns(rowCount);
  }

  private Optional<ColumnStore.Snapshot> findColumns(long rowCount) {
    return Optional.ofNullable(columns).filter(snapshot -> snapshot.rowCount() >= rowCount);
  }

  private boolean awaitNewBatch() {
    return control
        .awaitState(
            state -> state.getHead(site).getBatchCount() > log.getBatchCount(), POLL_INTERVAL)
        .isPresent();
  }

  private void updateColumns() {
    NetworkConfig config = network.get();
    ColumnStore current = store;
    storedColumns.addBatches(
        log.listBatches(current == null ? 0 : current.getRowCount(), log.getRowCount()));
    DataDictionary dictionary = storedColumns.selectColumns(config.dictionary());
    boolean isNew =
        current == null
            || !current.getDictionary().equals(dictionary)
            || current.getErasedRowCount() != log.getErasedRows().rowCount()
            || current.getDiscardedRowCount() != log.getDiscardedRowCount();
    if (current == null || isNew) {
      current =
          new ColumnStore(
              dictionary,
              config.getSitePosition(site),
              log.getDiscardedRowCount(),
              log.getErasedRows().rowCount());
    }
    List<RowGroupReference> rowGroups =
        log.listAllRowGroups(current.getRowCount(), log.getRowCount()).toList();
    // A failure leaves the store at a row group boundary, from which the next call continues.
    for (RowGroupReference rowGroup : rowGroups) {
      current.checkCompatible(rowGroup.batch().segment().getClinicalColumns());
      current.appendRowGroup(log.readRowGroup(rowGroup));
    }
    if (isNew || !rowGroups.isEmpty()) {
      store = current;
      columns = current.createSnapshot();
      signalProgress();
    }
  }

  private void signalProgress() {
    progress.enter();
    progress.leave();
  }

  private boolean awaitCondition(BooleanSupplier condition, Duration timeout) {
    boolean satisfied = progress.enterWhenUninterruptibly(progress.newGuard(condition), timeout);
    if (satisfied) {
      progress.leave();
    }
    return satisfied;
  }
}
