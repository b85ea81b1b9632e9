package org.ruvale.site.optout;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.optout.PatientRecords.PatientRecord;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.SiteErasedRows;
import org.ruvale.wire.SiteErasure;
import org.ruvale.wire.SiteOptOutChange;

/** Writes requests as changes that each fit in a register of 256 KiB. */
public final class OptOutChanges {
  private static final int MAX_PATIENT_COUNT = 15_000;

  /** At worst, each row has its own batch digest. */
  private static final int MAX_ROW_COUNT = 5_000;

  private OptOutChanges() {}

  public static List<SiteOptOutChange.Builder> encodeExclusions(
      List<PatientKey> keys, boolean isExcluded) {
    List<SiteOptOutChange.Builder> changes = new ArrayList<>();
    for (List<PatientKey> part : Lists.partition(keys, MAX_PATIENT_COUNT)) {
      List<Long> words =
          part.stream().flatMap(key -> Stream.of(key.anySpelling(), key.exact())).toList();
      var change = SiteOptOutChange.newBuilder();
      changes.add(isExcluded ? change.addAllExcludedKeys(words) : change.addAllIncludedKeys(words));
    }
    return changes;
  }

  /** Returns the request to erase the rows of {@code records}, of which no selected one is live. */
  public static SiteErasure describeErasure(
      ListedPatients patients, List<PatientRecord> records, BatchLog log) {
    return SiteErasure.newBuilder()
        .setPatientDigest(patients.computeDigest())
        .setPatientCount(patients.getKeys().size())
        .setRowCount(records.stream().mapToLong(found -> found.rows().size()).sum())
        .addAllBatchIds(
            records.stream()
                .mapToLong(PatientRecord::lastRow)
                .sorted()
                .mapToObj(row -> log.getBatchOfRow(row).entry().getIdempotencyKey())
                .distinct()
                .toList())
        .build();
  }

  public static List<SiteOptOutChange.Builder> encodeErasure(
      String erasureId, SiteErasure erasure, List<PatientRecord> records, BatchLog log) {
    List<SiteOptOutChange.Builder> changes = new ArrayList<>();
    List<Long> rows =
        records.stream()
            .flatMapToLong(found -> found.rows().longStream())
            .sorted()
            .boxed()
            .toList();
    for (List<Long> part : Lists.partition(rows, MAX_ROW_COUNT)) {
      var change = SiteOptOutChange.newBuilder().setErasureId(erasureId);
      Map<ByteString, SiteErasedRows.Builder> rowsByDigest = new LinkedHashMap<>();
      for (long row : part) {
        ControlBatch batch = log.getBatchOfRow(row).entry();
        rowsByDigest
            .computeIfAbsent(
                batch.getDigest(), digest -> change.addErasedRowsBuilder().setBatchDigest(digest))
            .addRows(Math.toIntExact(row - batch.getFirstRow()));
      }
      changes.add(change);
    }
    changes.add(SiteOptOutChange.newBuilder().setErasureId(erasureId).setErasure(erasure));
    return changes;
  }
}
