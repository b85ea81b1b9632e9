package org.ruvale.site.ingest;

import static org.ruvale.linkage.EncodingLayout.MAX_SITE_PATIENT_RECORDS;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ruvale.encoding.DataQualityFlag;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.IdentitySummary;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;

/**
 * Rejects a batch after which one patient would have more live records than one site may give a
 * person. Counts by hash bucket give an upper bound, so only a batch near the limit is counted
 * exactly. Thread-safe.
 */
final class PatientRecordLimit {
  private static final int BUCKET_COUNT = 1 << 16;

  /** Has the rows that lack the cells of a key, and so are not limited. */
  private static final int ANONYMOUS_BUCKET = 0;

  /** Below this share of one name and birth date, a {@code patient_id} is a default value. */
  private static final double MIN_IDENTITY_SHARE = 0.1;

  private static final List<DataQualityFlag> ANONYMOUS_FLAGS =
      List.of(
          DataQualityFlag.MISSING_GIVEN_NAME,
          DataQualityFlag.MISSING_FAMILY_NAME,
          DataQualityFlag.MISSING_BIRTH_DATE,
          DataQualityFlag.PLACEHOLDER_NAME,
          DataQualityFlag.PLACEHOLDER_IDENTITY,
          DataQualityFlag.PLACEHOLDER_BIRTH_DATE);

  private final BatchLog log;
  private final RecordIndex index;
  private final IdentityIndex identityIndex;

  /** The cells that rows of one patient have in common. */
  private record PatientKey(String description, List<String> cells) {
    boolean isPatientId() {
      return cells.size() == 1;
    }
  }

  /** The records with one key. */
  private static final class PatientCount {
    final Multiset<Integer> identityHashes = HashMultiset.create();
    long previousCount;
    long firstLine = Long.MAX_VALUE;
  }

  PatientRecordLimit(BatchLog log, RecordIndex index, IdentityIndex identityIndex) {
    this.log = log;
    this.index = index;
    this.identityIndex = identityIndex;
  }

  /**
   * Checks {@code rows} as the batch after the first {@code endRow} rows of the log. A patient who
   * is above the limit already may keep or lose records.
   */
  void checkRows(SortedRows rows, long endRow) {
    if (endRow + rows.getRowCount() <= MAX_SITE_PATIENT_RECORDS) {
      return;
    }
    // The counts include replaced rows.
    int[] bucketCounts = new int[BUCKET_COUNT];
    IdentitySummary.Visitor countRow =
        (nameAndDate, details) -> {
          bucketCounts[getNameBucket(nameAndDate)]++;
          bucketCounts[getPatientIdBucket(details)]++;
        };
    identityIndex.listEntries(endRow).forEach(entry -> entry.rows().forEachRow(countRow));
    rows.getIdentities().forEachRow(countRow);
    bucketCounts[ANONYMOUS_BUCKET] = 0;
    IntPredicate isBucketSelected = bucket -> bucketCounts[bucket] > MAX_SITE_PATIENT_RECORDS;
    Map<PatientKey, PatientCount> patients = countBatchRows(rows, isBucketSelected);
    if (!patients.isEmpty()) {
      countLiveRows(rows, endRow, isBucketSelected, patients);
      patients.forEach(PatientRecordLimit::checkPatient);
    }
  }

  private static int getNameBucket(long nameAndDate) {
    long hash = IdentitySummary.hashNameAndDate(nameAndDate);
    return hash == 0 ? ANONYMOUS_BUCKET : getBucket((int) hash);
  }

  private static int getPatientIdBucket(long details) {
    return IdentitySummary.hasPatientId(details)
        ? getBucket(IdentitySummary.getPatientHash(details))
        : ANONYMOUS_BUCKET;
  }

  private static int getBucket(int hash) {
    return 1 + Math.floorMod(hash, BUCKET_COUNT - 1);
  }

