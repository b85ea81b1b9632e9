package org.ruvale.site.optout;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
   * A record with a row of a selected patient.
   *
   * @param isSelected whether its last version is such a patient's; else it was corrected to
   *     another
   * @param rows all its rows if it is selected, else only those of the selected patients
   */
  public record PatientRecord(
      String recordId, boolean isSelected, boolean isLive, LongList rows, long lastRow) {}

  /** Returns the distinct selected ids of the rows before {@code endRow}. */
  public List<String> listPatientIds(Predicate<String> isSelected, long endRow) {
    return findVersions(isSelected, 0, endRow).map(Version::patientId).distinct().toList();
  }

  /** Returns the records with a selected row from {@code firstRow} to before {@code endRow}. */
  public List<PatientRecord> findRecords(Predicate<String> isSelected, long firstRow, long endRow) {
    long[] keys =
        findVersions(isSelected, firstRow, endRow).mapToLong(Version::key).sorted().toArray();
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
    boolean isRecordSelected =
        versions.reversed().stream()
            .filter(version -> !version.isWithdrawal())
            .limit(1)
            .anyMatch(version -> isSelected.test(version.patientId()));
    Version last = versions.getLast();
    return new PatientRecord(
        last.recordId(),
        isRecordSelected,
        !last.isWithdrawal(),
        LongArrayList.toList(
            versions.stream()
                .filter(version -> isRecordSelected || isSelected.test(version.patientId()))
                .mapToLong(Version::row)),
        last.row());
  }

  /** Returns the selected rows, without their record ids. */
  private Stream<Version> findVersions(Predicate<String> isSelected, long firstRow, long endRow) {
    return index
        .listRowGroups(firstRow, endRow)
        .gather(Gatherers.mapConcurrent(threadCount, group -> selectVersions(group, isSelected)))
        .flatMap(List::stream);
  }

  private List<Version> selectVersions(IndexedRowGroup group, Predicate<String> isSelected) {
    String[] patientIds = log.readRowGroup(group.reference()).readTexts(PATIENT_ID_COLUMN);
    List<Version> versions = new ArrayList<>();
    for (int row = 0; row < patientIds.length; row++) {
      if (!patientIds[row].isEmpty() && isSelected.test(patientIds[row])) {
        versions.add(
            new Version(
                group.reference().getFirstRow() + row,
                group.keys()[row],
                "",
                patientIds[row],
                false));
      }
    }
    return versions;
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
