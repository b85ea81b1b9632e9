package org.ruvale.site.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.site.PeerHistoryCheck;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.input.PatientList;
import org.ruvale.site.optout.ListedPatients;
import org.ruvale.site.optout.OptOutChanges;
import org.ruvale.site.optout.OptOutList;
import org.ruvale.site.optout.OptOutStore;
import org.ruvale.site.optout.PatientKey;
import org.ruvale.site.optout.PatientRecords;
import org.ruvale.site.optout.PatientRecords.PatientRecord;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.SiteErasure;

/**
 * Applies lists of patients. The list changes first, which keeps their rows out of every later
 * batch; then one batch withdraws their records. Thread-safe; requests run one at a time.
 */
public final class OptOutRequests {
  /** Bounds control's state at 16 MB for a site. */
  private static final int MAX_ENTRY_COUNT = 1_000_000;

  private final Ingester ingester;
  private final OptOutStore store;
  private final PatientRecords records;
  private final PeerHistoryCheck peerCheck;
  private final SiteSecrets secrets;

  // No live record before this row is excluded by that version of the list.
  private long checkedRowCount;
  private int checkedChangeCount;

  /** What a list asks for. */
  public enum Action {
    OPT_OUT,
    UNDO,
    ERASE
  }

  public OptOutRequests(
      Ingester ingester,
      OptOutStore store,
      PatientRecords records,
      PeerHistoryCheck peerCheck,
      SiteSecrets secrets) {
    this.ingester = ingester;
    this.store = store;
    this.records = records;
    this.peerCheck = peerCheck;
    this.secrets = secrets;
  }

  /** Returns once control and two replicas have the changes, and the withdrawals are committed. */
  public synchronized OptOutReceipt applyList(PatientList list, Action action, boolean isDryRun)
      throws IOException, InterruptedException {
    if (!isDryRun) {
      // The peer first gives control the changes that only it has.
      peerCheck.checkHistory();
    }
    long endRow = ingester.catchUpWithLog();
    OptOutList before = store.getList();
    checkEntryCount(list.linesById().size());
    var patients = new ListedPatients(list, secrets.patientKeys(), records, endRow);
    boolean isUndo = action == Action.UNDO;
    List<PatientKey> changedKeys =
        patients.getKeys().stream().filter(key -> before.hasExclusion(key) == isUndo).toList();
    List<PatientRecord> found = List.of();
    if (!isUndo) {
      patients.checkIds(before);
      found = records.findRecords(patients::containsPatient, 0, endRow);
    }
    long liveCount =
        found.stream().filter(record -> record.isSelected() && record.isLive()).count();
    List<PatientKey> includedKeys =
        isUndo
            ? patients.getKeys().stream()
                .filter(key -> before.hasExclusion(key) || !before.hasEntry(key))
                .toList()
            : patients.listOtherSpellings().stream().filter(key -> !before.hasEntry(key)).toList();
    checkEntryCount(
        before.getEntryCount()
            + patients.getKeys().stream().filter(key -> !before.hasEntry(key)).count());

    String batchId = null;
    String erasureId = null;
    BatchProgress progress = BatchProgress.VALID;
    if (!isDryRun) {
      store.appendChanges(
          Stream.concat(
                  OptOutChanges.encodeExclusions(includedKeys, false).stream(),
                  OptOutChanges.encodeExclusions(isUndo ? List.of() : changedKeys, true).stream())
              .toList());
      if (!isUndo) {
        found = withdrawRecords(patients::containsPatient, 0, true);
        batchId = findLastWithdrawal(found);
        erasureId = action == Action.ERASE ? requestErasure(patients, found) : null;
      }
      // The peer stores the changes before it answers.
      peerCheck.checkHistory();
      progress =
          batchId == null
              ? new BatchProgress("applied", null, null, null, null)
              : ingester.getReceipt(batchId, Duration.ZERO).progress();
    }
    return new OptOutReceipt(
        batchId,
        progress,
        patients.getKeys().size(),
        changedKeys.size(),
        patients.listUnknownKeys().size(),
        liveCount,
        before.getExcludedCount() + (long) (isUndo ? -1 : 1) * changedKeys.size(),
        listNotes(patients, before, isUndo),
        erasureId);
  }

