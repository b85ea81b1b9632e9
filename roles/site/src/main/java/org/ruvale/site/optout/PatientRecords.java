package org.ruvale.site.optout;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.site.input.Header;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.TextColumn;

/** Finds the stored records of some patients, by a scan of the {@code patient_id} column. */
public record PatientRecords(BatchLog log, RecordIndex index, int threadCount) {
  private static final String PATIENT_ID_COLUMN = RowGroup.getIdentifierColumn("patient_id");

  /** A stored row; a withdrawal has no {@code patientId}. */
  private record Version(
      long row, long key, String recordId, String patientId, boolean isWithdrawal) {}

  /**
   * A record with a row of a selected patient. A version without a {@code patient_id} belongs to
   * the patient of the last one that has it.
   *
   * @param isSelected whether its last version is such a patient's; else it was corrected to
   *     another
   * @param rows all its rows if it is selected, else only those of the selected patients
   */
  public record PatientRecord(
      String recordId, boolean isSelected, boolean isLive, LongList rows, long lastRow) {}

  /** Returns the distinct selected ids of the rows before {@code endRow}. */
  public List<String> listPatientIds(Predicate<String> isSelected, long endRow) {
    return findVersions(isSelected, endRow).map(Version::patientId).distinct().toList();
  }

  /**
   * Returns the selected patients' records that have a row from {@code firstRow} to before {@code
   * endRow}.
   */
  public List<PatientRecord> findRecords(Predicate<String> isSelected, long firstRow, long endRow) {
    // From row 0, the scan also has the earlier versions of each row without a patient_id.
    if (firstRow == 0) {
      return readRecords(findVersions(isSelected, endRow), isSelected, endRow);
    }
    long[] keys =
        sortKeys(
            findVersions(
                index.listRowGroups(firstRow, endRow),
                PatientRecords::selectNonWithdrawals,
                id -> id.isEmpty() || isSelected.test(id)));
    return findRecordsByKey(isSelected, keys, endRow);
  }

  /**
   * Returns the selected patients' records before {@code endRow} with one of {@code sortedKeys}.
   */
  public List<PatientRecord> findRecordsByKey(
      Predicate<String> isSelected, long[] sortedKeys, long endRow) {
    if (sortedKeys.length == 0) {
      return List.of();
    }
    return readRecords(
        findVersions(
            index.findRowGroups(0, endRow, sortedKeys),
            group -> group.findRows(sortedKeys),
            id -> !id.isEmpty() && isSelected.test(id)),
        isSelected,
        endRow);
  }

  private static long[] sortKeys(Stream<Version> versions) {
    return versions.mapToLong(Version::key).sorted().toArray();
  }

  private List<PatientRecord> readRecords(
      Stream<Version> selectedVersions, Predicate<String> isSelected, long endRow) {
    long[] keys = sortKeys(selectedVersions);
    if (keys.length == 0) {
      return List.of();
    }
    Map<String, List<Version>> versionsByRecordId = new HashMap<>();
    index
        .findRowGroups(0, endRow, keys)
        .gather(Gatherers.mapConcurrent(threadCount, group -> readVersions(group, keys)))
        .flatMap(List::stream)
        .forEachOrdered(version ->
            versionsByRecordId
                .computeIfAbsent(version.recordId(), _ -> new ArrayList<>())
                .add(version));
    return versionsByRecordId.values().stream()
        .map(versions -> describeRecord(versions, isSelected))
        .filter(found -> !found.rows().isEmpty())
        .toList();
  }

  private static PatientRecord describeRecord(
      List<Version> versions, Predicate<String> isSelected) {
    boolean isRecordSelected = false;
    LongList selectedRows = new LongArrayList();
    for (Version version : versions) {
      if (!version.patientId().isEmpty()) {
        isRecordSelected = isSelected.test(version.patientId());
      }
      if (isRecordSelected && !version.isWithdrawal()) {
        selectedRows.add(version.row());
      }
    }
    Version last = versions.getLast();
    return new PatientRecord(
        last.recordId(),
        isRecordSelected,
        !last.isWithdrawal(),
        isRecordSelected
            ? LongArrayList.toList(versions.stream().mapToLong(Version::row))
            : selectedRows,
        last.row());
  }

  /** Returns the rows before {@code endRow} with a selected {@code patient_id}. */
  private Stream<Version> findVersions(Predicate<String> isSelected, long endRow) {
    return findVersions(
        index.listRowGroups(0, endRow),
        PatientRecords::selectNonWithdrawals,
        id -> !id.isEmpty() && isSelected.test(id));
  }

  /**
   * Returns the rows of {@code selectRows} whose {@code patient_id} matches, without record ids.
   */
  private Stream<Version> findVersions(
      Stream<IndexedRowGroup> groups,
      Function<IndexedRowGroup, BitSet> selectRows,
      Predicate<String> matchesId) {
    return groups
        .gather(
            Gatherers.mapConcurrent(
                threadCount, group -> selectVersions(group, selectRows.apply(group), matchesId)))
        .flatMap(List::stream);
  }

  private static BitSet selectNonWithdrawals(IndexedRowGroup group) {
    var rows = new BitSet();
    rows.set(0, group.keys().length);
    rows.andNot(group.withdrawals());
    return rows;
  }

  private List<Version> selectVersions(
      IndexedRowGroup group, BitSet rows, Predicate<String> matchesId) {
    String[] patientIds =
        log.readRowGroup(group.reference()).readTexts(PATIENT_ID_COLUMN, rows::get);
    long firstRow = group.reference().getFirstRow();
    return rows.stream()
        .filter(row -> matchesId.test(patientIds[row]))
        .mapToObj(row -> new Version(firstRow + row, group.keys()[row], "", patientIds[row], false))
        .toList();
  }

  private List<Version> readVersions(IndexedRowGroup group, long[] sortedKeys) {
    RowGroup rowGroup = log.readRowGroup(group.reference());
    TextColumn recordIds = rowGroup.readTextColumn(Header.RECORD_ID);
    TextColumn patientIds = rowGroup.readTextColumn(PATIENT_ID_COLUMN);
    return group.findRows(sortedKeys).stream()
        .mapToObj(row ->
            new Version(
                group.reference().getFirstRow() + row,
                group.keys()[row],
                recordIds.getText(row),
                patientIds.getText(row),
                group.withdrawals().get(row)))
        .toList();
  }
}
