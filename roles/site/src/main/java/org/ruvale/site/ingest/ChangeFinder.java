package org.ruvale.site.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.BatchState;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.site.ingest.ImpliedWithdrawals.CompletedBatch;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.optout.OptOutStore;
import org.ruvale.wire.ControlBatch;

/** Compares a file with the site's stored rows, through the indexes that it keeps. Thread-safe. */
final class ChangeFinder {
  private final String site;
  private final Supplier<NetworkConfig> network;
  private final int threadCount;
  private final ControlClient control;
  private final BatchLog log;
  private final RecordIndex index;
  private final PatientRecordLimit recordLimit;
  private final BirthDateIndex birthDates;
  private final PaddedPatientIds paddedIds;
  private final StoredRowIndexer indexer;
  private final ImpliedWithdrawals impliedWithdrawals;
  private final OptOutStore optOuts;

  ChangeFinder(Replica replica, RecordIndex index) {
    site = replica.environment().site();
    network = replica.environment().network();
    threadCount = replica.environment().threadCount();
    control = replica.control();
    log = replica.log();
    this.index = index;
    var identities = new IdentityIndex(log, threadCount);
    birthDates = new BirthDateIndex(log, index, identities);
    paddedIds = new PaddedPatientIds(log, index);
    impliedWithdrawals = new ImpliedWithdrawals(replica.environment(), log, index, birthDates);
    optOuts = replica.optOuts();
    recordLimit = new PatientRecordLimit(log, index, identities);
    indexer = new StoredRowIndexer(log, index, identities, paddedIds);
  }

  /** Prepares for the next upload. One thread calls this in a loop. */
  void indexStoredRows() throws InterruptedException {
    indexer.indexNewRows();
  }

  /** Adds the withdrawals that {@code upload} implies after the first {@code endRow} rows. */
  CompletedBatch completeBatch(UploadReader.Upload upload, long endRow) throws IOException {
    return impliedWithdrawals.completeBatch(upload, optOuts.getList(), endRow);
  }

  /** Adds the withdrawals that {@code upload} implied when it became the batch {@code entry}. */
  CompletedBatch completeEarlierBatch(UploadReader.Upload upload, ControlBatch entry)
      throws IOException {
    return impliedWithdrawals.completeBatch(
        upload,
        optOuts.getEarlierList(entry.getOptOutChangeCount()),
        entry.getDiscardedRowCount() == entry.getFirstRow() ? 0 : entry.getFirstRow());
  }

  /** Returns whether the known opt-outs or the erased rows have changed since the completion. */
  boolean isOutdated(CompletedBatch completed) {
    return completed.optOuts().getChangeCount() != optOuts.getList().getChangeCount()
        || completed.erasedRowCount() != log.getErasedRows().rowCount();
  }

  /** As {@link #findChanges}, with the checks that only a file that is no retry must pass. */
  ChangeSet checkNewUpload(ParsedBatch batch, long endRow) {
    paddedIds.checkRows(batch.rows(), endRow);
    ChangeSet changes = findChanges(batch, endRow);
    changes.checkRespelledWithdrawals();
    return changes;
  }

  /** Returns what {@code batch} changes after the first {@code endRow} rows of the log. */
  ChangeSet findChanges(ParsedBatch batch, long endRow) {
    return findChanges(batch, endRow, listWaitingSequences(endRow));
  }

  ChangeSet findChanges(ParsedBatch batch, long endRow, List<Long> deferredSequences) {
    checkColumnsAreKnown(batch, endRow);
    recordLimit.checkRows(batch.rows(), endRow);
    return new ChangeSet(
        batch,
        new StoredVersions(
            batch,
            birthDates.findDefaultDates(batch, endRow),
            log,
            index,
            endRow,
            deferredSequences,
            threadCount));
  }