  private static List<String> listNotes(
      ListedPatients patients, OptOutList before, boolean isUndo) {
    return isUndo
        ? Stream.concat(
                patients
                    .describeLines(
                        "ids that had not opted out in this spelling",
                        patients.getKeys().stream()
                            .filter(key -> !before.hasExclusion(key))
                            .toList())
                    .stream(),
                Stream.of("withdrawn records return only when a file has them again"))
            .toList()
        : patients.describeLines(
            "ids without a stored row, whose later rows are kept out", patients.listUnknownKeys());
  }

  private static void checkEntryCount(long entryCount) {
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new RefusedException(
          ErrorCode.REQUEST_TOO_LARGE,
          "A site's opt-outs can name %d patients, and would name %d"
              .formatted(MAX_ENTRY_COUNT, entryCount));
    }
  }

  /**
   * Withdraws the live records that the list excludes: those of a request that was interrupted, or
   * of a batch that was committed during it. One thread calls this in a loop.
   */
  public synchronized void withdrawRemainingRecords() throws IOException, InterruptedException {
    OptOutList list = store.getList();
    long endRow = records.log().getRowCount();
    long firstRow = list.getChangeCount() == checkedChangeCount ? checkedRowCount : 0;
    if (list.getExcludedCount() > 0 && firstRow < endRow) {
      var _ = withdrawRecords(id -> store.getList().excludesPatient(id), firstRow, false);
    }
    checkedRowCount = endRow;
    checkedChangeCount = list.getChangeCount();
  }

  /**
   * Recreates the segment of an opt-out that a backup lacks, from the list as it then was. No user
   * has a file for it. One thread calls this in a loop.
   */
  public void recreateMissingBatch() throws IOException, InterruptedException {
    ControlBatch entry = ingester.findMissingOptOut().orElse(null);
    if (entry != null && !records.log().recreateErasedSegment(entry)) {
      OptOutList list = store.getEarlierList(entry.getOptOutChangeCount());
      ingester.recreateOptOut(
          records.findRecords(list::excludesPatient, 0, entry.getFirstRow()).stream()
              .filter(PatientRecord::isSelected)
              .map(PatientRecord::recordId)
              .toList());
    }
  }

  /**
   * Returns the patients' records with a row from {@code firstRow} on, once none of theirs is live.
   *
   * @param repeatsWithdrawals whether to overtake a deferred batch that has withdrawn a record
   */
  private List<PatientRecord> withdrawRecords(
      Predicate<String> isSelected, long firstRow, boolean repeatsWithdrawals)
      throws IOException, InterruptedException {
    for (boolean repeats = repeatsWithdrawals; ; repeats = false) {
      List<PatientRecord> found =
          records.findRecords(isSelected, firstRow, ingester.catchUpWithLog());
      boolean includesWithdrawn = repeats;
      List<String> recordIds =
          found.stream()
              .filter(record -> record.isSelected() && (record.isLive() || includesWithdrawn))
              .map(PatientRecord::recordId)
              .toList();
      if (recordIds.isEmpty()) {
        return found;
      }
      ingester.withdrawRecords(recordIds);
    }
  }

  private @Nullable String findLastWithdrawal(List<PatientRecord> found) {
    return found.stream()
        .filter(PatientRecord::isSelected)
        .map(PatientRecord::lastRow)
        .max(Long::compare)
        .map(row -> records.log().getBatchOfRow(row).entry().getIdempotencyKey())
        .orElse(null);
  }

  /** Returns the id of a new erasure, or of the one that this request repeats. */
  private String requestErasure(ListedPatients patients, List<PatientRecord> found) {
    SiteErasure erasure = OptOutChanges.describeErasure(patients, found, records.log());
    Optional<OptOutList.Erasure> repeated =
        store.getList().listErasures().reversed().stream()
            .filter(earlier -> earlier.request().getPatientDigest() == erasure.getPatientDigest())
            .findFirst()
            .filter(earlier -> found.isEmpty() || earlier.request().equals(erasure));
    if (repeated.isPresent()) {
      return repeated.get().id();
    }
    String erasureId = secrets.computeBatchId(UUID.randomUUID().toString()).substring(0, 12);
    store.appendChanges(OptOutChanges.encodeErasure(erasureId, erasure, found, records.log()));
    return erasureId;
  }
}