  private static Map<PatientKey, PatientCount> countBatchRows(
      SortedRows rows, IntPredicate isBucketSelected) {
    Map<PatientKey, PatientCount> patients = new LinkedHashMap<>();
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      boolean isPatientIdSelected =
          isBucketSelected.test(getPatientIdBucket(rows.getIdentities().getDetails(rowIndex)));
      boolean isNameSelected =
          isBucketSelected.test(getNameBucket(rows.getIdentities().getNameAndDate(rowIndex)));
      if (!isPatientIdSelected && !isNameSelected) {
        continue;
      }
      EncodedRow row = rows.getRow(rowIndex);
      Identity identity = row.getIdentity();
      streamKeys(identity)
          .filter(key -> key.isPatientId() ? isPatientIdSelected : isNameSelected)
          .filter(key -> !isAnonymous(key, identity))
          .map(key -> patients.computeIfAbsent(key, _ -> new PatientCount()))
          .forEach(patient -> {
            patient.identityHashes.add(listNameAndBirthDate(identity).hashCode());
            patient.firstLine = Math.min(patient.firstLine, row.getLine());
          });
    }
    return patients;
  }

  /** Reads the identifiers of the rows in the selected buckets only. */
  private void countLiveRows(
      SortedRows rows,
      long endRow,
      IntPredicate isBucketSelected,
      Map<PatientKey, PatientCount> patients) {
    BitSet liveRows = index.findLiveRows(endRow);
    Iterator<IdentityIndex.Entry> entries = identityIndex.listEntries(endRow).iterator();
    for (IndexedRowGroup group : index.listRowGroups(0, endRow).toList()) {
      IdentityRows summaries = entries.next().rows();
      Supplier<IntFunction<Identity>> identities =
          Suppliers.memoize(() -> Identities.openIdentities(log.readRowGroup(group.reference())));
      for (int row = 0; row < summaries.getRowCount(); row++) {
        if (liveRows.get((int) group.reference().getFirstRow() + row)
            && (isBucketSelected.test(getPatientIdBucket(summaries.getDetails(row)))
                || isBucketSelected.test(getNameBucket(summaries.getNameAndDate(row))))) {
          Identity identity = identities.get().apply(row);
          for (PatientKey key : streamKeys(identity).toList()) {
            PatientCount patient = patients.get(key);
            if (patient != null) {
              patient.previousCount++;
              patient.identityHashes.add(
                  listNameAndBirthDate(identity).hashCode(),
                  rows.containsKey(group.keys()[row]) ? 0 : 1);
            }
          }
        }
      }
    }
  }

  private static void checkPatient(PatientKey key, PatientCount patient) {
    int recordCount = patient.identityHashes.size();
    if (recordCount > Math.max(MAX_SITE_PATIENT_RECORDS, patient.previousCount)
        && patient.identityHashes.entrySet().stream()
            .anyMatch(entry -> entry.getCount() >= MIN_IDENTITY_SHARE * recordCount)) {
      throw new InvalidBatchException(
          patient.firstLine,
          ("with the site's stored records, %d rows have this %s, and one person can have %d"
                  + " records; check the export's joins, and send a default value as an empty cell")
              .formatted(recordCount, key.description(), MAX_SITE_PATIENT_RECORDS));
    }
  }

  /** The address counts beside a {@code patient_id}, for a site that numbers each visit. */
  private static Stream<PatientKey> streamKeys(Identity identity) {
    if (identity.patientId().isEmpty()) {
      return identity.familyName().isEmpty()
          ? Stream.empty()
          : Stream.of(new PatientKey("name and birth date", listNameAndBirthDate(identity)));
    }
    return Stream.of(
        new PatientKey("patient_id", List.of(identity.patientId())),
        new PatientKey(
            "name, birth date and street",
            List.of(
                identity.givenName(),
                identity.familyName(),
                identity.birthDate(),
                identity.street())));
  }

  /** Returns whether the cells of {@code key} are too unspecific to link their rows. */
  private static boolean isAnonymous(PatientKey key, Identity identity) {
    if (key.isPatientId()) {
      return Encoder.isPlaceholderIdentifier(identity.patientId());
    }
    int flags = Encoder.inspect(identity);
    return ANONYMOUS_FLAGS.stream().anyMatch(flag -> flag.isSet(flags));
  }

  private static List<String> listNameAndBirthDate(Identity identity) {
    return List.of(identity.givenName(), identity.familyName(), identity.birthDate());
  }
}