  /**
   * Returns whether a row from {@code comparedRowCount} to before {@code endRow} has a record of
   * {@code batch} or may affect an age, so that {@code changes} must be found again.
   */
  boolean areOutdated(ChangeSet changes, ParsedBatch batch, long comparedRowCount, long endRow) {
    if (endRow <= comparedRowCount) {
      return false;
    }
    checkColumnsAreKnown(batch, endRow);
    if (hasRecordOf(batch, comparedRowCount, endRow)) {
      return true;
    }
    recordLimit.checkRows(batch.rows(), endRow);
    return !changes
        .getDefaultBirthDates()
        .hasSameEffect(birthDates.findDefaultDates(batch, endRow));
  }

  /** Without a column of the last batch, an upload could not compare or copy its rows. */
  private void checkColumnsAreKnown(ParsedBatch batch, long endRow) {
    if (endRow > 0) {
      for (Column column : log.getBatchOfRow(endRow - 1).segment().getClinicalColumns()) {
        if (batch.schema().dictionary().findColumn(column.name()).isEmpty()) {
          throw new RefusedException(
              ErrorCode.UNAVAILABLE,
              "The site has stored the column %s, which this replica's network description lacks"
                  .formatted(column.name()));
        }
      }
    }
  }

  /** Returns the ids of the batches in a range of rows whose files changed a record of a file. */
  List<String> listChangingBatches(ParsedBatch batch, long firstRow, long endRow) {
    if (hasReplacement(firstRow, endRow)) {
      return List.of(log.getBatchOfRow(log.getDiscardedRowCount()).entry().getIdempotencyKey());
    }
    return index
        .findRowGroups(firstRow, endRow, batch.rows().getKeys())
        .filter(group -> !isOptOut(group.reference().batch()))
        .filter(group ->
            IntStream.range(0, group.keys().length)
                .anyMatch(row ->
                    !group.ageCorrections().get(row)
                        && batch.rows().containsKey(group.keys()[row])))
        .map(group -> group.reference().batch().entry().getIdempotencyKey())
        .distinct()
        .toList();
  }

  boolean hasOptOut(long firstRow, long endRow) {
    return log.listBatches(firstRow, endRow).stream().anyMatch(ChangeFinder::isOptOut);
  }

  private static boolean isOptOut(StoredBatch batch) {
    return batch.entry().getMetadata().equals(UploadReader.Upload.OPT_OUT_DIGEST);
  }

  boolean hasRecordOf(ParsedBatch batch, long firstRow, long endRow) {
    return hasReplacement(firstRow, endRow)
        || index.findRowGroups(firstRow, endRow, batch.rows().getKeys()).findAny().isPresent();
  }

  /** Returns whether a batch in a range of rows has replaced all the site's records. */
  private boolean hasReplacement(long firstRow, long endRow) {
    long discardedRowCount = log.getDiscardedRowCount();
    return discardedRowCount > 0 && firstRow <= discardedRowCount && discardedRowCount < endRow;
  }

  private boolean hasSchedule() {
    return network.get().getEpochInterval().isPositive();
  }

  private List<Long> listWaitingSequences(long endRow) {
    EpochSchedule schedule = new EpochSchedule(network.get(), control.getState());
    List<Long> sequences = new ArrayList<>(schedule.listDeferredSequences(site));
    if (hasSchedule()) {
      BatchStates states = schedule.getBatchStates(site);
      // These may still be deferred; withdrawals alone only with a batch that they require.
      for (var stored : log.listBatches(schedule.getPublished(site).getRowCount(), endRow)) {
        ControlBatch entry = stored.entry();
        boolean isDeferrable =
            entry.getWithdrawalCount() < entry.getRowCount()
                || !Collections.disjoint(sequences, entry.getRequiredSequencesList());
        if (isDeferrable && states.getState(entry.getSequence()) == BatchState.COMMITTED) {
          sequences.add(entry.getSequence());
        }
      }
    }
    return sequences;
  }
}
